//! A node whose store has lost records, or the end of its log.

use std::path::{Path, PathBuf};

use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Request};

use crate::blocks::{left_behind, submit_real};
use crate::chain::{Chain, GIANT, SMALL};
use crate::floor::meet_peer_at;
use crate::joiner::{Exchange, Joiner, options};

pub(crate) fn log_files(disk: &SimFs) -> Vec<PathBuf> {
    let is_log = |path: &PathBuf| path.extension() == Some("log".as_ref());
    disk.files().into_iter().filter(is_log).collect()
}

fn repair_after(joiner: &mut Joiner, harm: impl FnOnce(&SimFs)) {
    joiner.restart(|disk| {
        harm(disk);
        disk.repair_store(options()).unwrap();
        disk.open_store(options()).unwrap()
    });
}

/// Rots the pages that have the upper half of the giant's slots.
fn rot_half_of_the_giant(disk: &SimFs) {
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

/// After the loss of `mark` and of all files of the log but those `kept`, it knows of block `confirmed`.
fn assert_does_not_go_back(
    joiner: &mut Joiner,
    chain: &mut Chain,
    kept: &[PathBuf],
    confirmed: u64,
) {
    (0..2).for_each(|peer| joiner.disconnect(peer));
    lose_the_end_of_the_log(joiner, kept);
    assert_eq!(joiner.store().lost_block(), Ok(Some(confirmed)));
    meet_peer_at(joiner, chain, 0);
    assert!(joiner.synced_at().is_none_or(|synced| synced.number >= confirmed));
}

#[test]
fn a_block_that_was_confirmed_when_the_node_had_passed_it_is_not_forgotten_with_the_end_of_the_log()
{
    for is_healing in [false, true] {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        joiner.crash();
        let kept = log_files(&joiner.disk);
        (1..=2).for_each(|step| chain.change_every(step + 10));
        joiner.finish(&chain);
        if is_healing {
            chain.change_every(2);
            joiner.run(&chain, |_| true, |joiner| joiner.store().is_healing_over_base());
        }
        assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
        assert_does_not_go_back(&mut joiner, &mut chain, &kept, 1);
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
        disk.replace(Path::new("/state/submitted"), None);
        disk.open_store(options()).unwrap()
    });
    let room = chain.blocks[1].len() as u64;
    joiner.disk.set_capacity(Some(joiner.disk.used_bytes() + room));
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    joiner.disk.set_capacity(None);
    assert_does_not_go_back(&mut joiner, &mut chain, &kept, 1);
}
