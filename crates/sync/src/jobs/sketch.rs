//! Reading what the store has in the places of the nodes that healing needs.

use larkspur_store::{Reader, Result};
use larkspur_trie::{Outline, Path, Sketch, Target, Tree};

use crate::task::{MissingNode, Place};

/// What a job does with its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SketchStep {
    /// It sketches them. If a sample of their pages is not cached, it goes on as [`Self::SketchIndex`] does.
    SketchCached,
    /// It sketches those that are branches of the index, and names the pages of the others.
    SketchIndex,
    /// It has the disk read their pages, and sketches none.
    ReadPages,
    /// It sketches them all, since their pages have been read.
    SketchAll,
}

/// Nodes of a heal pass that are waiting to be sketched.
#[derive(Debug)]
pub struct ReadSketches {
    /// Which opening of the store it is for. It may wait for a thread until that is over, and each
    /// opening numbers its passes anew.
    opening: u64,
    pass: u64,
    step: SketchStep,
    nodes: Vec<MissingNode>,
    /// The places whose outlines are wanted to rebuild one, and the id under which they are.
    outlines: Option<(u64, Tree, Vec<Path>)>,
}

/// What a [`ReadSketches`] found.
#[derive(Debug, Default)]
pub struct Sketches {
    pub(crate) opening: u64,
    pub(crate) pass: u64,
    /// The nodes, each with what the store has in its place.
    pub targets: Vec<Target>,
    /// The nodes that need a page, each with the place of that page.
    pub(crate) needing_pages: Vec<(Place, Place)>,
    /// The nodes whose pages have been read.
    pub(crate) read: Vec<Place>,
    pub(crate) outlines: Option<(u64, Vec<Outline>)>,
}

impl ReadSketches {
    pub(crate) fn new(pass: u64, step: SketchStep, nodes: Vec<MissingNode>) -> Self {
        Self { opening: 0, pass, step, nodes, outlines: None }
    }

    pub(crate) fn of_outlines(id: u64, tree: Tree, paths: Vec<Path>) -> Self {
        Self {
            outlines: Some((id, tree, paths)),
            ..Self::new(0, SketchStep::SketchAll, Vec::new())
        }
    }

    pub(crate) fn for_opening(self, opening: u64) -> Self {
        Self { opening, ..self }
    }

    /// Reads the store as it is now.
    pub fn run(self, reader: &Reader) -> Result<Sketches> {
        let Self { opening, pass, step, nodes, outlines } = self;
        let mut found = Sketches { opening, pass, ..Sketches::default() };
        let places = Vec::from_iter(nodes.iter().map(|(tree, path, _)| (*tree, *path)));
        let pages = match step {
            SketchStep::ReadPages => {
                reader.read_pages_of_nodes(&places);
                return Ok(Sketches { read: places, ..found });
            }
            SketchStep::SketchCached if reader.seem_nodes_cached(&places) => Vec::new(),
            SketchStep::SketchCached | SketchStep::SketchIndex => reader.pages_of_nodes(&places),
            SketchStep::SketchAll => Vec::new(),
        };
        let view = reader.working();
        let mut cursor = view.cursor();
        for (at, (tree, path, node)) in nodes.into_iter().enumerate() {
            if let Some(Some(page)) = pages.get(at) {
                found.needing_pages.push(((tree, path), *page));
            } else {
                let local = Sketch::read(&mut cursor, tree, path)?;
                found.targets.push(Target { tree, path, node, local });
            }
        }
        if let Some((id, tree, paths)) = outlines {
            let read = paths.iter().map(|path| cursor.outline(tree, path));
            found.outlines = Some((id, read.collect::<Result<_>>()?));
        }
        Ok(found)
    }
}
