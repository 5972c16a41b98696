//! What a node does for itself and for its peers after an outage.

use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::Header;
use larkspur_simfs::{StoreFile, Survives};
use larkspur_store::SavedBlock;
use larkspur_sync::{Action, Event, Now, Submission};
use larkspur_wire::{Encoding, Gossip, Request, Response};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::blocks::{half_healed, submit_real};
use crate::chain::Chain;
use crate::joiner::Joiner;

/// Adds so many `blocks`, a root interval apart, and returns the time of the last.
fn extend(chain: &mut Chain, blocks: u64) -> u64 {
    for _ in 0..blocks {
        chain.unix_ms += chain.network.root_interval.as_millis() as u64;
        chain.change_every(100);
    }
    chain.window = 0..=chain.head().number;
    chain.unix_ms
}

/// A node that has applied so many `blocks` from its peers.
fn follower(blocks: u64) -> (Chain, Joiner) {
    let mut chain = Chain::new();
    chain.offers_blocks = true;
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    for _ in 0..blocks {
        joiner.unix_ms = extend(&mut chain, 1);
        joiner.finish(&chain);
    }
    (chain, joiner)
}

/// Restarts it, and checks that it then sends exactly the blocks with these `numbers`.
fn assert_keeps(joiner: &mut Joiner, chain: &Chain, numbers: RangeInclusive<u64>) {
    joiner.crash();
    joiner.turn(chain, |_| false);
    for number in 0..=chain.head().number {
        let request = Request::GetBlocks { first: number, count: 1, bytes: u64::MAX };
        let Some(Response::Blocks(sent)) = joiner.engine.chain().answer(&request) else { panic!() };
        let expected = numbers.contains(&number).then(|| &chain.blocks[number as usize]);
        assert_eq!(sent.first().map(|(_, block)| block), expected, "block {number}");
    }
}

#[test]
fn after_a_power_cut_a_node_still_has_the_blocks_that_it_applied() {
    let (chain, mut joiner) = follower(11);
    assert_keeps(&mut joiner, &chain, 1..=11);
}

#[test]
fn after_a_power_cut_a_validators_node_still_has_more_than_its_newest_block() {
    let (mut chain, mut joiner) = follower(0);
    for number in 1..=3 {
        joiner.unix_ms = extend(&mut chain, 1);
        submit_real(&mut joiner, &chain, number).unwrap();
    }
    assert_keeps(&mut joiner, &chain, 1..=3);
}

#[test]
fn after_a_power_cut_a_node_still_has_the_blocks_that_it_replayed_over_a_heal() {
    let (mut joiner, mut chain) = half_healed(2).unwrap();
    (chain.offers_blocks, chain.window) = (true, 0..=4);
    joiner.connect(0);
    joiner.finish_with(&chain, |it| matches!(it.request, Request::GetBlocks { .. }));
    assert_keeps(&mut joiner, &chain, 1..=4);
}

#[test]
fn a_kept_block_that_does_not_lead_to_the_nodes_root_is_not_passed_on() {
    let (chain, mut joiner) = follower(5);
    let signed = chain.sign(Header { timestamp_ms: 1, ..*chain.headers[3] }).signed().clone();
    joiner.store().save_applied(&[SavedBlock { signed, block: chain.blocks[3].clone() }]).unwrap();
    assert_keeps(&mut joiner, &chain, 4..=5);
}

/// A node that has applied a block, from a peer or a validator, and the chain so many `blocks` after another of that number.
/// It has halted, and its operator has given that block up.
fn on_a_loser(is_submitted: bool, blocks: u64) -> (Chain, Joiner) {
    let (mut chain, mut joiner) = follower(2);
    joiner.unix_ms = extend(&mut chain, 1);
    let loser = chain.sign(Header { timestamp_ms: joiner.unix_ms - 1, ..**chain.head() });
    let winner = std::mem::replace(&mut chain.headers[3], loser.clone());
    if is_submitted {
        submit_real(&mut joiner, &chain, 3).unwrap();
    } else {
        joiner.finish(&chain);
    }
    chain.headers[3] = winner;
    joiner.unix_ms = extend(&mut chain, blocks);
    joiner.run(&chain, |_| true, Joiner::is_halted);
    joiner.give_up(&loser);
    (chain, joiner)
}

