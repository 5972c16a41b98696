//! One version of the state.

use std::sync::Arc;

use alloy_primitives::{B256, U256};
use larkspur_trie::{Account, Tree};

use super::cursor::Cursor;
use crate::Result;
use crate::index::Version;
use crate::shared::Shared;

/// One version of the state. It never changes, and stays readable for as long as it is kept, even
/// after its root has left the window. Until it is dropped, the store keeps every change since.
#[derive(Clone)]
pub struct View {
    shared: Arc<Shared>,
    /// The writer counts the references to it.
    version: Arc<Version>,
}

impl std::fmt::Debug for View {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("View").field("version", &self.version).finish_non_exhaustive()
    }
}

impl View {
    pub(crate) fn new(shared: Arc<Shared>, version: Arc<Version>) -> Self {
        Self { shared, version }
    }

    pub(crate) fn version(&self) -> Version {
        *self.version
    }

    /// A cursor. Reads that lie close together are much cheaper through the same one.
    pub fn cursor(&self) -> Cursor<'_> {
        Cursor::new(&self.shared, *self.version)
    }

    /// The account with this key.
    pub fn account(&self, key: &B256) -> Result<Option<Account>> {
        self.cursor().account(key)
    }

    /// The value of a slot; zero if there is none.
    pub fn slot(&self, account: &B256, key: &B256) -> Result<U256> {
        let value = self.cursor().get(Tree::Storage(*account), key)?;
        Ok(value.map_or(U256::ZERO, |value| U256::from_be_slice(&value)))
    }
}
