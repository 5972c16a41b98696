//! A node that starts under another network file than the one that its root was trusted under.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{
    Block, Epoch, Header, Network, SecretKey, SignedHeader, TrustedHeader, ValidatorHistory,
    address_of,
};
use larkspur_store::NextBlock;
use larkspur_sync::{Reputation, RollForward};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Gossip};

use crate::blocks::{in_small_heal, left_behind, submit, submit_real};
use crate::chain::Chain;
use crate::floor::{date, meet_peer_at};
use crate::joiner::{Joiner, options};
use crate::losses::{log_files, lose_saved_block, lose_the_end_of_the_log};
use crate::lost_blocks::blocks_sent;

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
fn a_restart_file_gives_up_no_block_that_was_made_after_the_restart_and_accuses_nobody() {
    for (is_renewed, shown) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let (mut joiner, mut chain) = left_behind();
        let mut rehearsal = restarted_at(&chain, 0);
        date(&mut chain, &[500; 4]);
        joiner.unix_ms = 1_000;
        submit_real(&mut joiner, &chain, 1).unwrap();
        if is_renewed {
            rehearsal.epoch = Some(Epoch { timestamp_ms: 1_000, ..rehearsal.epoch() });
        }
        start_under(&mut joiner, &rehearsal);
        joiner.connect_quietly(5);
        let mut head = chain.headers[0].clone();
        for _ in 0..shown {
            head = sign(&rehearsal, rehearsal.child(&head, 1_000, chain.headers[4].root, &[]));
        }
        hear(&mut joiner, &chain, &head);
        chain.window = 4..=4;
        joiner.run_for(&chain, Duration::from_secs(20), |_| true);
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
        assert_eq!(joiner.engine.report().unlinked_anchor, Some(chain.headers[1].block_ref()));
        assert!(!joiner.is_halted() && joiner.engine.chain().equivocations().count() == 0);

        joiner.give_up(&chain.headers[1]);
        joiner.connect_quietly(5);
        hear(&mut joiner, &chain, &head);
        joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&head));
    }
}

/// Has a node confirm two blocks with these dates, and meet the chain of a restart at time 100 from block 0.
/// Returns whether it keeps its blocks.
fn keeps_its_blocks_under_a_restart(times_ms: [u64; 2]) -> bool {
    let (mut joiner, mut chain) = left_behind();
    let validators = vec![address_of(&new_key())];
    let rehearsal = chain.network.clone().restarted(&chain.headers[0], validators, 100);
    date(&mut chain, &times_ms);
    joiner.unix_ms = 1_000;
    (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    start_under(&mut joiner, &rehearsal);
    joiner.connect_quietly(5);
    let first = rehearsal.child(&chain.headers[0], 1_000, chain.headers[4].root, &[]);
    let first = sign(&rehearsal, first);
    hear(&mut joiner, &chain, &first);
    chain.window = 4..=4;
    let is_settled =
        |it: &Joiner| it.synced_at().is_some() || it.engine.report().unlinked_anchor.is_some();
    joiner.run(&chain, |_| true, is_settled);
    let head = joiner.store().head().unwrap();
    assert!(head == first || head == chain.headers[2]);
    head != first
}

#[test]
fn a_block_that_is_dated_too_early_does_not_let_a_restart_file_give_up_the_later_dated_ones_below_it()
 {
    assert!(keeps_its_blocks_under_a_restart([500, 50]));
}

#[test]
#[should_panic = "the blocks are given up"]
fn known_issue_a_restart_file_gives_up_no_later_blocks_even_if_all_are_dated_before_it() {
    assert!(keeps_its_blocks_under_a_restart([40, 50]), "the blocks are given up");
}

#[test]
fn the_blocks_of_an_earlier_restart_from_the_same_block_count_for_nothing() {
    let (mut joiner, mut chain) = left_behind();
    let rehearsal = restarted_at(&chain, 0);
    start_under(&mut joiner, &rehearsal);
    let mut last = chain.headers[0].clone();
    for number in 1..=2 {
        let (root, block) = (chain.headers[number].root, &chain.blocks[number]);
        last = sign(&rehearsal, rehearsal.child(&last, 0, root, block));
        submit(&mut joiner, &chain, last.clone()).unwrap();
    }

    joiner.unix_ms = 1_000;
    let validators = rehearsal.validators.clone();
    let network = chain.network.clone().restarted(&chain.headers[0], validators, joiner.unix_ms);
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    start_under(&mut joiner, &network);
    joiner.connect_quietly(5);
    // Its maker's clock is behind that of the file's.
    let first = sign(&network, network.child(&chain.headers[0], 500, chain.headers[4].root, &[]));
    hear(&mut joiner, &chain, &first);
    chain.window = 4..=4;
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&first));

    joiner.gossip(5, &Gossip::Headers(vec![last.signed().clone()]));
    joiner.turn(&chain, |_| true);
    assert_eq!((joiner.engine.head(), joiner.synced_at()), (Some(&first), Some(first.clone())));
    assert!(!joiner.has_judged(Reputation::Liar));
}

