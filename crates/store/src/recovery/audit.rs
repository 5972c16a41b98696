//! Checking a complete state against its root, from the disk alone.
//!
//! Every leaf is read and rehashed, every hash that is kept is compared with what its leaves give,
//! and every account's storage and code are checked in turn.

use alloy_primitives::{B256, keccak256};
use larkspur_chain::TrustedHeader;
use larkspur_trie::{Account, EMPTY_ROOT, Tree};

use super::debts::list_debts;
use crate::codec::require;
use crate::debts::Debts;
use crate::index::{IndexedPage, Walk, hashes_match};
use crate::pages::{Page, RawPage, Section, hash_leaves, page_hashes};
use crate::shared::Shared;
use crate::write::Writer;
use crate::{Error, Result};

/// The share of an audit's time that goes to rehashing pages, for its progress.
const PAGES_SHARE: f64 = 0.8;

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
    let mut walk = Walk::all();
    let mut done_bytes = 0;
    let mut audit = Audit { header, accounts: 0, slots: 0 };
    while !walk.is_done() {
        let check = |page: &IndexedPage, raw: Result<RawPage>| Ok((*page, check_page(page, raw?)?));
        for (page, Contents { leaves, inline_slots, .. }) in shared.map_pages(&mut walk, check)? {
            match page.tree {
                Tree::Accounts => audit.accounts += leaves,
                Tree::Storage(_) => audit.slots += leaves,
            }
            audit.slots += inline_slots;
            done_bytes += page.stored.bytes();
        }
        progress(PAGES_SHARE * done_bytes as f64 / writer.space().live_bytes().max(1) as f64);
    }
    let index = shared.index.read();
    if !hashes_match(&index)? || index.root_hash(Tree::Accounts) != audit.header.root {
        return Err(Error::Damaged("its pages do not have the root of its header".into()));
    }
    for hash in shared.code_hashes() {
        if shared.code(&hash)?.is_none_or(|code| keccak256(code) != hash) {
            return Err(Error::Damaged(format!("the code with the hash {hash} has another hash")));
        }
    }
    let listing = list_debts(shared, B256::ZERO, &Debts::default(), &|| true)?;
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
    let IndexedPage { tree, path, node, .. } = *indexed;
    let mut page = raw.decode()?;
    let small = page.forget_hashes();
    let sections = Vec::from_iter(small.iter().map(|subtree| Section::under(&page, subtree.path)));
    if hash_leaves(&sections).into_iter().eq(small.iter().map(|it| it.node)) {
        // Those hashes are right, and spare hashing the leaves a second time.
        page.learn(small);
        if page_hashes(&[Section::whole(&page)])[0].node == node {
            return Contents::of(&page);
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
    let mut walk = Walk::all();
    while !walk.is_done() && go_on() {
        shared.map_pages(&mut walk, |page, raw| check_page(page, raw?).map(drop))?;
    }
    Ok(walk.is_done())
}
