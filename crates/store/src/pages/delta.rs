//! Giving a page its next delta. This is what nearly every change of a block comes to.
//!
//! Only the leaves that a write reaches are decoded, into a [`Page`] that has nothing else. Once that has been
//! edited, its changes are merged with the other changes of the last delta. Each section that has changed is then
//! merged with those on its way into a hasher, which a batch of pages shares.
//!
//! A delta never splits a section, so whoever chooses the keys cannot make a change cost a new base. A leaf
//! outside all sections begins one of its own. A section that loses its last sibling is *widened*: it starts
//! further up, where its node now does, and takes in the emptied sections there.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_trie::{
    Branches, Hasher, Kind, Leaves, Malformed, NodeRef, Parts, Path, SMALL_SUBTREE, Span, SplitKey,
    Value, precedes, shared_nibbles,
};

use super::changes::{Change, apply_changes, encode_changes, first_key, take_changes};
use super::entry::{Entry, Extent, grown_bytes, lie_under};
use super::hashes::Outline;
use super::open::OpenPage;
use super::page::Page;
use super::record::Heading;
use super::scan::PageLeaves;
use super::stored::IndexedPage;
use super::table::{Delta, Row, State};
use crate::Result;
use crate::codec::require;
use crate::files::{Log, RecordKind, Records};

/// Room for one leaf as it was and as it becomes.
const BUFFER_BYTES: usize = 256;

/// A page that is being given its next delta.
#[derive(Debug)]
pub(crate) struct NextDelta {
    open: Box<OpenPage>,
    /// What its base has of the leaves that are decoded, and where the last delta's changes to those are.
    /// Both are in the buffer of the decoded page.
    base: Vec<Entry>,
    reached: Range<usize>,
}

impl NextDelta {
    /// The leaves that `open` now has in the ascending `spans`, for which it has been read.
    pub(crate) fn decode(open: Box<OpenPage>, spans: &[Span]) -> Result<(Page, Self), Malformed> {
        let IndexedPage { tree, path, .. } = open.indexed;
        let kind = tree.kind();
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        let base = base_entries(&open, spans, &mut buffer)?;

        let first_change = buffer.len();
        let mut rest = &open.changes[..];
        for span in spans {
            take_changes(kind, &mut rest, |key| precedes(key, &span.first))?;
            buffer.extend_from_slice(take_changes(kind, &mut rest, |key| {
                !precedes(&span.last, key)
            })?);
        }
        let reached = first_change..buffer.len();
        let entries = apply_changes(kind, &mut buffer, &base, reached.clone(), &mut |_| {})?;
        require(lie_under(&path, &entries))?;
        Ok((Page::new((kind, path), buffer, entries, Vec::new()), Self { open, base, reached }))
    }

    pub(crate) fn indexed(&self) -> &IndexedPage {
        &self.open.indexed
    }

    /// Takes in the edited `page`, which had the entries `before` and has this `revert`. Returns by how much the
    /// delta's changes have grown. `scratch` is room to work in.
    pub(crate) fn edit(
        &mut self,
        (page, before): (&Page, &[Entry]),
        revert: &[u8],
        scratch: &mut Vec<u8>,
    ) -> Result<usize, Malformed> {
        let kind = page.kind();
        scratch.clear();
        encode_changes(kind, page.buffer(), (&self.base, page.entries()), scratch)?;
        let old = std::mem::take(&mut self.open.changes);
        let reached = &page.buffer()[self.reached.clone()];
        self.open.changes = replace_changes(kind, &old, reached, scratch)?;
        let grown = grown_bytes(before, page.entries()) + i64::from(self.open.grown_bytes);
        self.open.grown_bytes = grown.clamp(i32::MIN.into(), i32::MAX.into()) as i32;

        let unhashed = if self.open.is_hashed { &[] } else { &old[..] };
        for mut changes in [revert, unhashed] {
            while !changes.is_empty() {
                self.touch(Change::take(kind, &mut changes)?.key)?;
            }
        }
        Ok(self.open.changes.len().saturating_sub(old.len()))
    }

    /// By how much the page's leaves, with their inline storage, have shrunk since its base.
    pub(crate) fn lost_bytes(&self) -> u64 {
        self.open.grown_bytes.min(0).unsigned_abs().into()
    }

    /// Notes that the section of `key` has changed, and begins one if there is none.
    fn touch(&mut self, key: &B256) -> Result<(), Malformed> {
        require(self.open.indexed.path.covers(key))?;
        let at = self.open.rows_in(&Span::only(*key));
        let rows = &mut self.open.rows;
        if at.is_empty() {
            let neighbours = &rows[at.start.saturating_sub(1)..rows.len().min(at.start + 1)];
            let depth =
                below_branch(key, neighbours.iter().map(|row| &row.path)).ok_or(Malformed)?;
            let place = rows[..at.start].last().map_or(0, |row| row.leaves.end);
            rows.insert(at.start, Row::without_base(Path::new(key, depth), None, place));
        }
        rows[at.start].state = State::Changed;
        Ok(())
    }

