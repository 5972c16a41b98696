//! Checking a complete state against its root, from the disk alone.
//!
//! Every leaf is read and rehashed, every hash that is kept is compared with what its leaves give,
//! and every account's storage and code are checked in turn.

use alloy_primitives::{B256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_trie::{Account, EMPTY_ROOT, Tree};

use super::debts::{Listing, list_page};
use crate::codec::require;
use crate::debts::Debts;
use crate::files::Log;
use crate::index::{IndexedPage, hashes_match};
use crate::pages::{Page, RawPage, Section, hash_leaves, page_hashes};
use crate::scrub::Live;
use crate::shared::Shared;
use crate::write::Writer;
use crate::{Error, Result};

/// The state that an audit has checked.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The header whose root was checked.
    pub header: TrustedHeader,
    /// How many accounts it has.
    pub accounts: u64,
    /// How many slots they have.
    pub slots: u64,
}

/// Checks that the store is complete at `header`.
pub(crate) fn audit(
    writer: &Writer,
    header: TrustedHeader,
    progress: &dyn Fn(f64),
) -> Result<Audit> {
    let shared = writer.shared();
    let mut done_bytes = 0;
    let mut audit = Audit { header, accounts: 0, slots: 0 };
    let mut listing = Listing::default();
    let take = |some: Vec<Audited>| {
        for audited in some {
            audit.accounts += audited.accounts;
            audit.slots += audited.slots;
            done_bytes += audited.stored_bytes;
            listing.owners.extend(audited.listing.owners);
            if listing.debts.is_empty() {
                listing.debts = audited.listing.debts;
            }
        }
        progress(done_bytes as f64 / writer.space().live_bytes().max(done_bytes).max(1) as f64);
        true
    };
    shared.map_in_order(|log, live| audit_one(shared, log, live), take)?;
    listing.owners.sort_unstable();
    let index = shared.index.read();
    if !hashes_match(&index)? || index.root_hash(Tree::Accounts) != audit.header.root {
        return Err(Error::Damaged("its pages do not have the root of its header".into()));
    }
    let is_known = |account: &B256| {
        [&listing.owners, &writer.meta().orphans]
            .iter()
            .any(|all| all.binary_search(account).is_ok())
    };
    let mut paged = index.trees(Tree::Accounts).filter_map(|(tree, _)| tree.account());
    if let Some(account) = paged.find(|account| !is_known(account)) {
        return Err(Error::Damaged(format!("account {account} has slots that it does not name")));
    }
    if let Some((account, _)) = listing.debts.first() {
        return Err(Error::Damaged(format!(
            "the storage or code of account {account} is not there"
        )));
    }
    progress(1.0);
    Ok(audit)
}

/// What an audit has found in one page or code.
#[derive(Default)]
struct Audited {
    accounts: u64,
    slots: u64,
    stored_bytes: u64,
    listing: Listing,
}

fn audit_one(shared: &Shared, log: &Log, live: &Live) -> Result<Audited> {
    let stored_bytes = live.locations().map(|record| record.bytes()).sum();
    let mut audited = Audited { stored_bytes, ..Audited::default() };
    match live {
        Live::Page(indexed) => {
            let page = rehash_page(indexed, RawPage::read(log, indexed)?)?;
            let Contents { leaves, inline_slots, .. } = Contents::of(&page)?;
            audited.slots = inline_slots;
            if indexed.tree == Tree::Accounts {
                audited.accounts = leaves;
                audited.listing = list_page(&shared.index.read(), &page, &Debts::default())?;
            } else {
                audited.slots += leaves;
            }
        }
        Live::Code(hash, at) if keccak256(log.read_code(hash, *at)?) != *hash => {
            return Err(Error::Damaged(format!("the code with the hash {hash} has another hash")));
        }
        Live::Code(..) | Live::Held(_) => {}
    }
    Ok(audited)
}

/// How much a page has in it.
pub(super) struct Contents {
    leaves: u64,
    inline_slots: u64,
    /// The size of the keys and values of both.
    pub bytes: u64,
}

impl Contents {
    /// Fails if the inline slots of `page` do not decode, or if their account names no storage.
    pub(super) fn of(page: &Page) -> Result<Self> {
        let bytes_of =
            |page: &Page| page.entries().iter().map(|it| it.leaf_bytes() as u64).sum::<u64>();
        let mut inline_slots = 0;
        let mut bytes = bytes_of(page);
        for entry in page.entries().iter().filter(|entry| entry.inline_bytes() > 0) {
            // No write looks at the slots of such an account, so no heal would ever remove them.
            let (storage_root, _) = Account::links(page.value(entry));
            require(storage_root != EMPTY_ROOT)?;
            let slots = Page::of_inline(page.inline(entry))?;
            inline_slots += slots.entries().len() as u64;
            bytes += bytes_of(&slots);
        }
        Ok(Self { leaves: page.entries().len() as u64, inline_slots, bytes })
    }
}

/// Checks that a page decodes, and that its leaves have every hash that is kept of them.
pub(super) fn check_page(indexed: &IndexedPage, raw: RawPage) -> Result<Contents> {
    Contents::of(&rehash_page(indexed, raw)?)
}

fn rehash_page(indexed: &IndexedPage, raw: RawPage) -> Result<Page> {
    let IndexedPage { tree, path, node, .. } = *indexed;
    let mut page = raw.decode()?;
    let small = page.forget_hashes();
    let sections = Vec::from_iter(small.iter().map(|subtree| Section::under(&page, subtree.path)));
    if hash_leaves(&sections).into_iter().eq(small.iter().map(|it| it.node)) {
        // Those hashes are right, and spare hashing the leaves a second time.
        page.learn(small);
        if page_hashes(&[Section::whole(&page)])[0].node == node {
            return Ok(page);
        }
    }
    Err(Error::Damaged(match tree {
        Tree::Accounts => format!("the accounts under {path:?} do not match their hash"),
        Tree::Storage(of) => {
            format!("the slots of account {of} under {path:?} do not match their hash")
        }
    }))
}

/// Rehashes every page of a store that need not be complete. Returns false if `go_on` has ended that.
pub(crate) fn check_pages(shared: &Shared, go_on: &dyn Fn() -> bool) -> Result<bool> {
    let check = |log: &Log, live: &Live| match live {
        Live::Page(page) => check_page(page, RawPage::read(log, page)?).map(drop),
        _ => Ok(()),
    };
    Ok(go_on() && shared.map_in_order(check, |_| go_on())?)
}