#[test]
fn a_root_that_only_another_files_validators_signed_is_neither_read_nor_announced_and_is_kept_until_given_up()
 {
    for number in [1, 3] {
        let (mut joiner, mut chain) = left_behind();
        (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
        let network = Network { validators: vec![address_of(&new_key())], ..chain.network.clone() };
        start_under(&mut joiner, &network);
        joiner.connect_quietly(5);
        let real = sign(&network, Header { number, ..*chain.headers[4] });
        hear(&mut joiner, &chain, &real);
        chain.window = 4..=4;
        joiner.run_for(&chain, Duration::from_secs(20), |_| true);
        assert_eq!(
            (joiner.store().head().as_ref(), joiner.synced_at()),
            (Some(&chain.headers[3]), None)
        );
        assert!(joiner.announced.iter().all(|(_, header)| *header == *real));
        joiner.give_up(&chain.headers[3]);
        joiner.connect_quietly(5);
        hear(&mut joiner, &chain, &real);
        joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&real));
        assert_eq!(joiner.engine.chain().equivocations().count(), 0);
        assert!(joiner.announced.iter().all(|(_, header)| *header == *real));
        assert_eq!(joiner.store().lost_base(), None);
        assert!(!joiner.has_judged(Reputation::Liar));
    }
}

#[test]
fn a_download_goes_on_to_a_restarted_chain_that_stands_still_below_the_blocks_that_it_applied() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::new(&chain, Encoding::Packed);
    joiner.run(&chain, |_| true, |joiner| joiner.stored(Tree::Accounts) > 0);
    let network = restarted_at(&chain, 0);
    let first = sign(&network, network.child(&chain.headers[0], 0, chain.head().root, &[]));
    [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
    joiner.unix_ms = 1_000;
    joiner.config.network = Arc::new(network);
    joiner.config.roll_forward = RollForward::Always;
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        store.roll_forward(&[Block::default()], NextBlock { number: 9, epoch: 0 }).unwrap();
        store
    });
    joiner.connect_quietly(5);
    hear(&mut joiner, &chain, &first);
    chain.window = 0..=0;
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&first));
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

#[test]
fn a_network_can_be_restarted_from_a_node_that_was_killed_before_it_declared_a_peers_block() {
    let (mut joiner, mut chain) = left_behind();
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        let block = Block::decode(&chain.blocks[1]).unwrap();
        store.roll_forward(&[block], Default::default()).unwrap();
        store
    });
    let network = restarted_at(&chain, 0);
    start_under(&mut joiner, &network);
    joiner.run_for(&chain, Duration::from_secs(1), |_| false);
    chain.blocks[1] = Block::default().encode();
    let last = &chain.headers[0];
    let first = sign(&network, network.child(last, 0, last.root, &chain.blocks[1]));
    assert_eq!(submit(&mut joiner, &chain, first.clone()), Ok(()));
    assert_eq!(joiner.synced_at(), Some(first));
}

