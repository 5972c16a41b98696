//! The pieces of work that a request can carry.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{MAX_BLOCK_BYTES, TrustedHeader};
use larkspur_trie::{Anchor, Diff, Malformed, NodeRef, Path, Span, Target, Tree, VerifiedNodes};
use larkspur_wire::{Cells, Encoding, PeerId, Request};

use crate::crowd::{Crowd, Item, Piece, Source, Stock};
use crate::earlier_roots::EarlierRoots;

/// The expected size of an answer with headers alone. It is that of one small header: a follower
/// needs only one handover, and we cannot know how many more a peer has.
pub(crate) const HEADER_BYTES: usize = 400;

/// A request's budget is at most this many times its expected size, plus `SMALL_REPLY_BYTES`.
/// Deadlines and the cost of copies rest on the expected size, and a batch of small trees may turn
/// out to include a giant.
const MAX_BUDGET_FACTOR: usize = 4;

/// A reply of this size is no burden to any link, and yet its proof is small beside it.
pub(crate) const SMALL_REPLY_BYTES: usize = 64 << 10;

/// The leaves that a snap/2 peer is asked for under one node of a heal. This is about the size of the proof that
/// comes anyway, and saves asking for the lowest level or two of the trie.
pub(crate) const HEAL_RANGE_BYTES: usize = 4 << 10;

/// A trusted root that state is asked for at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pivot {
    pub number: u64,
    pub root: B256,
}

impl Pivot {
    pub(crate) fn of(header: &TrustedHeader) -> Self {
        Self { number: header.number, root: header.root }
    }
}

/// A node that healing needs, and how its parent names it.
pub(crate) type MissingNode = (Tree, Path, NodeRef);

/// Where a node is.
pub(crate) type Place = (Tree, Path);

/// A missing node that is ready to be asked for.
#[derive(Clone, Debug)]
pub(crate) struct HealNode {
    pub target: Arc<Target>,
    pub dispute: Option<Dispute>,
    /// Whether a snap/1 peer is asked for all the nodes below it that may differ, to save round trips.
    pub is_hurried: bool,
}

/// A diff that did not give its node's hash. Either two fingerprints were equal by chance, or the
/// peer lied. The node is fetched again as plain trie nodes, which also show which it was.
#[derive(Clone, Debug)]
pub(crate) struct Dispute {
    pub peer: PeerId,
    /// The encoded diff, unless it was too long to keep.
    pub diff: Option<Bytes>,
}

impl HealNode {
    pub(crate) fn place(&self) -> Place {
        (self.target.tree, self.target.path)
    }

    pub(crate) fn decode(&self, diff: &[u8]) -> Result<Diff, Malformed> {
        Diff::decode(self.target.tree.kind(), self.target.path, diff)
    }

    /// The disputed diff, and who sent it.
    pub(crate) fn disputed_diff(&self) -> Option<(PeerId, Diff)> {
        let Dispute { peer, diff } = self.dispute.as_ref()?;
        Some((*peer, self.decode(diff.as_ref()?).ok()?))
    }

    fn sketch(&self, salt: u8) -> (Tree, Bytes) {
        (self.target.tree, self.target.fingerprints(salt).encode().into())
    }

    /// The paths that it takes in a `GetTrieNodes`.
    pub(crate) fn paths(&self) -> Vec<Path> {
        match self.disputed_diff() {
            Some((_, diff)) => self.target.paths_to_judge(&diff),
            None if self.is_hurried => self.target.all_paths(),
            None => self.target.paths(),
        }
    }
}

/// What one request is for.
#[derive(Debug)]
pub(crate) enum Task {
    /// A range of accounts.
    AccountRange(Span),
    /// Whole storage trees, or a span of one.
    StorageRanges {
        /// Each account, and the storage root that it has at the request's pivot.
        trees: Vec<(B256, B256)>,
        span: Span,
    },
    /// Code, by its hashes.
    ByteCodes(Vec<B256>),
    /// Nodes of one heal pass, and the salt of its fingerprints. Either all are disputed, or none.
    Heal { pass: u64, salt: u8, nodes: Vec<HealNode> },
    /// Trie nodes that a heal pass is likely to need, and whose hashes it does not know yet.
    Prefetch { pass: u64, places: Vec<Place> },
    /// Consecutive blocks, by number.
    Blocks(Range<u64>),
    /// Consecutive handovers, from the one that ended this epoch.
    Handovers(u64),
}

impl Task {
    /// Whether it is part of the download's bytes, and not something that other work waits for.
    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::AccountRange(_) | Self::StorageRanges { .. } | Self::ByteCodes(_))
    }

    /// Whether no one request of snap/2 can carry it.
    pub(crate) fn needs_snap_1(&self) -> bool {
        match self {
            Self::Heal { nodes, .. } => nodes.len() > 1,
            task => matches!(task, Self::Prefetch { .. }),
        }
    }
}

