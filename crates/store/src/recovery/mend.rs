//! Mending an open store: dropping the few records that reads have found bad, and nothing else.
//!
//! The rest of the store keeps its invariant, so only what depends on those records is worked out
//! again. That takes two writes: one drops them, and the other opens the debts that follow. A store
//! that stops between the two says that it is damaged, and gets a full [repair](super::repair).

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::map::B256Set;
use alloy_primitives::{B256, keccak256};
use larkspur_trie::{Account, Path, ReadTrie, Tree};
use twox_hash::XxHash3_64;

use super::audit::check_page;
use super::debts::{debt_of, list_debts};
use super::repair::{Repair, most_dropped_bytes};
use crate::dropped::{Dropped, FailedFile, highest};
use crate::error::unless_damaged;
use crate::files::{Location, LogPosition};
use crate::index::Version;
use crate::meta::Meta;
use crate::pages::RawPage;
use crate::position::Step;
use crate::scrub::Live;
use crate::shared::Shared;
use crate::write::{Changes, Durability, Writer, plan_loss};
use crate::{Cursor, DebtChange, Error, Reader, Result};

/// Bad sectors come in runs, so all that lies this close to a bad record is checked with it.
const NEARBY_BYTES: u32 = 1 << 20;

/// So many accounts are about a page, and are read rather than compared.
const FEW_ACCOUNTS: usize = 256;

/// So many records are sampled in the most that a repair drops. The odds of missing such damage are e^-32.
const SAMPLES: u64 = 32;

/// What is bad, of all that lies at or near `suspects`. Fails if a sample of the rest has damage too: a part
/// of the device may be away, and only a repair weighs all damage before it drops any.
pub(crate) fn find_bad(shared: &Shared, suspects: &BTreeSet<LogPosition>) -> Result<Vec<Live>> {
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
    let bad = shared.log.folder().read_until_sure(|| {
        shared.prefetch(&checked);
        let mut bad = Vec::new();
        for live in &checked {
            if unless_damaged(is_sound(shared, live))? != Some(true) {
                bad.push(*live);
            }
        }
        Ok(bad)
    })?;
    if !bad.iter().all(|live| live.locations().any(is_near)) {
        return Err(Error::Damaged("the damage is in more places than reads have met".into()));
    }
    Ok(bad)
}

fn is_sound(shared: &Shared, live: &Live) -> Result<bool> {
    let log = &shared.log;
    match live {
        Live::Page(page) => check_page(page, RawPage::read(log, page)?).map(|_| true),
        Live::Held(page) => RawPage::read_by_node(log, page.node, &page.stored).map(|_| true),
        Live::Code(hash, _) => Ok(shared.code(hash)?.is_some_and(|code| keccak256(code) == *hash)),
    }
}

/// The report of dropping `bad`. A page that only earlier roots read is no loss to the state.
pub(crate) fn report(bad: &[Live], suspects: &BTreeSet<LogPosition>) -> Repair {
    let mut repair = Repair::default();
    for live in bad {
        match live {
            Live::Page(page) => repair.lost_pages.push((page.tree, page.path)),
            Live::Code(hash, _) => repair.lost_codes.push(*hash),
            Live::Held(_) => continue,
        }
        let failed = live.locations().filter(|record| suspects.contains(&record.start));
        repair.failed_records.extend(failed);
        let (first, delta) = live.records();
        repair.lost_bytes += first.bytes() + delta.map_or(0, |delta| delta.bytes());
    }
    repair
}

/// Drops what `repair` says is lost. If that has pages, no view of the store may be left.
pub(crate) fn drop_lost(writer: &mut Writer, repair: &Repair) -> Result<()> {
    let lost = BTreeSet::from_iter(repair.lost_pages.iter().copied());
    let (mut changes, root) = plan_loss(writer, &lost)?;
    changes.dropped_codes.clone_from(&repair.lost_codes);
    let Meta { position, dropped, .. } = writer.meta();
    let whole_base = position.base().filter(|_| position.has_base());
    let Shared { log, blocks, .. } = &**writer.shared();
    let first_drop = || Some(Dropped::new(log, &highest(blocks, Some(whole_base?))?));
    let mut dropped = dropped.clone().or_else(first_drop);
    if let Some(earlier) = dropped {
        let numbers = repair.failed_records.iter().map(|record| record.start.file).collect();
        dropped = Some(earlier.with(&FailedFile::of_log(log, numbers, &repair.failed_records)?));
    }
    let mut meta = Meta { root, repairing: true, dropped, ..writer.meta().clone() };
    meta = meta.after(Step::Damage { has_lost_records: !lost.is_empty() });
    // What those records held cannot be measured any more, and is about as large as they were.
    meta.stored_bytes = meta.stored_bytes.saturating_sub(repair.lost_bytes);
    writer.apply(changes, meta.clone(), Durability::Later)?;

    let index = writer.shared().index.read();
    let mut debts = BTreeMap::new();
    for (_, path) in lost.iter().filter(|(tree, _)| *tree == Tree::Accounts) {
        let owners = index.trees(Tree::Storage(*path.first_key())).filter_map(|it| it.0.account());
        meta.orphans.extend(owners.take_while(|account| path.covers(account)));
        let debtors = writer.debts().iter().filter(|(account, _)| path.covers(account));
        debts.extend(debtors.map(|(account, _)| (*account, None)));
    }
    meta.orphans.sort_unstable();
    meta.orphans.dedup();
    for account in BTreeSet::from_iter(lost.iter().filter_map(|(tree, _)| tree.account())) {
        debts.insert(account, debt_of(writer, &index, account)?);
    }
    drop(index);
    if !repair.lost_codes.is_empty() {
        // Only the accounts themselves say which of them name a code, so all are read.
        let listing = list_debts(writer.shared(), B256::ZERO, writer.debts(), &|| true)?;
        debts.extend(listing.debts.into_iter().map(|(account, debt)| (account, Some(debt))));
        meta.unlisted = listing.unlisted;
    }
    // Code that no account names is no loss.
    let has_lost_records = debts.iter().any(|(key, debt)| writer.debts().get(key) != debt.as_ref());
    meta = Meta { repairing: false, ..meta }.after(Step::Damage { has_lost_records });
    let debts =
        debts.into_iter().map(|(account, debt)| DebtChange { account, debt, proven: false });
    let changes = Changes { debts: debts.collect(), ..Changes::default() };
    writer.shared().index.write().hide(&meta.orphans);
    writer.apply(changes, meta, Durability::Now).map(drop)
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
