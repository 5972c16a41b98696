//! Sharing a block out among the cores by key.
//!
//! Each core finds the pages of its own share, so the cells of the index are in its cache when it edits
//! them. The shares do not depend on the number of cores, and so neither do the records.

use std::cmp::Reverse;

use super::changes::Changes;
use super::locate::Target;
use super::plan::EDIT_BYTES;
use super::planner::{Planner, chunks};
use crate::Result;
use crate::cores::{BLOCK_PAGES_A_CORE, map_on_cores};

/// About how many edits a share has. That is some milliseconds of work, and enough reads at once for a device.
pub(super) const SHARE_EDITS: usize = 256;

/// Has `work` add the changes for the pages that `root` reaches to `out`, a few pages at a time.
pub(super) fn in_shares<'a>(
    root: Target<'a>,
    planner: &Planner<'_>,
    out: &mut Changes,
    work: impl Fn(&[Target<'a>], &mut Changes) -> Result<()> + Sync,
) -> Result<()> {
    let cores = root.edit_count() / BLOCK_PAGES_A_CORE;
    let mut parts = Vec::new();
    root.divide(planner, SHARE_EDITS, &mut parts);
    let mut edits = 0;
    let is_last = |part: &Target<'_>| {
        edits += part.edit_count();
        let is_full = edits >= SHARE_EDITS;
        if is_full {
            edits = 0;
        }
        is_full
    };
    let mut shares = Vec::from_iter(parts.split_inclusive(is_last).enumerate());
    // One contract may have much of a block. If it came last, the other cores would wait for it.
    shares.sort_by_cached_key(|(_, share)| Reverse(edit_count(share)));

    let plan_share = |&(at, share): &(usize, &[Target<'a>])| {
        let edits = share.iter().flat_map(|part| part.edits);
        planner.index.prefetch(edits.map(|edit| (edit.tree, &edit.span.first)), false);
        let mut targets = Vec::with_capacity(2 * SHARE_EDITS);
        for part in share {
            part.clone().locate(planner, &mut targets);
        }
        planner.prefetch(&targets);
        planner.prefetch_storage(&targets);
        let mut changes = Changes::default();
        changes.pages.reserve(edit_count(share));
        let deltas = targets.iter().filter_map(|target| target.stored()?.delta());
        changes.records.reserve(
            deltas.map(|it| it.bytes() as usize).sum::<usize>() + edit_count(share) * EDIT_BYTES,
        );
        let mut chunks = chunks(&targets, planner).into_iter();
        let done = chunks.try_for_each(|(chunk, _)| work(chunk, &mut changes));
        (at, done.map(|()| changes))
    };
    let mut planned = map_on_cores(cores, planner.options, &shares, plan_share);
    planned.sort_by_key(|(at, _)| *at);
    for (_, changes) in planned {
        out.append(changes?);
    }
    Ok(())
}

fn edit_count(share: &[Target<'_>]) -> usize {
    share.iter().map(Target::edit_count).sum()
}
