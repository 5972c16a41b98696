//! A page in memory: reading its leaves, and editing them.

use std::mem;
use std::ops::Range;

use alloy_primitives::B256;
use larkspur_chain::AccountPatch;
use larkspur_trie::{
    Kind, Leaves, Malformed, Path, Proven, ProvenRange, ProvenSubtree, Span, Subtree, Tree, Value,
    precedes,
};

use super::changes::apply_changes;
use super::entry::{Entry, Extent, count_before, pack, unpack_inline};
use super::packed::PackedPages;

/// A statement that a span of a tree holds exactly these leaves. Every write is made of them.
#[derive(Clone, Debug)]
pub(crate) struct Edit<'a> {
    pub tree: Tree,
    pub span: Span,
    /// The list that its leaves are in, and which of that list they are.
    pub leaves: &'a Leaves,
    pub at: Range<usize>,
    /// Subtrees inside the span whose hashes are known already, ascending.
    pub subtrees: &'a [ProvenSubtree],
    /// The root that it was verified against.
    pub root: Option<B256>,
    /// Its leaves, if they are in finished pages and not in `leaves`.
    pub packed: Option<&'a PackedPages>,
    /// If it changes only some fields of one account, those. Its leaf then only keeps the place.
    pub patch: Option<&'a AccountPatch>,
}

impl<'a> Edit<'a> {
    /// One of which no hash is known.
    pub(crate) fn new(tree: Tree, span: Span, leaves: &'a Leaves, at: Range<usize>) -> Self {
        Self { tree, span, leaves, at, subtrees: &[], root: None, packed: None, patch: None }
    }

    /// One of the ranges of `proven`.
    pub(crate) fn of(proven: &'a Proven, range: &'a ProvenRange) -> Self {
        let ProvenRange { tree, span, at, root, subtrees, .. } = range;
        Self { subtrees, root: *root, ..Self::new(*tree, *span, proven.leaves(*tree), at.clone()) }
    }

    /// The size of its leaves. Packed pages count whole, even if it has been narrowed.
    pub(crate) fn bytes(&self) -> usize {
        self.loose_bytes() + self.packed.map_or(0, |pages| pages.bytes)
    }

    /// The size of those of its leaves that are not packed.
    pub(crate) fn loose_bytes(&self) -> usize {
        self.leaves.bytes_at(self.at.clone())
    }

    /// The indexes of those of them that are in `span`.
    #[inline]
    pub(crate) fn within(&self, span: Span) -> Range<usize> {
        self.leaves.within(self.at.clone(), span)
    }

    /// What it says of `span`, which is the end of its own.
    pub(crate) fn narrowed_to(&self, span: Span) -> Self {
        let before =
            self.subtrees.partition_point(|it| precedes(it.subtree.path.first_key(), &span.first));
        Self { span, at: self.within(span), subtrees: &self.subtrees[before..], ..*self }
    }
}

/// The leaves under one path, decoded.
#[derive(Debug)]
pub(crate) struct Page {
    kind: Kind,
    path: Path,
    buffer: Vec<u8>,
    entries: Vec<Entry>,
    /// Subtrees whose hashes need not be computed, ascending. Each is right for the present
    /// leaves: whatever changes a leaf forgets the subtrees above it.
    known: Vec<Subtree>,
    /// Whether it has a section with more leaves than usual, whose inner hashes are yet to be learned.
    pub(super) is_coarse: bool,
}

impl Page {
    pub(crate) fn empty(kind: Kind, path: Path) -> Self {
        Self::new((kind, path), Vec::new(), Vec::new(), Vec::new())
    }

    /// A page of `entries`, whose values are in `buffer`, with the hashes that are `known` of them.
    pub(super) fn new(
        (kind, path): (Kind, Path),
        buffer: Vec<u8>,
        entries: Vec<Entry>,
        known: Vec<Subtree>,
    ) -> Self {
        Self { kind, path, buffer, entries, known, is_coarse: false }
    }

    /// An account's inline storage, as a page.
    pub(crate) fn of_inline(slots: &[u8]) -> Result<Self, Malformed> {
        let entries = unpack_inline(slots, 0..slots.len())?;
        Ok(Self::new((Kind::Slot, Path::ROOT), slots.to_vec(), entries, Vec::new()))
    }

    pub(crate) fn kind(&self) -> Kind {
        self.kind
    }

    pub(crate) fn path(&self) -> Path {
        self.path
    }

    pub(crate) fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    pub(crate) fn entries(&self) -> &[Entry] {
        &self.entries
    }

    #[inline]
    pub(crate) fn value(&self, entry: &Entry) -> &[u8] {
        entry.value.of(&self.buffer)
    }

