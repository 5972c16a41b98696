//! Going on without the pages and code that cannot be read. [Mending](super::mend) and a [repair](super::repair) both end so.
//!
//! A complete store keeps its checkpoint, which still has their hashes and places. Each lost page goes back to its
//! [last version](super::earlier) that can be read. The hashes above it and the debts are worked out again, so the invariant
//! holds whatever the damage was. All of that is committed by one manifest.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_trie::Tree;

use super::debts::{debt_of, list_debts, list_debts_under};
use super::earlier::Earlier;
use crate::code::code_bytes;
use crate::files::Location;
use crate::index::{Cell, IndexedPage, rehash, thin_branches};
use crate::meta::Meta;
use crate::position::Step;
use crate::write::{Changes, Draft, Durability, Writer, write_drafts};
use crate::{DebtChange, Result};

/// What a store has to do without.
#[derive(Default)]
pub(crate) struct Loss {
    pub pages: Vec<IndexedPage>,
    pub codes: Vec<(B256, Location)>,
    /// The records that may be read again some day. Those that are intact and wrong are not among them.
    pub(super) missing: BTreeSet<Location>,
    earlier: Earlier,
}

/// How much of a store has been read.
pub(crate) enum Extent<'a> {
    /// Only what lies near the damage. So only what depends on the lost records is worked out again.
    Near,
    /// All of it, and every debt is worked out again while `go_on` allows.
    All {
        go_on: &'a dyn Fn() -> bool,
        /// The size of the leaves and code that are sound.
        sound_bytes: u64,
        /// Whether the index is known not to be the one that was written. The index log is then written afresh.
        is_index_damaged: bool,
        has_other_codes: bool,
    },
}

impl Loss {
    /// Finds what is to take the place of these `pages`. It writes nothing.
    pub(super) fn new(
        writer: &Writer,
        pages: Vec<IndexedPage>,
        codes: Vec<(B256, Location)>,
    ) -> Result<Self> {
        let log = &writer.shared().log;
        let mut earlier = Earlier::find(writer, &pages)?;
        let mut missing = std::mem::take(&mut earlier.unreadable);
        // An earlier version whose file has been compacted away will not come back.
        missing.retain(|record| log.has_file(*record));
        let of_pages = pages.iter().flat_map(|page| page.stored.records());
        for record in of_pages.chain(codes.iter().map(|(_, record)| *record)) {
            if !missing.contains(&record) && !log.is_intact(record)? {
                missing.insert(record);
            }
        }
        Ok(Self { pages, codes, missing, earlier })
    }

    /// The records that go.
    pub(super) fn records(&self) -> impl Iterator<Item = Location> {
        let back = BTreeSet::from_iter(self.earlier.pages.iter().map(|page| page.stored.base()));
        let of_pages = self.pages.iter().flat_map(|page| page.stored.records());
        of_pages
            .filter(move |record| !back.contains(record))
            .chain(self.codes.iter().map(|it| it.1))
    }

    /// Durably makes it part of the store. If it has pages, no view of the store may be read meanwhile.
    pub(crate) fn apply(mut self, writer: &mut Writer, extent: &Extent<'_>) -> Result<()> {
        let before = writer.meta().clone();
        // No root is known until the branches have been hashed, so the store is not taken for complete meanwhile.
        let meanwhile = Meta { root: B256::ZERO, ..before.clone() }
            .after(Step::Damage { has_lost_records: false });
        let changes = self.take_changes(writer)?;
        writer.apply(changes, meanwhile.clone(), Durability::WithNext)?;
        writer.apply(merge_thin_branches(writer)?, meanwhile.clone(), Durability::WithNext)?;
        rehash(&mut writer.shared().index.write())?;

        let mut meta =
            Meta { root: writer.shared().index.read().root_hash(Tree::Accounts), ..meanwhile };
        let mut debts = match extent {
            Extent::All { go_on, .. } => list_all(writer, &mut meta, go_on)?,
            // Only the accounts themselves say which of them name a code.
            Extent::Near if !self.codes.is_empty() => list_all(writer, &mut meta, &|| true)?,
            Extent::Near => self.list_near(writer, &mut meta)?,
        };
        debts.retain(|account, debt| writer.debts().get(account) != debt.as_ref());
        // Code that no account names is no loss.
        let has_lost_records = meta.root != before.root || !debts.is_empty();
        self.measure(&mut meta, extent, has_lost_records);
        if matches!(extent, Extent::All { is_index_damaged: true, .. }) {
            writer.rewrite_index_log()?;
        }
        let debts =
            debts.into_iter().map(|(account, debt)| DebtChange { account, debt, proven: false });
        let changes = Changes { debts: debts.collect(), ..Changes::default() };
        writer.shared().index.write().hide(&meta.orphans);
        writer
            .apply(changes, meta.after(Step::Damage { has_lost_records }), Durability::Now)
            .map(drop)
    }

