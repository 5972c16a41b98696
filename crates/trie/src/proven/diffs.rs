//! Checking a lark/1 diff against the hash of its node, and judging one that fails.

use super::{ProvenDiff, ProvenNode, Target};
use crate::diff::{fingerprint, inner_paths, top_node, under};
use crate::path::precedes;
use crate::proof::check_near_miss;
use crate::{
    Diff, Entry, Fingerprints, Forgery, Hasher, Kind, Leaves, NodeRef, Parts, Path, Subtree,
};

/// The most leaves in one entry of a diff, unless the sketch is empty. An embedded node, which
/// can only be sent as leaves, has at most six.
const MAX_SKETCHED_LEAVES: usize = 8;

/// Checks the diffs of one reply. Each has few nodes, so they are hashed together.
#[derive(Debug, Default)]
pub struct DiffVerifier<'a> {
    hasher: Hasher,
    pending: Vec<PendingDiff<'a>>,
}

/// A diff that is waiting for its hashes. The hasher has a tree for the whole of it, and then one
/// for each of `replaced`.
#[derive(Debug)]
struct PendingDiff<'a> {
    target: &'a Target,
    contents: ProvenNode,
    /// The parts of the sketch for which it gives leaves, and which those must differ from.
    replaced: Vec<NodeRef>,
    says_same: bool,
}

impl<'a> DiffVerifier<'a> {
    /// A verifier with room for this many diffs, most of which are of one branch.
    pub fn with_capacity(diffs: usize) -> Self {
        Self { hasher: Hasher::with_capacity(16 * diffs), pending: Vec::with_capacity(diffs) }
    }

    /// Adds the answer for `target`.
    pub fn add(&mut self, target: &'a Target, diff: &Diff) -> Result<(), Forgery> {
        let kind = target.tree.kind();
        let (leaves, subtrees) = target.parts(diff)?;
        let whole = Parts { subtrees: &subtrees, ..Parts::of(kind, &leaves) };
        self.hasher.add(whole, target.path.depth());
        let mut replaced = Vec::new();
        for (path, entry) in &diff.0 {
            if let Entry::Leaves(sent) = entry
                && let Some(ours) = target.sent_part(path)
            {
                self.hasher.add(Parts::of(kind, sent), path.depth());
                replaced.push(ours);
            }
        }
        let subtrees = subtrees.iter().map(|subtree| (subtree.path, subtree.node)).collect();
        let says_same = diff.0.iter().any(|(_, entry)| *entry == Entry::Same);
        self.pending.push(PendingDiff {
            target,
            contents: ProvenNode { subtrees, leaves },
            replaced,
            says_same,
        });
        Ok(())
    }

    /// What each diff proves. `None` means that it does not give its node's hash, and that a
    /// fingerprint which matched by chance would explain that. [`Target::refutes`] can tell later
    /// whether one did.
    pub fn finish(self) -> Result<Vec<Option<ProvenDiff>>, Forgery> {
        let hashed = self.hasher.finish();
        let mut tops = (0..).map(|tree| hashed.top(tree));
        let verify = |PendingDiff { target, contents, replaced, says_same }| {
            let top = tops.next().flatten();
            if let Some(top) = top {
                check_near_miss(&top.hash(), &target.node.hash())?;
            }
            if replaced.into_iter().any(|ours| tops.next().flatten() == Some(ours)) {
                Err(Forgery::Surplus)
            } else if top.is_some_and(|top| top.hash() == target.node.hash()) {
                Ok(Some(target.compare(contents)))
            } else if says_same {
                Ok(None)
            } else {
                Err(Forgery::Mismatch)
            }
        };
        self.pending.into_iter().map(verify).collect()
    }
}

impl Target {
    /// What a lark/1 peer is sent.
    pub fn fingerprints(&self, salt: u8) -> Fingerprints {
        self.local.fingerprints(self.path, salt)
    }