/// What one peer can take on now.
#[derive(Clone, Debug, Default)]
pub(crate) struct Capacity {
    pub id: PeerId,
    /// The numbers of the roots that it serves.
    pub roots: Option<RangeInclusive<u64>>,
    /// Those that it serves from before a gap.
    pub earlier_roots: EarlierRoots,
    /// The numbers of the blocks that it serves.
    pub blocks: Option<RangeInclusive<u64>>,
    /// Those that it serves in chunks. It may be asked for their headers while earlier ones are coming so.
    pub headers: Option<RangeInclusive<u64>>,
    /// The epoch from which it should have handovers that we lack.
    pub handovers_from: Option<u64>,
    /// How large its reply should be.
    pub bytes: usize,
    /// A smaller size, for a request that others wait on, such as one level of a heal.
    pub urgent_bytes: usize,
    /// A smaller one still, for a heal that is in a hurry.
    pub hurried_bytes: usize,
    /// How much it may be asked for that may not be needed. None, if its link or ours is the limit.
    pub spare_bytes: usize,
    /// Whether it is asked for diffs in a heal, and not for plain trie nodes.
    pub sends_diffs: bool,
    /// Whether it is asked for a range in place of each node of a heal, because it speaks snap/2.
    pub heals_by_ranges: bool,
    /// Whether it has lately been late with heals, as most servers have. It then gets few copies.
    pub is_overloaded: bool,
    /// Whether the nodes of a heal are gathered for it, since few large requests cost less than many small ones.
    pub gathers: bool,
    /// Whether it is among those to whom prefetches are entrusted.
    pub takes_prefetches: bool,
    /// What it has said that it can pass on.
    pub stock: Option<Arc<Stock>>,
    /// The same, if it is healing to our pivot, and may have something new for us.
    pub healed: Option<Arc<Stock>>,
    /// Whether it may be asked for any hash, and whether it had none of the last.
    pub answers_by_hash: bool,
    pub has_just_refused: bool,
    pub source: Source,
    /// What all our fellows have, if there are any.
    pub crowd: Option<Arc<Crowd>>,
    /// In that case, whether it may be given ranges and code.
    pub takes_bulk: bool,
}

impl Capacity {
    /// The same, for replies of no more than `bytes`.
    pub(crate) fn at_most(&self, bytes: usize) -> Self {
        Self {
            bytes: self.bytes.min(bytes),
            urgent_bytes: self.urgent_bytes.min(bytes),
            hurried_bytes: self.hurried_bytes.min(bytes),
            ..self.clone()
        }
    }

    pub(crate) fn holds(&self, pivot: Pivot) -> bool {
        self.roots.as_ref().is_some_and(|roots| roots.contains(&pivot.number))
            || self.earlier_roots.contains(pivot.number)
    }

    /// The cells of `item` that it says that it has, at `pivot`.
    pub(crate) fn offered(&self, item: Item, pivot: Pivot) -> Cells {
        if self.holds(pivot) {
            return Cells::ALL;
        }
        self.stock.as_ref().map_or(Cells::NONE, |stock| stock.offered(item))
    }

    /// Whether it says that it has what `assignment` needs, if a server is asked for that at `pivot`.
    pub(crate) fn can_serve(&self, assignment: &Assignment, pivot: Option<Pivot>) -> bool {
        let has_some = |piece: &Piece| {
            let cells = self.offered(piece.item, assignment.pivot) & piece.cells;
            // A range is answered from its start.
            let has_start = cells.numbers().next() == piece.cells.numbers().next();
            !cells.is_empty() && (has_start || !assignment.task.is_bulk())
        };
        match &assignment.task {
            Task::Blocks(numbers) => {
                let has = |it: &RangeInclusive<u64>| it.contains(&numbers.start);
                self.blocks.as_ref().is_some_and(has)
                    || (assignment.budget_bytes == 0 && self.headers.as_ref().is_some_and(has))
            }
            Task::Handovers(first) => self.handovers_from >= Some(*first),
            Task::Prefetch { .. } if self.heals_by_ranges => false,
            _ if assignment.is_for_any_peer => self.answers_by_hash,
            task if task.is_bulk() && self.crowd.is_some() && !self.takes_bulk => false,
            _ => {
                pivot.is_some_and(|pivot| self.holds(pivot))
                    || assignment.pieces.first().is_some_and(has_some)
            }
        }
    }
}

