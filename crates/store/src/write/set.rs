//! Write sets, and how verified ranges and blocks become one.

use std::ops::Range;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{AccountPatch, AccountState};
use larkspur_trie::{Account, EMPTY_ROOT, Leaves, Proven, Span, Tree, precedes};

use crate::Packed;
use crate::code::NewCode;
use crate::pages::Edit;

/// Where the storage roots of a write set's accounts come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StorageRoots {
    /// The accounts name them, and slots are written only to trees that are owed.
    Named,
    /// They are computed from the stored slots. An account whose storage is still owed keeps the
    /// root that it names, and its debt.
    ComputedUnlessOwed,
    /// They are all computed. Storage that is owed is taken to be complete, and out of date only
    /// where this write changes it.
    Computed,
}

/// How a write lays out the pages that it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Layout {
    /// So that they stay compact. A few changes may then have a whole page written again.
    #[default]
    Usual,
    /// So that it writes little, since what it replaces has to stay until it is complete. Pages get
    /// deltas and are not merged. Maintenance repacks them later, if the size limit needs that.
    Sparing,
}

/// All that one write says.
#[derive(Debug)]
pub(crate) struct WriteSet<'a> {
    /// Ascending by tree and key, and without overlaps.
    pub edits: Vec<Edit<'a>>,
    pub codes: Vec<NewCode<'a>>,
    pub roots: StorageRoots,
    pub layout: Layout,
}

impl<'a> WriteSet<'a> {
    /// What was proven against one root.
    pub(crate) fn of_proven(all: &'a [Proven]) -> Self {
        let edits =
            all.iter().flat_map(|it| it.ranges().iter().map(move |range| Edit::of(it, range)));
        Self::named(
            edits.collect(),
            all.iter().flat_map(Proven::codes).map(NewCode::loose).collect(),
        )
    }

    /// The same, once it has been packed.
    pub(crate) fn of_packed(all: &'a [Packed]) -> Self {
        let edits = all.iter().flat_map(Packed::edits);
        Self::named(edits.collect(), all.iter().flat_map(Packed::new_codes).collect())
    }

    fn named(mut edits: Vec<Edit<'a>>, codes: Vec<NewCode<'a>>) -> Self {
        sort_and_merge(&mut edits);
        Self { edits, codes, roots: StorageRoots::Named, layout: Layout::Usual }
    }

    pub(crate) fn with_layout(self, layout: Layout) -> Self {
        Self { layout, ..self }
    }

    /// The edits `at` these indexes. In blocks an edit of storage needs that of its account, which
    /// gets a new storage root. All code goes with them, since unnamed code may be collected at any time.
    pub(crate) fn piece(&self, at: Range<usize>) -> Self {
        let chosen = &self.edits[at.clone()];
        let owns_chosen = |account: &Edit<'_>| {
            let storage = Tree::Storage(account.span.first);
            self.roots != StorageRoots::Named
                && account.tree == Tree::Accounts
                && chosen.binary_search_by_key(&storage, |edit| edit.tree).is_ok()
        };
        let owners = self.edits[..at.start].iter().filter(|edit| owns_chosen(edit));
        let edits = owners.chain(chosen).cloned().collect();
        Self { edits, codes: self.codes.clone(), roots: self.roots, layout: self.layout }
    }

    /// Its edits of the account tree, and its edits of storage.
    pub(super) fn split(&self) -> (&[Edit<'a>], &[Edit<'a>]) {
        self.edits.split_at(self.edits.partition_point(|edit| edit.tree == Tree::Accounts))
    }
}

/// Sorts edits that were proven against one root, and trims those that overlap.
pub(super) fn sort_and_merge(edits: &mut Vec<Edit<'_>>) {
    edits.sort_by(|a, b| {
        let widest_first = || a.span.first.cmp(&b.span.first).then(b.span.last.cmp(&a.span.last));
        a.tree.cmp(&b.tree).then_with(widest_first)
    });
    edits.dedup_by(|edit, before| {
        if edit.tree != before.tree || precedes(&before.span.last, &edit.span.first) {
            return false;
        }
        let Some(rest) = edit.span.after(&before.span.last) else { return true };
        *edit = edit.narrowed_to(rest);
        false
    });
}

