//! Hashing inner nodes whose children's references are known, many at a time.

use crate::encode;
use crate::keccak::NodeBatch;
use crate::{NodeRef, Path};

/// Inner nodes that are hashed together. They are numbered from zero as they are added.
#[derive(Debug, Default)]
pub struct Branches(NodeBatch);

impl Branches {
    /// A batch with room for so many nodes.
    pub fn with_capacity(nodes: usize) -> Self {
        Self(NodeBatch::with_capacity(0, nodes))
    }

    /// Adds the branch that has these children, each with its nibble, ascending.
    #[inline]
    pub fn add<'a>(&mut self, children: impl Iterator<Item = (u8, &'a NodeRef)>) {
        let id = self.0.begin();
        let out = self.0.buffer(id);
        let mut branch = encode::Branch::new(out);
        for (nibble, child) in children {
            branch.add(nibble, child, out);
        }
        let encoded = branch.finish(out);
        self.0.seal_top(id, encoded);
    }

    /// Adds the extension that leads from `depth` to the `branch` at `path`.
    pub fn add_extension(&mut self, depth: usize, path: &Path, branch: &NodeRef) {
        let id = self.0.begin();
        let encoded = encode::extension(depth, path, branch, self.0.buffer(id));
        self.0.seal_top(id, encoded);
    }

    /// The references to all nodes so far.
    pub fn nodes(&mut self) -> &[NodeRef] {
        self.0.flush();
        self.0.refs()
    }
}
