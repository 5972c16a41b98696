//! Healing by lark/1's diffs: what it saves, and who is blamed when one does not verify.

use std::cell::Cell;
use std::collections::BTreeSet;

use alloy_primitives::B256;
use larkspur_sync::{PeerId, Reputation};
use larkspur_trie::{Diff, Entry, Kind, Path, Tree};
use larkspur_wire::{Encoding, Request, Response};

use crate::chain::{Chain, Contents, GIANT, LONG_VALUE, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner};

/// A chain of 3,000 accounts, and a node that is complete at its head.
fn synced(encoding: Encoding) -> (Chain, Joiner) {
    let more = (1000..3558).map(|number| (hashed(number), Contents::default()));
    let chain = Chain::with(|state| state.extend(more));
    let joiner = Joiner::synced(&chain, encoding);
    (chain, joiner)
}

#[test]
fn diffs_take_under_a_third_of_the_bytes_of_trie_nodes() {
    let [nodes, diffs] = ENCODINGS.map(|encoding| {
        let (mut chain, mut joiner) = synced(encoding);
        chain.change_every(100);
        joiner.finish(&chain);
        let sent = joiner.answered.iter().map(|it| it.request.encode(it.id, it.encoding));
        joiner.received() + sent.map(|raw| raw.payload.len()).sum::<usize>()
    });
    assert!(diffs * 3 < nodes, "{diffs} and {nodes}");
}

#[test]
fn fingerprints_that_collide_cost_a_second_request_and_nobody_is_blamed() {
    let (mut chain, mut joiner) = synced(Encoding::Packed);
    chain.change_every(1);
    joiner.finish(&chain);
    let is_second = |it: &Exchange| matches!(it.request, Request::GetTrieNodes { .. });
    assert!(joiner.answered.iter().any(is_second), "none of 3,000 fingerprints collided");
}

#[test]
fn a_peer_that_hides_a_change_is_named_by_the_nodes_that_another_peer_sends() {
    let (mut chain, mut joiner) = synced(Encoding::Packed);
    chain.change_every(100);
    let mut liar = None;
    joiner.finish_with(&chain, |exchange| {
        let first = exchange.nodes_asked().first().copied();
        if let (Response::TrieDiffs(diffs), Some((tree, path)), None) =
            (&mut exchange.response, first, liar)
        {
            let mut diff = Diff::decode(tree.kind(), path, &diffs[0]).unwrap();
            diff.0.iter_mut().find(|(_, entry)| *entry != Entry::Same).unwrap().1 = Entry::Same;
            diffs[0] = diff.encode(tree.kind(), path).into();
            liar = Some(exchange.peer);
            return true;
        }
        liar != Some(exchange.peer)
    });
    assert_eq!(liars(&joiner), [liar.unwrap()]);
}

fn liars(joiner: &Joiner) -> Vec<PeerId> {
    let named = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
    named.map(|(peer, _)| *peer).collect()
}

/// Describes each slot of 31 bytes as an extension to depth 64, whose "hash" is the slot's encoded
/// value. Only one flag tells those two nodes apart. Returns whether there was such a slot.
fn pass_off_slots_as_hashes(exchange: &mut Exchange) -> bool {
    let (places, mut found) = (exchange.nodes_asked(), false);
    let Response::TrieDiffs(diffs) = &mut exchange.response else { return false };
    for (encoded, (tree, path)) in diffs.iter_mut().zip(places) {
        let mut diff = Diff::decode(tree.kind(), path, encoded).unwrap();
        for (at, entry) in &mut diff.0 {
            if let Entry::Leaves(leaves) = entry
                && let [key] = *leaves.keys()
                && tree.kind() == Kind::Slot
                && leaves.value(0).len() == 31
            {
                let hash = B256::from_slice(&[&[0x80 + 31], leaves.value(0)].concat());
                (*at, *entry, found) = (Path::new(&key, 64), Entry::Hash(hash), true);
            }
        }
        *encoded = diff.encode(tree.kind(), path).into();
    }
    found
}

#[test]
fn a_slot_that_is_passed_off_as_a_hash_neither_frames_honest_peers_nor_stops_the_heal() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    joiner.disconnect(1);
    chain.change_slots(GIANT, |slots| {
        slots.extend((5_000..5_008).map(|at| (hashed(at), LONG_VALUE)))
    });
    let lied = Cell::new(false);
    let lie = |exchange: &mut Exchange| {
        lied.set(lied.get() | pass_off_slots_as_hashes(exchange));
        true
    };
    joiner.run(&chain, lie, |_| lied.get());
    (1..=8).for_each(|peer| joiner.connect(peer));
    joiner.finish_with(&chain, |exchange| exchange.peer != 0);
    assert_eq!(BTreeSet::from_iter(liars(&joiner)), [0].into());
}

/// To the joiner, a node that it is wrong about looks like this: every peer's answer for it fails.
#[test]
fn when_unrelated_peers_all_contradict_one_node_the_heal_starts_again_from_the_root() {
    let (mut chain, mut joiner) = synced(Encoding::Packed);
    (2..8).for_each(|peer| joiner.connect(peer));
    chain.change(|state| state.get_mut(&hashed(1000)).unwrap().nonce += 1);
    let (mut contradicted, mut restarted) = (false, false);
    joiner.finish_with(&chain, |exchange| {
        if exchange.nodes_asked() == [(Tree::Accounts, Path::ROOT)] {
            restarted |= contradicted;
        } else if let (Response::TrieDiffs(diffs), false) = (&mut exchange.response, restarted) {
            diffs.fill(Default::default());
            contradicted = true;
        }
        true
    });
    assert!(restarted);
    assert!(BTreeSet::from_iter(liars(&joiner)).len() <= 2, "{:?}", joiner.judged);
}
