//! The `forger`: a chain that is sound in everything but its signatures.
//!
//! Its blocks are the real ones with a theft added, so each applies to the real state before it as
//! well as to the forged one, and gives the root that its header names. On top come empty blocks,
//! so that its head is always newer than the real one.
//!
//! Where the validators change, it also forges handovers to keys of its own, which then sign its
//! newest header in due form. For that it has stolen just under a third of the keys of every set.

use alloy_primitives::{Address, Bytes, U256, keccak256};
use larkspur_chain::{
    AccountChange, AccountState, Block, ChunkList, Header, SecretKey, SignedHeader, address_of,
};
use larkspur_trie::EMPTY_CODE;
use larkspur_wire::{Gossip, Request, Response};
use rand::Rng;

use super::{Asked, Replica, SeededRng, at_root};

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
pub(super) fn announce(replica: &Replica, rng: &mut SeededRng) -> Vec<Gossip> {
    let Some((tip, _)) = replica.recent().last() else { return Vec::new() };
    let mut headers = vec![resign(tip.header, tip, replica, rng)];
    headers.extend(lead(tip, replica, rng).into_iter().map(|(header, _)| header));
    // The first bad header may end the reading, so each gets its turn at the front.
    headers.drain(..rng.random_range(0..=LEAD));
    vec![replica.boast(tip.header.number + LEAD as u64), Gossip::Headers(headers)]
}

/// Its blocks, or its state whichever root was asked for.
pub(super) fn answer(asked: &Asked, replica: &Replica, rng: &mut SeededRng) -> Response {
    let Asked { request, encoding, .. } = asked;
    let own = replica.answer(request, *encoding);
    match (request, own, replica.recent().last()) {
        (Request::GetBlocks { first, count, .. }, Response::Blocks(mut blocks), Some((tip, _))) => {
            for (signed, _) in &mut blocks {
                *signed = resign(signed.header, signed, replica, rng);
            }
            let next = first.saturating_add(blocks.len() as u64);
            blocks.extend(
                lead(tip, replica, rng).into_iter().skip_while(|it| it.0.header.number != next),
            );
            blocks.truncate(*count as usize);
            Response::Blocks(blocks)
        }
        (&Request::GetHandovers { first, .. }, Response::Handovers(mut real), Some((tip, _))) => {
            // Real handovers lead up to the forged one, so that the reply begins well.
            let at = rng.random_range(0..=real.len());
            let last = real.drain(at..).next().unwrap_or_else(|| tip.clone());
            let header = Header { epoch: first.saturating_add(at as u64), ..last.header };
            real.push(usurp(header, &last, replica, rng));
            Response::Handovers(real)
        }
        // A chain of its own, in which every header names the one before.
        (Request::GetAncestors { .. }, Response::Ancestors(mut headers), _) => {
            let mut parent = None;
            for header in &mut headers {
                header.root = keccak256(THIEF);
                header.parent = parent.unwrap_or(header.parent);
                parent = Some(header.hash());
            }
            Response::Ancestors(headers)
        }
        (Request::GetChunks { wanted, bytes }, own, _) => {
            let mut recent = replica.recent().map(|(signed, block)| (&signed.header, block));
            let Some((header, block)) = recent.find(|it| it.0.number == wanted.number) else {
                return own;
            };
            let keys = replica.validators().stolen(header.epoch);
            wanted.answer_from(*bytes, block, || Some(ChunkList::sign(header, block, &keys)))
        }
        (_, own, Some((tip, _))) if own.is_refusal() => {
            let root = tip.header.root;
            replica.answer(&replica.renamed(&at_root(request, root), &root), *encoding)
        }
        (_, own, _) => own,
    }
}

/// The empty blocks after `tip`.
fn lead(tip: &SignedHeader, replica: &Replica, rng: &mut SeededRng) -> Vec<(SignedHeader, Bytes)> {
    let block = Block::default().encode();
    let child = |parent: &Header| parent.child(parent.timestamp_ms + 1, parent.root, &block);
    let first = child(&tip.header);
    let headers: [_; LEAD] = if replica.validators().change() && rng.random() {
        let handover = usurp(first, tip, replica, rng);
        let next = SignedHeader::sign(child(&handover.header), &[own_key()]);
        [handover, next]
    } else {
        [first, child(&first)].map(|header| resign(header, tip, replica, rng))
    };
    headers.map(|header| (header, block.clone())).into()
}

/// The one validator that the forgers would like to have.
fn own_key() -> SecretKey {
    SecretKey::from_secret_bytes([0x66; 32]).expect("it is in range")
}

/// Makes `header` a handover to the forgers.
fn usurp(
    header: Header,
    real: &SignedHeader,
    replica: &Replica,
    rng: &mut SeededRng,
) -> SignedHeader {
    let handover = SignedHeader::unsigned(header, vec![address_of(&own_key())]);
    SignedHeader { signatures: resign(handover.header, real, replica, rng).signatures, ..handover }
}

/// Signs as well as can be done without enough of the validators. `real` has their signatures of
/// another header.
fn resign(
    header: Header,
    real: &SignedHeader,
    replica: &Replica,
    rng: &mut SeededRng,
) -> SignedHeader {
    let quorum = real.signatures.len();
    let stolen = || replica.validators().stolen(header.epoch).into_iter();
    let sign = |keys: Vec<_>| SignedHeader::sign(header, &keys).signatures;
    let signatures = match rng.random_range(0..5) {
        0 => sign(stolen().collect()),
        1 => (0..quorum).map(|_| rng.random::<[u8; 65]>().into()).collect(),
        2 => {
            let own = (0..quorum).filter_map(|_| SecretKey::from_secret_bytes(rng.random()).ok());
            sign(stolen().chain(own).take(quorum).collect())
        }
        3 => {
            let once = sign(stolen().collect());
            let once = if once.is_empty() { &real.signatures[..1] } else { &once };
            once.iter().cycle().take(quorum).copied().collect()
        }
        _ => real.signatures.clone(),
    };
    let next_validators =
        if header.is_handover() { real.next_validators.clone() } else { Vec::new() };
    SignedHeader { header, signatures, next_validators }
}
