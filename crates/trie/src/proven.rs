//! Checking what peers send, and the type that says that it was checked.
//!
//! Ranges and healed nodes come to the same kind of statement: *under a trusted root, these keys of
//! this tree hold exactly these leaves*. A [`Proven`] is a list of such statements.

use std::ops::Range;

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};

use crate::proof::Proof;
use crate::{
    Account, Branch, EMPTY_ROOT, Forgery, Hashed, Hasher, Kind, Leaves, Node, NodeRef, Parts, Path,
    SMALL_SUBTREE, Span, Subtree, Tree, keccak_all,
};

/// Verified leaves and code. Its ranges ascend by tree and key, and do not overlap.
#[derive(Debug, Default)]
pub struct Proven {
    accounts: Leaves,
    slots: Leaves,
    ranges: Vec<ProvenRange>,
    codes: Vec<(B256, Bytes)>,
}

/// All the leaves that a span has, with the hashes that checking them gave.
#[derive(Debug)]
#[non_exhaustive]
pub struct ProvenRange {
    /// The tree.
    pub tree: Tree,
    /// The keys spoken for: from the origin to the limit, or to the last leaf if more follow.
    pub span: Span,
    /// Its leaves, as indexes of [`Proven::leaves`].
    pub at: Range<usize>,
    /// The root that it was checked against. Healed leaves have none of their own.
    pub root: Option<B256>,
    /// Subtrees wholly inside the span. They hold one unbroken run of the leaves, and never need
    /// hashing again. The nodes on the span's edges are not complete, and are not here.
    pub subtrees: Vec<Subtree>,
    /// The kept branches of those subtrees.
    pub branches: Vec<Branch>,
}

impl Proven {
    /// Code, which is its own proof.
    pub fn from_codes(codes: Vec<Bytes>) -> Self {
        let hashes = keccak_all(&codes.iter().map(|code| &code[..]).collect::<Vec<_>>());
        Self { codes: hashes.into_iter().zip(codes).collect(), ..Self::default() }
    }

    /// What healed nodes have shown. Of facts that overlap, one is kept.
    pub fn from_facts(mut facts: Vec<Fact>) -> Self {
        facts.sort_by_key(|fact| (fact.tree, fact.span));
        facts.dedup_by(|next, kept| next.tree == kept.tree && next.span.overlaps(&kept.span));
        let mut proven = Self::default();
        for Fact { tree, span, leaf } in facts {
            let leaves =
                if tree == Tree::Accounts { &mut proven.accounts } else { &mut proven.slots };
            let start = leaves.len();
            leaf.into_iter().for_each(|(key, value)| leaves.push(key, &value));
            proven.ranges.push(ProvenRange::new(tree, span, start..leaves.len()));
        }
        proven
    }

    /// Its ranges.
    pub fn ranges(&self) -> &[ProvenRange] {
        &self.ranges
    }

    /// The list that holds the leaves of its ranges in `tree`, perhaps among others.
    pub fn leaves(&self, tree: Tree) -> &Leaves {
        if tree == Tree::Accounts { &self.accounts } else { &self.slots }
    }

    /// Its code, by hash.
    pub fn codes(&self) -> &[(B256, Bytes)] {
        &self.codes
    }

    /// Forgets the ranges that are no longer wanted. `wanted` is shown each, and its size.
    pub fn retain(&mut self, mut wanted: impl FnMut(&ProvenRange, usize) -> bool) {
        let mut ranges = std::mem::take(&mut self.ranges);
        ranges.retain(|range| wanted(range, self.leaves(range.tree).bytes_at(range.at.clone())));
        self.ranges = ranges;
    }

    /// The size of its keys, values and code.
    pub fn bytes(&self) -> usize {
        let codes: usize = self.codes.iter().map(|(_, code)| code.len()).sum();
        self.accounts.bytes() + self.slots.bytes() + codes
    }
}