    /// Checks one diff, as a [`DiffVerifier`] does many.
    pub fn verify_diff(&self, diff: &Diff) -> Result<Option<ProvenDiff>, Forgery> {
        let mut verifier = DiffVerifier::default();
        verifier.add(self, diff)?;
        Ok(verifier.finish()?.pop().flatten())
    }

    /// The leaves and subtrees that a diff says the node is made of.
    ///
    /// A diff may not spell out what the sketch covers. A true one that did would cost us bytes,
    /// and send healing down subtrees that are right already.
    fn parts(&self, diff: &Diff) -> Result<(Leaves, Vec<Subtree>), Forgery> {
        let mut leaves = Leaves::default();
        let mut subtrees = Vec::with_capacity(diff.0.len());
        let mut previous: Option<Path> = None;
        for &(path, ref entry) in &diff.0 {
            let follows = previous.replace(path).is_none_or(|it| it < path && !it.leads_to(&path));
            if !follows || !self.path.leads_to(&path) {
                return Err(Forgery::Disorder);
            }
            let node = match entry {
                Entry::Leaves(sent)
                    if sent.len() > MAX_SKETCHED_LEAVES && self.sent_any(&self.path) =>
                {
                    return Err(Forgery::Surplus);
                }
                Entry::Leaves(sent) => {
                    check_leaves(self.tree.kind(), &path, sent)?;
                    sent.iter().for_each(|(key, value)| leaves.push(*key, value));
                    continue;
                }
                // Repeating the hash that was asked for would pass, and bring healing no further.
                _ if path == self.path => return Err(Forgery::Incomplete),
                Entry::Hash(hash) if self.sent_part(&path) == Some((*hash).into()) => {
                    return Err(Forgery::Surplus);
                }
                Entry::Hash(hash) => (*hash).into(),
                Entry::Same => self.sent_part(&path).ok_or(Forgery::Surplus)?,
            };
            subtrees.push(Subtree { path, node });
        }
        let opened = self.paths_to_judge(diff);
        if opened[1..].iter().any(|path| self.sent_any(path) && !self.local.has_parts_below(path)) {
            return Err(Forgery::Surplus);
        }
        Ok((leaves, subtrees))
    }

    /// The local node at `path`, if the peer was sent its fingerprint.
    fn sent_part(&self, path: &Path) -> Option<NodeRef> {
        if *path == self.path { None } else { self.local.part(path) }
    }

    /// Whether the peer was sent a fingerprint that covers any key under `path`.
    fn sent_any(&self, path: &Path) -> bool {
        self.local.has_parts_below(&self.path) && self.local.overlaps(&path.span())
    }

    /// The paths of the nodes that show whether `disputed` was an honest answer.
    pub fn paths_to_judge(&self, disputed: &Diff) -> Vec<Path> {
        let mut paths = vec![self.path];
        inner_paths(&disputed.0, self.path, 1, &mut paths);
        paths.dedup();
        paths
    }

    /// Whether `truth` shows that `disputed`, for which [`DiffVerifier::finish`] gave `None`, is a
    /// lie. It is, unless a fingerprint under `salt` has matched by chance where it says "same".
    pub fn refutes(&self, disputed: &Diff, salt: u8, truth: &ProvenDiff) -> bool {
        let kind = self.tree.kind();
        let opened = self.paths_to_judge(disputed);
        let ProvenNode { subtrees, leaves } = &truth.known.contents;
        let may_collide = |path: &Path| {
            if let Some((above, _)) =
                subtrees.iter().find(|(at, _)| at != path && at.leads_to(path))
            {
                // We cannot tell, but an honest peer would have opened that node on its way.
                return opened.contains(above);
            }
            let leaves = leaves.iter().filter(|(key, _)| path.covers(key));
            let leaves = leaves.map(|(key, value)| (*key, value)).collect();
            let theirs = top_node(kind, path, under(subtrees, path), &leaves);
            theirs.zip(self.sent_part(path)).is_some_and(|(theirs, ours)| {
                theirs != ours && fingerprint(&theirs, salt) == fingerprint(&ours, salt)
            })
        };
        !disputed.0.iter().any(|(path, entry)| *entry == Entry::Same && may_collide(path))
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
