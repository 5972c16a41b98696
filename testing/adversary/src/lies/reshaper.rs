//! The `reshaper` and the `grinder`: the true bytes in another structure.
//!
//! A flipped bit never survives a hash. What can is a second way of saying the same bytes, which
//! hashes alike and means something else. So this peer invents nothing: it splits, moves and nests what
//! is true, and passes one kind of thing off as another.

use alloy_primitives::{B256, Bytes};
use alloy_rlp::Header;
use larkspur_trie::{
    Diff, Entry, Fingerprints, Hasher, Kind, Leaves, NodeRef, Parts, Path, Subtree, Tree,
};
use larkspur_wire::{Raw, Request, Response};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::draft::place;
use super::{Asked, Misbehaviour, SeededRng};

const KEY_NIBBLES: usize = 64;

/// How many structures a `grinder` tries for one answer.
const GRINDING_TRIES: usize = 16;

/// A liar is banned at its first lie, so one that is to reach a heal must lie in `only_diffs`.
pub(super) fn reshape(
    asked: &Asked,
    mut truth: Response,
    only_diffs: bool,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Raw)> {
    if let (Request::GetTrieDiffs { sketches, .. }, Response::TrieDiffs(diffs)) =
        (&asked.request, &mut truth)
        && (only_diffs || rng.random())
    {
        let (kind, top, mut diff, encoded) = some_diff(sketches, diffs, rng)?;
        let misbehaviour = reshape_diff(&mut diff, kind, rng)?;
        *encoded = diff.encode(kind, top).into();
        return Some((misbehaviour, truth.encode(asked.id, asked.encoding)));
    }
    if only_diffs {
        return None;
    }
    let mut raw = truth.encode(asked.id, asked.encoding);
    let Item::List(mut fields) = Item::decode(&mut &raw.payload[..])? else { return None };
    // The first field is the request's id, without which the rest would not be looked at.
    let mut body = fields.split_off(fields.len().min(1));
    let misbehaviour = reshape_items(&mut body, rng)?;
    fields.extend(body);
    raw.payload = Item::List(fields).encode().into();
    Some((misbehaviour, raw))
}

/// An answer with a diff that has other leaves than the true one and the same hash, if it finds one.
/// It never does, unless two things have one encoding. So it is not banned, and tries at every answer.
pub(super) fn grind(
    asked: &Asked,
    mut truth: Response,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Response)> {
    let (Request::GetTrieDiffs { sketches, .. }, Response::TrieDiffs(diffs)) =
        (&asked.request, &mut truth)
    else {
        return None;
    };
    let (kind, top, diff, encoded) = some_diff(sketches, diffs, rng)?;
    let (true_leaves, true_node) = hash_diff(&diff, kind, top);
    for _ in 0..GRINDING_TRIES {
        let mut lie = diff.clone();
        reshape_diff(&mut lie, kind, rng);
        let (leaves, node) = hash_diff(&lie, kind, top);
        if node == true_node && leaves != true_leaves {
            *encoded = lie.encode(kind, top).into();
            return Some(("lies with the true hash", truth));
        }
    }
    Some(("answers for which no lie was found", truth))
}

/// One of the diffs of an answer: its kind, its path, itself, and its place in the answer.
fn some_diff<'a>(
    sketches: &[(Tree, Bytes)],
    diffs: &'a mut [Bytes],
    rng: &mut SeededRng,
) -> Option<(Kind, Path, Diff, &'a mut Bytes)> {
    let ((tree, sketch), encoded) =
        sketches.iter().zip(diffs).filter(|(_, diff)| !diff.is_empty()).choose(rng)?;
    let top = Fingerprints::decode(sketch).ok()?.path();
    Some((tree.kind(), top, Diff::decode(tree.kind(), top, encoded).ok()?, encoded))
}

/// The leaves of a diff, and the node that it makes if the asker has zeros wherever it says "same".
fn hash_diff(diff: &Diff, kind: Kind, top: Path) -> (Leaves, Option<NodeRef>) {
    let (mut leaves, mut subtrees, mut hasher) = (Leaves::default(), Vec::new(), Hasher::default());
    for (path, entry) in &diff.0 {
        match entry {
            Entry::Leaves(sent) => sent.iter().for_each(|(key, value)| leaves.push(*key, value)),
            Entry::Hash(hash) => subtrees.push(Subtree { path: *path, node: (*hash).into() }),
            Entry::Same => subtrees.push(Subtree { path: *path, node: B256::ZERO.into() }),
        }
    }
    hasher.add(Parts { subtrees: &subtrees, ..Parts::of(kind, &leaves) }, top.depth());
    let node = hasher.finish().top(0);
    (leaves, node)
}

