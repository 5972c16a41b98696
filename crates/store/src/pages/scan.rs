//! Reading a page's leaves in order, in one pass over its records. This is what serving a join comes to.
//!
//! Nothing is decoded into a [`Page`](super::Page), and the hashes are passed over. The changes of the
//! delta and of any reverts are merged in on the way. As when a page is decoded, no leaf is shown
//! that is malformed or out of order.

mod find;

use alloy_primitives::B256;
use larkspur_trie::{Kind, Malformed, Path, Span, SplitKey, Unpacker, Value, head};

pub(crate) use self::find::PageLeaf;
use super::changes::Change;
use super::record::RawPage;
use crate::codec::{require, take_number};

/// A leaf, among the bytes that it was read from.
pub(super) struct Leaf<'a> {
    pub key: SplitKey<'a>,
    pub value: Value<'a>,
    pub slots: InlineSlots<'a>,
}

/// All the slots of a small storage tree, which lie beside their account.
#[derive(Clone, Copy, Debug, Default)]
pub struct InlineSlots<'a> {
    pub(super) packed: Value<'a>,
    /// The changes to their account, in the order in which they apply.
    changes: &'a [Change<'a>],
}

impl InlineSlots<'_> {
    /// Shows them to `visit` in order.
    #[inline]
    pub fn scan(&self, mut visit: impl FnMut(SplitKey<'_>, Value<'_>)) -> crate::Result<()> {
        let mut changes = Vec::new();
        if !self.changes.is_empty() {
            changes = sorted_changes(Kind::Slot, self.changes.iter().map(|it| it.nested))?;
        }
        let order = Order::new(&Span::ALL, &B256::ZERO);
        scan_slots(
            Run::of(&Path::ROOT, self.packed),
            &changes,
            order,
            #[inline(always)]
            |key, value| {
                visit(key, value);
                true
            },
        )?;
        Ok(())
    }

    /// Whether there are certainly none.
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.packed.as_slice().is_empty() && self.changes.iter().all(|it| it.nested.is_empty())
    }
}

/// The changes of all `layers` by key, and those of one key in the order of the layers.
fn sorted_changes<'a>(
    kind: Kind,
    layers: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<Change<'a>>, Malformed> {
    let mut changes = Vec::new();
    for mut rest in layers {
        changes.reserve(rest.len() / size_of::<B256>());
        while !rest.is_empty() {
            changes.push(Change::take(kind, &mut rest)?);
        }
    }
    changes.sort_by_key(|change| (head(change.key), change.key));
    Ok(changes)
}

/// The leaves of a page, from its records and the reverts that lead back to some version.
pub(crate) struct PageLeaves<'a> {
    path: Path,
    run: Run<'a>,
    changes: Vec<Change<'a>>,
}

impl<'a> PageLeaves<'a> {
    pub(crate) fn new(
        kind: Kind,
        raw: &'a RawPage,
        reverts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, Malformed> {
        let (table, leaves) = raw.table_and_leaves()?;
        let path = table.heading.path;
        let changes = sorted_changes(kind, [raw.changes()?].into_iter().chain(reverts))?;
        Ok(Self { path, run: Run::of(&path, leaves.into()), changes })
    }

    /// The section at `path`, from the base's `run` and the `changes` there.
    #[inline]
    pub(super) fn of_section(
        (kind, path): (Kind, Path),
        run: Run<'a>,
        changes: &'a [u8],
    ) -> Result<Self, Malformed> {
        Ok(Self { path, run, changes: sorted_changes(kind, [changes].into_iter())? })
    }

    /// Inline storage that has no changes.
    pub(crate) fn of_inline(packed: &'a [u8]) -> Self {
        Self { path: Path::ROOT, run: Run::of(&Path::ROOT, packed.into()), changes: Vec::new() }
    }

    /// Shows `visit` its slots from the key `from` on, until that refuses one by returning false.
    #[inline]
    pub(crate) fn scan_slots(
        self,
        from: &B256,
        visit: impl FnMut(SplitKey<'_>, Value<'_>) -> bool,
    ) -> Result<Scanned, Malformed> {
        scan_slots(self.run, &self.changes, Order::new(&self.path.span(), from), visit)
    }

    /// The same for its accounts.
    #[inline]
    pub(crate) fn scan_accounts(
        self,
        from: &B256,
        mut visit: impl FnMut(SplitKey<'_>, Value<'_>, &InlineSlots<'_>) -> bool,
    ) -> Result<Scanned, Malformed> {
        let mut run = self.run;
        let mut changes = &self.changes[..];
        let span = self.path.span();
        let mut order = Order::new(&span, from);
        while let Some(leaf) = next_leaf(Kind::Account, &mut run, &mut changes)? {
            require(Kind::Account.admits(leaf.value.as_slice()))?;
            if order.is_wanted(leaf.key)? {
                if !visit(leaf.key, leaf.value, &leaf.slots) {
                    return Ok(order.end(false));
                }
                order.pass(leaf.key);
            }
        }
        Ok(order.end(true))
    }
}

/// How a scan ended.
#[derive(Clone, Copy, Debug)]
pub struct Scanned {
    /// The last leaf that was taken.
    pub last: Option<B256>,
    /// Whether no leaf was refused.
    pub took_all: bool,
}

/// Checks that the keys of a page ascend and lie in its span, and knows where the scan starts.
struct Order<'a> {
    span: &'a Span,
    from: &'a B256,
    last: Option<SplitKey<'a>>,
    /// A key whose head lies strictly between these needs no other check.
    after: u64,
    before: u64,
}

impl<'a> Order<'a> {
    #[inline(always)]
    fn new(span: &'a Span, from: &'a B256) -> Self {
        let after = head(from).max(head(&span.first));
        Self { span, from, last: None, after, before: head(&span.last) }
    }