#[test]
fn a_kept_block_that_has_lost_to_another_of_its_number_is_not_passed_on() {
    let (chain, mut joiner) = on_a_loser(false, 12);
    joiner.crash();
    assert_sends_no_wrong_block(&mut joiner, &chain);
}

#[test]
fn a_running_node_passes_on_no_block_that_has_lost_to_another_of_its_number() {
    let (chain, mut joiner) = on_a_loser(false, 12);
    assert_sends_no_wrong_block(&mut joiner, &chain);
    assert_sends_no_wrong_block(&mut joiner, &chain);
}

#[test]
fn a_confirmed_block_that_has_lost_to_another_of_its_number_is_not_passed_on() {
    let (chain, mut joiner) = on_a_loser(true, 12);
    assert_sends_no_wrong_block(&mut joiner, &chain);
    assert_sends_no_wrong_block(&mut joiner, &chain);
    joiner.crash();
    assert_sends_no_wrong_block(&mut joiner, &chain);
}

/// Asserts that all blocks that it sends are the chain's, and that it goes on. Returns how many those are.
fn assert_sends_no_wrong_block(joiner: &mut Joiner, chain: &Chain) -> usize {
    joiner.turn(chain, |_| false);
    let mut count = 0;
    for number in 0..=chain.head().number {
        let request = Request::GetBlocks { first: number, count: 1, bytes: u64::MAX };
        let Some(Response::Blocks(sent)) = joiner.engine.chain().answer(&request) else { panic!() };
        let real = (chain.headers[number as usize].signed(), &chain.blocks[number as usize]);
        assert!(sent.iter().all(|(signed, block)| (signed, block) == real), "block {number}");
        count += sent.len();
    }
    joiner.finish(chain);
    count
}

#[test]
fn no_power_cut_while_a_block_is_kept_has_a_wrong_one_sent() {
    let (mut chain, mut joiner) = follower(9);
    joiner.unix_ms = extend(&mut chain, 1);
    let (_, moments) = joiner.disk.clone().record(|| joiner.finish(&chain));
    let rng = &mut StdRng::seed_from_u64(0);
    for moment in &moments {
        let options = joiner.options.clone();
        joiner.restart(|disk| {
            disk.restore(moment);
            disk.cut_power(Survives::Some, rng);
            disk.open_store(options).unwrap()
        });
        assert_sends_no_wrong_block(&mut joiner, &chain);
    }
}

#[test]
fn no_damage_to_a_kept_block_has_a_wrong_one_sent_or_costs_the_later_ones() {
    let (chain, mut joiner) = follower(5);
    let (sound, path) = (joiner.disk.copy(), &joiner.disk.block_log_files()[0]);
    let saved = alloy_rlp::encode(&joiner.store().saved_blocks(3..=3).unwrap()[0]);
    let mut records = StoreFile::sound_records(&sound, path).into_iter();
    let record = records.find(|it| it.payload.ends_with(&saved)).unwrap().at;
    let size = record.len();
    let mut torn = sound.read(path);
    torn[record.start + size / 2..record.end].fill(0);
    for at in (0..size).step_by(13).chain([size, size + 1]) {
        let options = joiner.options.clone();
        joiner.restart(|disk| {
            disk.restore(&sound);
            match at.checked_sub(size) {
                None => disk.flip_bit(path, record.start + at),
                Some(0) => disk.replace(path, Some(torn.clone())),
                Some(_) => disk.make_unreadable(path, record.clone()),
            }
            disk.open_store(options).unwrap()
        });
        assert!(assert_sends_no_wrong_block(&mut joiner, &chain) >= 2, "byte {at}");
    }
}

#[test]
fn the_blocks_that_a_node_has_kept_do_not_make_it_synced_before_it_holds_what_it_hears_of() {
    let (mut chain, mut joiner) = follower(5);
    joiner.unix_ms = extend(&mut chain, 1);
    (0..2).for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.run_for(&chain, Duration::from_secs(3), |_| false);
    assert_eq!(joiner.synced_at(), None);
    joiner.connect(0);
    joiner.run_for(&chain, Duration::from_secs(3), |_| false);
    assert_eq!(joiner.synced_at(), None);
}

