//! What a joiner was sent twice, by the request logs of those who served it: promise 3.
//!
//! Each piece of each answer is compared with the last that covered the same keys, code, node or block:
//!
//! - With no fault between the two, the second was **hedged**.
//! - If the first had not arrived when a fault struck, it was **in flight**: never verified.
//! - A small piece in which the chain has changed a leaf is healing, and is not counted.
//! - All else was **refetched**, and is charged to the fault.
//!
//! A lost block need not be fetched again as a block. So a healed node is refetched too, if every
//! change under it came in a block that had arrived before a fault.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::Path;

use alloy_primitives::B256;
use larkspur_chain::Chunking;
use larkspur_serve::{Entry, Piece};
use larkspur_state::Model;
use larkspur_trie::{Path as TriePath, Span};
use serde::{Deserialize, Serialize};

use super::Violation;
use crate::scenario::{Action, Scenario};

/// The checkpoint interval that the promise names, unless the scenario sets another.
const CHECKPOINT_BYTES: u64 = 128 << 20;

/// A log says when an answer left, not when it arrived. But a joiner asks a peer again only when
/// what that peer owes it is nearly there: two round trips and a little more, which is under this.
const PIPELINE_MS: u64 = 500;

/// Any other answer is taken to have arrived after this long. A large one may take twice that, and then
/// counts against the node.
const MAX_FLIGHT_MS: u64 = 1_000;

/// Healing fetches a changed leaf with its neighbours, a few pages at most. In a larger piece
/// nearly all leaves are unchanged whatever else it holds.
const HEALED_PIECE_BYTES: u64 = 16 << 10;

/// A joiner, and the faults that it met with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Joiner {
    /// What violations call it.
    pub name: String,
    /// Its node id, in hex.
    pub id: String,
    /// Its checkpoint interval, if not the default.
    pub checkpoint_bytes: Option<u64>,
    /// The faults, in the order in which they struck.
    pub outages: Vec<Outage>,
}

/// One fault on one node. Times are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// What was done.
    pub action: Action,
    /// When it struck.
    pub from_ms: u64,
    /// When it was undone, if it was.
    pub until_ms: Option<u64>,
}

/// What one joiner was sent more than once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refetch {
    /// Verified data that was fetched again after a fault although it had not changed.
    pub refetched_bytes: u64,
    /// The same, for each outage.
    pub by_outage: Vec<u64>,
    /// Data that was on its way when a fault struck.
    pub in_flight_bytes: u64,
    /// Data that was asked for twice with no fault between.
    pub hedged_bytes: u64,
    /// The outages that cost more than one checkpoint interval, and destroyed no data.
    pub violations: Vec<Violation>,
}

/// Works out from `logs` what each of `joiners` was sent again, while the chain went through
/// `roots`, from number zero. A log that does not exist is of a node that never started.
pub fn refetched(
    scenario: &Scenario,
    roots: &[B256],
    logs: &[impl AsRef<Path>],
    joiners: &[Joiner],
) -> io::Result<Vec<Refetch>> {
    let mut served: HashMap<_, Vec<Sent>> =
        joiners.iter().map(|joiner| (hex(&joiner.id), Vec::new())).collect();
    for path in logs {
        for (peer, entries) in read(path.as_ref(), |peer| served.contains_key(peer))? {
            served.entry(peer).or_default().extend(Sent::by_one_node(entries));
        }
    }
    let idle = served.values().all(Vec::is_empty);
    let changed = if idle { Changed::default() } else { Changed::of(scenario.model(), roots) };
    let count = |joiner: &Joiner| {
        joiner.count(served.remove(&hex(&joiner.id)).unwrap_or_default(), &changed)
    };
    Ok(joiners.iter().map(count).collect())
}

fn hex(id: &str) -> String {
    id.trim_start_matches("0x").to_ascii_lowercase()
}

/// One node's answers to each of the `wanted` peers.
fn read(log: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<HashMap<String, Vec<Entry>>> {
    let mut answers = HashMap::<_, Vec<_>>::new();
    let file = match File::open(log) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(answers),
        opened => opened?,
    };
    for line in BufReader::new(file).split(b'\n') {
        // A kill can tear a line, whose answer was then never sent.
        let Ok(entry) = serde_json::from_slice::<Entry>(&line?) else { continue };
        let peer = hex(&entry.peer);
        if wanted(&peer) {
            answers.entry(peer).or_default().push(entry);
        }
    }
    Ok(answers)
}

/// An answer, and by when it has arrived unless a fault stopped it.
struct Sent {
    entry: Entry,
    due_ms: u64,
}

