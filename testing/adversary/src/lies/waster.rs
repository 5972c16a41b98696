//! The `waster`: bytes that prove nothing, in the forms that a node cannot call lies.

use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use larkspur_chain::{Header, Signature, SignedHeader};
use larkspur_trie::{Account, Diff, Entry, Fingerprints, Kind, Leaves, Path};
use larkspur_wire::{Allowance, Baseline, Gossip, Raw, Request, Response};
use rand::Rng;

use super::{Asked, Replica};
use crate::SeededRng;

/// The hash of validators that nobody has appointed.
const UNKNOWN: B256 = B256::repeat_byte(1);

/// The most signatures, and validators, that a header can have.
const MAX_SIGNATURES: usize = 256;

/// A node keeps a failed diff of up to this size, and later finds out that it was a lie.
const JUDGED_DIFF_BYTES: usize = 2048;

/// The most leaves that one part of a diff may have.
const LEAVES_PER_PART: u8 = 8;

/// What it sends unasked until some node has dropped it for that: a largest header every two seconds.
const GREEDY: Baseline = Baseline { burst_bytes: 80_000, bytes_per_second: 8_500 };

/// Each claim starts a search of a few answers, and this is about how long a fast one takes.
const CLAIM_INTERVAL: Duration = Duration::from_millis(60);

/// What a node adds to a message's size when it counts it, at most.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A header that is never checked, because nobody knows its validators.
pub fn unknown_header(newest: &Header, epoch: u64, signatures: usize) -> SignedHeader {
    SignedHeader {
        header: Header { epoch, handover: UNKNOWN, next_validators: B256::ZERO, ..*newest },
        signatures: vec![Signature::repeat_byte(1); signatures.min(MAX_SIGNATURES)],
        next_validators: Vec::new(),
    }
}

/// The gossip for one connection.
#[derive(Debug, Default)]
pub struct Chatter {
    allowance: Allowance,
    next_claim: Duration,
}

impl Chatter {
    /// A claim of unknown validators, which earns a request for handovers, padded to the size that
    /// it can afford now. If it `is_wary` it stays within what a node allows every peer.
    pub fn claim(
        &mut self,
        newest: &Header,
        is_wary: bool,
        now: Duration,
        rng: &mut SeededRng,
    ) -> Option<Raw> {
        if now < self.next_claim {
            return None;
        }
        self.next_claim = now + CLAIM_INTERVAL;
        let baseline = if is_wary { Baseline::LEAST } else { GREEDY };
        let epoch = rng.random_range(1..=newest.epoch + 1);
        let claim = |signatures| {
            let raw = Gossip::Headers(vec![unknown_header(newest, epoch, signatures)]).encode();
            (raw.payload.len() + MESSAGE_OVERHEAD_BYTES, raw)
        };
        // A quarter is left for its true gossip, and for messages that arrive closer than they left.
        let room = baseline.burst_bytes as f64 * 0.75 - self.allowance.owed_bytes(baseline, now);
        let padding = (room.max(0.0) as usize).checked_sub(claim(0).0)?;
        let (bytes, raw) = claim(padding / (size_of::<Signature>() + 3));
        self.allowance.spend(bytes, baseline, now);
        Some(raw)
    }
}

/// What it answers in place of the truth, if this request leaves it room.
pub(crate) fn answer(asked: &Asked, replica: &Replica) -> Option<(&'static str, Response)> {
    match &asked.request {
        Request::GetHandovers { first, .. } => {
            Some(("other histories", other_history(replica.newest()?, *first, asked)))
        }
        Request::GetTrieDiffs { .. } => Some(("unjudged diffs", unjudged_diffs(asked, replica)?)),
        _ => None,
    }
}

fn fits(response: &Response, asked: &Asked) -> bool {
    response.encode(asked.id, asked.encoding).payload.len() <= asked.request.max_reply_bytes()
}

/// As many of the largest handovers as fit, by validators of a history that cannot be checked.
fn other_history(newest: &Header, first: u64, asked: &Asked) -> Response {
    let mut handovers = Vec::new();
    for epoch in first..=u64::MAX {
        let mut handover = unknown_header(newest, epoch, MAX_SIGNATURES);
        handover.header.next_validators = UNKNOWN;
        handover.next_validators = vec![Address::repeat_byte(1); MAX_SIGNATURES];
        handovers.push(handover);
        if !fits(&Response::Handovers(handovers.clone()), asked) {
            handovers.pop();
            break;
        }
    }
    Response::Handovers(handovers)
}

/// The true diffs, of which the last are replaced with false ones for as long as those fit. The
/// rest make the answer count as a fair part of its task.
fn unjudged_diffs(asked: &Asked, replica: &Replica) -> Option<Response> {
    let Request::GetTrieDiffs { sketches, .. } = &asked.request else { return None };
    let Response::TrieDiffs(mut diffs) = replica.answer(&asked.request, asked.encoding) else {
        return None;
    };
    // Each diff's length takes up to three bytes, and the answer's own head some more.
    let sent: usize = diffs.iter().map(|diff| diff.len() + 3).sum();
    let mut room = asked.request.max_reply_bytes().saturating_sub(sent + 32);
    let mut is_spoilt = false;
    for (encoded, (tree, sketch)) in diffs.iter_mut().zip(sketches).rev() {
        let path = Fingerprints::decode(sketch).ok()?.path();
        let spoilt = spoil(tree.kind(), path, encoded);
        if let Some(spoilt) = spoilt.filter(|it| (JUDGED_DIFF_BYTES + 1..=room).contains(&it.len()))
        {
            (room, is_spoilt) = (room - spoilt.len(), true);
            *encoded = spoilt.into();
        }
    }
    is_spoilt.then_some(Response::TrieDiffs(diffs))
}

/// Keeps one "same", which may have been a collision for all that the asker knows, and invents the rest.
fn spoil(kind: Kind, path: Path, encoded: &[u8]) -> Option<Vec<u8>> {
    let Diff(mut parts) = Diff::decode(kind, path, encoded).ok()?;
    let kept = parts.iter().position(|(_, entry)| *entry == Entry::Same)?;
    let account =
        Account { nonce: 1, balance: U256::MAX, storage_root: UNKNOWN, code_hash: UNKNOWN };
    let value = if kind == Kind::Account { account.slim() } else { UNKNOWN.to_vec() };
    for (index, (path, entry)) in parts.iter_mut().enumerate() {
        // The invented keys differ in their last byte, which must lie below the part's path.
        if index == kept || path.depth() > 62 {
            continue;
        }
        let mut leaves = Leaves::default();
        for last in 0..LEAVES_PER_PART {
            let mut key = *path.first_key();
            key[31] = last;
            leaves.push(key, &value);
        }
        *entry = Entry::Leaves(leaves);
    }
    Some(Diff(parts).encode(kind, path))
}