    /// Whether the scan has reached `from` with this key.
    #[inline(always)]
    fn is_wanted(&self, key: SplitKey<'_>) -> Result<bool, Malformed> {
        if self.after < key.head && key.head < self.before {
            return Ok(true);
        }
        require(
            self.last.is_none_or(|last| last.precedes(key)) && self.span.contains(&key.join()),
        )?;
        Ok(!key.precedes(self.from.into()))
    }

    /// Notes that a leaf has been taken.
    #[inline(always)]
    fn pass(&mut self, key: SplitKey<'a>) {
        self.last = Some(key);
        self.after = key.head;
    }

    #[inline(always)]
    fn end(self, took_all: bool) -> Scanned {
        Scanned { last: self.last.map(SplitKey::join), took_all }
    }
}

#[inline(always)]
fn scan_slots<'a>(
    mut run: Run<'a>,
    mut changes: &'a [Change<'a>],
    mut order: Order<'a>,
    mut visit: impl FnMut(SplitKey<'_>, Value<'_>) -> bool,
) -> Result<Scanned, Malformed> {
    loop {
        // Nearly all slots lie plainly before the next change, and take this small loop.
        let before = changes.first().map_or(u64::MAX, |change| head(change.key)).min(order.before);
        while let Some((key, value)) = run.next_slot_between(order.after, before)? {
            if !visit(key, value) {
                return Ok(order.end(false));
            }
            order.pass(key);
        }
        if run.is_at_end() && changes.is_empty() {
            return Ok(order.end(true));
        }
        let leaf;
        (leaf, run, changes) = next_slot(run, changes)?;
        if let Some(Leaf { key, value, .. }) = leaf
            && order.is_wanted(key)?
        {
            require(Kind::Slot.admits(value.as_slice()))?;
            if !visit(key, value) {
                return Ok(order.end(false));
            }
            order.pass(key);
        }
    }
}

/// [`next_leaf`], out of the way of that loop.
#[inline(never)]
fn next_slot<'a>(
    mut run: Run<'a>,
    mut changes: &'a [Change<'a>],
) -> Result<(Option<Leaf<'a>>, Run<'a>, &'a [Change<'a>]), Malformed> {
    Ok((next_leaf(Kind::Slot, &mut run, &mut changes)?, run, changes))
}

/// Takes the first leaf of what `changes` make of `run`.
#[inline(always)]
fn next_leaf<'a>(
    kind: Kind,
    run: &mut Run<'a>,
    changes: &mut &'a [Change<'a>],
) -> Result<Option<Leaf<'a>>, Malformed> {
    while let Some(&Change { key, .. }) = changes.first() {
        let mut ahead = *run;
        let mut packed = Value::default();
        match ahead.next(kind)? {
            Some(old) if old.key.precedes(key.into()) => break,
            Some(old) if old.key == key.into() => (*run, packed) = (ahead, old.slots.packed),
            _ => {}
        }
        let mut own;
        (own, *changes) = changes.split_at(changes.iter().take_while(|it| it.key == key).count());
        if let Some(deletion) = own.iter().rposition(|change| change.value.is_empty()) {
            own = &own[deletion + 1..];
            packed = Value::default();
        }
        if let Some(last) = own.last() {
            let slots = InlineSlots { packed, changes: own };
            return Ok(Some(Leaf { key: key.into(), value: last.value.into(), slots }));
        }
    }
    run.next(kind)
}

/// Packed leaves.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    /// All that follows the last leaf, so that a value can be copied with the bytes after it.
    rest: &'a [u8],
    /// How long `rest` is after the last leaf.
    after_all: usize,
    unpacker: Unpacker,
}

impl<'a> Run<'a> {
    /// Leaves of the page at `page`.
    #[inline]
    pub(super) fn of(page: &Path, packed: Value<'a>) -> Self {
        let rest = packed.with_rest();
        let after_all = rest.len() - packed.as_slice().len();
        Self { rest, after_all, unpacker: Unpacker::after(head(page.first_key())) }
    }

    #[inline(always)]
    fn is_at_end(&self) -> bool {
        self.rest.len() == self.after_all
    }

    /// Takes the next slot if it is well formed, and the head of its key lies strictly between these.
    #[inline(always)]
    fn next_slot_between(
        &mut self,
        after: u64,
        before: u64,
    ) -> Result<Option<(SplitKey<'a>, Value<'a>)>, Malformed> {
        if self.rest.len() <= self.after_all {
            return require(self.is_at_end()).map(|()| None);
        }
        let mut rest = self.rest;
        // The unpacker moves on to this key even if it is not taken. It can still unpack that key again,
        // since the prefix that it keeps is the key's own.
        let (key, value) = self.unpacker.unpack_split(Kind::Slot, &mut rest)?;
        if key.head <= after || key.head >= before || value.as_slice()[0] == 0 {
            return Ok(None);
        }
        self.rest = rest;
        Ok(Some((key, value)))
    }

    #[inline(always)]
    pub(super) fn next(&mut self, kind: Kind) -> Result<Option<Leaf<'a>>, Malformed> {
        if self.rest.len() <= self.after_all {
            return require(self.is_at_end()).map(|()| None);
        }
        let (key, value) = self.unpacker.unpack_split(kind, &mut self.rest)?;
        let mut slots = InlineSlots::default();
        if kind == Kind::Account {
            let len = take_number(&mut self.rest)? as usize;
            slots.packed = Value::take(&mut self.rest, len)?;
        }
        Ok(Some(Leaf { key, value, slots }))
    }
}
