//! The serving side: walking our own trie along a peer's fingerprints.

use super::{Diff, Entry, Fingerprints, ReadTrie, fingerprint, only, read_node, under};
use crate::{Leaves, Node, NodeRef, Path, Tree};

/// A subtree of up to this many leaves is sent in place of its hash. That takes
/// no more bytes than the hash and a second request would.
const FEW_CHANGED_LEAVES: usize = 2;

/// An asker whose sketch is empty needs every leaf, and up to this many are sent at once.
const FEW_NEW_LEAVES: usize = 64;

/// A diff with this many entries opens no more nodes. With the hashes that the open nodes then
/// add, the largest diff has about 100 KB.
const ENOUGH_ENTRIES: usize = 256;

/// The state of one diff while it is built.
struct Walk<'a, R, F> {
    trie: &'a mut R,
    tree: Tree,
    theirs: &'a [(Path, u8)],
    salt: u8,
    may_read: F,
    entries: Vec<(Path, Entry)>,
}

impl Fingerprints {
    /// The diff from these fingerprints to `trie`. It is empty if no node starts at their path.
    ///
    /// `may_read` is asked before each read below the top node. Once it says no, the rest of the
    /// diff is hashes.
    pub fn answer<R: ReadTrie>(
        &self,
        trie: &mut R,
        tree: Tree,
        salt: u8,
        may_read: impl FnMut() -> bool,
    ) -> Result<Diff, R::Error> {
        let theirs = &self.parts[..];
        let entries = Vec::new();
        let mut walk = Walk { trie, tree, theirs, salt, may_read, entries };
        if !(self.parts.is_empty() && walk.add_leaves(self.path, FEW_NEW_LEAVES)?) {
            walk.open(self.path)?;
        }
        Ok(Diff(walk.entries))
    }
}

impl<R: ReadTrie, F: FnMut() -> bool> Walk<'_, R, F> {
    /// Describes the node at `path` by what it holds.
    fn open(&mut self, path: Path) -> Result<(), R::Error> {
        match read_node(self.trie, self.tree, path)? {
            Some(Node::Inner(children)) => {
                children.into_iter().try_for_each(|(child, node)| self.describe(child, node))?;
            }
            Some(Node::Leaf(key, value)) => {
                self.entries.push((path, Entry::Leaves(Leaves::from_iter([(key, value)]))));
            }
            None => {}
        }
        Ok(())
    }

    /// Describes `node`, which is at `path`, as briefly as the asker's fingerprints allow.
    fn describe(&mut self, path: Path, node: NodeRef) -> Result<(), R::Error> {
        let below = under(self.theirs, &path);
        let theirs = only(below, &path);
        if theirs == Some(&fingerprint(&node, self.salt)) {
            self.entries.push((path, Entry::Same));
            return Ok(());
        }
        // An embedded node has no hash to be named by, and at most six leaves.
        if node.embedded().is_some() {
            return self.add_leaves(path, FEW_NEW_LEAVES).map(drop);
        }
        if self.entries.len() < ENOUGH_ENTRIES && (self.may_read)() {
            if theirs.is_none() && !below.is_empty() {
                return self.open(path);
            }
            if !self.trie.seems_large(self.tree, &path)?
                && self.add_leaves(path, FEW_CHANGED_LEAVES)?
            {
                return Ok(());
            }
        }
        self.entries.push((path, Entry::Hash(node.hash())));
        Ok(())
    }

    /// Adds the leaves under `path`, and returns true, unless there are more than `most`.
    fn add_leaves(&mut self, path: Path, most: usize) -> Result<bool, R::Error> {
        let Some(leaves) = self.trie.leaves_under(self.tree, &path, most)? else {
            return Ok(false);
        };
        if !leaves.is_empty() {
            self.entries.push((path, Entry::Leaves(leaves)));
        }
        Ok(true)
    }
}