impl Sent {
    fn by_one_node(mut entries: Vec<Entry>) -> impl Iterator<Item = Self> {
        entries.sort_by_key(|entry| entry.time_ms);
        let mut next_ms = u64::MAX;
        entries.into_iter().rev().map(move |entry| {
            let due_ms = next_ms.saturating_add(PIPELINE_MS).min(entry.time_ms + MAX_FLIGHT_MS);
            next_ms = entry.time_ms;
            Self { entry, due_ms }
        })
    }
}

/// What the chain's blocks have changed.
#[derive(Default)]
struct Changed {
    /// Each key, with the account whose storage it is in, and the numbers of the blocks that changed it.
    keys: BTreeMap<(Option<B256>, B256), Vec<u64>>,
    numbers: HashMap<B256, u64>,
}

impl Changed {
    fn of(mut model: Model, roots: &[B256]) -> Self {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        // No node is ever at a root from before the state was aged.
        model.reach(model.genesis().state().ageing_blocks().into());
        for number in model.number() + 1..roots.len() as u64 {
            for change in model.advance().accounts {
                let slots = change.slots.keys().iter().map(|slot| (Some(change.key), *slot));
                for key in slots.chain([(None, change.key)]) {
                    keys.entry(key).or_default().push(number);
                }
            }
        }
        Self { keys, numbers: roots.iter().copied().zip(0..).collect() }
    }

    /// The block of each change within `span`.
    fn within(&self, account: Option<B256>, span: Span) -> impl Iterator<Item = u64> {
        let keys = self.keys.range((account, span.first)..=(account, span.last));
        keys.flat_map(|(_, numbers)| numbers).copied()
    }
}

/// What a piece is a part of. A code, a node or a chunk is always sent whole.
#[derive(PartialEq, Eq, Hash)]
enum Whole {
    Tree(Option<B256>),
    Code(B256),
    Node(Option<B256>, alloy_primitives::Bytes, B256),
    /// The chunk with this index. A small block is its own first chunk.
    Block(u64, usize),
}

/// The last time that a span of keys was served.
#[derive(Clone, Copy)]
struct Serving {
    span: Span,
    /// Its bytes for each share of all keys. Keys are hashes, so they lie evenly.
    density: f64,
    time_ms: u64,
    due_ms: u64,
    root: Option<B256>,
}

/// The servings of one whole, by their first keys. They do not overlap.
#[derive(Default)]
struct Cover(BTreeMap<B256, Serving>);

impl Cover {
    /// Lays `new` over the others, and returns each that it hides with the bytes that they share.
    fn lay(&mut self, new: Serving) -> Vec<(Serving, u64)> {
        let before_end = self.0.range(..=new.span.last).rev().map(|(_, old)| *old);
        let hidden: Vec<_> = before_end.take_while(|old| old.span.overlaps(&new.span)).collect();
        let hide = |old: Serving| {
            self.0.remove(&old.span.first);
            let rests = [old.span.before(&new.span.first), old.span.after(&new.span.last)];
            self.0.extend(
                rests.into_iter().flatten().map(|span| (span.first, Serving { span, ..old })),
            );
            let (first, last) =
                (old.span.first.max(new.span.first), old.span.last.min(new.span.last));
            (old, (Span { first, last }.share() * old.density.min(new.density)).round() as u64)
        };
        let shared = hidden.into_iter().map(hide).collect();
        self.0.insert(new.span.first, new);
        shared
    }
}

/// Why something that had been served was needed again.
enum Fate {
    Hedged,
    InFlight,
    /// It had arrived before the outage with this index.
    Lost {
        outage: usize,
    },
}

impl Joiner {
    fn count(&self, mut answers: Vec<Sent>, changed: &Changed) -> Refetch {
        let mut total = Refetch { by_outage: vec![0; self.outages.len()], ..Refetch::default() };
        let mut covers = HashMap::<Whole, Cover>::new();
        let mut blocks = BTreeMap::new();
        answers.sort_by_key(|sent| sent.entry.time_ms);
        for Sent { entry: Entry { time_ms, root, pieces, .. }, due_ms } in answers {
            for (whole, span, bytes) in
                pieces.into_iter().flat_map(in_chunks).map(place).filter(|p| p.1.first <= p.1.last)
            {
                let healed = bytes <= HEALED_PIECE_BYTES
                    && matches!(whole, Whole::Tree(account) if changed.within(account, span).next().is_some());
                let new =
                    Serving { span, density: bytes as f64 / span.share(), time_ms, due_ms, root };
                if let Whole::Block(number, _) = whole {
                    blocks.insert(number, new);
                }
                if let Some(outage) = self.lost_blocks(&whole, &new, &blocks, changed) {
                    total.by_outage[outage] += bytes;
                    continue;
                }
                for (old, bytes) in covers.entry(whole).or_default().lay(new) {
                    if !healed || old.root == root {
                        match self.fate(&old, time_ms) {
                            Fate::Hedged => total.hedged_bytes += bytes,
                            Fate::InFlight => total.in_flight_bytes += bytes,
                            Fate::Lost { outage } => total.by_outage[outage] += bytes,
                        }
                    }
                }
            }
        }
        total.refetched_bytes = total.by_outage.iter().sum();
        total.violations = self.violations(&total.by_outage);
        total
    }