impl ProvenRange {
    /// Its leaves that lie under none of its subtrees. `leaves` is the list that it indexes.
    pub fn unhashed<'a>(&self, leaves: &'a Leaves) -> impl Iterator<Item = (&'a B256, &'a [u8])> {
        let keys = &leaves.keys()[self.at.clone()];
        let hashed = self.subtrees.first().zip(self.subtrees.last());
        let (from, to) = hashed.map_or((0, 0), |(first, last)| {
            let (first, last) = (first.path.span().first, last.path.span().last);
            (keys.partition_point(|key| *key < first), keys.partition_point(|key| *key <= last))
        });
        let Range { start, end } = self.at;
        leaves.slice(start..start + from).chain(leaves.slice(start + to..end))
    }

    fn new(tree: Tree, span: Span, at: Range<usize>) -> Self {
        Self { tree, span, at, root: None, subtrees: Vec::new(), branches: Vec::new() }
    }

    /// Takes from a checked tree the hashes that are complete.
    fn hashed(mut self, keys: &[B256], hashed: &Hashed, index: usize) -> Self {
        self.root = Some(hashed.root(index));
        let keys = &keys[self.at.clone()];
        if keys.len() <= SMALL_SUBTREE {
            return self;
        }
        let inside = |path: &Path| self.span.encloses(&path.span());
        let top = hashed.subtree(index, Path::ROOT);
        self.subtrees.extend(top.filter(|top| inside(&top.path)));
        for branch in hashed.branches(index) {
            let span = branch.path.span();
            let from = keys.partition_point(|key| *key < span.first);
            if inside(&branch.path) {
                self.branches.push(branch);
            } else if keys.get(from + SMALL_SUBTREE).is_some_and(|key| span.contains(key)) {
                // With this many leaves here, the local tree is sure to branch here too.
                self.subtrees.extend(branch.subtrees().filter(|child| inside(&child.path)));
            }
        }
        self.subtrees.sort_by_key(|subtree| subtree.path);
        self
    }
}

/// Checks that `leaves` are the first leaves of `span` under `root`, with none left out.
///
/// Leaves past the span's end count toward the proof and are then ignored. Without a proof, the
/// leaves must be the whole tree.
pub fn verify_range(
    tree: Tree,
    root: B256,
    span: Span,
    leaves: Leaves,
    proof: &[Bytes],
) -> Result<Proven, Forgery> {
    let range = check_range(tree, root, span, &leaves, 0..leaves.len(), proof)?;
    let (accounts, slots) = match tree {
        Tree::Accounts => (leaves, Leaves::default()),
        Tree::Storage(_) => (Leaves::default(), leaves),
    };
    Ok(Proven { accounts, slots, ranges: vec![range], codes: Vec::new() })
}

/// Checks a range of accounts, some of which come with their whole storage in place of its root.
///
/// `inline` gives the index of each such account and how many of `slots` are its own.
pub fn verify_accounts(
    root: B256,
    span: Span,
    accounts: &Leaves,
    inline: &[(u32, u32)],
    slots: Leaves,
    proof: &[Bytes],
) -> Result<Proven, Forgery> {
    let trees = cut(&slots, inline.iter().map(|(_, count)| *count))?;
    let hashed = hash_whole(&slots, &trees)?;
    let mut pending = inline.iter().zip(trees).enumerate().peekable();
    let mut whole = Leaves::with_capacity(accounts.bytes() + inline.len() * 64);
    let mut storage = Vec::with_capacity(inline.len());
    for (index, (key, slim)) in (0..).zip(accounts.iter()) {
        let Some((tree, (_, at))) = pending.next_if(|(_, ((of, _), _))| *of == index) else {
            whole.push(*key, slim);
            continue;
        };
        let account = Account::from_slim(slim)?;
        if account.storage_root != EMPTY_ROOT || at.is_empty() {
            return Err(Forgery::Malformed);
        }
        whole.push(*key, &Account { storage_root: hashed.root(tree), ..account }.slim());
        if span.contains(key) {
            let range = ProvenRange::new(Tree::Storage(*key), Span::ALL, at);
            storage.push(range.hashed(slots.keys(), &hashed, tree));
        }
    }
    if pending.next().is_some() {
        return Err(Forgery::Surplus);
    }
    let mut proven = verify_range(Tree::Accounts, root, span, whole, proof)?;
    proven.ranges.extend(storage);
    Ok(Proven { slots, ..proven })
}