    /// The same, for copying.
    #[inline]
    pub(crate) fn value_within(&self, entry: &Entry) -> Value<'_> {
        entry.value.within(&self.buffer)
    }

    /// An account's inline storage, packed.
    pub(crate) fn inline(&self, entry: &Entry) -> &[u8] {
        entry.slots.of(&self.buffer)
    }

    /// The index of the leaf with this key.
    pub(crate) fn find(&self, key: &B256) -> Option<usize> {
        let at = count_before(&self.entries, key);
        self.entries.get(at).is_some_and(|entry| entry.key == *key).then_some(at)
    }

    /// The indexes of its leaves in `span`.
    pub(crate) fn within(&self, span: Span) -> Range<usize> {
        let start = count_before(&self.entries, &span.first);
        let rest = &self.entries[start..];
        start..start + rest.partition_point(|entry| !precedes(&span.last, &entry.key))
    }

    /// Appends the leaves at these indexes to `leaves`.
    pub(crate) fn copy_leaves(&self, at: Range<usize>, leaves: &mut Leaves) {
        for entry in &self.entries[at] {
            leaves.push_value(entry.key, self.value_within(entry));
        }
    }

    /// Appends the leaves at these indexes, which lie under `path`, to `out`, packed.
    pub(crate) fn pack(&self, path: &Path, at: Range<usize>, out: &mut Vec<u8>) {
        pack((self.kind, path), &self.buffer, &self.entries[at], out);
    }

    /// The subtrees whose hashes it knows.
    pub(super) fn known(&self) -> &[Subtree] {
        &self.known
    }

    /// Remembers hashes, which must be those of its present leaves.
    pub(crate) fn learn(&mut self, subtrees: impl IntoIterator<Item = Subtree>) {
        self.known.extend(subtrees);
        self.known.sort_by_key(|it| it.path);
        self.known.dedup();
    }

    /// Forgets every hash, so that all are computed from the leaves.
    pub(crate) fn forget_hashes(&mut self) -> Vec<Subtree> {
        mem::take(&mut self.known)
    }

    /// Applies encoded changes.
    pub(crate) fn apply(&mut self, changes: &[u8]) -> Result<(), Malformed> {
        let range = Extent::append(changes, &mut self.buffer).range();
        let mut changed = Vec::new();
        let note = &mut |key: &B256| changed.push(*key);
        self.entries = apply_changes(self.kind, &mut self.buffer, &self.entries, range, note)?;
        self.known.retain(|subtree| !subtree.path.covers_any(&changed));
        Ok(())
    }

    /// Makes ascending `edits` true of its part of the tree, and returns the entries before them.
    /// An account that stays keeps its inline storage.
    pub(crate) fn edit(&mut self, edits: &[Edit<'_>]) -> Vec<Entry> {
        if edits.iter().any(|edit| edit.packed.is_some()) {
            let mut loose = Vec::new();
            for edit in edits {
                edit.unpack(&self.path, &mut loose);
            }
            return self.edit(&loose);
        }
        let old = mem::take(&mut self.entries);
        let own = self.path.span();
        self.entries.reserve(old.len() + edits.len());
        let mut rest = &old[..];
        for edit @ Edit { span, leaves, .. } in edits {
            let (kept, from) = rest.split_at(count_before(rest, &span.first));
            self.entries.extend_from_slice(kept);
            let mut replaced;
            (replaced, rest) =
                from.split_at(from.partition_point(|it| !precedes(&span.last, &it.key)));

            let new = edit.within(own);
            self.entries.reserve(new.len());
            let mut values = Extent::append(leaves.values(new.clone()), &mut self.buffer);
            for (key, value) in leaves.slice(new) {
                while replaced.first().is_some_and(|old| precedes(&old.key, key)) {
                    replaced = &replaced[1..];
                }
                let same = replaced.first().filter(|old| old.key == *key);
                let slots = same.map_or_else(Extent::default, |old| old.slots);
                self.entries.push(Entry { key: *key, value: values.split_off(value.len()), slots });
            }
        }
        self.entries.extend_from_slice(rest);
        self.replace_known(edits);
        old
    }

    /// Forgets the hashes above the spans of `edits`, and learns those that they bring.
    fn replace_known(&mut self, edits: &[Edit<'_>]) {
        self.known.retain(|Subtree { path, .. }| {
            let next = edits.partition_point(|edit| precedes(&edit.span.last, path.first_key()));
            let first = |edit: &Edit<'_>| edit.span.first;
            edits
                .get(next)
                .map(first)
                .is_none_or(|it| !precedes(&it, path.first_key()) && !path.covers(&it))
        });
        let own = self.path;
        for Edit { subtrees, .. } in edits.iter().filter(|edit| !edit.subtrees.is_empty()) {
            let from = &subtrees[subtrees.partition_point(|it| it.subtree.path < own)..];
            self.learn(from.iter().map(|it| it.subtree).take_while(|it| own.leads_to(&it.path)));
        }
    }

    /// Replaces the value of a leaf that [`Self::edit`] has just written.
    pub(crate) fn set_value(&mut self, at: usize, value: &[u8]) {
        debug_assert!(self.known.iter().all(|it| !it.path.covers(&self.entries[at].key)));
        self.entries[at].value = Extent::append(value, &mut self.buffer);
    }

    /// Removes a leaf that [`Self::edit`] has just written.
    pub(crate) fn remove(&mut self, at: usize) -> Entry {
        self.entries.remove(at)
    }

    /// Makes room in its buffer for this much inline storage.
    pub(crate) fn reserve(&mut self, bytes: usize) {
        self.buffer.reserve(bytes);
    }

    /// Replaces an account's inline storage by what `fill` appends.
    pub(crate) fn set_inline(&mut self, at: usize, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len();
        fill(&mut self.buffer);
        self.entries[at].slots = Extent::before(&[], self.buffer.len(), self.buffer.len() - start);
    }

    /// Adds the leaves of a page that lies under this one's path, after all its own.
    pub(crate) fn append(&mut self, other: &Self) {
        self.append_entries(other, &other.entries);
        self.known.extend_from_slice(&other.known);
    }

    /// Its leaves under `path`, as a page of their own.
    pub(crate) fn part(&self, path: Path) -> Self {
        let mut part = Self::empty(self.kind, path);
        part.append_entries(self, &self.entries[self.within(path.span())]);
        part
    }

    fn append_entries(&mut self, other: &Self, entries: &[Entry]) {
        for entry in entries {
            let value = Extent::append(other.value(entry), &mut self.buffer);
            let slots = Extent::append(other.inline(entry), &mut self.buffer);
            self.entries.push(Entry { key: entry.key, value, slots });
        }
    }
}
