//! Mending an open store: finding the few records that are bad near those that reads have met, and nothing else.

use std::collections::BTreeSet;

use alloy_primitives::keccak256;
use alloy_primitives::map::B256Set;
use larkspur_trie::{Account, Path, ReadTrie, Tree};
use twox_hash::XxHash3_64;

use super::audit::check_page;
use super::loss::Loss;
use super::repair::most_dropped_bytes;
use crate::error::unless_damaged;
use crate::files::{Location, LogPosition};
use crate::index::Version;
use crate::pages::RawPage;
use crate::scrub::Live;
use crate::shared::Shared;
use crate::write::Writer;
use crate::{Cursor, Error, Reader, Result};

/// Bad sectors come in runs, so all that lies this close to a bad record is checked with it.
const NEARBY_BYTES: u32 = 1 << 20;

/// So many accounts are about a page, and are read rather than compared.
const FEW_ACCOUNTS: usize = 256;

/// So many records are sampled in the most that a repair drops. The odds of missing such damage are e^-32.
const SAMPLES: u64 = 32;

/// What is lost of all that lies at or near `suspects`, and whether a page that only earlier roots read is bad. Fails if a sample of the rest has damage too: a part
/// of the device may be away, and only a repair weighs all damage before it drops any.
pub(crate) fn find_loss(writer: &Writer, suspects: &BTreeSet<LogPosition>) -> Result<(Loss, bool)> {
    let shared = writer.shared();
    let is_near = |Location { start, .. }| {
        let first = LogPosition { offset: start.offset.saturating_sub(NEARBY_BYTES), ..start };
        let last = LogPosition { offset: start.offset.saturating_add(NEARBY_BYTES), ..start };
        suspects.range(first..=last).next().is_some()
    };
    let log_bytes = shared.log.bytes()?;
    let much_bytes = most_dropped_bytes(log_bytes);
    let is_sampled = |record: Location| {
        let place = record.start.to_word().to_le_bytes();
        let lot = XxHash3_64::oneshot_with_seed(shared.log.salt(), &place);
        log_bytes > much_bytes && lot % (much_bytes / SAMPLES) < record.bytes()
    };
    let checked = shared.live(|live| live.locations().any(|it| is_near(it) || is_sampled(it)));
    shared.log.folder().read_until_sure(|| {
        shared.prefetch(&checked);
        let (mut pages, mut codes, mut has_bad_held) = (Vec::new(), Vec::new(), false);
        for live in &checked {
            match *live {
                _ if unless_damaged(is_sound(shared, live))? == Some(true) => {}
                _ if !live.locations().any(is_near) => {
                    return Err(Error::Damaged(
                        "the damage is in more places than reads have met".into(),
                    ));
                }
                Live::Page(page) => pages.push(page),
                Live::Code(hash, record) => codes.push((hash, record)),
                Live::Held(_) => has_bad_held = true,
            }
        }
        Ok((Loss::new(writer, pages, codes)?, has_bad_held))
    })
}

fn is_sound(shared: &Shared, live: &Live) -> Result<bool> {
    let log = &shared.log;
    match live {
        Live::Page(page) => check_page(page, RawPage::read(log, page)?).map(|_| true),
        Live::Held(page) => RawPage::read_by_node(log, page.node, &page.stored).map(|_| true),
        Live::Code(hash, _) => Ok(shared.code(hash)?.is_some_and(|code| keccak256(code) == *hash)),
    }
}

/// The version of the last held root that names any of `codes`, given that the newest names none.
pub(crate) fn last_earlier_root_naming(
    reader: &Reader,
    codes: &B256Set,
) -> Result<Option<Version>> {
    if codes.is_empty() {
        return Ok(None);
    }
    let views = Vec::from_iter(reader.held().iter().filter_map(|header| reader.at(&header.root)));
    for pair in views.windows(2).rev() {
        let names = names_code(&mut pair[0].cursor(), &mut pair[1].cursor(), Path::ROOT, codes);
        if unless_damaged(names)? != Some(false) {
            return Ok(Some(pair[0].version()));
        }
    }
    Ok(None)
}

/// Whether an account under `path` names any of `codes` in the `older` state, given that none does in the `newer`.
fn names_code(
    older: &mut Cursor<'_>,
    newer: &mut Cursor<'_>,
    path: Path,
    codes: &B256Set,
) -> Result<bool> {
    if older.top_node(Tree::Accounts, &path)? == newer.top_node(Tree::Accounts, &path)? {
        return Ok(false);
    }
    if let Some(accounts) = older.leaves_under(Tree::Accounts, &path, FEW_ACCOUNTS)? {
        return Ok(accounts.iter().any(|(_, slim)| codes.contains(&Account::links(slim).1)));
    }
    for nibble in 0..16 {
        if names_code(older, newer, path.child(nibble), codes)? {
            return Ok(true);
        }
    }
    Ok(false)
}