    /// Appends the leaves of its changed sections to `leaves`, and to `runs` which those of each are, with its
    /// depth. Returns whether any section has got its first leaf or lost its last.
    fn merge(&mut self, leaves: &mut Leaves, runs: &mut Runs) -> Result<bool, Malformed> {
        let open = &mut self.open;
        let kind = open.indexed.tree.kind();
        let mut is_reshaped = false;
        let mut passed_bytes = 0;
        for at in 0..open.rows.len() {
            let row @ Row { path, state: State::Changed, .. } = &open.rows[at] else { continue };
            let mut rest = &open.changes[passed_bytes..];
            take_changes(kind, &mut rest, |key| precedes(key, path.first_key()))?;
            let changes = take_changes(kind, &mut rest, |key| path.covers(key))?;
            passed_bytes = open.changes.len() - rest.len();

            let first = leaves.len();
            let section = PageLeaves::of_section((kind, *path), open.run(row), changes)?;
            let mut push = |key: SplitKey<'_>, value: Value<'_>| {
                leaves.push_value(key.join(), value);
                true
            };
            match kind {
                Kind::Account => {
                    section.scan_accounts(&B256::ZERO, |key, value, _| push(key, value))?
                }
                Kind::Slot => section.scan_slots(&B256::ZERO, push)?,
            };
            let has_leaves = leaves.len() > first;
            if has_leaves {
                runs.push((first..leaves.len(), path.depth()));
            }
            is_reshaped |= has_leaves != row.node.is_some();
            // The hasher gives it its node.
            open.rows[at].node = has_leaves.then_some(B256::ZERO.into());
        }
        #[cfg(test)]
        super::work::count_decoded(leaves.len());
        Ok(is_reshaped)
    }

    /// Widens the sections that no longer start just below a branch. Returns whether there were any.
    fn widen(&mut self) -> bool {
        let rows = &mut self.open.rows;
        let live = Vec::from_iter(rows.iter().filter_map(Row::subtree));
        let mut is_any = false;
        for (at, section) in live.iter().enumerate() {
            let key = section.path.first_key();
            let neighbours = [live[..at].last(), live.get(at + 1)].into_iter().flatten();
            let depth = below_branch(key, neighbours.map(|it| &it.path));
            let path = Path::new(key, depth.unwrap_or(self.open.indexed.path.depth()));
            if path == section.path {
                continue;
            }
            let first = rows.partition_point(|row| row.path < path);
            let end =
                first + rows[first..].iter().take_while(|row| path.leads_to(&row.path)).count();
            let wide = Row {
                path,
                node: Some(section.node),
                leaves: rows[first].leaves.start..rows[end - 1].leaves.end,
                checksum: None,
                is_read: rows[first..end].iter().all(|row| row.is_read),
                state: State::Changed,
            };
            rows.splice(first..end, [wide]);
            is_any = true;
        }
        is_any
    }

    /// About the size of its record.
    pub(crate) fn record_bytes(&self) -> usize {
        2 * self.open.changes.len() + 128
    }

    /// Adds the delta, once the hasher has given the page this `node`.
    pub(crate) fn put(&self, node: NodeRef, records: &mut Records) -> Range<usize> {
        let OpenPage { indexed, rows, changes, base_tag, grown_bytes, .. } = &*self.open;
        let IndexedPage { tree, path, stored, .. } = *indexed;
        let heading = Heading { tree, path, node, base: Some(stored.base()) };
        let delta = Delta::new(heading, *base_tag, *grown_bytes, changes);
        records.push(RecordKind::Delta, |out| delta.put(rows, out))
    }
}

/// The depth just below the deepest branch at which `key` parts from any of `paths`.
fn below_branch<'a>(key: &B256, paths: impl Iterator<Item = &'a Path>) -> Option<usize> {
    paths.map(|path| shared_nibbles(key, path.first_key()) + 1).max()
}

/// The leaves that the base of `page` has in the ascending `spans`. Their values are appended to `buffer`.
fn base_entries(
    page: &OpenPage,
    mut spans: &[Span],
    buffer: &mut Vec<u8>,
) -> Result<Vec<Entry>, Malformed> {
    let kind = page.indexed.tree.kind();
    let mut entries = Vec::<Entry>::with_capacity(spans.len());
    let mut next_row = 0;
    while let Some(span) = spans.first() {
        let rows = page.rows_in(span);
        let Some(row) = page.rows[..rows.end].get(next_row.max(rows.start)) else {
            spans = &spans[1..];
            continue;
        };
        next_row = next_row.max(rows.start) + 1;
        let mut run = page.run(row);
        let mut rest = spans;
        while let Some(span) = rest.first()
            && let Some(leaf) = run.next(kind)?
        {
            #[cfg(test)]
            super::work::count_decoded(1);
            if leaf.key.precedes((&span.first).into()) {
                continue;
            }
            let key = leaf.key.join();
            while rest.first().is_some_and(|span| precedes(&span.last, &key)) {
                rest = &rest[1..];
            }
            if let Some(span) = rest.first().filter(|span| span.contains(&key)) {
                if key == span.last {
                    rest = &rest[1..];
                }
                let is_next = entries.last().is_none_or(|last| precedes(&last.key, &key));
                require(is_next && row.path.covers(&key) && kind.admits(leaf.value.as_slice()))?;
                // Inline storage is written twice more: with the delta's changes, and with the new ones.
                buffer.reserve(3 * leaf.slots.packed.as_slice().len());
                let value = Extent::append(leaf.value.as_slice(), buffer);
                let slots = Extent::append(leaf.slots.packed.as_slice(), buffer);
                entries.push(Entry { key, value, slots });
            }
        }
    }
    Ok(entries)
}

