//! One version of the state.

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use larkspur_trie::{Account, Malformed, Tree};

use super::cursor::Cursor;
use super::trail::{Orphans, Trail};
use crate::Result;
use crate::index::Version;
use crate::pages::PageLeaf;
use crate::shared::Shared;

/// One version of the state. It never changes, and stays readable for as long as it is kept, even
/// after its root has left the window. Until it is dropped, the store keeps every change since.
#[derive(Clone)]
pub struct View {
    shared: Arc<Shared>,
    /// The writer counts the references to it.
    version: Arc<Version>,
    orphans: Orphans,
    pub(super) stored_bytes: u64,
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("View").field("version", &self.version).finish_non_exhaustive()
    }
}

impl View {
    pub(crate) fn new(shared: Arc<Shared>, version: Arc<Version>, stored_bytes: u64) -> Self {
        Self { shared, version, orphans: Orphans::Hidden, stored_bytes }
    }

    /// The same with the storage of accounts that damage has cost. That is part of no state, so it is only for
    /// those who check what they read against a hash.
    pub fn with_orphans(self) -> Self {
        Self { orphans: Orphans::Shown, ..self }
    }

    pub(crate) fn version(&self) -> Version {
        *self.version
    }

    /// A cursor. Reads that lie close together are much cheaper through the same one.
    pub fn cursor(&self) -> Cursor<'_> {
        Cursor::new(&self.shared, *self.version, self.orphans)
    }

    /// The account with this key. Unlike a cursor, this and the next decode no page.
    pub fn account(&self, key: &B256) -> Result<Option<Account>> {
        let slim = find(self.trail(Tree::Accounts), key, |leaf| leaf.value())?;
        Ok(slim.map(|slim| Account::from_slim(&slim)).transpose()?)
    }

    /// The value of a slot; zero if there is none.
    pub fn slot(&self, account: &B256, key: &B256) -> Result<U256> {
        let storage = self.trail(Tree::Storage(*account));
        let value = if storage.has_pages() {
            find(storage, key, |leaf| leaf.value())?
        } else {
            find(self.trail(Tree::Accounts), account, |leaf| leaf.inline_slot(key))?
        };
        Ok(value.map_or(U256::ZERO, |value| U256::from_be_slice(&value)))
    }

    fn trail(&self, tree: Tree) -> Trail<'_> {
        Trail::new(&self.shared, *self.version, self.orphans, tree)
    }
}

/// What `look` finds in the page that `key` would be in, if there is such a page.
fn find(
    mut trail: Trail<'_>,
    key: &B256,
    look: impl FnOnce(PageLeaf<'_>) -> Result<Option<Vec<u8>>, Malformed>,
) -> Result<Option<Vec<u8>>> {
    let Some(page) = trail.open(key)? else { return Ok(None) };
    let reverts = trail.reverts(&page.indexed.path);
    Ok(look(PageLeaf::new(key, &page, reverts.iter().map(Vec::as_slice))?)?)
}
