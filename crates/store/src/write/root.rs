//! The root that blocks would give, worked out without planning their write.
//!
//! A plan keeps a record for each page that changes, so a large block is planned and written in pieces,
//! and no plan has its root. This walks the index along the changed keys instead. It edits and hashes one
//! page at a time, and keeps only the top node of each part that it has finished.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_chain::{AccountEdit, AccountState, AccountUpdate, BlockChanges};
use larkspur_trie::{
    Account, EMPTY_CODE, EMPTY_ROOT, Hashed, Hasher, Kind, Leaves, Parts, Path, Span, Subtree,
    Tree, nibble, shared_nibbles,
};

use super::portions::{Portions, merge};
use super::writer::Writer;
use crate::cores::map_on_all_cores;
use crate::debts::Debts;
use crate::files::Log;
use crate::index::{Cell, Index, IndexedPage};
use crate::pages::{Edit, Page, RawPage, Section, page_hashes};
use crate::shared::Shared;
use crate::{Options, Result};

/// The most changes that are made to one page at a time, and whose pages the device is asked for together.
const CHANGES_TOGETHER: usize = 256;

/// However little memory a write may take, so many slots of one account are decoded together.
const LEAST_SLOTS_TOGETHER: usize = 4096;

/// Is told an account and a slot, or zero, before the page with that change is read. An error ends the walk.
pub(crate) type Pace<'a> = &'a dyn Fn(&B256, &B256) -> Result<()>;

/// The root of the store after `blocks`, unless it would then lack any storage or code under that root.
/// Storage that is owed is taken to be complete, and out of date only where the blocks change it.
pub(crate) fn root_after<B: BlockChanges>(writer: &Writer, blocks: &[B]) -> Result<Option<B256>> {
    if !writer.meta().unlisted.is_empty() {
        return Ok(None);
    }
    root_of_pages_after(writer.options(), writer.shared(), writer.debts(), blocks)
}

/// The same for a store that has no writer, and these `debts`.
pub(crate) fn root_of_pages_after<B: BlockChanges>(
    options: &Options,
    shared: &Shared,
    debts: &Debts,
    blocks: &[B],
) -> Result<Option<B256>> {
    root_after_changes(options, shared, debts, &Portions::new(blocks, options), None)
}

/// Like [`root_after`], for what is `left` of blocks whose earlier changes the store has. It reads the pages in the order of their
/// keys, on this thread, and leaves reading ahead to `pace`.
pub(crate) fn root_in_order<B: BlockChanges>(
    writer: &Writer,
    left: &Portions<'_, B>,
    pace: Pace<'_>,
) -> Result<Option<B256>> {
    if !writer.meta().unlisted.is_empty() {
        return Ok(None);
    }
    root_after_changes(writer.options(), writer.shared(), writer.debts(), left, Some(pace))
}

fn root_after_changes<B: BlockChanges>(
    options: &Options,
    shared: &Shared,
    debts: &Debts,
    changes: &Portions<'_, B>,
    pace: Option<Pace<'_>>,
) -> Result<Option<B256>> {
    let index = shared.index.read();
    if !leaves_no_debt(debts, &index, changes) {
        return Ok(None);
    }
    let walk = Walk { options, log: &shared.log, index: &index, tree: Tree::Accounts, pace };
    let old = Old::Cell(index.root(Tree::Accounts));
    walk.root(old, changes, changes.taken()..changes.count()).map(Some)
}

/// The first account that `blocks` give another code hash than its `old_code`, without bringing that code. Such a block
/// is wrong, even if some store has the code: another store may have collected it, or never have been sent it.
pub fn account_without_code<B: BlockChanges>(
    blocks: &[B],
    old_code: impl Fn(&B256) -> Result<Option<B256>>,
) -> Result<Option<B256>> {
    let changes = Portions::new(blocks, &Options::default());
    for of_account in changes.by_account(0..changes.count()) {
        let key = changes.key(of_account.start);
        let code = match merge(&changes, of_account, None, 0).update {
            AccountUpdate::Delete => None,
            AccountUpdate::Set(state) => Some(state.code_hash),
            AccountUpdate::Patch(patch) => patch.code_hash,
        };
        let is_brought = code.is_none_or(|code| code == EMPTY_CODE || changes.has_code(&code));
        if !is_brought && code != old_code(key)? {
            return Ok(Some(*key));
        }
    }
    Ok(None)
}

