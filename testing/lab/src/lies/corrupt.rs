//! The `corrupt` peer: one small change to a true answer, mostly one that leaves it well formed.

use alloy_primitives::{B256, Bytes, U256};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Kind};
use larkspur_wire::Response;
use rand::Rng;
use rand::seq::{IndexedMutRandom, IteratorRandom};

use super::draft::{Draft, place};
use super::{Deed, Dice};

/// Alters a value, key, proof node, trie node, diff, code, block or handover, if the answer has any.
pub(super) fn alter(mut response: Response, dice: &mut Dice) -> Option<(Deed, Response)> {
    let deed = match &mut response {
        Response::ByteCodes(codes) => flip_any(codes, dice).map(|()| "altered codes")?,
        Response::TrieNodes(nodes) => flip_any(nodes, dice).map(|()| "altered trie nodes")?,
        Response::TrieDiffs(diffs) => flip_any(diffs, dice).map(|()| "altered diffs")?,
        Response::Blocks(blocks) => {
            flip(&mut blocks.choose_mut(dice)?.1, dice);
            "altered blocks"
        }
        Response::Handovers(handovers) => {
            handovers.choose_mut(dice)?.next_validators.choose_mut(dice)?[0] ^= 1;
            "altered handovers"
        }
        Response::AccountRange { .. } | Response::StorageRanges { .. } => {
            let mut draft = Draft::of(&response)?;
            let deed = alter_range(&mut draft, dice)?;
            return Some((deed, draft.finish()));
        }
    };
    Some((deed, response))
}

fn alter_range(draft: &mut Draft, dice: &mut Dice) -> Option<Deed> {
    let no_leaves = draft.trees.iter().all(Vec::is_empty);
    if no_leaves || (!draft.proof.is_empty() && dice.random_ratio(1, 4)) {
        return flip_any(&mut draft.proof, dice).map(|()| "altered proof nodes");
    }
    let (kind, leaves) = draft.any_list(dice)?;
    let at = place(leaves.len(), dice);
    let leaf = &mut leaves[at];
    if dice.random_ratio(1, 3) {
        // A change at the end of a key mostly keeps the order.
        leaf.key[place(32, dice)] ^= 1 << dice.random_range(0..8);
        return Some("altered keys");
    }
    match (kind, dice.random_range(0..8)) {
        (Kind::Account, _) => leaf.value = alter_account(&leaf.value, dice)?,
        (Kind::Slot, 0) => leaf.value.clear(),
        (Kind::Slot, 1) => leaf.value.insert(0, 0),
        (Kind::Slot, _) => *leaf.value.last_mut()? ^= 1 << dice.random_range(0..8),
    }
    Some("altered values")
}

fn alter_account(slim: &[u8], dice: &mut Dice) -> Option<Vec<u8>> {
    let mut account = Account::from_slim(slim).ok()?;
    // An account that loses its storage or code would leave no debt behind.
    let swap = |hash: &mut B256, empty| {
        *hash = if *hash == empty { B256::repeat_byte(0x66) } else { empty };
    };
    match dice.random_range(0..4) {
        0 => account.nonce ^= 1,
        1 => account.balance ^= U256::ONE,
        2 => swap(&mut account.storage_root, EMPTY_ROOT),
        _ => swap(&mut account.code_hash, EMPTY_CODE),
    }
    Some(account.slim())
}

fn flip_any(blobs: &mut [Bytes], dice: &mut Dice) -> Option<()> {
    blobs.iter_mut().filter(|blob| !blob.is_empty()).choose(dice).map(|blob| flip(blob, dice))
}

/// Flips one bit of bytes that are not empty.
pub(super) fn flip(blob: &mut Bytes, dice: &mut Dice) {
    let mut bytes = blob.to_vec();
    bytes[dice.random_range(0..blob.len())] ^= 1 << dice.random_range(0..8);
    *blob = bytes.into();
}