/// The `old` changes without those that are `removed`, and with the `new` ones.
fn replace_changes(
    kind: Kind,
    mut old: &[u8],
    mut removed: &[u8],
    mut new: &[u8],
) -> Result<Vec<u8>, Malformed> {
    let mut all = Vec::with_capacity(old.len() + new.len());
    loop {
        let next = match (first_key(removed), first_key(new)) {
            (Some(a), Some(b)) if precedes(a, b) => a,
            (a, b) => match b.or(a) {
                Some(key) => key,
                None => break,
            },
        };
        all.extend_from_slice(take_changes(kind, &mut old, |key| precedes(key, next))?);
        take_changes(kind, &mut old, |key| key == next)?;
        take_changes(kind, &mut removed, |key| key == next)?;
        all.extend_from_slice(take_changes(kind, &mut new, |key| key == next)?);
    }
    all.extend_from_slice(old);
    Ok(all)
}

/// For each of some sections: which of a list of leaves it has, and its depth.
type Runs = Vec<(Range<usize>, usize)>;

/// Hashes the changed sections of many pages together, and then the branches above those.
pub(crate) struct DeltaHasher {
    hasher: Hasher,
    leaves: Leaves,
    runs: Runs,
}

impl DeltaHasher {
    /// One with room for so many pages.
    pub(crate) fn new(pages: usize) -> Self {
        let hasher = Hasher::with_capacity(pages * SMALL_SUBTREE);
        Self { hasher, leaves: Leaves::with_capacity(4 << 10), runs: Runs::new() }
    }

    /// Adds a page that has been [edited](NextDelta::edit), and returns true, unless it has no leaf left.
    pub(crate) fn add(&mut self, delta: &mut NextDelta, log: &Log) -> Result<bool> {
        loop {
            if delta.open.rows.iter().any(|row| row.state == State::Changed && !row.is_read) {
                delta.open.read_whole(log)?;
            }
            self.leaves.truncate(0);
            self.runs.clear();
            if !delta.merge(&mut self.leaves, &mut self.runs)? || !delta.widen() {
                break;
            }
        }
        #[cfg(test)]
        super::work::count_hashed(self.leaves.len());
        let kind = delta.indexed().tree.kind();
        for (at, depth) in self.runs.drain(..) {
            self.hasher.add(Parts { at, ..Parts::of(kind, &self.leaves) }, depth);
        }
        Ok(delta.open.rows.iter().any(|row| row.node.is_some()))
    }

    /// Gives the changed sections their nodes, and returns those of the pages. `deltas` are all that were added.
    pub(crate) fn finish(self, deltas: &mut [&mut NextDelta]) -> Vec<NodeRef> {
        let hashed = self.hasher.finish();
        let mut nodes = hashed.tops().iter();
        for NextDelta { open, .. } in deltas.iter_mut() {
            for row in open.rows.iter_mut().filter(|row| row.state == State::Changed) {
                if let Some(node) = &mut row.node {
                    *node = *nodes.next().expect("each changed section has been added");
                }
            }
        }
        // Nearly every page is one branch, whose children are its sections.
        let mut branches = Branches::with_capacity(deltas.len());
        let mut others = Hasher::default();
        let mut are_branches = Vec::with_capacity(deltas.len());
        for delta in deltas {
            let OpenPage { indexed, rows, .. } = &*delta.open;
            let depth = indexed.path.depth();
            let is_branch = rows.iter().all(|row| row.path.depth() == depth + 1);
            if is_branch {
                branches.add(
                    rows.iter().filter_map(|it| Some((it.path.nibble(depth), it.node.as_ref()?))),
                );
            } else {
                let subtrees = &Vec::from_iter(rows.iter().filter_map(Row::subtree));
                Outline { path: indexed.path, subtrees }.add_to(&mut others);
            }
            are_branches.push(is_branch);
        }
        let others = others.finish();
        let mut nodes = [others.tops().iter(), branches.nodes().iter()];
        let next = |is_branch| nodes[usize::from(is_branch)].next().copied();
        are_branches.into_iter().filter_map(next).collect()
    }
}