/// Checks the storage of the first of `trees`, each an account's key and storage root, ascending.
///
/// `span` bounds the first tree and `proof` belongs to the last one sent. Returns the trees that
/// hold, and the accounts of those that do not: whether that is a lie depends on whether the
/// storage root is known to be the account's at the root that the peer was asked for.
pub fn verify_storage(
    trees: &[(B256, B256)],
    span: Span,
    slots: Leaves,
    counts: &[u32],
    proof: &[Bytes],
) -> Result<(Proven, Vec<B256>), Forgery> {
    // A proof alone speaks for the first tree: it has no slots in the span.
    let counts = if counts.is_empty() && !proof.is_empty() { &[0] } else { counts };
    if counts.len() > trees.len() || !trees.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Forgery::Surplus);
    }
    let mut whole = cut(&slots, counts.iter().copied())?;
    let partial = whole.pop_if(|_| !proof.is_empty() || counts.len() == 1);
    let hashed = hash_whole(&slots, &whole)?;
    let (mut ranges, mut failed) = (Vec::with_capacity(counts.len()), Vec::new());
    for (index, (at, &(account, root))) in whole.into_iter().zip(trees).enumerate() {
        let tree = Tree::Storage(account);
        if hashed.root(index) != root {
            failed.push(account);
        } else if index == 0 && span != Span::ALL {
            ranges.push(check_range(tree, root, span, &slots, at, &[])?);
        } else {
            let range = ProvenRange::new(tree, Span::ALL, at);
            ranges.push(range.hashed(slots.keys(), &hashed, index));
        }
    }
    if let Some(at) = partial {
        let (account, root) = trees[counts.len() - 1];
        let span = if counts.len() == 1 { span } else { Span::ALL };
        match check_range(Tree::Storage(account), root, span, &slots, at, proof) {
            Ok(range) => ranges.push(range),
            Err(Forgery::Mismatch | Forgery::Incomplete) => failed.push(account),
            Err(forgery) => return Err(forgery),
        }
    }
    Ok((Proven { slots, ranges, ..Proven::default() }, failed))
}

/// The indexes of each tree in a list of several.
fn cut(slots: &Leaves, counts: impl Iterator<Item = u32>) -> Result<Vec<Range<usize>>, Forgery> {
    let mut end = 0;
    let trees = counts.map(|count| {
        end += count as usize;
        end - count as usize..end
    });
    let trees = trees.collect();
    if end == slots.len() { Ok(trees) } else { Err(Forgery::Surplus) }
}

fn hash_whole(slots: &Leaves, trees: &[Range<usize>]) -> Result<Hashed, Forgery> {
    let mut hasher = Hasher::with_capacity(trees.last().map_or(0, |at| at.end));
    for at in trees {
        let parts = Parts { at: at.clone(), ..Parts::of(Kind::Slot, slots) };
        check_form(&parts)?;
        hasher.add(parts, 0);
    }
    Ok(hasher.finish())
}

fn check_form(Parts { kind, leaves, at, .. }: &Parts<'_>) -> Result<(), Forgery> {
    if !leaves.keys()[at.clone()].is_sorted_by(crate::path::precedes) {
        return Err(Forgery::Disorder);
    }
    let admitted = at.clone().all(|index| kind.admits(leaves.value(index)));
    if admitted { Ok(()) } else { Err(Forgery::Malformed) }
}