fn leaves_no_debt<B: BlockChanges>(
    debts: &Debts,
    index: &Index,
    changes: &Portions<'_, B>,
) -> bool {
    let has_code =
        |hash| hash == EMPTY_CODE || index.codes().contains_key(&hash) || changes.has_code(&hash);
    let mut owing = debts
        .iter()
        .filter(|(_, debt)| debt.owes_storage() || !debt.code.is_none_or(has_code))
        .peekable();
    for of_account in changes.by_account(0..changes.count()) {
        let key = changes.key(of_account.start);
        let debt = owing.next_if(|(account, _)| *account == key);
        let code = match merge(changes, of_account, None, 0).update {
            AccountUpdate::Delete => None,
            AccountUpdate::Set(state) => Some(state.code_hash),
            AccountUpdate::Patch(patch) => patch.code_hash.or(debt.and_then(|(_, debt)| debt.code)),
        };
        if !code.is_none_or(has_code) {
            return false;
        }
    }
    owing.next().is_none()
}

/// The changes to one tree, by ascending key. Several may have the same key.
trait TreeChanges: Sync {
    fn key(&self, at: usize) -> &B256;

    /// What those at these indexes make of their leaves, which belong in `page`. An empty value deletes.
    fn leaves(&self, at: Range<usize>, page: &Page, walk: Walk<'_>) -> Result<Leaves>;
}

impl TreeChanges for Leaves {
    fn key(&self, at: usize) -> &B256 {
        &self.keys()[at]
    }

    fn leaves(&self, at: Range<usize>, _: &Page, _: Walk<'_>) -> Result<Leaves> {
        Ok(self.slice(at).map(|(key, value)| (*key, value)).collect())
    }
}

impl<B: BlockChanges> TreeChanges for Portions<'_, B> {
    fn key(&self, at: usize) -> &B256 {
        self.key(at)
    }

    fn leaves(&self, at: Range<usize>, page: &Page, walk: Walk<'_>) -> Result<Leaves> {
        let mut leaves = Leaves::default();
        for changes in self.by_account(at) {
            let key = *self.key(changes.start);
            // The change of a single block is decoded whole.
            let most_slots = if changes.len() == 1 {
                usize::MAX
            } else {
                walk.options.portion_items().max(LEAST_SLOTS_TOGETHER)
            };
            let from = |first_slot| merge(self, changes.clone(), first_slot, most_slots);
            let change = from(None);
            let entry = page.find(&key).map(|at| &page.entries()[at]);
            let old =
                entry.map(|it| Account::from_slim(page.value(it))).transpose()?.unwrap_or_default();
            let Some(AccountState { nonce, balance, code_hash }) = state_after(change.update, &old)
            else {
                leaves.push(key, &[]);
                continue;
            };
            // As in a plan, such an account does not get back slots that damage has orphaned.
            let is_plain = old.storage_root == EMPTY_ROOT
                && [old.code_hash, code_hash] == [EMPTY_CODE; 2]
                && change.slots.is_empty();
            let inline = entry.map_or(&[][..], |it| page.inline(it));
            let storage_root = if is_plain {
                EMPTY_ROOT
            } else {
                walk.storage_root(
                    key,
                    Window { change, first_slot: B256::ZERO, most_slots, from: &from },
                    inline,
                )?
            };
            leaves.push(key, &Account { nonce, balance, storage_root, code_hash }.slim());
        }
        Ok(leaves)
    }
}

fn state_after(update: AccountUpdate, old: &Account) -> Option<AccountState> {
    let Account { nonce, balance, code_hash, .. } = *old;
    match update {
        AccountUpdate::Delete => None,
        AccountUpdate::Set(state) => Some(state),
        AccountUpdate::Patch(patch) => patch.applied_to(AccountState { nonce, balance, code_hash }),
    }
}

/// What is under a path before the changes.
enum Old {
    Cell(Cell),
    /// Inline storage, or a part of a page.
    Leaves(Page),
}

impl Old {
    /// What is under a child of `path`. This must be a branch, or leaves.
    fn child(&self, index: &Index, path: &Path, nibble: u8) -> Self {
        match self {
            Self::Cell(Cell::Branch { id, .. }) => {
                Self::Cell(index.cells(*id)[usize::from(nibble)])
            }
            Self::Cell(_) => unreachable!("a page is read before it is divided"),
            Self::Leaves(page) => Self::Leaves(page.part(path.child(nibble))),
        }
    }
}

/// The change to one account, with as many of its slots from `first_slot` on as are decoded together. One contract may
/// have all the changes of a replay.
struct Window<'a, 'b> {
    change: AccountEdit<'a>,
    first_slot: B256,
    most_slots: usize,
    /// Gives the change with other slots.
    from: &'b dyn Fn(Option<B256>) -> AccountEdit<'a>,
}

