//! What a node answers when a peer asks where its chain ends.

use larkspur_wire::Encoding;

use super::*;

fn tip(joiner: &Joiner) -> Tip {
    tip_for_block(joiner, 2)
}

fn tip_for_block(joiner: &Joiner, number: u64) -> Tip {
    match joiner.engine.chain().answer(&Request::GetTip { number, bytes: 0 }) {
        Some(Response::Tip(tip, ..)) => tip,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_node_names_the_highest_block_that_it_knows_of_even_if_it_has_only_the_header() {
    let (mut joiner, chain) = back_at_block_1(0);
    assert_eq!(tip(&joiner), Tip::At(chain.headers[1].block_ref()));
    assert_eq!(
        submit(&mut joiner, &chain, chain.headers[3].clone()),
        Err(Rejection::MissingParent(1))
    );
    assert_eq!(tip(&joiner), Tip::At(chain.headers[2].block_ref()));
    hear_of(&mut joiner, &chain, chain.head());
    assert_eq!(tip(&joiner), Tip::At(chain.head().block_ref()));
}

#[test]
fn a_node_names_the_block_that_it_is_about_to_confirm() {
    let (mut joiner, chain) = back_at_block_1(1);
    let (submission, _answer) =
        Submission::new(chain.headers[2].clone(), chain.blocks[2].clone()).unwrap();
    joiner.handle(Event::Submitted(submission));
    joiner.turn(&chain, |_| false);
    assert_eq!(tip(&joiner), Tip::At(chain.headers[2].block_ref()));
    joiner.run_for(&chain, A_WHILE, |_| false);
    assert_eq!(tip(&joiner), Tip::At(chain.headers[1].block_ref()));
}

#[test]
fn a_node_names_no_block_while_a_witness_shows_a_higher_header_that_it_cannot_verify() {
    let (mut joiner, chain) = back_at_block_1(1);
    let own = Tip::At(chain.headers[1].block_ref());
    for (peer, expected) in [(6, own), (5, Tip::Unknown)] {
        show_unverifiable_header(&mut joiner, &chain, peer);
        assert_eq!(tip(&joiner), expected);
    }
    joiner.disconnect(5);
    joiner.turn(&chain, |_| false);
    assert_eq!(tip(&joiner), own);
}

#[test]
fn a_halted_node_names_no_block_and_neither_does_one_whose_store_has_not_been_open() {
    let (mut joiner, chain) = halted();
    assert_eq!(tip(&joiner), Tip::Unknown);
    joiner.engine = Engine::new(joiner.config.clone());
    joiner.turn(&chain, |_| false);
    assert_eq!(tip(&joiner), Tip::Unknown);
}

#[test]
fn a_joiner_says_that_it_is_empty_until_it_hears_of_a_header_and_names_no_block_until_it_has_joined()
 {
    let mut chain = Chain::new();
    chain.change_every(2);
    let mut joiner = Joiner::new(&chain, Encoding::Snap);
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.turn(&chain, |_| false);
    assert_eq!(tip(&joiner), Tip::Empty(chain.network.genesis_hash()));
    joiner.connect(0);
    joiner.turn(&chain, |_| false);
    assert_eq!(tip(&joiner), Tip::Unknown);
    joiner.finish(&chain);
    assert_eq!(tip(&joiner), Tip::At(chain.head().block_ref()));
}

#[test]
fn a_node_with_a_restart_file_names_that_file_whether_it_is_before_at_or_past_the_chosen_block() {
    for chosen in 0..=2 {
        let (mut joiner, chain) = back_at_block_1(1);
        let network = restart_from(&mut joiner, &chain, chosen);
        assert_eq!(tip(&joiner), Tip::Restarted(network.epoch().handover), "{chosen}");
    }
}

#[test]
fn a_node_names_a_header_from_the_future_to_a_peer_that_asks_about_its_child_if_it_knows_of_no_higher_one()
 {
    for is_named in [false, true] {
        let (mut joiner, chain) = back_at_block_1(is_named.into());
        joiner.unix_ms = 0;
        joiner.connect_quietly(5);
        let mut parent = chain.headers[1].hash();
        for number in [2, 3] {
            let header = Header { timestamp_ms: 3_600_000, parent, ..*chain.headers[number] };
            let early = chain.sign(header);
            parent = early.hash();
            let roots = Some(0..=early.number);
            joiner.gossip(5, &Gossip::Headers(vec![early.signed().clone()]));
            joiner.gossip(5, &Gossip::Holding { roots, blocks: None, state_bytes: None });
            joiner.turn(&chain, |_| false);
            assert_eq!(tip_for_block(&joiner, early.number + 1), Tip::At(early.block_ref()));
            // Only a witness that has followed the header keeps the validators from replacing it.
            let usual = if is_named { Tip::Unknown } else { Tip::At(chain.headers[1].block_ref()) };
            assert_eq!(tip_for_block(&joiner, early.number), usual);
        }
    }
}
