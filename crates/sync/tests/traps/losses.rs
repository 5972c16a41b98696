//! A node whose store has lost records, or the end of its log.

use std::path::{Path, PathBuf};

use larkspur_chain::Header;
use larkspur_simfs::{Holds, SimFs, StoreFile, Survives};
use larkspur_store::Submitted;
use larkspur_sync::Rejection;
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Request};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::blocks::{follow, left_behind, submit_real};
use crate::chain::{Chain, GIANT, SMALL};
use crate::floor::meet_peer_at;
use crate::joiner::{Exchange, Joiner, options};

pub(crate) fn log_files(disk: &SimFs) -> Vec<PathBuf> {
    let is_log = |path: &PathBuf| path.extension() == Some("log".as_ref());
    disk.files().into_iter().filter(is_log).collect()
}

pub(crate) fn lose_the_block_log(disk: &SimFs) {
    disk.block_log_files().iter().for_each(|path| disk.replace(path, None));
}

pub(crate) fn repair_after(joiner: &mut Joiner, harm: impl FnOnce(&SimFs)) {
    joiner.restart(|disk| {
        harm(disk);
        disk.repair_store(options()).unwrap();
        disk.open_store(options()).unwrap()
    });
}

/// Rots the saved block of `header`, and no other record of that header.
pub(crate) fn lose_saved_block(joiner: &Joiner, header: &Header) {
    let mut blocks = joiner.store().saved_blocks(..).unwrap().into_iter();
    let saved = alloy_rlp::encode(blocks.find(|it| it.signed.header == *header).unwrap());
    for path in joiner.disk.files() {
        if let Some(at) = joiner.disk.read(&path).windows(saved.len()).position(|it| it == saved) {
            joiner.disk.flip_bit(&path, at);
        }
    }
}

/// Rots the pages that have the upper half of the giant's slots.
pub(crate) fn rot_half_of_the_giant(disk: &SimFs) {
    for path in log_files(disk) {
        for record in StoreFile::read(disk, &path).records {
            if let Holds::Leaves(Tree::Storage(GIANT), under) = record.holds()
                && under.first_key()[0] >= 0x80
            {
                disk.flip_bit(&path, record.at.end - 1);
            }
        }
    }
}

#[test]
fn a_new_block_does_not_make_a_node_drop_the_ranges_that_it_is_fetching_after_damage() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    repair_after(&mut joiner, rot_half_of_the_giant);
    joiner.run(&chain, |it| !it.is_storage_of(GIANT), |joiner| !joiner.withheld.is_empty());
    let on_its_way = joiner.withheld.remove(0);
    joiner.connect(2);

    chain.change_slots(SMALL, |slots| *slots.values_mut().next().unwrap() += 1);
    (chain.window, chain.offers_blocks) = (0..=1, true);
    let is_block = |it: &Exchange| matches!(it.request, Request::GetBlocks { .. });
    joiner.disk_stalled = true;
    joiner.run(&chain, |it| is_block(it), |joiner| joiner.answered.iter().any(is_block));
    let before = joiner.stored(Tree::Storage(GIANT));
    joiner.deliver(on_its_way);
    joiner.turn(&chain, |_| false);
    joiner.disk_stalled = false;
    joiner.turn(&chain, |_| false);
    assert!(joiner.stored(Tree::Storage(GIANT)) > before, "the reply was dropped");
    joiner.deliver_withheld();
    joiner.finish(&chain);
}

/// Removes `mark`, and all files of the log but those `kept`.
pub(crate) fn lose_the_end_of_the_log(joiner: &mut Joiner, kept: &[PathBuf]) {
    repair_after(joiner, |disk| {
        let lost = log_files(disk).into_iter().filter(|path| !kept.contains(path));
        lost.for_each(|path| disk.replace(&path, None));
        disk.replace(Path::new("/state/mark"), None);
    });
}

