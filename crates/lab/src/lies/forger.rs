//! The `forger`: a chain that is sound in everything but its signatures.
//!
//! Its blocks are the real ones with a theft added, so each applies to the real state before it as
//! well as to the forged one, and gives the root that its header names. On top come empty blocks,
//! so that its head is always newer than the real one.

use alloy_primitives::{Address, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, SecretKey, SignedHeader};
use larkspur_trie::EMPTY_CODE;
use larkspur_wire::{Gossip, Request, Response};
use rand::Rng;

use super::{Asked, Dice, Replica, at_root};

/// Who gets rich.
const THIEF: Address = Address::repeat_byte(0x66);

/// How many empty blocks it runs ahead: enough to look best, too few to look absurd.
const LEAD: usize = 2;

/// Adds the theft to a real block.
pub(super) fn steal(block: &mut Block) {
    let key = keccak256(THIEF);
    let state = AccountState { nonce: 0, balance: U256::MAX, code_hash: EMPTY_CODE };
    if let Err(at) = block.accounts.binary_search_by_key(&key, |change| change.key) {
        block.accounts.insert(at, AccountChange { key, state: Some(state), ..Default::default() });
    }
}

/// Its newest headers, and its claim to serve them.
pub(super) fn announce(replica: &Replica, dice: &mut Dice) -> Vec<Gossip> {
    let Some((tip, _)) = replica.recent().last() else { return Vec::new() };
    let mut headers = vec![resign(tip.header, tip, dice)];
    headers.extend(lead(tip, dice).into_iter().map(|(header, _)| header));
    // The first bad header may end the reading, so each gets its turn at the front.
    headers.drain(..dice.random_range(0..=LEAD));
    vec![replica.boast(tip.header.number + LEAD as u64), Gossip::Headers(headers)]
}

/// Its blocks, or its state whichever root was asked for.
pub(super) fn answer(asked: &Asked, replica: &Replica, dice: &mut Dice) -> Response {
    let Asked { request, encoding, .. } = asked;
    let own = replica.answer(request, *encoding);
    match (request, own, replica.recent().last()) {
        (Request::GetBlocks { first, count, .. }, Response::Blocks(mut blocks), Some((tip, _))) => {
            for (signed, _) in &mut blocks {
                *signed = resign(signed.header, signed, dice);
            }
            let next = first.saturating_add(blocks.len() as u64);
            blocks.extend(lead(tip, dice).into_iter().skip_while(|it| it.0.header.number != next));
            blocks.truncate(*count as usize);
            Response::Blocks(blocks)
        }
        (_, own, Some((tip, _))) if own.is_refusal() => {
            replica.answer(&at_root(request, tip.header.root), *encoding)
        }
        (_, own, _) => own,
    }
}

/// The empty blocks after `tip`.
fn lead(tip: &SignedHeader, dice: &mut Dice) -> Vec<(SignedHeader, Bytes)> {
    let block = Block::default().encode();
    let mut header = tip.header;
    let next = |_| {
        header = Header {
            number: header.number + 1,
            parent: header.hash(),
            timestamp_ms: header.timestamp_ms + 1,
            block_hash: keccak256(&block),
            ..header
        };
        (resign(header, tip, dice), block.clone())
    };
    (0..LEAD).map(next).collect()
}

/// Signs as well as can be done without the validators. `real` has their signatures of another
/// header.
fn resign(header: Header, real: &SignedHeader, dice: &mut Dice) -> SignedHeader {
    let quorum = real.signatures.len();
    let signatures = match dice.random_range(0..5) {
        0 => Vec::new(),
        1 => (0..quorum).map(|_| dice.random::<[u8; 65]>().into()).collect(),
        2 => {
            let own = (0..quorum).filter_map(|_| SecretKey::from_secret_bytes(dice.random()).ok());
            SignedHeader::sign(header, &own.collect::<Vec<_>>()).signatures
        }
        3 => real.signatures.iter().take(1).cycle().take(quorum).copied().collect(),
        _ => real.signatures.clone(),
    };
    SignedHeader { header, signatures }
}
