//! Checking what a peer says of a node that healing needs: a lark/1 diff, or snap/1 trie nodes.
//!
//! Both come to a [`ProvenDiff`]: the spans to write, and the nodes below that are still missing.

use alloy_primitives::map::B256Map;
use alloy_primitives::{B256, Bytes};

use super::HealedSpan;
use crate::diff::{children, fingerprint, inner_paths, only, under};
use crate::path::precedes;
use crate::{
    Diff, Entry, Fingerprints, Forgery, Hasher, Kind, Leaves, Node, NodeRef, Parts, Path, Sketch,
    Span, Subtree, Tree, keccak_all,
};

/// A node that healing needs, and what the local trie has in its place.
#[derive(Clone, Debug)]
pub struct Target {
    /// Its tree.
    pub tree: Tree,
    /// Its path.
    pub path: Path,
    /// How its parent, or a trusted root, names it.
    pub node: NodeRef,
    /// The local leaves under its path.
    pub local: Sketch,
}

/// How the subtree of a [`Target`] differs from the local one.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct ProvenDiff {
    /// What has to be written.
    pub healed: Vec<HealedSpan>,
    /// The nodes that differ, and of which only the hash is known.
    pub missing: Vec<(Path, NodeRef)>,
}

/// The nodes of a `TrieNodes` reply. They are found by hash, since servers differ in how they leave
/// one out.
#[derive(Debug)]
pub struct NodeSet<'a> {
    /// Each node, and whether a trusted hash has led to it.
    by_hash: B256Map<(&'a [u8], bool)>,
    /// How many of them may be true although no trusted hash leads to them.
    excused: usize,
}

impl Target {
    /// What a lark/1 peer is sent.
    pub fn fingerprints(&self, salt: u8) -> Fingerprints {
        self.local.fingerprints(self.path, salt)
    }

    /// What a snap/1 peer is asked for: the node itself, and those below it that are likely to
    /// differ. With hashed keys there are seldom any. Where keys share long prefixes, they take
    /// healing down a long, narrow stretch of the trie in one round trip.
    pub fn paths(&self) -> Vec<Path> {
        let mut paths = vec![self.path];
        self.local.likely_paths(self.path, &mut paths);
        paths.dedup();
        paths
    }

    /// Checks a diff. `None` means that it does not give the node's hash, and that a fingerprint
    /// which matched by chance would explain that. [`Self::refutes`] can tell whether one did.
    pub fn verify_diff(&self, diff: &Diff) -> Result<Option<ProvenDiff>, Forgery> {
        let kind = self.tree.kind();
        let (mut leaves, mut subtrees) = (Leaves::default(), Vec::with_capacity(diff.0.len()));
        let mut previous: Option<Path> = None;
        for &(path, ref entry) in &diff.0 {
            let follows = previous.replace(path).is_none_or(|it| it < path && !it.leads_to(&path));
            if !follows || !self.path.leads_to(&path) {
                return Err(Forgery::Disorder);
            }
            let node = match entry {
                Entry::Leaves(sent) => {
                    check_leaves(kind, &path, sent)?;
                    sent.iter().for_each(|(key, value)| leaves.push(*key, value));
                    continue;
                }
                // Repeating the hash that was asked for would pass, and bring healing no further.
                _ if path == self.path => return Err(Forgery::Incomplete),
                Entry::Hash(hash) => (*hash).into(),
                Entry::Same => self.local.part(&path).ok_or(Forgery::Surplus)?,
            };
            subtrees.push(Subtree { path, node });
        }
        let mut hasher = Hasher::with_capacity(leaves.len());
        hasher.add(Parts { subtrees: &subtrees, ..Parts::of(kind, &leaves) }, self.path.depth());
        if hasher.finish().top(0).is_some_and(|top| top.hash() == self.node.hash()) {
            return Ok(Some(self.proven(diff)));
        }
        let may_be_chance = diff.0.iter().any(|(_, entry)| *entry == Entry::Same);
        if may_be_chance { Ok(None) } else { Err(Forgery::Mismatch) }
    }

    /// Follows hashes down from the node through `nodes`, the reply to a request that had these
    /// `paths` for it. `None` if the node is not among them.
    pub fn verify_nodes(
        &self,
        mut paths: Vec<Path>,
        nodes: &mut NodeSet<'_>,
    ) -> Result<Option<ProvenDiff>, Forgery> {
        let Some(top) = nodes.open(self.tree.kind(), self.path, &self.node)? else {
            return Ok(None);
        };
        let mut diff = Diff::default();
        self.compare((self.path, top), &mut paths, nodes, &mut diff)?;
        // Where the peer's trie has another shape, a path can bring a node without its parent.
        nodes.excused += paths.len();
        Ok(Some(self.proven(&diff)))
    }

    /// The paths of the nodes that show whether `claim` was an honest answer.
    pub fn paths_to_judge(&self, claim: &Diff) -> Vec<Path> {
        let mut paths = vec![self.path];
        inner_paths(&claim.0, self.path, 1, &mut paths);
        paths.dedup();
        paths
    }

