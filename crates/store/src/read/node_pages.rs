//! Having the device read the pages that some trie nodes are made from, for a heal and for those who serve one.
//!
//! A page is read whole, and so takes one I/O for all the nodes in it. Like [`ahead`](super::ahead), this only fills the
//! page cache (journal/healing-a-cold-store.md).

use larkspur_trie::{Path, Tree};

use super::Reader;
use crate::files::{Extent, Location};
use crate::index::{Cell, Index, IndexedPage};

impl Reader {
    /// For each of the nodes at `places`, the place of the page that it is made from. A branch of the index has none.
    pub fn pages_of_nodes(&self, places: &[(Tree, Path)]) -> Vec<Option<(Tree, Path)>> {
        let index = self.shared.index.read();
        places.iter().map(|it| page_of(&index, it).map(|page| (page.tree, page.path))).collect()
    }

    /// Whether a sample of those pages is cached.
    pub fn seem_nodes_cached(&self, places: &[(Tree, Path)]) -> bool {
        self.shared.log.seems_cached(self.records_of_nodes(places).into_iter())
    }

    /// Waits until those pages are cached. Where most pages are needed, they are read in large pieces.
    pub fn read_pages_of_nodes(&self, places: &[(Tree, Path)]) {
        let log = &self.shared.log;
        log.prefetch_in_turn(&log.dense_reads(&self.records_of_nodes(places)));
    }

    /// The same for an answer to a peer, until `go_on` returns false.
    pub fn read_nodes_ahead(&self, places: &[(Tree, Path)], go_on: impl Fn() -> bool) {
        let log = &self.shared.log;
        let records = self.records_of_nodes(places);
        // A request begins with the nodes in pages that its asker's last request has needed too.
        if !log.seems_cached(records.iter().rev().copied()) {
            log.answers().fetch(log, records.into_iter().map(Extent::of).collect(), 0, go_on);
        }
    }

    /// The records of those pages, apart from the deltas that are held in memory.
    fn records_of_nodes(&self, places: &[(Tree, Path)]) -> Vec<Location> {
        let index = self.shared.index.read();
        let mut pages = Vec::from_iter(places.iter().filter_map(|it| page_of(&index, it)));
        drop(index);
        pages.dedup_by_key(|page| page.stored);
        let deltas = self.shared.log.deltas();
        let mut records = Vec::with_capacity(2 * pages.len());
        for page in pages {
            records.extend(page.stored.delta().filter(|delta| !deltas.has(*delta)));
            records.push(page.stored.base());
        }
        records
    }
}

/// The page at or above a path. For a storage tree without pages, that is the page of its account.
fn page_of(index: &Index, &(tree, path): &(Tree, Path)) -> Option<IndexedPage> {
    let mut cell = index.root(tree);
    if let (Cell::Empty, Tree::Storage(account)) = (cell, tree) {
        return page_of(index, &(Tree::Accounts, Path::new(&account, 64)));
    }
    let mut depth = 0;
    loop {
        match cell {
            Cell::Page { node, stored } => {
                let path = Path::new(path.first_key(), depth);
                return Some(IndexedPage { tree, path, node, stored });
            }
            Cell::Branch { id, .. } if depth < path.depth() => {
                cell = index.cells(id)[usize::from(path.nibble(depth))];
                depth += 1;
            }
            Cell::Branch { .. } | Cell::Empty => return None,
        }
    }
}