impl Window<'_, '_> {
    /// The indexes of all changed slots under `path`, if one window can have them. Paths must ascend.
    fn move_to(&mut self, path: &Path) -> Option<Range<usize>> {
        let Span { first, last } = path.span();
        loop {
            let keys = self.change.slots.keys();
            if keys.len() < self.most_slots || keys.last() >= Some(&last) {
                let start = keys.partition_point(|key| *key < first);
                return Some(start..keys.partition_point(|key| *key <= last));
            }
            if self.first_slot == first {
                return None;
            }
            self.change = (self.from)(Some(first));
            self.first_slot = first;
        }
    }
}

/// What is under a path after them. The node that starts there depends on whether the path is left
/// with a sibling, so this has the lone leaf itself, or the first branch.
enum Top {
    Empty,
    Leaf(B256, Vec<u8>),
    Branch(Subtree),
}

/// One tree of the store as it is.
#[derive(Clone, Copy)]
struct Walk<'a> {
    options: &'a Options,
    log: &'a Log,
    index: &'a Index,
    tree: Tree,
    pace: Option<Pace<'a>>,
}

impl Walk<'_> {
    fn root(self, old: Old, changes: &impl TreeChanges, at: Range<usize>) -> Result<B256> {
        if at.len() <= CHANGES_TOGETHER {
            self.prefetch(changes, at.clone());
        }
        Ok(self.hash(self.top(Path::ROOT, old, changes, at)?))
    }

    fn hash(self, root: Top) -> B256 {
        let mut all = Children::default();
        all.push(root);
        all.hash(self.tree.kind(), 0).root(0)
    }

    /// The storage root of an account that its change does not delete, and that has these `inline` slots.
    fn storage_root(self, account: B256, mut slots: Window<'_, '_>, inline: &[u8]) -> Result<B256> {
        let tree = Tree::Storage(account);
        let cell = self.index.root(tree);
        let old = match cell.node() {
            _ if slots.change.wipe => Old::Cell(Cell::Empty),
            Some(node) if slots.change.slots.is_empty() => return Ok(node.hash()),
            Some(_) => Old::Cell(cell),
            None => Old::Leaves(Page::of_inline(inline)?),
        };
        let walk = Walk { tree, ..self };
        match slots.move_to(&Path::ROOT) {
            Some(at) => walk.root(old, &*slots.change.slots, at),
            None => Ok(walk.hash(walk.top_of_slots(Path::ROOT, old, &mut slots)?)),
        }
    }

    /// What becomes of `old`, which is under `path`, by more changes to slots than may be decoded together.
    fn top_of_slots(self, path: Path, old: Old, slots: &mut Window<'_, '_>) -> Result<Top> {
        if let Some(at) = slots.move_to(&path) {
            return self.top(path, old, &*slots.change.slots, at);
        }
        let old = self.read(path, old)?;
        let mut tops = Vec::new();
        for nibble in 0..16 {
            let child = old.child(self.index, &path, nibble);
            tops.push(self.top_of_slots(path.child(nibble), child, slots)?);
        }
        Ok(self.join(path, tops))
    }

    fn prefetch(self, changes: &impl TreeChanges, at: Range<usize>) {
        if self.pace.is_some() {
            return;
        }
        let page = |at| self.index.page_above(self.tree, &Path::new(changes.key(at), 64));
        let mut pages = Vec::from_iter(at.filter_map(page));
        pages.dedup();
        if pages.len() > 1 {
            RawPage::prefetch(self.log, pages.into_iter());
        }
    }

    /// `old`, which is under `path`, as a branch or as leaves.
    fn read(self, path: Path, old: Old) -> Result<Old> {
        Ok(match old {
            Old::Cell(Cell::Page { node, stored }) => {
                let page = IndexedPage { tree: self.tree, path, node, stored };
                Old::Leaves(RawPage::read(self.log, &page)?.decode()?)
            }
            Old::Cell(Cell::Empty) => Old::Leaves(Page::empty(self.tree.kind(), path)),
            Old::Cell(Cell::Branch { .. }) | Old::Leaves(_) => old,
        })
    }

    /// What becomes of `old`, which is under `path`, by the changes `at` these indexes.
    fn top(
        self,
        path: Path,
        old: Old,
        changes: &impl TreeChanges,
        at: Range<usize>,
    ) -> Result<Top> {
        if let Some(pace) = self.pace.filter(|_| !at.is_empty()) {
            match &self.tree {
                Tree::Accounts => pace(changes.key(at.start), &B256::ZERO)?,
                Tree::Storage(account) => pace(account, changes.key(at.start))?,
            }
        }
        let has_many =
            at.len() > CHANGES_TOGETHER && changes.key(at.start) != changes.key(at.end - 1);
        match self.read(path, old)? {
            Old::Leaves(page) if !has_many => {
                let leaves = changes.leaves(at, &page, self)?;
                Ok(self.top_of_page(page, &leaves))
            }
            old => self.top_of_children(path, &old, changes, at),
        }
    }

    fn top_of_page(self, mut page: Page, leaves: &Leaves) -> Top {
        let edit = |(at, (key, value)): (usize, (&B256, &[u8]))| Edit {
            tree: self.tree,
            span: Span::only(*key),
            leaves,
            at: at..at + usize::from(!value.is_empty()),
            subtrees: &[],
            root: None,
            packed: None,
            patch: None,
        };
        page.edit(&Vec::from_iter(leaves.iter().enumerate().map(edit)));
        match page.entries() {
            [] => Top::Empty,
            [only] => Top::Leaf(only.key, page.value(only).to_vec()),
            [first, .., last] => {
                let path = Path::new(&first.key, shared_nibbles(&first.key, &last.key));
                let node = page_hashes(&[Section::under(&page, path)])[0].node;
                Top::Branch(Subtree { path, node })
            }
        }
    }

    /// The same as [`Self::top`], by the children of `path`.
    fn top_of_children(
        self,
        path: Path,
        old: &Old,
        changes: &impl TreeChanges,
        at: Range<usize>,
    ) -> Result<Top> {
        let shares = shares(changes, at.clone(), path.depth());
        let child = |walk: Walk<'_>, (nibble, share): &(u8, Range<usize>)| {
            let old = old.child(walk.index, &path, *nibble);
            let path = path.child(*nibble);
            if let Old::Cell(cell) = &old
                && let Some(node) = cell.node().filter(|_| share.is_empty())
            {
                // Beside a sibling, any node will do for a branch.
                return Ok(Top::Branch(Subtree { path, node }));
            }
            if share.len() <= CHANGES_TOGETHER && at.len() > CHANGES_TOGETHER {
                walk.prefetch(changes, share.clone());
            }
            walk.top(path, old, changes, share.clone())
        };
        let Self { options, log, index, tree, pace } = self;
        let tops: Result<Vec<Top>> = if at.len() > 16 * CHANGES_TOGETHER && pace.is_none() {
            let apart = |it: &_| child(Walk { options, log, index, tree, pace: None }, it);
            map_on_all_cores(options, &shares, apart).into_iter().collect()
        } else {
            shares.iter().map(|it| child(self, it)).collect()
        };
        let tops = tops?;

        let mut left = (0..16).filter(|nibble| !matches!(tops[usize::from(*nibble)], Top::Empty));
        match (left.next(), left.next()) {
            (Some(only), None) if shares[usize::from(only)].1.is_empty() => {
                self.top(path.child(only), old.child(index, &path, only), changes, 0..0)
            }
            _ => Ok(self.join(path, tops)),
        }
    }

    /// What is under `path`, given the `tops` of its children.
    fn join(self, path: Path, mut tops: Vec<Top>) -> Top {
        tops.retain(|top| !matches!(top, Top::Empty));
        if tops.len() < 2 {
            return tops.pop().unwrap_or(Top::Empty);
        }
        let mut children = Children::default();
        tops.into_iter().for_each(|top| children.push(top));
        let node = children.hash(self.tree.kind(), path.depth()).top(0);
        Top::Branch(Subtree { path, node: node.expect("it has two children") })
    }
}

/// Each nibble, with those of the changes `at` whose keys have it at `depth`.
fn shares(changes: &impl TreeChanges, at: Range<usize>, depth: usize) -> Vec<(u8, Range<usize>)> {
    let mut start = at.start;
    let share = |child| {
        let len = (start..at.end).take_while(|at| nibble(changes.key(*at), depth) == child).count();
        start += len;
        (child, start - len..start)
    };
    (0..16).map(share).collect()
}

/// Neighbouring parts of a tree, as the hasher takes them.
#[derive(Default)]
struct Children {
    leaves: Leaves,
    subtrees: Vec<Subtree>,
}

impl Children {
    fn push(&mut self, top: Top) {
        match top {
            Top::Empty => {}
            Top::Leaf(key, value) => self.leaves.push(key, &value),
            Top::Branch(subtree) => self.subtrees.push(subtree),
        }
    }

    fn hash(&self, kind: Kind, depth: usize) -> Hashed {
        let mut hasher = Hasher::default();
        hasher.add(Parts { subtrees: &self.subtrees, ..Parts::of(kind, &self.leaves) }, depth);
        hasher.finish()
    }
}