    fn take_changes(&mut self, writer: &Writer) -> Result<Changes> {
        let emptied = self.pages.iter().map(|page| (page.tree, page.path, Cell::Empty));
        let restored = self.earlier.pages.iter().map(|page| (page.tree, page.path, page.cell()));
        let mut changes = Changes {
            restored: emptied.chain(restored).collect(),
            dropped_codes: self.codes.iter().map(|(hash, _)| *hash).collect(),
            ..Changes::default()
        };
        if writer.meta().position.head().is_some() || writer.meta().position.is_set_back() {
            changes.missing.extend(&self.missing);
        }
        write_drafts(&mut self.earlier.drafts, writer.options(), &mut changes)?;
        Ok(changes)
    }

    /// The debts of the accounts that the lost pages had or belonged to. It brings the orphans among those up to date.
    fn list_near(&self, writer: &Writer, meta: &mut Meta) -> Result<Owed> {
        let index = writer.shared().index.read();
        let mut debts = Owed::new();
        for page in self.pages.iter().filter(|page| page.tree == Tree::Accounts) {
            let path = page.path;
            let listing = list_debts_under(writer, &index, path)?;
            let paged =
                index.trees(Tree::Storage(*path.first_key())).filter_map(|it| it.0.account());
            meta.orphans.retain(|account| !path.covers(account));
            meta.orphans.extend(
                paged.take_while(|it| path.covers(it)).filter(|it| !listing.owners.contains(it)),
            );
            let debtors = writer.debts().iter().filter(|(account, _)| path.covers(account));
            debts.extend(debtors.map(|(account, _)| (*account, None)));
            debts.extend(listing.debts.into_iter().map(|(account, debt)| (account, Some(debt))));
        }
        meta.orphans.sort_unstable();
        for account in BTreeSet::from_iter(self.pages.iter().filter_map(|page| page.tree.account()))
        {
            debts.insert(account, debt_of(writer, &index, account)?);
        }
        Ok(debts)
    }

    /// Gives `meta` the flat size of what is left.
    fn measure(&self, meta: &mut Meta, extent: &Extent<'_>, has_lost_records: bool) {
        let has_changed = has_lost_records || !self.codes.is_empty();
        match extent {
            Extent::All { sound_bytes, is_index_damaged, has_other_codes, .. } => {
                if has_changed || *is_index_damaged || *has_other_codes {
                    meta.stored_bytes = sound_bytes + self.earlier.bytes;
                    meta.swept_code_bytes = 0;
                }
            }
            // What the lost records held cannot be measured any more, and is about as large as they were.
            Extent::Near if has_changed => {
                let bytes = |pages: &[IndexedPage]| {
                    pages.iter().map(|page| page.stored.bytes()).sum::<u64>()
                };
                let code_bytes: u64 =
                    self.codes.iter().map(|(_, record)| code_bytes(*record)).sum();
                let left_bytes = meta.stored_bytes + bytes(&self.earlier.pages);
                meta.stored_bytes = left_bytes.saturating_sub(bytes(&self.pages) + code_bytes);
            }
            Extent::Near => {}
        }
    }
}

/// What each of some accounts owes, if anything.
type Owed = BTreeMap<B256, Option<crate::Debt>>;

/// The debts of all accounts. It gives `meta` the orphans and the accounts that are left unlisted.
fn list_all(writer: &Writer, meta: &mut Meta, go_on: &dyn Fn() -> bool) -> Result<Owed> {
    let listing = list_debts(writer.shared(), B256::ZERO, writer.debts(), go_on)?;
    let index = writer.shared().index.read();
    let paged = index.trees(Tree::Accounts).filter_map(|(tree, _)| tree.account());
    meta.orphans = paged.filter(|account| listing.owners.binary_search(account).is_err()).collect();
    meta.unlisted = listing.unlisted;
    let mut debts = Owed::from_iter(writer.debts().iter().map(|(account, _)| (*account, None)));
    debts.extend(listing.debts.into_iter().map(|(account, debt)| (account, Some(debt))));
    Ok(debts)
}

/// The changes that put in the place of each branch with under two pages the page that it has, if any.
fn merge_thin_branches(writer: &Writer) -> Result<Changes> {
    let shared = writer.shared();
    let index = shared.index.read();
    let mut changes = Changes::default();
    for (tree, path, pages) in thin_branches(&index) {
        if pages == 0 {
            changes.clear(tree, path);
        } else {
            let draft = Draft::merged(
                (&shared.log, &index),
                (tree, path),
                index.cell(tree, &path),
                |_| true,
            )?;
            write_drafts(&mut [draft], writer.options(), &mut changes)?;
        }
    }
    Ok(changes)
}
