//! Trees built by `alloy-trie`, honest replies from them, and the check that what the verifier
//! accepted is the truth. The range fuzzer uses this too.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, Bytes, keccak256};
use alloy_trie::proof::ProofRetainer;
use alloy_trie::{HashBuilder, Nibbles, TrieAccount};
use larkspur_trie::{
    Account, Anchor, Diff, Fingerprints, Forgery, Kind, Leaves, Malformed, NodeRef, NodeSet, Path,
    Proven, ProvenDiff, ProvenNodes, ProvenRange, ReadTrie, Sketch, Span, Subtree, Target, Tree,
    VerifiedNodes, prove_piece, verify_piece, verify_range, verify_storage_piece,
};

pub(crate) type Leaf = (B256, Vec<u8>);

/// A whole tree, with every node.
#[derive(Clone, Debug)]
pub(crate) struct Oracle {
    pub tree: Tree,
    pub leaves: Vec<Leaf>,
    pub root: B256,
    pub nodes: BTreeMap<Path, Bytes>,
}

/// What a peer says about a span.
#[derive(Clone, Debug)]
pub(crate) struct Reply {
    pub span: Span,
    pub leaves: Vec<Leaf>,
    pub proof: Vec<Bytes>,
}

impl Oracle {
    pub(crate) fn slots(leaves: impl IntoIterator<Item = Leaf>) -> Self {
        Self::new(Tree::Storage(B256::ZERO), leaves)
    }

    pub(crate) fn new(tree: Tree, leaves: impl IntoIterator<Item = Leaf>) -> Self {
        let leaves = Vec::from_iter(BTreeMap::from_iter(leaves));
        let keys = leaves.iter().map(|(key, _)| Nibbles::unpack(key)).collect();
        let mut builder = HashBuilder::default().with_proof_retainer(ProofRetainer::new(keys));
        for (key, value) in &leaves {
            builder.add_leaf(Nibbles::unpack(key), &hashed_form(tree.kind(), value));
        }
        let root = builder.root();
        let nodes = builder.take_proof_nodes().into_inner().into_iter();
        let nodes = nodes.filter(|_| !leaves.is_empty());
        let nodes = nodes.map(|(path, node)| (path.iter().fold(Path::ROOT, Path::child), node));
        Self { tree, nodes: nodes.collect(), leaves, root }
    }

    /// The nodes on the paths to `keys`, but for those that their parents embed.
    pub(crate) fn proof(&self, keys: &[B256]) -> Vec<Bytes> {
        let paths = keys.iter().flat_map(|key| (0..=64).map(|depth| Path::new(key, depth)));
        let paths = BTreeSet::from_iter(paths);
        let nodes = paths.iter().filter_map(|path| self.nodes.get(path));
        nodes.filter(|node| node.len() >= 32).cloned().collect()
    }

    /// What an honest peer sends if it has room for `most` leaves.
    pub(crate) fn reply(&self, span: Span, most: usize) -> Reply {
        let rest = &self.leaves[self.leaves.partition_point(|(key, _)| *key < span.first)..];
        let through_limit = rest.partition_point(|(key, _)| *key < span.last) + 1;
        self.prove(span, rest.iter().take(through_limit.min(most)).cloned().collect())
    }

    /// Any leaves at all, under the real proof of their edges.
    pub(crate) fn prove(&self, span: Span, leaves: Vec<Leaf>) -> Reply {
        let last = leaves.last().map_or(span.first, |(key, _)| *key);
        Reply { span, proof: self.proof(&[span.first, last]), leaves }
    }

    /// Runs the verifier, and gives the span that it took as proven.
    ///
    /// # Panics
    /// If it accepted anything but the truth.
    pub(crate) fn verify(&self, reply: &Reply) -> Result<Span, Forgery> {
        let leaves = reply.leaves.iter().cloned().collect();
        let proven = verify_range(self.tree, self.root, reply.span, leaves, &reply.proof)?;
        Ok(self.true_span(&proven, reply))
    }

    fn true_span(&self, proven: &Proven, reply: &Reply) -> Span {
        let [range] = proven.ranges() else { panic!("one reply made {:?}", proven.ranges()) };
        assert!(range.span.first == reply.span.first && reply.span.encloses(&range.span));
        assert_eq!(range.root, Some(self.root));
        self.assert_true(proven, range);
        range.span
    }

    /// The deepest node that has all of `span` under it.
    pub(crate) fn anchor(&self, span: Span) -> Anchor {
        let nodes = VerifiedNodes::default();
        let top = Anchor::root(self.tree, self.root);
        nodes.insert(&ProvenNodes::under([top], &self.proof(&[span.first])));
        nodes.anchor(self.tree, self.root, span)
    }

    /// The honest piece of at most `most` leaves.
    pub(crate) fn piece(&self, anchor: &Anchor, span: Span, most: usize) -> Reply {
        let mut inside = self.leaves.iter().filter(|(key, _)| span.contains(key));
        let leaves = Vec::from_iter(inside.by_ref().take(most).cloned());
        let end = inside.next().and(leaves.last()).map_or(span.last, |(key, _)| *key);
        self.prove_piece(anchor, span, leaves, end)
    }