fn check_range(
    tree: Tree,
    root: B256,
    asked: Span,
    leaves: &Leaves,
    at: Range<usize>,
    proof: &[Bytes],
) -> Result<ProvenRange, Forgery> {
    let parts = Parts { at: at.clone(), ..Parts::of(tree.kind(), leaves) };
    check_form(&parts)?;
    let keys = &leaves.keys()[at.clone()];
    if asked.first > asked.last || keys.first().is_some_and(|first| *first < asked.first) {
        return Err(Forgery::Disorder);
    }
    let claimed = Span { first: asked.first, last: *keys.last().unwrap_or(&asked.last) };
    let outside = Proof::new(tree.kind(), proof).outside(root, &claimed)?;
    // A leaf outside the span can sit on a path that leads into it, and then nothing else can.
    let ends = [keys.first(), keys.last()].into_iter().flatten();
    if ends.into_iter().any(|key| outside.subtrees.iter().any(|tree| tree.path.covers(key))) {
        return Err(Forgery::Mismatch);
    }
    let mut hasher = Hasher::with_capacity(keys.len());
    hasher.add(Parts { subtrees: &outside.subtrees, ..parts }, 0);
    let hashed = hasher.finish();
    if hashed.root(0) != root {
        return Err(Forgery::Mismatch);
    }
    let span = Span {
        last: if outside.more { claimed.last.min(asked.last) } else { asked.last },
        ..asked
    };
    let at = at.start..at.start + keys.partition_point(|key| *key <= span.last);
    Ok(ProvenRange::new(tree, span, at).hashed(leaves.keys(), &hashed, 0))
}

/// A node that has the hash which its parent, or a trusted root, gives for it.
#[derive(Debug)]
pub struct ProvenNode {
    tree: Tree,
    path: Path,
    node: Node,
}

/// That a span holds one leaf, or none, as a [`ProvenNode`] shows.
#[derive(Clone, Debug)]
pub struct Fact {
    tree: Tree,
    span: Span,
    leaf: Option<(B256, Vec<u8>)>,
}

impl ProvenNode {
    /// Finds among `nodes` those that are `wanted`, by hash, since servers differ in how they leave
    /// one out. An empty item stands for no node; any other that was not wanted is a forgery.
    pub fn verify_all(
        wanted: &[(Tree, Path, NodeRef)],
        nodes: &[&[u8]],
    ) -> Result<Vec<Self>, Forgery> {
        let nodes: Vec<_> = nodes.iter().copied().filter(|node| !node.is_empty()).collect();
        let mut by_hash: B256Map<_> =
            keccak_all(&nodes).into_iter().zip(nodes.iter().map(|node| (*node, false))).collect();
        let mut found = Vec::with_capacity(nodes.len());
        for &(tree, path, node) in wanted {
            if let Some((encoded, used)) = by_hash.get_mut(&node.hash()) {
                *used = true;
                found.push(Self { tree, path, node: Node::decode(tree.kind(), path, encoded)? });
            }
        }
        match by_hash.values().all(|(_, used)| *used) {
            _ if nodes.len() > wanted.len() => Err(Forgery::Surplus),
            true => Ok(found),
            false => Err(Forgery::Mismatch),
        }
    }

    /// The node's tree and path.
    pub fn place(&self) -> (Tree, Path) {
        (self.tree, self.path)
    }

    /// Its children. A leaf has none.
    pub fn children(&self) -> &[(Path, NodeRef)] {
        match &self.node {
            Node::Inner(children) => children,
            Node::Leaf(..) => &[],
        }
    }

    /// What it says of the keys under its path that are under none of its children.
    pub fn facts(&self) -> Vec<Fact> {
        let mut spans = Vec::new();
        let mut rest = Some(self.path.span());
        for child in self.children().iter().map(|(path, _)| path.span()) {
            spans.extend(rest.and_then(|rest| rest.before(&child.first)));
            rest = rest.and_then(|rest| rest.after(&child.last));
        }
        let leaf = match &self.node {
            Node::Leaf(key, value) => Some((*key, value.clone())),
            Node::Inner(_) => None,
        };
        let fact = |span| Fact { tree: self.tree, span, leaf: leaf.clone() };
        spans.into_iter().chain(rest).map(fact).collect()
    }
}

impl Fact {
    /// That a tree with this root has no leaves, if that is so.
    pub fn empty_tree(tree: Tree, root: B256) -> Option<Self> {
        (root == EMPTY_ROOT).then_some(Self { tree, span: Span::ALL, leaf: None })
    }

    /// The tree and keys that it speaks for.
    pub fn place(&self) -> (Tree, Span) {
        (self.tree, self.span)
    }

    /// The leaf there.
    pub fn leaf(&self) -> Option<(&B256, &[u8])> {
        self.leaf.as_ref().map(|(key, value)| (key, &value[..]))
    }
}
