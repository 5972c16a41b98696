//! Reading the leaves of one version of the state.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{Account, Malformed, Outline, Path, Span, SplitKey, Tree, Value};

use super::nodes;
use super::trail::{Orphans, Place, Reach, Trail};
use crate::Result;
use crate::index::Version;
use crate::pages::{InlineSlots, Page, PageLeaves, RawPage, Scanned};
use crate::shared::Shared;

/// A reader of one [`View`](crate::View) that remembers the branches and pages that it last used.
pub struct Cursor<'a> {
    shared: &'a Shared,
    version: Version,
    orphans: Orphans,
    accounts: Trail<'a>,
    storage: Option<Trail<'a>>,
    /// The buffer that scans read pages into.
    raw: RawPage,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(shared: &'a Shared, version: Version, orphans: Orphans) -> Self {
        Self {
            shared,
            version,
            orphans,
            accounts: Trail::new(shared, version, orphans, Tree::Accounts),
            storage: None,
            raw: RawPage::default(),
        }
    }

    pub(super) fn trail(&mut self, tree: Tree) -> Result<&mut Trail<'a>> {
        let Tree::Storage(account) = tree else { return Ok(&mut self.accounts) };
        if self.storage.as_ref().is_none_or(|trail| trail.tree() != tree) {
            let mut trail = Trail::new(self.shared, self.version, self.orphans, tree);
            if !trail.has_pages()
                && let Place::Page(page) = self.accounts.find(&Path::new(&account, 64))?
                && let Some(at) = page.find(&account)
            {
                trail.set_inline(Page::of_inline(page.inline(&page.entries()[at]))?);
            }
            self.storage = Some(trail);
        }
        Ok(self.storage.as_mut().expect("it was set above"))
    }

    /// Shows `visit` the leaves of `tree` in order, starting at `from`, for as long as it returns
    /// true. Returns whether it saw them all.
    pub fn scan(
        &mut self,
        tree: Tree,
        from: &B256,
        mut visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        let mut visit = |key: SplitKey<'_>, value: Value<'_>| visit(&key.join(), value.as_slice());
        let reach = Reach { span: Span { first: *from, ..Span::ALL }, bytes: usize::MAX };
        let scanned = match tree {
            Tree::Accounts => self.scan_accounts(reach, |key, value, _| visit(key, value))?,
            Tree::Storage(account) => self.scan_slots(account, reach, visit)?,
        };
        Ok(scanned.took_all)
    }

    /// Like [`Self::scan`] of an account's storage, without copying anything. `visit` returns whether it takes the slot.
    #[expect(clippy::redundant_closure, reason = "a call through `&mut visit` is not inlined")]
    pub fn scan_slots(
        &mut self,
        account: B256,
        reach: Reach,
        mut visit: impl FnMut(SplitKey<'_>, Value<'_>) -> bool,
    ) -> Result<Scanned> {
        let from = &reach.span.first;
        self.scan_pages(Tree::Storage(account), reach, &mut |page| {
            page.scan_slots(
                from,
                #[inline(always)]
                |key, value| visit(key, value),
            )
        })
    }

    /// The same for the account tree. It shows with each account the slots that lie beside
    /// it. Those come at no cost, where a scan of each small tree would look them up again.
    pub fn scan_accounts(
        &mut self,
        reach: Reach,
        mut visit: impl FnMut(SplitKey<'_>, Value<'_>, Option<&InlineSlots<'_>>) -> bool,
    ) -> Result<Scanned> {
        let index = &self.shared.index;
        let version = self.version;
        let from = &reach.span.first;
        let mut with_pages = index.read().next_with_pages(*from);
        self.scan_pages(Tree::Accounts, reach, &mut |page| {
            page.scan_accounts(
                from,
                #[inline(always)]
                |key, value, slots| {
                    let mut is_inline = !slots.is_empty();
                    // After a repair, pages may have taken the place of inline slots that are still there.
                    if is_inline
                        && with_pages.as_ref().is_some_and(|next| !key.precedes(next.into()))
                    {
                        let index = index.read();
                        is_inline = index.root_at(Tree::Storage(key.join()), version).is_none();
                        with_pages = index.next_with_pages(key.join());
                    }
                    visit(key, value, is_inline.then_some(slots))
                },
            )
        })
    }

    /// Shows `visit` the pages of `tree` from the one that `from` is in, until it refuses a leaf.
    fn scan_pages(
        &mut self,
        tree: Tree,
        mut reach: Reach,
        visit: &mut dyn FnMut(PageLeaves<'_>) -> Result<Scanned, Malformed>,
    ) -> Result<Scanned> {
        let mut raw = std::mem::take(&mut self.raw);
        let trail = self.trail(tree)?;
        if let Some(slots) = trail.inline() {
            let scanned = visit(PageLeaves::of_inline(slots))?;
            self.raw = raw;
            return Ok(scanned);
        }
        let mut rest = Some(Span { first: reach.span.first, ..Span::ALL });
        let mut last = None;
        while let Some(span) = rest {
            let (path, cell) = trail.read(&Path::new(&span.first, 64), Some(&reach), &mut raw)?;
            if let Some(stored) = cell.stored() {
                reach.bytes = reach.bytes.saturating_sub(stored.base().bytes() as usize);
                let reverts = trail.reverts(&path);
                let page = PageLeaves::new(tree.kind(), &raw, reverts.iter().map(Vec::as_slice))?;
                let scanned = visit(page)?;
                last = scanned.last.or(last);
                if !scanned.took_all {
                    break;
                }
            }
            rest = span.after(&path.span().last);
        }
        self.raw = raw;
        Ok(Scanned { last, took_all: rest.is_none() })
    }

    /// Like [`Self::scan`], for the leaves in `span` only. It keeps the last page decoded, so it is
    /// the quicker for a few leaves near the last read.
    pub fn scan_span(
        &mut self,
        tree: Tree,
        mut span: Span,
        mut visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        let trail = self.trail(tree)?;
        loop {
            let passed = match trail.find(&Path::new(&span.first, 64))? {
                Place::Nothing(path) => path,
                Place::Page(page) => {
                    let mut entries = page.entries()[page.within(span)].iter();
                    if !entries.all(|entry| visit(&entry.key, page.value(entry))) {
                        return Ok(false);
                    }
                    page.path()
                }
                Place::Branch(_) => unreachable!("no branch is as deep as a key"),
            };
            let last = passed.span().last;
            let Some(rest) = span.after(&last) else { return Ok(true) };
            span = rest;
        }
    }

    /// About how many bytes the pages of a tree have, if they are one page or the children of one branch.
    pub fn small_tree_bytes(&mut self, tree: Tree) -> Result<Option<u64>> {
        Ok(self.trail(tree)?.top_bytes())
    }

    /// The value of a leaf.
    pub fn get(&mut self, tree: Tree, key: &B256) -> Result<Option<Vec<u8>>> {
        let Place::Page(page) = self.trail(tree)?.find(&Path::new(key, 64))? else {
            return Ok(None);
        };
        Ok(page.find(key).map(|at| page.value(&page.entries()[at]).to_vec()))
    }

    /// The account with this key.
    pub fn account(&mut self, key: &B256) -> Result<Option<Account>> {
        Ok(self.get(Tree::Accounts, key)?.map(|slim| Account::from_slim(&slim)).transpose()?)
    }

    /// Whether `span` has no leaves.
    pub fn is_empty(&mut self, tree: Tree, span: Span) -> Result<bool> {
        self.scan_span(tree, span, |_, _| false)
    }

    /// The node that starts at `path`.
    pub fn node(&mut self, tree: Tree, path: &Path) -> Result<Option<Bytes>> {
        nodes::node(self.trail(tree)?, path)
    }

    /// The node that the leaves under `path` make there. A partial tree may lack the siblings that would make one start there.
    pub fn top_node(&mut self, tree: Tree, path: &Path) -> Result<Option<Bytes>> {
        nodes::top_node(self.trail(tree)?, path)
    }

    /// The [top node](Self::top_node) under each child of `path`, and which of those have several pages.
    pub fn outline(&mut self, tree: Tree, path: &Path) -> Result<Outline> {
        nodes::outline(self.trail(tree)?, path)
    }

    /// The nodes that prove what each of `keys` holds, or that it holds nothing: root first,
    /// without repeats, and without those that their parents embed.
    pub fn prove(&mut self, tree: Tree, keys: &[B256]) -> Result<Vec<Bytes>> {
        nodes::prove(self.trail(tree)?, keys)
    }
}