/// A follower that has caught up on 29 blocks, all of which came before it could write one.
fn after_missing_blocks(is_restarted: bool) -> Joiner {
    let (mut chain, mut joiner) = follower(1);
    joiner.unix_ms = extend(&mut chain, 29);
    (0..2).for_each(|peer| joiner.disconnect(peer));
    if is_restarted {
        joiner.crash();
    }
    joiner.turn(&chain, |_| true);
    (0..2).for_each(|peer| joiner.connect(peer));
    joiner.disk_stalled = true;
    joiner.run_for(&chain, Duration::from_secs(3), |_| true);
    joiner.disk_stalled = false;
    joiner.finish(&chain);
    joiner
}

#[test]
fn stale_roots_that_are_skipped_after_an_absence_count_as_given_up_for_that_reason() {
    let reader = after_missing_blocks(true).store().reader();
    let held = reader.held();
    let skipped = (held[0].number..=30).count() - held.len();
    assert!(skipped > 1);
    assert_eq!((reader.roots_given_up(), reader.roots_skipped_after_absence()), (skipped, skipped));
}

#[test]
fn a_restarted_node_applies_stale_blocks_together_and_one_that_was_only_paused_holds_every_root() {
    for is_restarted in [true, false] {
        let joiner = after_missing_blocks(is_restarted);
        let oldest_fresh = 30 - u64::from(joiner.config.fresh_intervals);
        let oldest = if is_restarted { oldest_fresh } else { 0 };
        assert_eq!(joiner.store().reader().held_numbers(), Some(oldest..=30));
    }
}

/// Whether a node that has been getting blocks slowly then offers several at once to peers that lack them.
fn offers_freely_after_slow_blocks(disk_stalled: bool) -> bool {
    const BEHIND: RangeInclusive<u64> = 5..=8;
    let (mut chain, mut joiner) = follower(1);
    joiner.disk_stalled = disk_stalled;
    joiner.disconnect(1);
    joiner.unix_ms = extend(&mut chain, 6);
    for _ in 0..4 {
        joiner.run_for(&chain, Duration::from_secs(2), |_| false);
        std::mem::take(&mut joiner.withheld).into_iter().for_each(|late| joiner.deliver(late));
    }
    joiner.sent = Some(Vec::new());
    for peer in BEHIND {
        joiner.connect_quietly(peer);
        let (roots, blocks) = (Some(0..=1), Some(1..=1));
        joiner.gossip(peer, &Gossip::Holding { roots, blocks, state_bytes: None });
    }
    joiner.turn(&chain, |_| false);
    BEHIND.into_iter().all(|peer| {
        joiner.sent.iter().flatten().any(|(to, raw)| match Gossip::decode(raw) {
            Ok(Gossip::Holding { blocks: Some(blocks), .. }) => *to == peer && blocks.contains(&6),
            _ => false,
        })
    })
}

#[test]
fn a_node_offers_all_its_blocks_however_slowly_they_came_or_are_applied() {
    assert!(offers_freely_after_slow_blocks(false));
    assert!(offers_freely_after_slow_blocks(true));
}

#[test]
fn a_lone_node_is_ready_in_the_step_in_which_it_confirms_its_last_block_again() {
    let (mut chain, mut joiner) = follower(0);
    joiner.unix_ms = extend(&mut chain, 1);
    submit_real(&mut joiner, &chain, 1).unwrap();
    for peer in joiner.engine.report().peers {
        joiner.disconnect(peer.id);
    }
    joiner.crash();
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.synced_at(), None);

    let (again, answer) = Submission::new(chain.head().clone(), chain.blocks[1].clone()).unwrap();
    let now = Now { monotonic: joiner.now, unix_ms: joiner.unix_ms };
    let actions = joiner.engine.step(now, [Event::Submitted(again)]);
    assert_eq!(answer.try_recv(), Ok(Ok(())));
    assert!(actions.iter().any(|action| matches!(action, Action::Ready(_))));
}