#[test]
fn an_older_file_of_the_same_chain_costs_no_confirmed_block_beside_a_peer_that_is_behind() {
    let (mut joiner, mut chain) = left_behind();
    let older = Network { trust_period: Some(Duration::from_secs(1_000)), ..chain.network.clone() };
    let first_key = SecretKey::from_secret_bytes([1; 32]).unwrap();
    let heirs = vec![address_of(&new_key())];
    let handover = SignedHeader::unsigned(*chain.headers[1], heirs).signed_by(&[first_key]);
    let handover = older.trust(handover).unwrap();
    let mut history = ValidatorHistory::new(Arc::new(older.clone()));
    history.record(&handover, 0, Duration::ZERO);
    let newer = history.current_network();
    start_under(&mut joiner, &older);
    submit(&mut joiner, &chain, handover.clone()).unwrap();

    // As a node that has joined under the newer file, it has never had that handover.
    lose_saved_block(&joiner, &handover);
    start_under(&mut joiner, &newer);
    let second = sign(&newer, handover.child(0, chain.headers[2].root, &chain.blocks[2]));
    submit(&mut joiner, &chain, second.clone()).unwrap();
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    start_under(&mut joiner, &older);
    meet_peer_at(&mut joiner, &mut chain, 0);
    assert_eq!((joiner.store().head().as_ref(), joiner.synced_at()), (Some(&second), None));

    joiner.gossip(5, &Gossip::Headers(vec![handover.signed().clone(), second.signed().clone()]));
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.synced_at(), Some(second));
}

#[test]
fn a_file_from_just_before_a_handover_costs_a_node_whose_clock_is_slow_no_confirmed_block() {
    let (mut joiner, mut chain) = left_behind();
    let older = Network { trust_period: Some(Duration::from_secs(1_000)), ..chain.network.clone() };
    start_under(&mut joiner, &older);
    joiner.unix_ms = 100_000;
    chain.headers[1] = chain.sign(Header { timestamp_ms: 104_000, ..*chain.headers[1] });
    submit_real(&mut joiner, &chain, 1).unwrap();
    let handover = chain.headers[1].child(105_000, chain.headers[2].root, &chain.blocks[2]);
    let first_key = SecretKey::from_secret_bytes([1; 32]).unwrap();
    let handover =
        SignedHeader::unsigned(handover, vec![address_of(&new_key())]).signed_by(&[first_key]);
    let third = handover.header.child(106_000, chain.headers[3].root, &chain.blocks[3]);
    for signed in [handover.clone(), SignedHeader::sign(third, &[new_key()])] {
        let header = joiner.engine.chain().validators().verify(signed, joiner.unix_ms).unwrap();
        submit(&mut joiner, &chain, header).unwrap();
    }

    // A node with a right clock wrote it at block 1.
    let epoch = Some(Epoch { timestamp_ms: 104_000, ..Epoch::default() });
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    start_under(&mut joiner, &Network { epoch, ..older });
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(joiner.synced_at().map(|head| *head), Some(third));
}

#[test]
fn a_rehearsal_that_goes_on_after_the_real_restart_counts_for_nothing() {
    let (mut joiner, mut chain) = left_behind();
    let rehearsal = restarted_at(&chain, 0);
    start_under(&mut joiner, &rehearsal);
    joiner.unix_ms = 2_000;
    let mut last = chain.headers[0].clone();
    for number in 1..=2 {
        let (root, block) = (chain.headers[number].root, &chain.blocks[number]);
        last = sign(&rehearsal, rehearsal.child(&last, 2_000, root, block));
        submit(&mut joiner, &chain, last.clone()).unwrap();
    }

    let network = chain.network.clone().restarted(&chain.headers[0], rehearsal.validators, 1_000);
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    start_under(&mut joiner, &network);
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![last.signed().clone()]));
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.synced_at(), None);

    let first = sign(&network, network.child(&chain.headers[0], 2_000, chain.headers[4].root, &[]));
    hear(&mut joiner, &chain, &first);
    // Its blocks were made after the real file was, so only the operator gives them up.
    assert_eq!(joiner.engine.report().unlinked_anchor, Some(last.block_ref()));
    joiner.give_up(&last);
    joiner.connect_quietly(5);
    hear(&mut joiner, &chain, &first);
    chain.window = 4..=4;
    joiner.run(&chain, |_| true, |joiner| joiner.synced_at().as_ref() == Some(&first));
    assert!(!joiner.has_judged(Reputation::Liar));
}

