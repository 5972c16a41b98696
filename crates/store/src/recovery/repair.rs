//! Repairing a damaged store in place.
//!
//! The records that cannot be read are dropped from the index, the hashes above them and all debts
//! are worked out again, and a new snapshot makes that last. The invariant then holds whatever the
//! damage was. What was lost is simply what differs from the network's root, and healing finds it.

use std::fmt;

use alloy_primitives::{B256, keccak256};
use larkspur_trie::{Path, Tree};

use super::audit::check_page;
use super::debts::{interrupted, list_debts};
use super::replay::{OnDamage, Replayed, replay};
use crate::debts::Debts;
use crate::error::unless_damaged;
use crate::files::Folder;
use crate::index::{IndexedPage, Slot, Undo, Walk, prune, rehash};
use crate::maintenance::Maintenance;
use crate::meta::Meta;
use crate::pages::{Heading, RawPage, Stored};
use crate::shared::Shared;
use crate::write::{Changes, Draft, Durability, Writer, write_drafts};
use crate::{Options, Result};

/// So many of the lost pages and of the faults in the log are named in a report.
const NAMED: usize = 4;

/// What a repair found. Its display is a sentence for the operator.
#[derive(Clone, Debug, Default)]
pub struct Repair {
    /// The pages that are gone, or have gone back to an earlier state.
    pub lost_pages: Vec<(Tree, Path)>,
    /// The code that is gone.
    pub lost_codes: Vec<B256>,
    /// The size of those records.
    pub lost_bytes: u64,
    /// What was wrong with the snapshot, or with the log since. The writes there are lost.
    pub log_damage: Vec<String>,
}

impl fmt::Display for Repair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lost_pages, lost_codes, lost_bytes, log_damage } = self;
        write!(
            f,
            "lost {} pages and {} codes, {lost_bytes} bytes in all",
            lost_pages.len(),
            lost_codes.len()
        )?;
        for (tree, path) in lost_pages.iter().take(NAMED) {
            match tree {
                Tree::Accounts => write!(f, "; the accounts under {path:?}")?,
                Tree::Storage(account) => write!(f, "; the slots of {account} under {path:?}")?,
            }
        }
        log_damage.iter().take(NAMED).try_for_each(|damage| write!(f, "; {damage}"))?;
        match lost_pages.len().saturating_sub(NAMED) + log_damage.len().saturating_sub(NAMED) {
            0 => Ok(()),
            more => write!(f, "; and {more} more"),
        }
    }
}

/// Repairs the store in `folder`, which must not be open.
pub(crate) fn repair(
    folder: &Folder,
    options: Options,
    go_on: &dyn Fn() -> bool,
) -> Result<Repair> {
    let Replayed { shared, mut meta, last_commit, debts, snapshot, damage, .. } =
        replay(folder, &options, OnDamage::GoOn)?;
    let mut repair = Repair { log_damage: damage, ..Repair::default() };
    meta.stored_bytes = drop_bad_pages(&shared, go_on, &mut repair)?;
    meta.swept_code_bytes = 0;
    for hash in shared.code_hashes() {
        let code = unless_damaged(shared.code(&hash))?.flatten();
        if let Some(code) = code.filter(|code| keccak256(code) == hash) {
            meta.stored_bytes += code.len() as u64;
        } else {
            repair.lost_bytes +=
                shared.index.write().set_code(hash, None).map_or(0, |at| at.bytes());
            repair.lost_codes.push(hash);
        }
    }
    let lone = prune(&mut shared.index.write());

    let mut writer = Writer::new(options, shared, meta, last_commit, debts)?;
    let mut maintenance = Maintenance::new(&writer, snapshot)?;
    maintenance.release_reserve(&writer)?;
    let changes = move_up(&writer, &lone)?;
    writer.apply(changes, Meta { repairing: true, ..writer.meta().clone() }, Durability::Later)?;
    let shared = writer.shared().clone();
    rehash(&mut shared.index.write())?;

    let listing = list_debts(&shared, B256::ZERO, writer.debts(), go_on)?;
    let mut debts = Debts::default();
    listing.debts.into_iter().for_each(|(account, debt)| debts.set(account, Some(debt)));
    let index = shared.index.read();
    let mut orphans =
        Vec::from_iter(index.trees(Tree::Accounts).filter_map(|(tree, _)| tree.account()));
    orphans.retain(|account| listing.owners.binary_search(account).is_err());
    let (root, unlisted) = (index.root_hash(Tree::Accounts), listing.unlisted);
    drop(index);
    let mut meta = Meta { root, orphans, unlisted, repairing: false, ..writer.meta().clone() };
    if meta.base.as_ref().is_some_and(|base| base.root == root) && debts.is_empty() {
        // The store is whole without these trees, so no heal will come that could take them back.
        let mut changes = Changes::default();
        writer.drop_orphans(&mut meta, &mut changes)?;
        writer.apply(changes, writer.meta().clone(), Durability::Later)?;
    }
    maintenance.snapshot_as(&writer, &meta, &debts)?;
    Ok(repair)
}

/// Reads and rehashes every page. One whose delta is bad goes back to its base, and one whose base
/// is bad is dropped. Checksums are not enough, as a page may have been wrong when it was written.
/// Returns the size of the leaves that are left.
fn drop_bad_pages(shared: &Shared, go_on: &dyn Fn() -> bool, repair: &mut Repair) -> Result<u64> {
    let base_alone = |page: &IndexedPage| {
        let stored = Stored::new(page.stored.base(), None);
        let node = Heading::take(&mut RawPage::read_unchecked(&shared.log, &stored)?.base())?.node;
        let page = IndexedPage { node, stored, ..*page };
        check_page(&page, RawPage::read(&shared.log, &page)?).map(|contents| (page, contents.bytes))
    };
    let salvage = |page: &IndexedPage, raw: Result<RawPage>| {
        if let Some(contents) = unless_damaged(raw.and_then(|raw| check_page(page, raw)))? {
            return Ok((contents.bytes, None));
        }
        let left =
            if page.stored.delta().is_some() { unless_damaged(base_alone(page))? } else { None };
        let (left, bytes) = left.unzip();
        Ok((bytes.unwrap_or(0), Some((*page, left))))
    };
    let (mut walk, mut sound_bytes) = (Walk::all(), 0);
    while !walk.is_done() {
        if !go_on() {
            return Err(interrupted());
        }
        for (bytes, damage) in shared.map_pages(&mut walk, salvage)? {
            sound_bytes += bytes;
            let Some((bad, left)) = damage else { continue };
            let slot = left.map_or(Slot::Empty, |page| page.slot());
            shared.index.write().set(bad.tree, &bad.path, slot, Undo::Replace);
            repair.lost_bytes += bad.stored.bytes() - left.map_or(0, |page| page.stored.bytes());
            repair.lost_pages.push((bad.tree, bad.path));
        }
    }
    Ok(sound_bytes)
}

/// The changes that put in the place of each of these branches the one page that is left under it.
fn move_up(writer: &Writer, branches: &[(Tree, Path)]) -> Result<Changes> {
    let (shared, mut changes) = (writer.shared(), Changes::default());
    let index = shared.index.read();
    for &(tree, path) in branches {
        let draft =
            Draft::merged((&shared.log, &index), (tree, path), index.slot(tree, &path), |_| true)?;
        write_drafts(&[draft], writer.options(), &mut changes)?;
    }
    Ok(changes)
}
