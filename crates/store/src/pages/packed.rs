//! Finished pages that are not in the log yet, and the way back from them to their leaves.

use std::ops::Range;
use std::sync::OnceLock;

use alloy_primitives::B256;
use larkspur_trie::{
    Account, EMPTY_ROOT, Leaves, Malformed, NodeRef, Path, Proven, Span, Subtree, Tree, precedes,
};

use super::cut::Cut;
use super::{Edit, Heading, Page, RawPage, put_new_base};
use crate::files::{Records, SharedRecord, SharedRecords};

/// Neighbouring pages of one tree. No leaf lies between them.
#[derive(Debug)]
pub(crate) struct PackedPages {
    pub records: SharedRecords,
    pages: Vec<PackedPage>,
    contracts: Vec<Contract>,
    /// The size of their leaves, with their inline storage.
    pub bytes: usize,
}

/// A page, with all that the writer needs in order not to look into it.
#[derive(Debug)]
pub(crate) struct PackedPage {
    pub path: Path,
    pub node: NodeRef,
    pub record: SharedRecord,
    /// The size of its leaves, with their inline storage.
    pub bytes: usize,
    contracts: Range<usize>,
    unpacked: OnceLock<Box<Unpacked>>,
}

/// An account that names storage or code.
#[derive(Debug)]
pub(crate) struct Contract {
    pub account: B256,
    pub storage_root: B256,
    pub code: B256,
    /// Whether it has storage that is not in its page.
    pub lacks_storage: bool,
}

/// The leaves of a page.
#[derive(Debug, Default)]
struct Unpacked {
    leaves: Leaves,
    slots: Leaves,
    /// The index of each account that has inline storage, and those of its slots.
    inline: Vec<(usize, Range<usize>)>,
}

impl PackedPages {
    pub(crate) fn new(proven: &Proven, tree: Tree, cuts: &[Cut<'_>]) -> Self {
        let leaves = proven.leaves(tree);
        let slots = proven.leaves(Tree::Storage(B256::ZERO));
        let bytes = cuts.iter().map(|cut| cut.bytes).sum();
        let mut records = Records::default();
        records.reserve(bytes + bytes / 2);
        let mut pages = Vec::with_capacity(cuts.len());
        let mut contracts = Vec::with_capacity(cuts.iter().map(|cut| cut.links.len()).sum());
        for &Cut { subtrees, links, bytes } in cuts {
            let Subtree { path, node } = subtrees[0].subtree;
            let heading = Heading { tree, path, node, base: None };
            let mut rest = links;
            let inline_of = |index| {
                let links = rest.first().filter(|it| it.index == index)?;
                rest = &rest[1..];
                Some((slots, links.inline()?.at.clone()))
            };
            let at = put_new_base(&heading, subtrees, leaves, inline_of, &mut records);
            let first_contract = contracts.len();
            contracts.extend(links.iter().map(|it| Contract {
                account: leaves.keys()[it.index],
                storage_root: it.storage_root,
                code: it.code,
                lacks_storage: it.inline().is_none() && it.storage_root != EMPTY_ROOT,
            }));
            let record = records.to_share(at);
            let contracts = first_contract..contracts.len();
            pages.push(PackedPage {
                path,
                node,
                record,
                bytes,
                contracts,
                unpacked: OnceLock::new(),
            });
        }
        Self { records: records.share(), pages, contracts, bytes }
    }

    /// The pages that reach into `span`.
    pub(crate) fn within(&self, span: Span) -> &[PackedPage] {
        let ends_before = |PackedPage { path, .. }: &PackedPage| {
            precedes(path.first_key(), &span.first) && !path.covers(&span.first)
        };
        let rest = &self.pages[self.pages.partition_point(ends_before)..];
        &rest[..rest.partition_point(|page| !precedes(&span.last, page.path.first_key()))]
    }

    /// The contracts in `pages`, which are neighbours.
    pub(crate) fn contracts(&self, pages: &[PackedPage]) -> &[Contract] {
        match (pages.first(), pages.last()) {
            (Some(first), Some(last)) => &self.contracts[first.contracts.start..last.contracts.end],
            _ => &[],
        }
    }

    fn unpack<'a>(&self, page: &'a PackedPage) -> &'a Unpacked {
        let unpack = || Unpacked::of(self.records.body(&page.record));
        page.unpacked.get_or_init(|| Box::new(unpack().expect("verified leaves were packed")))
    }
}

impl Unpacked {
    fn of(body: &[u8]) -> Result<Self, Malformed> {
        let page = RawPage::of_base(body).decode()?;
        let mut unpacked = Self::default();
        page.copy_leaves(0..page.entries().len(), &mut unpacked.leaves);
        for (index, entry) in page.entries().iter().enumerate() {
            if entry.inline_bytes() > 0 {
                let inline = Page::of_inline(page.inline(entry))?;
                let start = unpacked.slots.len();
                inline.copy_leaves(0..inline.entries().len(), &mut unpacked.slots);
                unpacked.inline.push((index, start..unpacked.slots.len()));
            }
        }
        Ok(unpacked)
    }
}

impl<'a> Edit<'a> {
    /// Adds to `out` edits of loose leaves that say what this one says under `path`.
    pub(crate) fn unpack(&self, path: &Path, out: &mut Vec<Self>) {
        let Some(packed) = self.packed else { return out.push(self.clone()) };
        let Some(all) = self.span.intersection(&path.span()) else { return };
        let mut rest = Some(all);
        for page in packed.within(all) {
            let first = rest.expect("this page reaches into the span").first;
            let span = Span { first, last: page.path.span().last.min(all.last) };
            let leaves = &packed.unpack(page).leaves;
            out.push(Self::new(self.tree, span, leaves, leaves.within(0..leaves.len(), span)));
            rest = all.after(&span.last);
        }
        if let Some(rest) = rest {
            out.push(Self::new(self.tree, rest, self.leaves, 0..0));
        }
    }

    /// Adds to `out` an edit for each tree that lies inline in its packed pages, under `path`.
    pub(crate) fn unpack_inline(&self, path: &Path, out: &mut Vec<Self>) {
        let (Some(packed), Some(span)) = (self.packed, self.span.intersection(&path.span())) else {
            return;
        };
        for page in packed.within(span) {
            let Unpacked { leaves, slots, inline } = packed.unpack(page);
            for (index, at) in
                inline.iter().filter(|(index, _)| span.contains(&leaves.keys()[*index]))
            {
                let tree = Tree::Storage(leaves.keys()[*index]);
                let root = Some(Account::links(leaves.value(*index)).0);
                out.push(Self { root, ..Self::new(tree, Span::ALL, slots, at.clone()) });
            }
        }
    }
}
