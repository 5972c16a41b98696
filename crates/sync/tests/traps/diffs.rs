//! Healing by lark/1's diffs: what it saves, and who is blamed when one does not verify.

use larkspur_sync::Reputation;
use larkspur_trie::{Diff, Entry};
use larkspur_wire::{Encoding, Request, Response};

use crate::chain::{Chain, Contents, hashed};
use crate::joiner::{ENCODINGS, Exchange, Joiner};

/// A chain of 3,000 accounts, and a node that is whole at its head.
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
    let named = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
    assert_eq!(Vec::from_iter(named.map(|(peer, _)| *peer)), [liar.unwrap()]);
}