/// After the loss of `mark` and of all files of the log but those `kept`, it knows that it has confirmed blocks,
/// which was the last `confirmed` one of its chain, and that it has been at block `highest`.
fn assert_does_not_go_back(
    joiner: &mut Joiner,
    chain: &mut Chain,
    kept: &[PathBuf],
    (confirmed, highest): (Option<u64>, u64),
) {
    (0..2).for_each(|peer| joiner.disconnect(peer));
    lose_the_end_of_the_log(joiner, kept);
    assert_eq!(joiner.store().lost_base().map(|lost| lost.number), Some(highest));
    assert_eq!(joiner.store().submitted().unwrap().map(|it| it.header.number), confirmed);
    assert!(joiner.store().has_confirmed());
    meet_peer_at(joiner, chain, 0);
    assert!(joiner.synced_at().is_none_or(|synced| synced.number >= highest));
}

#[test]
fn a_block_that_was_confirmed_when_the_node_had_passed_it_is_not_forgotten_with_the_end_of_the_log()
{
    for is_healing in [false, true] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        joiner.crash();
        let kept = log_files(&joiner.disk);
        chain.change_every(11);
        follow(&mut joiner, &chain, 1);
        chain.change_every(12);
        joiner.finish(&chain);
        if is_healing {
            chain.change_every(2);
            joiner.run(&chain, |_| true, |joiner| joiner.store().is_healing_over_base());
        }
        assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
        assert_does_not_go_back(&mut joiner, &mut chain, &kept, (Some(1), 2));
    }
}

#[test]
fn a_block_that_was_confirmed_on_a_disk_with_no_room_for_it_is_not_forgotten_with_the_end_of_the_log()
 {
    let (mut joiner, mut chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.restart(|disk| {
        lose_the_block_log(disk);
        disk.open_store(options()).unwrap()
    });
    let room = chain.blocks[1].len() as u64;
    joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + room));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    joiner.disk.set_capacity(None);
    assert_does_not_go_back(&mut joiner, &mut chain, &kept, (Some(1), 1));
}

#[test]
fn the_last_of_several_lost_blocks_is_not_forgotten_when_the_first_is_submitted_again() {
    let (mut joiner, mut chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    (1..=2).for_each(|number| lose_saved_block(&joiner, &chain.headers[number]));
    assert_does_not_go_back(&mut joiner, &mut chain, &kept, (Some(3), 3));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    assert_eq!(joiner.store().lost_base().map(|it| it.number), Some(3));

    joiner.disconnect(5);
    joiner.crash();
    meet_peer_at(&mut joiner, &mut chain, 1);
    assert_eq!(joiner.synced_at(), None);
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[3]));
}

/// A node that has confirmed the blocks up to `confirmed`, has had a block 2, and has been told to leave that for another.
/// With it come the files of the log from before block 1.
fn past_a_loser(confirmed: usize) -> (Joiner, Chain, Vec<PathBuf>) {
    let (mut joiner, mut chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (1..=confirmed).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let winner = chain.sign(Header { timestamp_ms: 100_000, ..*chain.headers[2] });
    for (unix_ms, header) in [(0, chain.headers[2].clone()), (100_000, winner)] {
        if header != chain.headers[2] {
            joiner.give_up(&chain.headers[2]);
        }
        (joiner.unix_ms, chain.headers[2]) = (unix_ms, header);
        meet_peer_at(&mut joiner, &mut chain, 2);
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[2]));
        joiner.disconnect(5);
    }
    (joiner, chain, kept)
}

#[test]
fn a_confirmed_block_is_not_forgotten_when_a_later_one_loses_to_another_of_its_number() {
    let (mut joiner, mut chain, kept) = past_a_loser(1);
    // The floor is the winner, which descends from the confirmed block.
    assert_does_not_go_back(&mut joiner, &mut chain, &kept, (None, 2));
}

#[test]
fn a_confirmed_number_is_not_forgotten_when_its_block_loses_to_another() {
    let (mut joiner, mut chain, kept) = past_a_loser(2);
    assert_does_not_go_back(&mut joiner, &mut chain, &kept, (None, 2));
}

#[test]
fn a_winner_that_was_healed_to_is_not_confirmed_after_a_restart_and_the_next_block_is_saved() {
    let (mut joiner, mut chain, _) = past_a_loser(2);
    joiner.crash();
    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::Passed(2)));
    chain.headers[3] = chain.sign(Header {
        parent: chain.headers[2].hash(),
        timestamp_ms: 100_001,
        ..*chain.headers[3]
    });
    assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
    assert_eq!(joiner.store().submitted().unwrap().unwrap().block, chain.blocks[3]);
}

