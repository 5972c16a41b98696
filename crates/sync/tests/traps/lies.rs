//! One value of an otherwise true answer is altered.
//!
//! Healing would put a wrong leaf right in the end, so a join that merely finishes shows nothing.
//! These tests look at the store after every turn, and at who is blamed.

use alloy_primitives::Bytes;
use larkspur_chain::Block;
use larkspur_sync::{Event, Reputation};
use larkspur_trie::{Account, Leaves, Tree, encode_branch};
use larkspur_wire::{Encoding, Gossip, Request, Response};

use crate::chain::{Chain, GIANT, SMALL, leaves};
use crate::joiner::{ENCODINGS, Exchange, Joiner};

/// Changes the last of `leaves` to another well-formed value, and says whether there was one.
fn alter_last(leaves: &mut Leaves, alter: impl Fn(&[u8]) -> Vec<u8>) -> bool {
    let last = leaves.keys().last().copied();
    let value = |key, value: &[u8]| if Some(key) == last { alter(value) } else { value.to_vec() };
    *leaves = leaves.iter().map(|(key, old)| (*key, value(*key, old))).collect();
    last.is_some()
}

fn alter_slot(slots: &mut Leaves) -> bool {
    alter_last(slots, |value| [value, &[1]].concat())
}

/// Joins, and lets `spoil` alter one answer. Only its sender may be blamed, and no leaf that is not
/// the chain's may ever be stored.
fn assert_caught(spoil: impl Fn(&mut Response) -> bool) {
    let (chain, mut lies) = (Chain::new(), 0);
    for encoding in ENCODINGS {
        let (mut joiner, mut liar) = (Joiner::new(&chain, encoding), None);
        let is_complete_and_true = |joiner: &Joiner| {
            for tree in [Tree::Accounts, Tree::Storage(SMALL), Tree::Storage(GIANT)] {
                let real = leaves(&chain.view(0), tree);
                let stored = leaves(&joiner.store().reader().working(), tree);
                let mut rest = real.iter();
                assert!(stored.iter().all(|leaf| rest.any(|real| real == leaf)), "{tree:?}");
            }
            joiner.store().head().is_some()
        };
        joiner.run(
            &chain,
            |exchange| {
                liar = liar.or_else(|| spoil(&mut exchange.response).then_some(exchange.peer));
                true
            },
            is_complete_and_true,
        );
        let accused = joiner.judged.iter().filter(|(_, judged)| *judged == Reputation::Liar);
        assert!(accused.map(|(peer, _)| *peer).eq(liar), "{:?}", joiner.judged);
        lies += usize::from(liar.is_some());
    }
    assert!(lies > 0, "no answer of that kind was asked for");
}

#[test]
fn an_altered_account_is_never_stored() {
    assert_caught(|response| {
        let Response::AccountRange { accounts, .. } = response else { return false };
        alter_last(accounts, |slim| {
            let account = Account::from_slim(slim).unwrap();
            Account { nonce: account.nonce + 1, ..account }.slim()
        })
    });
}

#[test]
fn an_altered_slot_that_comes_with_its_account_is_never_stored() {
    assert_caught(|response| {
        let Response::AccountRange { slots, .. } = response else { return false };
        alter_slot(slots)
    });
}

#[test]
fn an_altered_slot_of_a_whole_tree_or_of_a_range_is_never_stored() {
    // One whole tree, several whole trees, and part of a tree are each verified in their own way.
    for (whole, several) in [(true, false), (true, true), (false, false)] {
        assert_caught(|response| {
            let Response::StorageRanges { slots, counts, proof } = response else { return false };
            (proof.is_empty(), counts.len() > 1) == (whole, several) && alter_slot(slots)
        });
    }
}

#[test]
fn a_made_up_node_in_a_true_proof_is_a_lie_however_small() {
    let pad = |proof: &mut Vec<Bytes>| {
        if proof.is_empty() {
            return false;
        }
        let mut childless = Vec::new();
        encode_branch(&[None; 16], &mut childless);
        proof.push(childless.into());
        true
    };
    assert_caught(|response| {
        let Response::AccountRange { proof, .. } = response else { return false };
        pad(proof)
    });
    assert_caught(|response| {
        let Response::StorageRanges { proof, .. } = response else { return false };
        pad(proof)
    });
}

#[test]
fn altered_code_is_a_lie() {
    assert_caught(|response| {
        let Response::ByteCodes(codes) = response else { return false };
        codes.last_mut().map(|code| *code = Bytes::from([code, &[0][..]].concat())).is_some()
    });
}

#[test]
fn an_altered_block_under_its_real_header_is_a_lie() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    chain.change(|state| state.get_mut(&SMALL).unwrap().nonce += 1);
    let (header, real) = (chain.head().signed().clone(), &chain.blocks[1]);
    let mut block = Block::decode(real).unwrap();
    block.accounts[0].state.as_mut().unwrap().nonce += 1;
    assert_eq!(block.encode().len(), real.len(), "the size alone would give it away");

    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![header.clone()]));
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=1), state_bytes: None });
    let lie = |exchange: &mut Exchange| {
        exchange.response = Response::Blocks(vec![(header.clone(), block.encode())]);
        matches!(exchange.request, Request::GetBlocks { .. })
    };
    joiner.run(&chain, lie, |joiner| joiner.judged.contains(&(5, Reputation::Liar)));
    assert_eq!(joiner.store().root(), chain.headers[0].root);
}

/// Whether peer 7 is called a liar if it alters `lies` answers with storage, and has gone before the last is verified.
fn is_blamed_after_hanging_up(connect: fn(&mut Joiner, u64), lies: usize) -> bool {
    let chain = Chain::new();
    let mut joiner = Joiner::with(&chain, 0, |_| {});
    connect(&mut joiner, 7);
    joiner.handle(Event::Header(chain.head().clone()));
    let mut told = 0;
    let keep_back_last_lie = |exchange: &mut Exchange| {
        let Response::StorageRanges { slots, .. } = &mut exchange.response else { return true };
        if told == lies || !alter_slot(slots) {
            return true;
        }
        told += 1;
        told < lies
    };
    joiner.run(&chain, keep_back_last_lie, |joiner| !joiner.withheld.is_empty());
    assert!(!joiner.has_judged(Reputation::Liar));
    joiner.deliver_withheld();
    joiner.disconnect(7);
    joiner.turn(&chain, |_| true);
    assert_eq!(joiner.engine.report().lies > 0, joiner.has_judged(Reputation::Liar));
    joiner.has_judged(Reputation::Liar)
}

#[test]
fn false_storage_is_a_lie_though_its_sender_has_hung_up() {
    assert!(is_blamed_after_hanging_up(Joiner::connect, 1));
}

#[test]
fn a_snap_peer_that_hangs_up_is_excused_as_often_as_one_that_stays() {
    assert!(!is_blamed_after_hanging_up(Joiner::connect_snap, 3));
    assert!(is_blamed_after_hanging_up(Joiner::connect_snap, 4));
}