/// Where the scheduler gets its work. A source knows nothing of who is asked.
///
/// Each piece of work is *open* until a reply for it is accepted, and *free* while no peer is
/// counted on to answer it. If several peers answer, the first reply closes the work and the others
/// find nothing open.
pub(crate) trait TaskSource {
    /// Takes the next free work that suits a peer.
    fn take(&mut self, peer: &Capacity) -> Option<Assignment>;

    /// Frees whatever is still open of `task`.
    fn release(&mut self, task: &Task);

    /// The pivot at which state is now asked for.
    fn pivot(&self) -> Option<Pivot>;

    /// About how many bytes have yet to be asked for, if that is known.
    fn free_bytes(&self) -> Option<f64>;

    /// Whether round trips count for more than bytes, because heals have not been ending in time.
    fn is_hurried(&self) -> bool;

    /// Whether a download that has more to ask for is not rolled forward until this is done.
    fn rolling_waits_for(&self, _: &Assignment) -> bool {
        false
    }

    /// Whether it trades with fellow joiners.
    fn is_sharing(&self) -> bool;

    /// Whether it trades with peers that heal to the same pivot.
    fn is_sharing_a_heal(&self) -> bool {
        false
    }

    /// Whether all of its free work, but for handovers, is [bulk](Task::is_bulk).
    fn has_only_bulk(&self) -> bool {
        false
    }
}

/// How a request named what it wants, which decides how its reply is verified.
#[derive(Clone, Debug)]
pub(crate) enum Asked {
    /// As any peer is asked. These are the nodes that it said we have, which a proof may therefore lack.
    Plainly(Vec<(B256, Bytes)>),
    /// As a range under this node.
    Under(Box<Anchor>),
    /// As trees or nodes with these hashes, of which a joiner may have only some.
    ByHashes,
    /// As diffs to the nodes with these hashes, of a peer that is healing too.
    ByNamedDiffs,
    /// As the range under the one node of a heal.
    ByRange,
}

/// A task, as given to one peer.
#[derive(Debug)]
pub(crate) struct Assignment {
    pub task: Task,
    /// A pivot belongs to a request: its reply counts however far the sync has moved on.
    /// Blocks and handovers have no use for one.
    pub pivot: Pivot,
    /// If the task is for a root source's blocks, their headers. Their access lists are asked for by hash.
    pub lists: Vec<TrustedHeader>,
    /// What the task is for in the terms of fellows' hints, if it was chosen among those. It is then asked
    /// for by hash, where the peer allows that.
    pub pieces: Vec<Piece>,
    /// Whether no peer serves the pivot by its root, so that any peer is asked that answers by hash.
    pub is_for_any_peer: bool,
    /// About how large the whole answer is.
    pub expected_bytes: usize,
    /// Where the peer is told to stop.
    pub budget_bytes: usize,
    /// It is not asked of others before this long, however fast peers usually are.
    pub patience: Duration,
    /// Its first holder has it alone for no longer than this, however slow peers seem to be.
    pub max_wait: Duration,
}

impl Assignment {
    /// An assignment for a peer that should be asked for about `size` bytes at a time.
    pub(crate) fn new(task: Task, pivot: Pivot, expected_bytes: usize, size: usize) -> Self {
        // With room to spare most answers are complete, and leave no small remainder to ask for.
        let budget_bytes =
            (size * 3 / 2).min(expected_bytes * MAX_BUDGET_FACTOR + SMALL_REPLY_BYTES);
        Self {
            task,
            pivot,
            lists: Vec::new(),
            pieces: Vec::new(),
            is_for_any_peer: false,
            expected_bytes: expected_bytes.min(budget_bytes),
            budget_bytes,
            patience: Duration::ZERO,
            max_wait: Duration::MAX,
        }
    }

    pub(crate) fn for_pieces(self, pieces: Vec<Piece>) -> Self {
        Self { pieces, ..self }
    }

    /// Whether it is asked for by hash, where the peer allows that.
    pub(crate) fn is_by_hash(&self) -> bool {
        self.is_for_any_peer || !self.pieces.is_empty()
    }

    /// How it is asked for by hash, if it can be.
    pub(crate) fn by_hash(&self, nodes: &VerifiedNodes) -> Option<(Request, Asked)> {
        let bytes = self.budget_bytes as u64;
        let piece = |anchor: Anchor, span| {
            (Request::GetPiece { node: anchor.name(), span, bytes }, Asked::Under(Box::new(anchor)))
        };
        match &self.task {
            _ if !self.is_by_hash() => None,
            Task::AccountRange(span) => {
                let anchor = nodes.anchor(Tree::Accounts, self.pivot.root, *span);
                (anchor.name().path != Path::ROOT).then(|| piece(anchor, *span))
            }
            Task::StorageRanges { trees, span } => Some(match trees[..] {
                [(account, root)] => {
                    piece(nodes.anchor(Tree::Storage(account), root, *span), *span)
                }
                _ => (Request::GetTrees { trees: trees.clone(), bytes }, Asked::ByHashes),
            }),
            Task::Heal { nodes, .. } if nodes[0].dispute.is_none() => {
                let nodes = nodes.iter().map(|node| node.target.name()).collect();
                Some((Request::GetNodes { nodes, keys: Vec::new(), bytes }, Asked::ByHashes))
            }
            _ => None,
        }
    }