    /// Whether the true nodes among `nodes` show that no honest peer could have answered
    /// [`Self::fingerprints`] under `salt` with `claim`, for which [`Self::verify_diff`] gave `None`.
    pub fn refutes(&self, claim: &Diff, salt: u8, nodes: &mut NodeSet<'_>) -> bool {
        let (kind, mut unchecked) = (self.tree.kind(), vec![(self.path, self.node)]);
        while let Some((path, truth)) = unchecked.pop() {
            let claimed = under(&claim.0, &path);
            let is_false = match only(claimed, &path) {
                Some(Entry::Same) => {
                    let sent = self.local.part(&path).map(|ours| fingerprint(&ours, salt));
                    sent != Some(fingerprint(&truth, salt))
                }
                Some(Entry::Hash(hash)) => *hash != truth.hash(),
                Some(Entry::Leaves(leaves)) => {
                    let mut hasher = Hasher::with_capacity(leaves.len());
                    hasher.add(Parts::of(kind, leaves), path.depth());
                    hasher.finish().root(0) != truth.hash()
                }
                None => match nodes.open(kind, path, &truth) {
                    Ok(Some(Node::Inner(real))) => {
                        unchecked.extend(&real);
                        children(claimed, path).map(|it| it.0).ne(real.iter().map(|it| it.0))
                    }
                    Ok(Some(Node::Leaf(..))) => true,
                    Ok(None) | Err(_) => false,
                },
            };
            if is_false {
                return true;
            }
        }
        false
    }

    /// Appends to `diff` what the verified `node` at `path` holds, and takes the paths of that
    /// node and of those opened below it out of `asked`.
    fn compare(
        &self,
        (path, node): (Path, Node),
        asked: &mut Vec<Path>,
        nodes: &mut NodeSet<'_>,
        diff: &mut Diff,
    ) -> Result<(), Forgery> {
        asked.retain(|other| *other != path);
        let (kind, children) = match node {
            Node::Inner(children) => (self.tree.kind(), children),
            Node::Leaf(key, value) => {
                diff.0.push((path, Entry::Leaves(Leaves::from_iter([(key, value)]))));
                return Ok(());
            }
        };
        for (child, node) in children {
            let is_same = self.local.node(kind, &child) == Some(node);
            if (!is_same || asked.contains(&child))
                && let Some(opened) = nodes.open(kind, child, &node)?
            {
                self.compare((child, opened), asked, nodes, diff)?;
            } else {
                diff.0.push((child, if is_same { Entry::Same } else { Entry::Hash(node.hash()) }));
            }
        }
        Ok(())
    }

    /// What follows from a diff that is known to be true.
    fn proven(&self, diff: &Diff) -> ProvenDiff {
        let (mut proven, mut leaves) = (ProvenDiff::default(), Vec::new());
        let mut rest = Some(self.path.span());
        for (path, entry) in &diff.0 {
            match entry {
                Entry::Leaves(sent) => {
                    leaves.extend(sent.iter());
                    continue;
                }
                Entry::Hash(hash) => proven.missing.push((*path, (*hash).into())),
                Entry::Same => {}
            }
            let before = rest.and_then(|rest| rest.before(path.first_key()));
            self.heal(before, leaves.drain(..), &mut proven.healed);
            rest = rest.and_then(|rest| rest.after(&path.span().last));
        }
        self.heal(rest, leaves.drain(..), &mut proven.healed);
        proven
    }

    /// Appends that `span` has exactly these `leaves`, unless it is empty on both sides.
    fn heal<'a>(
        &self,
        span: Option<Span>,
        leaves: impl ExactSizeIterator<Item = (&'a B256, &'a [u8])>,
        healed: &mut Vec<HealedSpan>,
    ) {
        if let Some(span) = span.filter(|span| leaves.len() > 0 || self.local.overlaps(span)) {
            let leaves = leaves.map(|(key, value)| (*key, value)).collect();
            healed.push(HealedSpan { tree: self.tree, span, leaves });
        }
    }
}

/// Checks what the hasher relies on: that there are leaves, in order, under `path`, well formed.
fn check_leaves(kind: Kind, path: &Path, leaves: &Leaves) -> Result<(), Forgery> {
    if !leaves.keys().is_sorted_by(precedes) || !leaves.keys().iter().all(|key| path.covers(key)) {
        return Err(Forgery::Disorder);
    }
    let admitted = !leaves.is_empty() && leaves.iter().all(|(_, value)| kind.admits(value));
    if admitted { Ok(()) } else { Err(Forgery::Malformed) }
}

impl<'a> NodeSet<'a> {
    /// Hashes the items of the reply to a request for `asked` paths. An empty item is no node.
    pub fn new(items: &'a [Bytes], asked: usize) -> Result<Self, Forgery> {
        let nodes: Vec<_> = items.iter().map(|it| &it[..]).filter(|it| !it.is_empty()).collect();
        if nodes.len() > asked {
            return Err(Forgery::Surplus);
        }
        let unused = nodes.iter().map(|node| (*node, false));
        Ok(Self { by_hash: keccak_all(&nodes).into_iter().zip(unused).collect(), excused: 0 })
    }

    /// Ends the check, once every target has been looked for. Nodes that are left over are forged.
    pub fn finish(self) -> Result<(), Forgery> {
        let unused = self.by_hash.values().filter(|(_, used)| !used).count();
        if unused > self.excused { Err(Forgery::Mismatch) } else { Ok(()) }
    }

    fn open(&mut self, kind: Kind, path: Path, node: &NodeRef) -> Result<Option<Node>, Forgery> {
        let mut sent = self.by_hash.get_mut(&node.hash());
        sent.iter_mut().for_each(|(_, used)| *used = true);
        let encoded = node.embedded().or(sent.map(|(encoded, _)| *encoded));
        Ok(encoded.map(|encoded| Node::decode(kind, path, encoded)).transpose()?)
    }
}