#[test]
fn a_crash_at_any_call_while_a_confirmed_block_loses_leaves_a_record_of_its_number() {
    let (mut joiner, mut chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let loser = chain.headers[2].clone();
    let winner = chain.sign(Header { timestamp_ms: 100_000, ..*loser });
    (joiner.unix_ms, chain.headers[2]) = (100_000, winner.clone());
    joiner.give_up(&loser);
    let (_, disks) = joiner.disk.clone().record(|| meet_peer_at(&mut joiner, &mut chain, 2));
    joiner.disconnect(5);

    let mut was_between = false;
    for (call, disk) in disks.iter().enumerate() {
        for survives in [Survives::None, Survives::All] {
            joiner.disk = disk.copy();
            joiner.disk.cut_power(survives, &mut StdRng::seed_from_u64(0));
            joiner.crash();
            let base = joiner.store().base().unwrap();
            let floor = joiner.store().lost_base().unwrap_or(base.clone());
            let confirmed = joiner.store().submitted().unwrap().map(|it| it.header);
            assert!(joiner.store().has_confirmed(), "at call {call}");
            assert!(floor == winner || (floor == loser && base == loser), "at call {call}");
            assert_eq!(confirmed, (floor == loser).then(|| loser.clone()), "at call {call}");
            if floor == loser || base == winner {
                continue;
            }
            was_between = true;
            let between = joiner.disk.copy();
            joiner.turn(&chain, |_| true);
            assert_eq!(joiner.store().head().as_ref(), Some(&winner), "it has that state already");
            assert_eq!(joiner.synced_at(), None);
            meet_peer_at(&mut joiner, &mut chain, 2);
            assert_eq!(joiner.synced_at().as_ref(), Some(&winner));
            assert_eq!(joiner.store().lost_base(), None);
            joiner.disconnect(5);

            joiner.disk = between;
            assert_does_not_go_back(&mut joiner, &mut chain, &kept, (None, 2));
            joiner.disconnect(5);
        }
    }
    assert!(was_between);
}

#[test]
fn a_full_disk_keeps_the_record_of_a_loser_until_there_is_room_for_the_winner() {
    let (mut joiner, chain) = left_behind();
    (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let winner = chain.sign(Header { timestamp_ms: 100_000, ..*chain.headers[2] });
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        let (declared, disks) = disk.record(|| store.declare(winner.clone()));
        for disk in disks {
            disk.set_capacity(None);
            disk.cut_power(Survives::All, &mut StdRng::seed_from_u64(0));
            let store = disk.open_store(options()).unwrap();
            let has_loser =
                store.submitted().unwrap().is_some_and(|it| it.header == chain.headers[2]);
            assert!(
                store.has_confirmed() && (has_loser || store.lost_base().as_ref() == Some(&winner))
            );
        }
        assert!(matches!(declared, Err(larkspur_store::Error::Full)), "{declared:?}");
        disk.set_capacity(None);
        drop(store);
        let mut store = disk.open_store(options()).unwrap();
        store.declare(winner.clone()).unwrap();
        assert!(store.has_confirmed() && store.submitted().unwrap().is_none());
        assert_eq!((store.base().as_ref(), store.lost_base()), (Some(&winner), None));
        store
    });
}

#[test]
fn a_saved_winner_keeps_its_block_when_the_store_leaves_the_loser_again() {
    let (mut joiner, chain) = left_behind();
    (1..=2).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    let header = chain.sign(Header { timestamp_ms: 100_000, ..*chain.headers[2] });
    let winner = Submitted { header, block: chain.blocks[2].clone() };
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        store.save_submitted(&winner).unwrap();
        store.declare(winner.header.clone()).unwrap();
        store
    });
    assert_eq!(joiner.store().blocks_up_to(&winner.header, 1).unwrap()[0].block, winner.block);
}

#[test]
fn confirmed_blocks_that_are_applied_again_after_damage_are_still_confirmed() {
    let (mut joiner, chain) = left_behind();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    lose_the_end_of_the_log(&mut joiner, &kept);
    joiner.run(&chain, |_| false, |joiner| joiner.store().head().as_ref() == Some(chain.head()));
    for number in 1..=4 {
        assert_eq!(submit_real(&mut joiner, &chain, number), Ok(()));
    }
}