    /// How a peer that does not hold the pivot is asked for it, if it is for the nodes of a heal.
    pub(crate) fn by_named_diffs(&self) -> Option<Request> {
        let Task::Heal { salt, nodes, .. } = &self.task else { return None };
        if self.is_by_hash() || nodes[0].dispute.is_some() {
            return None;
        }
        Some(Request::GetNamedDiffs {
            salt: *salt,
            sketches: nodes.iter().map(|node| node.sketch(*salt)).collect(),
            hashes: nodes.iter().map(|node| node.target.node.hash()).collect(),
            bytes: self.budget_bytes as u64,
        })
    }

    /// How a snap/2 peer is asked for it, if it is a node of a heal: as the range under that node. The node is on the
    /// way to the range's first key, and so in its proof.
    pub(crate) fn by_range(&self) -> Option<Request> {
        let Task::Heal { nodes, .. } = &self.task else { return None };
        let root = self.pivot.root;
        let span = nodes[0].target.path.span();
        let bytes = self.budget_bytes.clamp(1, HEAL_RANGE_BYTES) as u64;
        Some(match nodes[0].target.tree {
            Tree::Accounts => Request::GetAccountRange { root, span, bytes, known: 0 },
            Tree::Storage(account) => {
                let accounts = vec![account];
                let span = storage_span(span);
                Request::GetStorageRanges { root, accounts, span, bytes, known: 0 }
            }
        })
    }

    /// The room to keep for its answer. A block or a very large code cannot be cut to fit: were
    /// room kept for one, a silent peer could hold all of it.
    pub(crate) fn backlog_bytes(&self) -> usize {
        let is_uncut =
            matches!(self.task, Task::Blocks(_)) || self.expected_bytes >= MAX_BLOCK_BYTES;
        if is_uncut { 0 } else { self.expected_bytes }
    }

    /// The request for a peer that is spoken to in `encoding`. If it is for a range, we have the
    /// first `known` nodes of its proof.
    pub(crate) fn request(&self, encoding: Encoding, known: u8) -> Request {
        let root = self.pivot.root;
        let bytes = self.budget_bytes as u64;
        match &self.task {
            Task::AccountRange(span) => {
                Request::GetAccountRange { root, span: *span, bytes, known }
            }
            Task::StorageRanges { trees, span } => {
                let accounts = trees.iter().map(|(account, _)| *account).collect();
                Request::GetStorageRanges {
                    root,
                    accounts,
                    span: storage_span(*span),
                    bytes,
                    known,
                }
            }
            Task::ByteCodes(hashes) => Request::GetByteCodes { hashes: hashes.clone(), bytes },
            Task::Heal { salt, nodes, .. }
                if encoding == Encoding::Packed
                    && nodes[0].dispute.is_none()
                    && self.pieces.is_empty() =>
            {
                let sketches = nodes.iter().map(|node| node.sketch(*salt)).collect();
                Request::GetTrieDiffs { root, salt: *salt, sketches, bytes }
            }
            Task::Heal { nodes, .. } => {
                let places = |node: &HealNode| {
                    let tree = node.target.tree;
                    node.paths().into_iter().map(move |path| Some((tree, path)))
                };
                Request::GetTrieNodes {
                    root,
                    paths: nodes.iter().flat_map(places).collect(),
                    bytes,
                }
            }
            Task::Prefetch { places, .. } => Request::GetTrieNodes {
                root,
                paths: places.iter().copied().map(Some).collect(),
                bytes,
            },
            Task::Handovers(first) => Request::GetHandovers { first: *first, bytes },
            Task::Blocks(_) if !self.lists.is_empty() => {
                Request::access_lists(self.lists.iter().map(TrustedHeader::hash).collect())
            }
            Task::Blocks(numbers) => {
                let count = (numbers.end - numbers.start) as u32;
                Request::GetBlocks { first: numbers.start, count, bytes }
            }
        }
    }
}

/// go-ethereum leaves out the proof of a storage range that starts at zero and stops at its limit,
/// so a range that starts at zero is asked for without one.
pub(crate) fn storage_span(span: Span) -> Span {
    if span.first.is_zero() { Span::ALL } else { span }
}
