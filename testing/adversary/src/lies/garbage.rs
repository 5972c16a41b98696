//! The `garbage` peer: messages aimed at decoders, at memory, and at the matching of replies.

use std::sync::LazyLock;

use alloy_primitives::{B256, Bytes, keccak256};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE, Encodable, Header};
use larkspur_chain::BlockRef;
use larkspur_chain::rlp::put_list;
use larkspur_trie::{Span, Tree};
use larkspur_wire::{
    Answer, Encoding, Gossip, MAX_MESSAGE_BYTES, Protocol, Raw, Request, Response,
};
use rand::Rng;

use super::{Act, Asked, BadFrame, Misbehaviour, SeededRng, corrupt, pick};

/// A little too long for any message, and short enough for a frame.
static OVERSIZED: LazyLock<Bytes> = LazyLock::new(|| vec![0; MAX_MESSAGE_BYTES + 1024].into());

/// Deep enough to overflow the stack of any decoder that recurses.
const NESTING: usize = 100_000;

/// What it sends in place of the `truth`. It mostly bears the right id, to get past the matching.
pub(super) fn instead_of(
    asked: &Asked,
    truth: &Response,
    bulk_bytes: usize,
    rng: &mut SeededRng,
) -> (Misbehaviour, Vec<Act>) {
    let Asked { id, encoding, .. } = *asked;
    let raw = truth.encode(id, encoding);
    let (misbehaviour, messages) = match rng.random_range(0..9) {
        0 => ("duplicate replies", vec![raw; rng.random_range(2..5)]),
        // The neighbours are likely to be open too, at this peer or at another.
        1 => {
            let ids = [id.wrapping_add(1), id.wrapping_sub(1), id.wrapping_add(2), id];
            ("replies under other ids", ids.map(|id| truth.encode(id, encoding)).into())
        }
        2 => ("replies of another kind", vec![any_reply(id, rng)]),
        3 => return unasked(bulk_bytes, rng),
        4 => ("highly compressible messages", vec![packed_bomb(id, bulk_bytes, rng)]),
        _ => {
            let is_compressed = encoding == Encoding::Packed && id % 2 == 1;
            let raw = if is_compressed { compressed(truth.clone(), id) } else { raw };
            let (misbehaviour, payload) = mangle(&raw.payload, id, bulk_bytes, rng);
            (misbehaviour, vec![Raw { payload, ..raw }])
        }
    };
    (misbehaviour, messages.into_iter().map(Act::Send).collect())
}

/// Something that nobody asked for.
pub(super) fn unasked(bulk_bytes: usize, rng: &mut SeededRng) -> (Misbehaviour, Vec<Act>) {
    let id = rng.random_range(0..1000);
    let (misbehaviour, messages) = match rng.random_range(0..7) {
        0 => {
            let frames = [BadFrame::Tampered, BadFrame::Bomb, BadFrame::UnknownId, BadFrame::Empty];
            return ("bad frames", vec![Act::BadFrame(pick(&frames, rng))]);
        }
        1 | 2 => ("unsolicited replies", (id..id + 50).map(|id| any_reply(id, rng)).collect()),
        3 => ("absurd gossip", vec![absurd_gossip(rng).encode()]),
        4 => ("absurd requests", vec![any_request(rng).encode(id, any_encoding(rng))]),
        _ => {
            let (protocol, codes) = pick(
                &[
                    (Protocol::Snap, Protocol::SNAP_MESSAGES),
                    (Protocol::Lark, Protocol::LARK_MESSAGES),
                ],
                rng,
            );
            let sound = any_request(rng).encode(id, Encoding::Snap);
            let (misbehaviour, payload) = mangle(&sound.payload, id, bulk_bytes, rng);
            (misbehaviour, vec![Raw { protocol, code: rng.random_range(0..codes), payload }])
        }
    };
    (misbehaviour, messages.into_iter().map(Act::Send).collect())
}