/// Spans of trees, each with the indexes of its leaves.
type Spans = Vec<(Tree, Span, Range<usize>)>;

/// Leaves and code from blocks or an import, gathered in ascending order.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    accounts: Leaves,
    slots: Leaves,
    account_spans: Spans,
    slot_spans: Spans,
    /// Each with the index of its account's span.
    patches: Vec<(usize, AccountPatch)>,
    codes: Vec<(B256, Bytes)>,
}

impl Batch {
    fn lists(&mut self, tree: Tree) -> (&mut Leaves, &mut Spans) {
        match tree {
            Tree::Accounts => (&mut self.accounts, &mut self.account_spans),
            Tree::Storage(_) => (&mut self.slots, &mut self.slot_spans),
        }
    }

    /// Starts a span, which holds no leaves but those pushed next.
    pub(super) fn open_span(&mut self, tree: Tree, span: Span) {
        let (leaves, spans) = self.lists(tree);
        spans.push((tree, span, leaves.len()..leaves.len()));
    }

    /// Adds a leaf to the last span of `tree`, which is begun or widened if it has to be.
    pub(crate) fn push(&mut self, tree: Tree, key: B256, value: &[u8]) {
        let (leaves, spans) = self.lists(tree);
        leaves.push(key, value);
        match spans.last_mut().filter(|(of, ..)| *of == tree) {
            Some((_, span, at)) => (span.last, at.end) = (span.last.max(key), leaves.len()),
            None => spans.push((tree, Span::only(key), leaves.len() - 1..leaves.len())),
        }
    }

    /// Adds a leaf in a span of its own.
    pub(crate) fn push_alone(&mut self, tree: Tree, key: B256, value: &[u8]) {
        self.open_span(tree, Span::only(key));
        self.push(tree, key, value);
    }

    /// Adds an account whose storage root is still to be computed.
    pub(crate) fn push_account(
        &mut self,
        key: B256,
        AccountState { nonce, balance, code_hash }: AccountState,
    ) {
        let account = Account { nonce, balance, storage_root: EMPTY_ROOT, code_hash };
        self.push(Tree::Accounts, key, &account.slim());
    }

    /// Adds an account of which only some fields change. It must be alone in its span.
    pub(super) fn push_patch(&mut self, key: B256, patch: AccountPatch) {
        self.push_account(
            key,
            patch.applied_to(AccountState::EMPTY).unwrap_or(AccountState::EMPTY),
        );
        self.patches.push((self.account_spans.len() - 1, patch));
    }

    pub(crate) fn set_codes(&mut self, codes: Vec<Bytes>) {
        self.codes = Proven::from_codes(codes).codes().to_vec();
    }

    pub(super) fn push_code(&mut self, code: &(B256, Bytes)) {
        self.codes.push(code.clone());
    }

    pub(crate) fn write_set(&self, roots: StorageRoots) -> WriteSet<'_> {
        let edit = |(tree, span, at): &(Tree, Span, Range<usize>)| Edit {
            tree: *tree,
            span: *span,
            leaves: if *tree == Tree::Accounts { &self.accounts } else { &self.slots },
            at: at.clone(),
            subtrees: &[],
            root: None,
            packed: None,
            patch: None,
        };
        let mut edits = Vec::from_iter(self.account_spans.iter().chain(&self.slot_spans).map(edit));
        for (at, patch) in &self.patches {
            edits[*at].patch = Some(patch);
        }
        WriteSet {
            edits,
            codes: self.codes.iter().map(NewCode::loose).collect(),
            roots,
            layout: Layout::Usual,
        }
    }
}