    /// If `whole` is a node under which all that has changed was in `blocks` that an outage came
    /// after, that outage. Changes from before the first block are in the ranges.
    fn lost_blocks(
        &self,
        whole: &Whole,
        node: &Serving,
        blocks: &BTreeMap<u64, Serving>,
        changed: &Changed,
    ) -> Option<usize> {
        let Whole::Node(account, path, _) = whole else { return None };
        let numbers = *blocks.keys().next()?..=*changed.numbers.get(&node.root?)?;
        let (path, _) = TriePath::ROOT.join_compact(path).ok()?;
        let changes = changed.within(*account, path.span());
        let mut culprit = None;
        for number in changes.filter(|number| numbers.contains(number)) {
            let Fate::Lost { outage } = self.fate(blocks.get(&number)?, node.time_ms) else {
                return None;
            };
            culprit = Some(outage);
        }
        culprit
    }

    /// What became of data that was served `first`, and was needed again at `again_ms`.
    fn fate(&self, first: &Serving, again_ms: u64) -> Fate {
        let mut between = self.outages.iter().enumerate().filter(|(_, outage)| {
            outage.from_ms <= again_ms
                && outage.until_ms.is_none_or(|until_ms| first.time_ms < until_ms)
        });
        // A fault that destroys data loses it for certain. Else one that kills is the likelier, and
        // of those the first: what came through one crash was durable.
        let blame = |(_, outage): &(usize, &Outage)| {
            (!outage.action.destroys_data(), !outage.action.kills())
        };
        let Some((culprit, _)) = between.clone().min_by_key(blame) else {
            return Fate::Hedged;
        };
        // A node whose disk fails still receives what is sent to it.
        let severs = |action| !matches!(action, Action::DiskStall | Action::DiskFull);
        if between.any(|(_, outage)| severs(outage.action) && outage.from_ms <= first.due_ms) {
            Fate::InFlight
        } else {
            Fate::Lost { outage: culprit }
        }
    }

    fn violations(&self, by_outage: &[u64]) -> Vec<Violation> {
        let limit = self.checkpoint_bytes.unwrap_or(CHECKPOINT_BYTES);
        let outages = self.outages.iter().zip(by_outage);
        let over =
            outages.filter(|(outage, bytes)| **bytes > limit && !outage.action.destroys_data());
        let violation = |(outage, bytes): (&Outage, _)| Violation {
            promise: 3,
            node: self.name.clone(),
            what: format!(
                "fetched {bytes} verified bytes again after a {}; its checkpoint interval is {limit}",
                outage.action
            ),
        };
        over.map(violation).collect()
    }
}

/// A large block may be sent whole at one time, and in chunks at another.
fn in_chunks(piece: Piece) -> Vec<Piece> {
    let Piece::Block { number, bytes } = piece else { return vec![piece] };
    let chunking = Chunking::new(bytes as usize);
    let chunk = |index| Piece::Chunk { number, index, bytes: chunking.range(index).len() as u64 };
    if chunking.is_used() { (0..chunking.count()).map(chunk).collect() } else { vec![piece] }
}

fn place(piece: Piece) -> (Whole, Span, u64) {
    match piece {
        Piece::Range { account, first, last, bytes } => {
            (Whole::Tree(account), Span { first, last }, bytes)
        }
        Piece::Tree { account, bytes } => (Whole::Tree(Some(account)), Span::ALL, bytes),
        Piece::Block { number, bytes } => (Whole::Block(number, 0), Span::ALL, bytes),
        Piece::Chunk { number, index, bytes } => (Whole::Block(number, index), Span::ALL, bytes),
        Piece::Code { hash, bytes } => (Whole::Code(hash), Span::ALL, bytes),
        Piece::Node { account, path, hash, bytes } => {
            (Whole::Node(account, path, hash), Span::ALL, bytes)
        }
    }
}