/// A payload to send in place of a `sound` one.
fn mangle(sound: &Bytes, id: u64, bulk_bytes: usize, rng: &mut SeededRng) -> (Misbehaviour, Bytes) {
    let with_id = |rest: &[u8]| {
        let mut out = Vec::new();
        put_list(&mut out, |out| {
            id.encode(out);
            out.extend_from_slice(rest);
        });
        Bytes::from(out)
    };
    match rng.random_range(0..8) {
        0 => ("malformed messages", sound.slice(..rng.random_range(0..sound.len()))),
        1 => ("malformed messages", [sound, &[0][..]].concat().into()),
        2 => {
            let mut payload = sound.clone();
            (0..rng.random_range(1..8)).for_each(|_| corrupt::flip(&mut payload, rng));
            ("malformed messages", payload)
        }
        3 => ("malformed messages", with_id(&rng.random::<[u8; 200]>())),
        // A list that claims all the memory there is.
        4 => ("malformed messages", with_id(&[0xff; 9])),
        5 => ("oversized messages", OVERSIZED.clone()),
        6 => ("deeply nested messages", with_id(&nested(NESTING.min(bulk_bytes / 4)))),
        // Each byte is an item, so it costs far more decoded than sent.
        _ => {
            let item = pick(&[EMPTY_STRING_CODE, EMPTY_LIST_CODE], rng);
            let mut items = Vec::new();
            put_list(&mut items, |out| out.resize(out.len() + bulk_bytes, item));
            items.push(EMPTY_LIST_CODE);
            ("highly compressible messages", with_id(&items))
        }
    }
}

/// A reply that unpacks to many times its length: a code of zeros, or slots that are all number 0, compressed or not.
/// It may fit the limits on an unpacked reply, or not.
fn packed_bomb(id: u64, bulk_bytes: usize, rng: &mut SeededRng) -> Raw {
    let size = rng.random_range(0..=2 * bulk_bytes);
    let response = if rng.random() {
        Response::ByteCodes(vec![vec![0; size].into()])
    } else if size % 2 == 1 {
        return compressed_bomb(id, size);
    } else {
        let count = size / 33;
        let slots = std::iter::repeat_n((keccak256(B256::ZERO), [1]), count).collect();
        Response::StorageRanges { slots, counts: vec![count as u32], proof: Vec::new() }
    };
    response.encode(id, Encoding::Packed)
}

/// A range that unpacks to about `size` bytes, of which each 64 take seven bits.
pub fn compressed_bomb(id: u64, size: usize) -> Raw {
    let count = size / 64;
    let slots = std::iter::repeat_n((keccak256(B256::ZERO), [1; 32]), count).collect();
    compressed(Response::StorageRanges { slots, counts: vec![count as u32], proof: Vec::new() }, id)
}

fn compressed(response: Response, id: u64) -> Raw {
    Answer::from(response).compressed().encode(id, Encoding::Packed)
}

/// An empty list inside `depth` others.
fn nested(depth: usize) -> Vec<u8> {
    let mut backwards = Vec::new();
    for _ in 0..=depth {
        let mut header = Vec::new();
        Header { list: true, payload_length: backwards.len() }.encode(&mut header);
        backwards.extend(header.iter().rev());
    }
    backwards.reverse();
    backwards
}

fn any_encoding(rng: &mut SeededRng) -> Encoding {
    pick(&[Encoding::Snap, Encoding::Packed], rng)
}

fn any_reply(id: u64, rng: &mut SeededRng) -> Raw {
    let mut response = Response::refusal(&any_request(rng));
    if let Response::ByteCodes(blobs)
    | Response::TrieNodes(blobs)
    | Response::TrieDiffs(blobs)
    | Response::AccountRange { proof: blobs, .. }
    | Response::StorageRanges { proof: blobs, .. } = &mut response
    {
        blobs.resize(rng.random_range(0..3), Bytes::from_static(&[EMPTY_LIST_CODE]));
    }
    response.encode(id, any_encoding(rng))
}

fn any_request(rng: &mut SeededRng) -> Request {
    let root = B256::from(rng.random::<[u8; 32]>());
    let span = Span { first: Span::ALL.last, last: Span::ALL.first };
    let bytes = pick(&[0, u64::MAX], rng);
    match rng.random_range(0..7) {
        0 => Request::GetAccountRange { root, span, bytes, known: 0 },
        1 => Request::GetStorageRanges { root, accounts: Vec::new(), span, bytes, known: 0 },
        2 => Request::GetByteCodes { hashes: vec![root; 3], bytes },
        3 => Request::GetTrieNodes { root, paths: vec![None; 3], bytes },
        4 => {
            let sketches = vec![(Tree::Storage(root), rng.random::<[u8; 40]>().into()); 3];
            Request::GetTrieDiffs { root, salt: u8::MAX, sketches, bytes }
        }
        5 => Request::GetAncestors { block: BlockRef { number: bytes, hash: root }, bytes },
        _ => Request::GetBlocks { first: u64::MAX, count: u32::MAX, bytes },
    }
}

fn absurd_gossip(rng: &mut SeededRng) -> Gossip {
    let numbers = Some(pick(&[0, u64::MAX], rng)..=u64::MAX);
    match rng.random_range(0..4) {
        0 => Gossip::Status { network: rng.random() },
        1 => Gossip::Headers(Vec::new()),
        _ => Gossip::Holding { roots: numbers.clone(), blocks: numbers, state_bytes: None },
    }
}