    /// Any leaves at all, under the real proof of a piece that goes up to `end`.
    pub(crate) fn prove_piece(
        &self,
        anchor: &Anchor,
        span: Span,
        leaves: Vec<Leaf>,
        end: B256,
    ) -> Reply {
        let last_key = leaves.last().map(|(key, _)| key);
        let proof = prove_piece(&anchor.name(), span, last_key, end, |name| {
            Ok::<_, Malformed>(self.nodes.get(&name.path).cloned())
        });
        Reply { span, proof: proof.unwrap().unwrap_or_default(), leaves }
    }

    /// Like [`Self::verify`], for a piece.
    pub(crate) fn verify_piece(&self, anchor: &Anchor, reply: &Reply) -> Result<Span, Forgery> {
        let Reply { span, proof, .. } = reply;
        let (leaves, count) = (reply.leaves.iter().cloned().collect(), reply.leaves.len() as u32);
        let proven = match self.tree {
            Tree::Accounts => verify_piece(anchor, *span, &leaves, &[], Leaves::default(), proof),
            Tree::Storage(_) => verify_storage_piece(anchor, *span, leaves, &[count], proof),
        };
        Ok(self.true_span(&proven?, reply))
    }

    /// The node at `path` as a target of healing, for one who has `local`.
    pub(crate) fn target(&self, path: Path, mut local: &Self) -> Target {
        let local = Sketch::read(&mut local, self.tree, path).unwrap();
        Target { tree: self.tree, path, node: keccak256(&self.nodes[&path]).into(), local }
    }

    /// The honest diff for `target`, as it arrives.
    pub(crate) fn diff(mut self: &Self, target: &Target, salt: u8) -> Diff {
        let sent = Fingerprints::decode(&target.fingerprints(salt).encode()).unwrap();
        let diff = sent.answer(&mut self, target.tree, salt, || true).unwrap();
        let kind = self.tree.kind();
        assert_eq!(Diff::decode(kind, target.path, &diff.encode(kind, target.path)).unwrap(), diff);
        diff
    }

    /// Whether the true nodes show `claim` to be a lie.
    pub(crate) fn refutes(&self, target: &Target, claim: &Diff, salt: u8) -> bool {
        let paths = target.paths_to_judge(claim);
        let items = self.nodes_at(&paths);
        let truth = target.verify_nodes(paths, &mut NodeSet::new(&items, items.len()).unwrap());
        target.refutes(claim, salt, &truth.unwrap().unwrap())
    }

    /// The honest reply to a request for the nodes at `paths`.
    pub(crate) fn nodes_at(&self, paths: &[Path]) -> Vec<Bytes> {
        paths.iter().map(|path| self.nodes.get(path).cloned().unwrap_or_default()).collect()
    }

    /// Asserts that all of `proven` is so in this tree.
    pub(crate) fn assert_true_diff(&self, proven: &ProvenDiff) {
        let healed = Proven::from_healed(proven.healed.clone());
        assert_eq!(healed.ranges().len(), proven.healed.len());
        healed.ranges().iter().for_each(|range| self.assert_true(&healed, range));
        for (path, node) in &proven.missing {
            assert_eq!(*node, NodeRef::to(&self.nodes[path]), "at {path:?}");
        }
    }

    /// Asserts that a range has exactly this tree's leaves in its span, and only its true hashes.
    pub(crate) fn assert_true(&self, proven: &Proven, range: &ProvenRange) {
        let inside = self.leaves.iter().filter(|(key, _)| range.span.contains(key));
        let expected: Leaves = inside.cloned().collect();
        assert_eq!(range.tree, self.tree);
        assert!(range.span.first <= range.span.last);
        assert!(proven.leaves(self.tree).slice(range.at.clone()).eq(expected.iter()));

        for proven_subtree in &range.subtrees {
            let Subtree { path, node } = &proven_subtree.subtree;
            assert!(range.span.encloses(&path.span()), "{path:?} is on an edge");
            assert_eq!(*node, NodeRef::to(&self.nodes[path]), "at {path:?}");
            let under = expected.iter().filter(|(key, _)| path.covers(key));
            assert!(proven.leaves(self.tree).slice(proven_subtree.leaves()).eq(under));
        }
        assert!(range.subtrees.is_sorted_by(|a, b| a.subtree.path < b.subtree.path));
        let small = range.subtrees.iter().filter(|it| it.is_small());
        assert!(small.is_sorted_by(|a, b| a.subtree.path.lies_before(&b.subtree.path)));
    }
}

impl ReadTrie for &Oracle {
    type Error = Malformed;

    fn node_at(&mut self, _: Tree, path: &Path) -> Result<Option<Bytes>, Malformed> {
        Ok(self.nodes.get(path).cloned())
    }

    fn leaves_under(
        &mut self,
        _: Tree,
        path: &Path,
        most: usize,
    ) -> Result<Option<Leaves>, Malformed> {
        let leaves: Leaves = self.leaves.iter().filter(|it| path.covers(&it.0)).cloned().collect();
        Ok((leaves.len() <= most).then_some(leaves))
    }
}

/// A value as its leaf node holds it.
fn hashed_form(kind: Kind, value: &[u8]) -> Vec<u8> {
    match kind {
        Kind::Slot => alloy_rlp::encode(value),
        Kind::Account => {
            let Account { nonce, balance, storage_root, code_hash } =
                Account::from_slim(value).unwrap();
            alloy_rlp::encode(TrieAccount { nonce, balance, storage_root, code_hash })
        }
    }
}
