//! Which files are compacted next.

use std::collections::BTreeSet;
use std::ops::Range;

use alloy_rlp::Encodable;

use crate::write::{FileUse, Writer};

/// Routine compaction starts when garbage is a quarter of the live records, unless the bound is
/// reached first. Starting at a seventh would write a fifth more.
const GARBAGE_DIVISOR: u64 = 4;

/// It then takes files that are a fourteenth garbage, so it moves at most 14 bytes to free one.
pub(super) const ROUTINE_COST: u64 = 14;

/// The same when room is short. A store whose live records alone fill its room then writes at most
/// this many times what it otherwise would, and does not compact for ever.
pub(super) const URGENT_COST: u64 = 32;

/// About what a commit record takes besides its `Meta`.
const COMMIT_FRAME_BYTES: u64 = 32;

/// However large commits grow, with gaps or orphans, a step moves this many times as much.
const COMMITS_PER_STEP: u64 = 8;

/// A step moves at most this many times [`step_bytes`], so that the next write waits little.
pub(super) const MAX_STEP_FILES: u64 = 3;

fn commit_bytes(writer: &Writer) -> u64 {
    writer.meta().length() as u64 + COMMIT_FRAME_BYTES
}

/// What a usual step of maintenance moves. The smallest step moves half as much.
pub(super) fn step_bytes(writer: &Writer) -> u64 {
    writer.options().file_bytes.max(COMMITS_PER_STEP * commit_bytes(writer))
}

/// How hard files are compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CompactionMode {
    /// There is room. A file that a clone shares is left alone, as moving its records would only
    /// take more of the disk.
    Routine,
    /// The store is near its bound, in which shared files count.
    NearBound,
    /// The disk has only this much free. Only the store's own files can give any back.
    DiskShort { free_bytes: u64 },
}

/// The first file that may go. The state before records were dropped stays whole, since they may come back. It
/// outranks the size limit. It yields to a disk that is short, if a complete root would.
pub(super) fn first_removable_file(writer: &Writer, mode: CompactionMode) -> u32 {
    let Some(dropped) = &writer.meta().dropped else { return 0 };
    if matches!(mode, CompactionMode::DiskShort { .. }) && writer.may_give_up_base() {
        return 0;
    }
    dropped.end().file.saturating_add(1)
}

/// The files before `tail` to empty next: those with the most garbage for their size, up to a
/// 64th of all live records.
pub(super) fn choose_files(writer: &Writer, tail: u32, mode: CompactionMode) -> BTreeSet<u32> {
    let space = writer.space();
    let options = writer.options();
    let own = space.files().filter(|(_, file)| !file.is_shared);
    let own_garbage: u64 = own.map(|(_, file)| file.garbage_bytes()).sum();
    // A download begins with the garbage of many debts, and soon outgrows that.
    let is_routine_due = !writer.meta().is_first_download()
        && own_garbage > space.live_bytes() / GARBAGE_DIVISOR + options.file_bytes;
    // Each step of moving a file ends in a commit, which is garbage at once. Without counting those,
    // compaction could go round and round among the files that it has written itself.
    let commit_bytes = commit_bytes(writer);
    let step_bytes = step_bytes(writer);
    let freed_bytes = |file: &FileUse| {
        file.garbage_bytes().saturating_sub(2 * file.live_bytes * commit_bytes / step_bytes)
    };
    let frees_enough = |file: &FileUse, cost| freed_bytes(file) > file.bytes / cost;
    let is_worth_it = |file: &FileUse| match mode {
        CompactionMode::Routine => {
            !file.is_shared && is_routine_due && frees_enough(file, ROUTINE_COST)
        }
        CompactionMode::NearBound => frees_enough(file, URGENT_COST),
        CompactionMode::DiskShort { free_bytes } => {
            // A file that cannot be moved whole would use up the room and free none.
            let fits =
                options.with_parity(file.live_bytes + file.live_bytes / ROUTINE_COST) <= free_bytes;
            !file.is_shared && fits && frees_enough(file, URGENT_COST)
        }
    };
    let mut files = Vec::from_iter(space.files());
    let removable = first_removable_file(writer, mode)..tail;
    files.retain(|(number, file)| {
        removable.contains(number) && file.live_bytes > 0 && is_worth_it(file)
    });
    files.sort_by_key(|(_, file)| (file.live_bytes << 16) / file.bytes);

    let mut most_bytes = space.compacted_together_bytes(options).max(step_bytes);
    if let CompactionMode::DiskShort { free_bytes } = mode {
        most_bytes = most_bytes.min(free_bytes / 2);
    }
    let mut chosen = BTreeSet::new();
    let mut live_bytes = 0;
    let mut gain_bytes = 0;
    for (number, file) in files {
        live_bytes += file.live_bytes;
        if live_bytes >= most_bytes && !chosen.is_empty() {
            break;
        }
        chosen.insert(number);
        gain_bytes += freed_bytes(file).saturating_sub(file.bytes / URGENT_COST);
    }
    // The last step ends in a commit too, however little it moves, and the gain must pay for that.
    if gain_bytes > commit_bytes { chosen } else { BTreeSet::new() }
}

/// The `removable` files whose pages have the most in deltas for their size, up to a 64th of all live records. Compacting
/// them *folds* those deltas into their pages. That moves at most `cost` bytes to fold one, and fits in `free_bytes`.
pub(super) fn files_to_fold(
    writer: &Writer,
    removable: Range<u32>,
    cost: u64,
    free_bytes: u64,
) -> BTreeSet<u32> {
    let space = writer.space();
    let options = writer.options();
    let mut files = Vec::from_iter(space.files());
    files.retain(|(number, file)| {
        let can_go = removable.contains(number) && !file.is_shared && !file.is_pinned;
        can_go && file.delta_bytes > file.live_bytes / cost
    });
    files.sort_by_key(|(_, file)| (file.live_bytes << 16) / file.delta_bytes);
    let mut chosen = BTreeSet::new();
    let mut moved_bytes = 0;
    for (number, file) in files {
        let with_file = moved_bytes + file.live_bytes + file.delta_bytes;
        if with_file > space.compacted_together_bytes(options) && !chosen.is_empty() {
            break;
        }
        if options.with_parity(with_file) <= free_bytes {
            chosen.insert(number);
            moved_bytes = with_file;
        }
    }
    chosen
}
