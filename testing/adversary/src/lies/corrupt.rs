//! The `corrupt` peer: one small change to a true answer, mostly one that leaves it well formed.

use alloy_primitives::{B256, Bytes, U256};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Kind};
use larkspur_wire::{Chunks, Response};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IteratorRandom};

use super::draft::{Draft, place};
use super::{Misbehaviour, SeededRng};

/// Alters a value, key, proof node, trie node, diff, code, block, chunk, header or handover, if the answer has any.
pub(super) fn alter(
    mut response: Response,
    rng: &mut SeededRng,
) -> Option<(Misbehaviour, Response)> {
    let misbehaviour = match &mut response {
        Response::ByteCodes(codes) => flip_any(codes, rng).map(|()| "altered codes")?,
        Response::TrieNodes(nodes) => flip_any(nodes, rng).map(|()| "altered trie nodes")?,
        Response::TrieDiffs(diffs) => flip_any(diffs, rng).map(|()| "altered diffs")?,
        Response::AccessLists(lists) => flip_any(lists, rng).map(|()| "altered blocks")?,
        Response::Blocks(blocks) => {
            let (_, block) = blocks.choose_mut(rng).filter(|(_, block)| !block.is_empty())?;
            flip(block, rng);
            "altered blocks"
        }
        Response::Chunks(Chunks { list: Some(list), .. }) if rng.random() => {
            list.hashes.choose_mut(rng)?[0] ^= 1;
            "altered lists of chunks"
        }
        Response::Chunks(Chunks { chunks, .. }) => {
            flip_any(chunks, rng).map(|()| "altered chunks")?
        }
        Response::Ancestors(headers) => {
            let header = headers.choose_mut(rng)?;
            header.root[rng.random_range(0..32)] ^= 1;
            "altered headers"
        }
        Response::Tip(..) => return None,
        Response::Handovers(handovers) => {
            handovers.choose_mut(rng)?.next_validators.choose_mut(rng)?[0] ^= 1;
            "altered handovers"
        }
        Response::AccountRange { .. } | Response::StorageRanges { .. } => {
            let mut draft = Draft::of(&response)?;
            let misbehaviour = alter_range(&mut draft, rng)?;
            return Some((misbehaviour, draft.finish()));
        }
    };
    Some((misbehaviour, response))
}

fn alter_range(draft: &mut Draft, rng: &mut SeededRng) -> Option<Misbehaviour> {
    let no_leaves = draft.trees.iter().all(Vec::is_empty);
    if no_leaves || (!draft.proof.is_empty() && rng.random_ratio(1, 4)) {
        return flip_any(&mut draft.proof, rng).map(|()| "altered proof nodes");
    }
    let (kind, leaves) = draft.any_list(rng)?;
    let at = place(leaves.len(), rng);
    let leaf = &mut leaves[at];
    if rng.random_ratio(1, 3) {
        // A change at the end of a key mostly keeps the order.
        leaf.key[place(32, rng)] ^= 1 << rng.random_range(0..8);
        return Some("altered keys");
    }
    match (kind, rng.random_range(0..8)) {
        (Kind::Account, _) => leaf.value = alter_account(&leaf.value, rng)?,
        (Kind::Slot, 0) => leaf.value.clear(),
        (Kind::Slot, 1) => leaf.value.insert(0, 0),
        (Kind::Slot, _) => *leaf.value.last_mut()? ^= 1 << rng.random_range(0..8),
    }
    Some("altered values")
}

fn alter_account(slim: &[u8], rng: &mut SeededRng) -> Option<Vec<u8>> {
    let mut account = Account::from_slim(slim).ok()?;
    // An account that loses its storage or code would leave no debt behind.
    let swap = |hash: &mut B256, empty| {
        *hash = if *hash == empty { B256::repeat_byte(0x66) } else { empty };
    };
    match rng.random_range(0..4) {
        0 => account.nonce ^= 1,
        1 => account.balance ^= U256::ONE,
        2 => swap(&mut account.storage_root, EMPTY_ROOT),
        _ => swap(&mut account.code_hash, EMPTY_CODE),
    }
    Some(account.slim())
}

fn flip_any(blobs: &mut [Bytes], rng: &mut SeededRng) -> Option<()> {
    blobs.iter_mut().filter(|blob| !blob.is_empty()).choose(rng).map(|blob| flip(blob, rng))
}

/// Flips one bit of bytes that are not empty.
pub(super) fn flip(blob: &mut Bytes, rng: &mut SeededRng) {
    let mut bytes = blob.to_vec();
    bytes[rng.random_range(0..blob.len())] ^= 1 << rng.random_range(0..8);
    *blob = bytes.into();
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Header, SignedHeader};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_header_that_comes_without_its_block_has_nothing_to_alter() {
        let header = SignedHeader {
            header: Header::default(),
            signatures: Vec::new(),
            next_validators: Vec::new(),
        };
        let response = Response::Blocks(vec![(header, Bytes::new())]);
        assert!(alter(response, &mut SeededRng::seed_from_u64(0)).is_none());
    }
}