/// Says one entry of a diff in another way.
fn reshape_diff(diff: &mut Diff, kind: Kind, rng: &mut SeededRng) -> Option<Misbehaviour> {
    let at = (0..diff.0.len()).filter(|at| diff.0[*at].1 != Entry::Same).choose(rng)?;
    let (path, entry) = diff.0[at].clone();
    let below = |key: &B256, least: usize, rng: &mut SeededRng| {
        Path::new(key, least + place(KEY_NIBBLES + 1 - least, rng))
    };
    let (misbehaviour, entries) = match entry {
        Entry::Leaves(leaves) => {
            let mut parts = split(&leaves, path);
            let (path, entry) = parts.iter_mut().choose(rng)?;
            let Entry::Leaves(leaf) = entry else { return None };
            *path = below(leaf.keys().first()?, path.depth(), rng);
            if rng.random_ratio(1, 3) {
                ("leaves split and moved down", parts)
            } else {
                let encoded = alloy_rlp::encode(leaf.value(0));
                *entry = Entry::Hash(B256::left_padding_from(
                    &encoded[encoded.len().saturating_sub(32)..],
                ));
                ("leaves passed off as hashes", parts)
            }
        }
        Entry::Hash(hash) if kind == Kind::Slot && rng.random() => {
            let leaf = Leaves::from_iter([(*path.first_key(), &hash[rng.random_range(0..2)..])]);
            ("hashes passed off as leaves", vec![(path, Entry::Leaves(leaf))])
        }
        entry => ("hashes moved down", vec![(below(path.first_key(), path.depth(), rng), entry)]),
    };
    diff.0.splice(at..=at, entries);
    Some(misbehaviour)
}

/// An entry for each of the `leaves` under `path`, where its node starts.
fn split(leaves: &Leaves, path: Path) -> Vec<(Path, Entry)> {
    let part = |(key, value): (&B256, &[u8])| {
        let others = leaves.keys().iter().filter(|other| *other != key);
        let depth = others.map(|other| larkspur_trie::shared_nibbles(key, other) + 1).max();
        (
            Path::new(key, depth.unwrap_or(path.depth())),
            Entry::Leaves(Leaves::from_iter([(*key, value)])),
        )
    };
    leaves.iter().map(part).collect()
}

/// RLP as a tree. A string that is itself one list, as a trie node or a block is, is opened too.
#[derive(Clone)]
enum Item {
    String(Vec<u8>),
    List(Vec<Item>),
    Wrapped(Vec<Item>),
}

impl Item {
    fn decode(input: &mut &[u8]) -> Option<Self> {
        let header = Header::decode(input).ok()?;
        let mut payload = input.split_off(..header.payload_length)?;
        if header.list {
            let mut items = Vec::new();
            while !payload.is_empty() {
                items.push(Self::decode(&mut payload)?);
            }
            return Some(Self::List(items));
        }
        let mut rest = payload;
        let is_list = payload.first().is_some_and(|first| *first >= alloy_rlp::EMPTY_LIST_CODE);
        Some(match if is_list { Self::decode(&mut rest) } else { None } {
            Some(Self::List(items)) if rest.is_empty() => Self::Wrapped(items),
            _ => Self::String(payload.to_vec()),
        })
    }

    fn encode(&self) -> Vec<u8> {
        match self {
            Self::String(bytes) => alloy_rlp::encode(&bytes[..]),
            Self::Wrapped(items) => alloy_rlp::encode(&Self::List(items.clone()).encode()[..]),
            Self::List(items) => {
                let (payload, mut out) =
                    (Vec::from_iter(items.iter().flat_map(Self::encode)), Vec::new());
                Header { list: true, payload_length: payload.len() }.encode(&mut out);
                [out, payload].concat()
            }
        }
    }
}

/// Changes the shape of one of `items`, or of something inside one.
fn reshape_items(items: &mut Vec<Item>, rng: &mut SeededRng) -> Option<Misbehaviour> {
    if items.is_empty() {
        return None;
    }
    let at = place(items.len(), rng);
    if let Item::List(inner) | Item::Wrapped(inner) = &mut items[at]
        && rng.random_ratio(3, 4)
        && let Some(misbehaviour) = reshape_items(inner, rng)
    {
        return Some(misbehaviour);
    }
    let item = items[at].clone();
    let (misbehaviour, replacement) = match (rng.random_range(0..4), item) {
        (0, item) => ("items nested", vec![Item::List(vec![item])]),
        (1, item) => ("items encoded twice", vec![Item::String(item.encode())]),
        (2, Item::List(inner) | Item::Wrapped(inner)) => ("lists flattened", inner),
        (_, Item::List(inner)) => ("lists as strings", vec![Item::Wrapped(inner)]),
        (_, Item::Wrapped(inner)) => ("strings as lists", vec![Item::List(inner)]),
        (_, Item::String(mut bytes)) => {
            let tail = bytes.split_off(place(bytes.len() + 1, rng));
            ("strings split", vec![Item::String(bytes), Item::String(tail)])
        }
    };
    items.splice(at..=at, replacement);
    Some(misbehaviour)
}