#[test]
fn a_restarted_network_goes_on_though_its_validators_clocks_are_behind_its_files() {
    let (mut joiner, chain) = left_behind();
    let validators = vec![address_of(&new_key())];
    let network = chain.network.clone().restarted(&chain.headers[0], validators, 3_000);
    joiner.unix_ms = 3_000;
    start_under(&mut joiner, &network);
    let first = network.child(&chain.headers[0], 1_000, chain.headers[1].root, &chain.blocks[1]);
    let second = first.child(2_000, chain.headers[2].root, &chain.blocks[2]);
    for header in [first, second] {
        assert_eq!(submit(&mut joiner, &chain, sign(&network, header)), Ok(()));
    }
}

#[test]
fn the_first_block_of_a_restart_is_saved_though_later_numbers_were_confirmed_and_lost_before() {
    let (mut joiner, chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    lose_the_end_of_the_log(&mut joiner, &kept);
    let network = restarted_at(&chain, 0);
    start_under(&mut joiner, &network);
    let header = network.child(&chain.headers[0], 0, chain.headers[1].root, &chain.blocks[1]);
    let first = sign(&network, header);
    assert_eq!(submit(&mut joiner, &chain, first.clone()), Ok(()));
    assert_eq!(joiner.store().submitted().unwrap().unwrap().header, first);
}

#[test]
fn damage_that_brings_back_a_longer_chain_which_was_given_up_leaves_the_floor_and_the_blocks() {
    let (mut joiner, chain) = left_behind();
    (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    restart_the_network_and_lose_the_new_chain(joiner, chain);
}

#[test]
fn so_does_damage_that_brings_back_one_with_more_handovers_and_later_dates() {
    let (mut joiner, chain) = left_behind();
    let trust_period = Some(Duration::from_secs(1_000));
    start_under(&mut joiner, &Network { trust_period, ..chain.network.clone() });
    let key = |number: usize| SecretKey::from_secret_bytes([number as u8; 32]).unwrap();
    let mut last = chain.headers[0].clone();
    for number in 1..=4 {
        let header = last.child(number as u64, chain.headers[number].root, &chain.blocks[number]);
        let heirs = vec![address_of(&key(number + 1))];
        let signed = SignedHeader::unsigned(header, heirs).signed_by(&[key(number)]);
        last = joiner.engine.chain().validators().verify(signed, joiner.unix_ms).unwrap();
        submit(&mut joiner, &chain, last.clone()).unwrap();
    }
    joiner.validators = Some(joiner.engine.chain().validators().to_record());
    restart_the_network_and_lose_the_new_chain(joiner, chain);
}

fn restart_the_network_and_lose_the_new_chain(mut joiner: Joiner, mut chain: Chain) {
    let (given_up, kept) = (joiner.store().base(), log_files(&joiner.disk));
    let restart_ms = given_up.as_ref().unwrap().timestamp_ms;
    let validators = vec![address_of(&new_key())];
    let network = chain.network.clone().restarted(&chain.headers[0], validators, restart_ms);
    chain.headers.pop();
    for number in 1..=3 {
        let (root, block) = (chain.headers[number].root, &chain.blocks[number]);
        let header = network.child(&chain.headers[number - 1], 0, root, block);
        chain.headers[number] = sign(&network, header);
    }
    start_under(&mut joiner, &network);
    let mut synced_beside = |joiner: &mut Joiner, number| {
        meet_peer_at(joiner, &mut chain, number);
        let synced = joiner.synced_at().map(|header| header.number);
        joiner.disconnect(5);
        synced
    };
    assert_eq!(synced_beside(&mut joiner, 1), Some(1));
    assert_eq!(synced_beside(&mut joiner, 2), Some(2));

    lose_the_end_of_the_log(&mut joiner, &kept);
    for _ in 0..2 {
        assert_eq!(synced_beside(&mut joiner, 1), None);
        assert_eq!(joiner.store().base(), given_up);
        joiner.crash();
    }
    assert_eq!(synced_beside(&mut joiner, 2), Some(2));

    submit_real(&mut joiner, &chain, 3).unwrap();
    chain.blocks[4] = Block::default().encode();
    let last = chain.head().child(0, chain.head().root, &chain.blocks[4]);
    submit(&mut joiner, &chain, sign(&network, last)).unwrap();
    lose_the_end_of_the_log(&mut joiner, &kept);
    meet_peer_at(&mut joiner, &mut chain, 2);
    assert_eq!(joiner.synced_at(), None);
    assert_eq!(blocks_sent(&joiner, 3), chain.blocks[3..]);
}
