//! One step of the state, as single leaves and branches, and its record in the log.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use larkspur_trie::{Branch, Malformed, Path, Span, Tree};

use crate::keys::{Position, branch_key, put_tree, take_hash, take_tree};
use crate::{Column, Op};

/// What a block or a heal changes. Wipes come first, then leaves.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    /// Accounts whose storage is dropped.
    pub wipes: BTreeSet<B256>,
    /// An empty value is a deletion.
    pub leaves: BTreeMap<Position, Vec<u8>>,
    pub branches: Vec<BranchChange>,
}

/// A kept branch that is new, changed or gone.
#[derive(Debug)]
pub(crate) struct BranchChange {
    pub tree: Tree,
    pub path: Path,
    /// All its children, encoded; nothing if it is gone.
    pub record: Option<Vec<u8>>,
    /// The children that changed, encoded.
    pub patch: Vec<u8>,
}

/// In the log, in place of a value's length: the start of a tree, and of a tree that is wiped.
const TREE: u8 = 0xfe;
const WIPE: u8 = 0xff;

/// Room for a leaf in a record: its key, its value, and often its tree.
const LEAF_RECORD_BYTES: usize = 100;

impl Changes {
    /// Drops an account's storage, changes to it so far included.
    pub(crate) fn wipe(&mut self, account: B256) {
        let (first, last) = Position::ends(Tree::Storage(account), Span::ALL);
        self.leaves.extract_if(first..=last, |_, _| true).for_each(drop);
        self.wipes.insert(account);
    }

    /// Its record in the log. Branches are left out: they follow from the leaves.
    pub(crate) fn to_record(&self) -> Vec<u8> {
        let mut record = Vec::with_capacity(self.leaves.len() * LEAF_RECORD_BYTES);
        for account in &self.wipes {
            record.push(WIPE);
            record.extend_from_slice(&account.0);
        }
        let mut tree = None;
        for (at, value) in &self.leaves {
            if tree.replace(at.tree) != Some(at.tree) {
                record.push(TREE);
                put_tree(at.tree, &mut record);
            }
            record.push(value.len() as u8);
            record.extend_from_slice(&at.key.0);
            record.extend_from_slice(value);
        }
        record
    }

    /// Adds a later step, from its record.
    pub(crate) fn add_record(&mut self, mut record: &[u8]) -> Result<(), Malformed> {
        let mut tree = Tree::Accounts;
        while let Some(&tag) = record.split_off_first() {
            match tag {
                WIPE => self.wipe(take_hash(&mut record)?),
                TREE => tree = take_tree(&mut record)?,
                len => {
                    let key = take_hash(&mut record)?;
                    let value = record.split_off(..usize::from(len)).ok_or(Malformed)?;
                    self.leaves.insert(Position { tree, key }, value.to_vec());
                }
            }
        }
        Ok(())
    }
}

impl BranchChange {
    /// The change to `branch`, which has no children if it is gone, in the children of `mask`.
    pub(crate) fn new(tree: Tree, branch: &Branch, mask: u16) -> Self {
        let record = branch.subtrees().next().map(|_| branch.encode(Branch::ALL));
        Self { tree, path: branch.path, record, patch: branch.encode(mask) }
    }

    /// The step that makes it on disk.
    pub(crate) fn into_op(self) -> Op {
        let key = branch_key(self.tree, &self.path);
        match self.record {
            Some(record) => Op::Put(Column::Branches, key, record),
            None => Op::Delete(Column::Branches, key),
        }
    }
}
