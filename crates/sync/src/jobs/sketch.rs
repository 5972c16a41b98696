//! Reading what the store has in the places of the nodes that healing needs.

use larkspur_store::{Reader, Result};
use larkspur_trie::{Outline, Path, Sketch, Target, Tree};

use crate::task::MissingNode;

/// Nodes of a heal pass that are waiting to be sketched.
#[derive(Debug)]
pub struct ReadSketches {
    /// Which opening of the store it is for. It may wait for a thread until that is over, and each
    /// opening numbers its passes anew.
    opening: u64,
    pass: u64,
    nodes: Vec<MissingNode>,
    /// The places whose outlines are wanted to rebuild one, and the id under which they are.
    outlines: Option<(u64, Tree, Vec<Path>)>,
}

/// What a [`ReadSketches`] found.
#[derive(Debug)]
pub struct Sketches {
    pub(crate) opening: u64,
    pub(crate) pass: u64,
    /// The nodes, each with what the store has in its place.
    pub targets: Vec<Target>,
    pub(crate) outlines: Option<(u64, Vec<Outline>)>,
}

impl ReadSketches {
    pub(crate) fn new(pass: u64, nodes: Vec<MissingNode>) -> Self {
        Self { opening: 0, pass, nodes, outlines: None }
    }

    pub(crate) fn of_outlines(id: u64, tree: Tree, paths: Vec<Path>) -> Self {
        Self { outlines: Some((id, tree, paths)), ..Self::new(0, Vec::new()) }
    }

    pub(crate) fn for_opening(self, opening: u64) -> Self {
        Self { opening, ..self }
    }

    /// Reads the store as it is now.
    pub fn run(self, reader: &Reader) -> Result<Sketches> {
        // A fast download has gone past the page cache.
        reader.prefetch(self.nodes.iter().map(|(tree, path, _)| (*tree, *path)));
        let view = reader.working();
        let mut cursor = view.cursor();
        let target = |(tree, path, node)| {
            Ok(Target { tree, path, node, local: Sketch::read(&mut cursor, tree, path)? })
        };
        let targets = self.nodes.into_iter().map(target).collect::<Result<_>>()?;
        let mut outlines = None;
        if let Some((id, tree, paths)) = self.outlines {
            let read = paths.iter().map(|path| cursor.outline(tree, path));
            outlines = Some((id, read.collect::<Result<_>>()?));
        }
        Ok(Sketches { opening: self.opening, pass: self.pass, targets, outlines })
    }
}
