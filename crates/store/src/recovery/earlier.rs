//! The last version of a lost page that can still be read.
//!
//! No record is overwritten, and the index log names every version since it was last cleaned. So this is a look-up.
//! Whatever version it gives, the store stays a valid trie of verified leaves. Saved blocks or a heal bring it up to date.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_trie::{Account, EMPTY_ROOT, Path, Tree};

use super::audit::{Contents, check_page};
use crate::Result;
use crate::error::unless_damaged;
use crate::files::{Location, LogPosition, Side};
use crate::index::{Cell, IndexedPage};
use crate::index_log::{Entry, Item, read};
use crate::pages::{Heading, RawPage, Stored};
use crate::write::{Draft, Writer};

type Place = (Tree, Path);

/// What takes the place of some lost pages.
#[derive(Default)]
pub(super) struct Earlier {
    /// Their paths are emptied, and then these pages go back there as they are.
    pub pages: Vec<IndexedPage>,
    /// A page that has been split off another since is made again from that one.
    pub drafts: Vec<Draft>,
    /// The size of the leaves of both.
    pub bytes: u64,
    /// The records that could not be read on the way, and those that could.
    pub unreadable: BTreeSet<Location>,
    readable: BTreeSet<Location>,
    /// The storage that those pages name, and that has since gone inline or been destroyed.
    gone_trees: Vec<Place>,
}

/// The entries at, above and under one lost path, each with the number of its write.
type History = Vec<(usize, Path, Cell)>;

impl Earlier {
    pub(super) fn find(writer: &Writer, lost: &[IndexedPage]) -> Result<Self> {
        let mut earlier = Self::default();
        let mut histories = histories(writer, lost.iter().map(|page| (page.tree, page.path)))?;
        for page in lost {
            let place = (page.tree, page.path);
            earlier.is_readable(writer, page)?;
            let history = histories.remove(&place).unwrap_or_default();
            let versions = versions(page.tree, &history)
                .filter(|it| !it.iter().any(|it| it.stored == page.stored));
            if !earlier.take_first(writer, place, versions)? {
                // Cleaning has removed the entries before the lost one.
                earlier.take_first(
                    writer,
                    place,
                    base_alone(writer, page)?.into_iter().map(|it| vec![it]),
                )?;
            }
        }
        let gone = std::mem::take(&mut earlier.gone_trees);
        for (place, history) in self::histories(writer, gone.into_iter())? {
            earlier.take_first(
                writer,
                place,
                versions(place.0, &history).filter(|it| !it.is_empty()),
            )?;
        }
        Ok(earlier)
    }

    /// Takes the first of `versions` that is sound, and returns whether there is one.
    fn take_first(
        &mut self,
        writer: &Writer,
        (tree, path): Place,
        versions: impl Iterator<Item = Vec<IndexedPage>>,
    ) -> Result<bool> {
        'versions: for version in versions {
            for page in &version {
                let check = || check_page(page, RawPage::read(&writer.shared().log, page)?);
                if !self.is_readable(writer, page)? || unless_damaged(check())?.is_none() {
                    continue 'versions;
                }
            }
            for indexed in version {
                let mut page = RawPage::read(&writer.shared().log, &indexed)?.decode()?;
                if indexed.path.depth() < path.depth() {
                    page = page.part(path);
                }
                self.bytes += Contents::of(&page)?.bytes;
                for entry in page
                    .entries()
                    .iter()
                    .filter(|it| tree == Tree::Accounts && it.inline_bytes() == 0)
                {
                    let storage = Tree::Storage(entry.key);
                    if Account::links(page.value(entry)).0 != EMPTY_ROOT
                        && writer.shared().index.read().root(storage) == Cell::Empty
                    {
                        self.gone_trees.push((storage, Path::ROOT));
                    }
                }
                if indexed.path.depth() >= path.depth() {
                    self.pages.push(indexed);
                } else if !page.entries().is_empty() {
                    self.drafts.push(Draft::fresh(tree, page));
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Whether the records of `page` are intact. Many versions share one, and a bad sector may take seconds to fail.
    fn is_readable(&mut self, writer: &Writer, page: &IndexedPage) -> Result<bool> {
        let log = &writer.shared().log;
        for record in page.stored.records() {
            if !self.readable.contains(&record) && !self.unreadable.contains(&record) {
                let is_intact = log.has_file(record) && log.is_intact(record)?;
                if is_intact { &mut self.readable } else { &mut self.unreadable }.insert(record);
            }
        }
        Ok(page.stored.records().all(|record| self.readable.contains(&record)))
    }
}

/// The page without its delta, if it has one and its base can be read.
fn base_alone(writer: &Writer, page: &IndexedPage) -> Result<Option<IndexedPage>> {
    let stored = Stored::new(page.stored.base(), None);
    let read = || {
        Ok(Heading::take(&mut RawPage::read_unchecked(&writer.shared().log, &stored)?.base())?.node)
    };
    let node = if stored == page.stored { None } else { unless_damaged(read())? };
    Ok(node.map(|node| IndexedPage { node, stored, ..*page }))
}

/// The history of each of `places`, none of which lies under another.
fn histories(
    writer: &Writer,
    places: impl Iterator<Item = Place>,
) -> Result<BTreeMap<Place, History>> {
    let mut histories = BTreeMap::from_iter(places.map(|place| (place, History::new())));
    // A first download has written most pages once, and no saved block could bring an earlier version up to date.
    if histories.is_empty() || writer.meta().position.base().is_none() {
        return Ok(histories);
    }
    let checkpoint = writer.checkpoint();
    let start = LogPosition { file: checkpoint.first_file, offset: 0 };
    let mut write = 0;
    read(&writer.shared().log, start, checkpoint.end, Side::A, |item, _, _| {
        match item {
            Item::Manifest(..) => write += 1,
            Item::Entry(Entry::Cell(tree, path, cell)) => {
                // A path sorts before all that is under it.
                let above = histories.range_mut(..(tree, path)).next_back();
                if let Some((_, history)) =
                    above.filter(|((of, at), _)| *of == tree && at.leads_to(&path))
                {
                    history.push((write, path, cell));
                }
                let under = histories.range_mut((tree, path)..);
                for (_, history) in
                    under.take_while(|((of, at), _)| *of == tree && path.leads_to(at))
                {
                    history.push((write, path, cell));
                }
            }
            Item::Entry(_) => {}
        }
        Ok(())
    })?;
    Ok(histories)
}

/// The pages that `history` leaves after each of its writes, newest first.
fn versions(tree: Tree, history: &History) -> impl Iterator<Item = Vec<IndexedPage>> {
    let is_last_of_write =
        |end: &usize| history.get(*end).is_none_or(|next| next.0 != history[end - 1].0);
    (1..=history.len()).rev().filter(is_last_of_write).map(move |end| {
        let mut pages = BTreeMap::<Path, IndexedPage>::new();
        for &(_, path, cell) in &history[..end] {
            let above =
                pages.range(..path).next_back().map(|it| *it.0).filter(|it| it.leads_to(&path));
            let under = pages.range(path..).map(|it| *it.0).take_while(|it| path.leads_to(it));
            for replaced in Vec::from_iter(under.chain(above)) {
                pages.remove(&replaced);
            }
            if let Cell::Page { node, stored } = cell {
                pages.insert(path, IndexedPage { tree, path, node, stored });
            }
        }
        pages.into_values().collect()
    })
}
