//! Reading the leaves of one version of the state.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::{Account, Kind, Leaves, Path, Span, Tree, Unpacker, Value, precedes};

use super::nodes;
use super::trail::{Place, Trail};
use crate::Result;
use crate::codec::require;
use crate::index::Version;
use crate::pages::{Entry, Page};
use crate::shared::Shared;

/// All the slots of a small storage tree.
#[derive(Clone, Copy, Debug)]
pub struct InlineSlots<'a>(&'a [u8]);

impl InlineSlots<'_> {
    /// Appends them to `leaves`.
    pub fn append_to(mut self, leaves: &mut Leaves) -> Result<()> {
        let (mut unpacker, mut last) = (Unpacker::new(Kind::Slot), None);
        while !self.0.is_empty() {
            let before = self.0;
            let (key, value) = unpacker.unpack(&mut self.0)?;
            let ascends = last.replace(key).is_none_or(|last| precedes(&last, &key));
            require(ascends && Kind::Slot.admits(value))?;
            let end = before.len() - self.0.len();
            leaves.push_value(key, Value::within(before, end - value.len()..end));
        }
        Ok(())
    }
}

/// A reader of one [`View`](crate::View) that remembers the branches and pages that it last used.
pub struct Cursor<'a> {
    shared: &'a Shared,
    version: Version,
    accounts: Trail<'a>,
    storage: Option<Trail<'a>>,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(shared: &'a Shared, version: Version) -> Self {
        Self {
            shared,
            version,
            accounts: Trail::new(shared, version, Tree::Accounts),
            storage: None,
        }
    }

    fn trail(&mut self, tree: Tree) -> Result<&mut Trail<'a>> {
        let Tree::Storage(account) = tree else { return Ok(&mut self.accounts) };
        if self.storage.as_ref().is_none_or(|trail| trail.tree() != tree) {
            let mut trail = Trail::new(self.shared, self.version, tree);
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
        visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        self.scan_span(tree, Span { first: *from, ..Span::ALL }, visit)
    }

    /// Like [`Self::scan`], for the leaves in `span` only.
    pub fn scan_span(
        &mut self,
        tree: Tree,
        span: Span,
        mut visit: impl FnMut(&B256, &[u8]) -> bool,
    ) -> Result<bool> {
        self.scan_entries(tree, span, |page, entry| visit(&entry.key, page.value(entry)))
    }

    /// Like [`Self::scan`], with values that are quicker to copy.
    pub fn scan_values(
        &mut self,
        tree: Tree,
        from: &B256,
        mut visit: impl FnMut(&B256, Value<'_>) -> bool,
    ) -> Result<bool> {
        let span = Span { first: *from, ..Span::ALL };
        self.scan_entries(tree, span, |page, entry| visit(&entry.key, page.value_within(entry)))
    }

    /// Like [`Self::scan_values`] of the account tree, but shows with each account the slots that lie
    /// beside it. Those come at no cost, where a scan of each small tree would look them up again.
    pub fn scan_accounts(
        &mut self,
        from: &B256,
        mut visit: impl FnMut(&B256, Value<'_>, Option<InlineSlots<'_>>) -> bool,
    ) -> Result<bool> {
        let (index, version) = (&self.shared.index, self.version);
        self.scan_entries(Tree::Accounts, Span { first: *from, ..Span::ALL }, |page, entry| {
            // After a repair, pages may have taken the place of inline slots that are still there.
            let is_inline = entry.inline_bytes() > 0
                && index.read().root_at(Tree::Storage(entry.key), version).is_none();
            visit(
                &entry.key,
                page.value_within(entry),
                is_inline.then(|| InlineSlots(page.inline(entry))),
            )
        })
    }

    fn scan_entries(
        &mut self,
        tree: Tree,
        mut span: Span,
        mut visit: impl FnMut(&Page, &Entry) -> bool,
    ) -> Result<bool> {
        let trail = self.trail(tree)?;
        loop {
            let passed = match trail.find(&Path::new(&span.first, 64))? {
                Place::Nothing(path) => path,
                Place::Page(page) => {
                    let mut entries = page.entries()[page.within(span)].iter();
                    if !entries.all(|entry| visit(page, entry)) {
                        return Ok(false);
                    }
                    page.path()
                }
                Place::Branch(_) => unreachable!("no branch is as deep as a key"),
            };
            let last = passed.span().last;
            match precedes(&last, &span.last).then(|| span.after(&last)).flatten() {
                Some(rest) => span = rest,
                None => return Ok(true),
            }
        }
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

    /// The nodes that prove what each of `keys` holds, or that it holds nothing: root first,
    /// without repeats, and without those that their parents embed.
    pub fn prove(&mut self, tree: Tree, keys: &[B256]) -> Result<Vec<Bytes>> {
        nodes::prove(self.trail(tree)?, keys)
    }
}
