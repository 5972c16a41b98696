//! A node that starts under another network file than the one that its root was trusted under.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{Block, Header, Network, SecretKey, SignedHeader, TrustedHeader, address_of};
use larkspur_sync::Reputation;
use larkspur_wire::Gossip;

use crate::blocks::{in_small_heal, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::joiner::Joiner;

fn new_key() -> SecretKey {
    SecretKey::from_secret_bytes([2; 32]).unwrap()
}

fn start_under(joiner: &mut Joiner, network: &Network) {
    joiner.config.network = Arc::new(network.clone());
    joiner.announced.clear();
    joiner.crash();
}

fn restarted_at(chain: &Chain, number: usize) -> Network {
    chain.network.clone().restarted(&chain.headers[number], vec![address_of(&new_key())], 0)
}

fn sign(network: &Network, header: Header) -> TrustedHeader {
    network.trust(SignedHeader::sign(header, &[new_key()])).unwrap()
}

/// Has a peer announce `header`, and serve nothing for a while.
fn hear(joiner: &mut Joiner, chain: &Chain, header: &TrustedHeader) {
    joiner.gossip(5, &Gossip::Headers(vec![header.signed().clone()]));
    let roots = Some(header.number..=header.number);
    joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
    joiner.run_for(chain, Duration::from_secs(1), |_| false);
    assert_eq!(joiner.synced_at(), None);
}

#[test]
fn a_block_that_a_restart_gave_up_is_never_read_however_far_the_new_chain_has_come() {
    let (mut joiner, mut chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    let network = restarted_at(&chain, 0);
    start_under(&mut joiner, &network);
    joiner.connect_quietly(5);
    let first = sign(&network, network.child(&chain.headers[0], 0, chain.headers[3].root, &[]));
    let second = sign(&network, first.child(0, chain.headers[4].root, &[]));
    hear(&mut joiner, &chain, &first);
    hear(&mut joiner, &chain, &second);
    chain.window = 4..=4;
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&second));
}

#[test]
fn a_root_that_only_another_files_validators_signed_is_neither_read_nor_announced_nor_a_floor() {
    for number in [1, 3] {
        let (mut joiner, mut chain) = left_behind();
        (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
        let network = Network { validators: vec![address_of(&new_key())], ..chain.network.clone() };
        start_under(&mut joiner, &network);
        joiner.connect_quietly(5);
        let real = sign(&network, Header { number, ..*chain.headers[4] });
        hear(&mut joiner, &chain, &real);
        chain.window = 4..=4;
        joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&real));
        assert_eq!(joiner.engine.chain().equivocations().count(), 0);
        assert!(joiner.announced.iter().all(|(_, header)| *header == *real));
        assert_eq!(joiner.store().lost_block(), Ok(None));
        assert!(!joiner.has_judged(Reputation::Liar));
    }
}

#[test]
fn a_network_can_be_restarted_from_a_node_that_was_stopped_in_a_heal() {
    let (mut joiner, mut chain) = in_small_heal();
    let network = restarted_at(&chain, 0);
    start_under(&mut joiner, &network);
    chain.blocks[1] = Block::default().encode();
    let last = &chain.headers[0];
    let first = sign(&network, network.child(last, 0, last.root, &chain.blocks[1]));
    assert_eq!(submit(&mut joiner, &chain, first.clone()), Ok(()));
    assert_eq!(joiner.synced_at(), Some(first));
}
