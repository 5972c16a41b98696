//! A node with no current peer, whose log has lost its last blocks or whose last handover was not saved.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{
    Header, SecretKey, SignedHeader, TrustedHeader, ValidatorHistory, address_of,
};
use larkspur_simfs::{Record, SimFs, StoreFile, Survives};
use larkspur_wire::{Encoding, Gossip, Request, Response};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::blocks::submit_real;
use crate::chain::Chain;
use crate::floor::meet_peer_at;
use crate::joiner::{Joiner, options};
use crate::losses::{log_files, lose_the_block_log, repair_after, rot_half_of_the_giant};

/// How a node gets to each root.
#[derive(Clone, Copy, Debug, PartialEq)]
enum By {
    Submission,
    Block,
    Heal,
}

/// A node at block `last` that has no peers, and the size of its log's last file at each block.
fn alone_at(last: usize, by: By) -> (Joiner, Chain, Vec<usize>) {
    let mut chain = Chain::new();
    chain.offers_blocks = by == By::Block;
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let end = |disk: &SimFs| disk.size(log_files(disk).last().unwrap());
    let mut ends = vec![end(&joiner.disk)];
    if by == By::Submission {
        (0..2).for_each(|peer| joiner.disconnect(peer));
    }
    for number in 1..=last {
        chain.change_every(100);
        match by {
            By::Submission => submit_real(&mut joiner, &chain, number).unwrap(),
            _ => joiner.finish(&chain),
        }
        ends.push(end(&joiner.disk));
    }
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    (0..2).for_each(|peer| joiner.disconnect(peer));
    (joiner, chain, ends)
}

fn is_delta(record: &Record) -> bool {
    record.payload[0] == larkspur_simfs::Record::DELTA
}

fn zero_the_log_from(disk: &SimFs, start: usize) {
    let path = log_files(disk).pop().unwrap();
    let mut bytes = disk.read(&path);
    bytes[start..].fill(0);
    disk.replace(&path, Some(bytes));
}

#[test]
fn a_follower_whose_log_has_lost_its_end_is_not_synced_at_an_earlier_block() {
    for left in 1..=3 {
        let (mut joiner, mut chain, ends) = alone_at(4, By::Block);
        repair_after(&mut joiner, |disk| zero_the_log_from(disk, ends[left]));
        assert_eq!(joiner.store().base().as_ref(), Some(&chain.headers[left]));
        joiner.disk_stalled = true;
        meet_peer_at(&mut joiner, &mut chain, left as u64);
        assert_eq!(joiner.synced_at(), None);
    }
}

#[test]
fn either_the_mark_or_the_block_log_keeps_a_node_from_going_back_however_it_got_to_its_root() {
    let lose_the_mark = |disk: &SimFs| disk.replace("/state/mark".as_ref(), None);
    for by in [By::Submission, By::Block, By::Heal] {
        for lose_a_witness in [lose_the_mark, lose_the_block_log] {
            let (mut joiner, mut chain, ends) = alone_at(3, by);
            joiner.disk_stalled = by != By::Heal;
            repair_after(&mut joiner, |disk| {
                zero_the_log_from(disk, ends[1]);
                lose_a_witness(disk);
            });
            for lagging in [1, 2] {
                meet_peer_at(&mut joiner, &mut chain, lagging);
                assert_eq!(joiner.store().base().as_ref(), Some(&chain.headers[1]), "{by:?}");
                assert_eq!(joiner.synced_at(), None, "{by:?}");
                joiner.disconnect(5);
                joiner.crash();
            }
            joiner.disk_stalled = false;
            meet_peer_at(&mut joiner, &mut chain, 3);
            assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()), "{by:?}");
        }
    }
}

#[test]
fn the_loss_of_a_recent_delta_or_of_all_that_one_block_wrote_is_made_good_without_any_peer() {
    let (mut joiner, mut chain, mut ends) = alone_at(1, By::Submission);
    for number in 2..=4 {
        chain.change_every(100 + 17 * number);
        submit_real(&mut joiner, &chain, number).unwrap();
        ends.push(joiner.disk.size(log_files(&joiner.disk).last().unwrap()));
    }
    let (sound, path) = (joiner.disk.copy(), &log_files(&joiner.disk).pop().unwrap());
    let is_recent_delta = |it: &Record| it.at.start >= ends[0] && is_delta(it);
    let deltas = StoreFile::read(&sound, path).records.into_iter().filter(is_recent_delta);
    for lost in deltas.map(|it| it.at).step_by(5).chain([ends[1]..ends[2], ends[2]..ends[3]]) {
        repair_after(&mut joiner, |disk| {
            disk.restore(&sound);
            let mut bytes = disk.read(path);
            bytes[lost.clone()].fill(0);
            disk.replace(path, Some(bytes));
        });
        assert_eq!(joiner.store().head().as_ref(), Some(chain.head()), "without {lost:?}");
        joiner.store().audit(|_| {}).unwrap();
    }
}

#[test]
fn a_delta_that_rots_in_a_validators_open_store_is_made_good_whenever_the_power_fails_meanwhile() {
    let (joiner, chain, _) = alone_at(3, By::Submission);
    let (disk, path) = (joiner.disk.copy(), log_files(&joiner.disk).pop().unwrap());
    let mut store = disk.open_store(options()).unwrap();
    let delta = StoreFile::read(&disk, &path).records.into_iter().rfind(is_delta).unwrap();
    disk.flip_bit(&path, delta.at.end - 1);
    assert!(store.reader().scrub(|| true).is_err());
    assert!(matches!(store.mend(), Err(larkspur_store::Error::Damaged(_))));
    drop(store);
    disk.repair_store(options()).unwrap();
    let (store, moments) = disk.record(|| disk.open_store(options()).unwrap());
    assert_eq!(store.head().as_ref(), Some(chain.head()));

    for (seed, moment) in (0..).zip(moments) {
        moment.cut_power(Survives::Some, &mut StdRng::seed_from_u64(seed));
        let audit = moment.open_store(options()).unwrap().audit(|_| {});
        assert_eq!(audit.unwrap().header, *chain.head(), "at change {seed}");
    }
}

#[test]
fn more_lost_blocks_than_the_window_has_are_applied_again() {
    let (mut joiner, chain, ends) = alone_at(20, By::Submission);
    Arc::make_mut(&mut joiner.config.network).retained_roots = 8;
    repair_after(&mut joiner, |disk| zero_the_log_from(disk, ends[1]));
    joiner.finish(&chain);
}

#[test]
fn blocks_that_the_log_has_lost_are_applied_again_and_passed_on_without_any_peer() {
    for by in [By::Submission, By::Block] {
        let (mut joiner, chain, ends) = alone_at(4, by);
        repair_after(&mut joiner, |disk| zero_the_log_from(disk, ends[1]));
        joiner.finish(&chain);
        assert_eq!(blocks_sent(&joiner, 2), chain.blocks[2..], "{by:?}");
    }
}

/// The blocks that it sends to a peer which asks for all from number `first` on.
pub(crate) fn blocks_sent(joiner: &Joiner, first: u64) -> Vec<Bytes> {
    let request = Request::GetBlocks { first, count: u32::MAX, bytes: u64::MAX };
    match joiner.engine.chain().answer(&request) {
        Some(Response::Blocks(sent)) => sent.iter().map(|(_, block)| block.clone()).collect(),
        _ => Vec::new(),
    }
}

/// A node that has confirmed 20 blocks and then lost pages, beside a peer at block 1. It may not heal back to
/// that block, so both wait until the peer has been sent the others.
fn damaged_far_ahead_of_its_peer(retained_roots: u32) -> (Joiner, Chain) {
    let (mut joiner, mut chain, _) = alone_at(20, By::Submission);
    Arc::make_mut(&mut joiner.config.network).retained_roots = retained_roots;
    repair_after(&mut joiner, rot_half_of_the_giant);
    meet_peer_at(&mut joiner, &mut chain, 1);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.turn(&chain, |_| true);
    assert!(joiner.store().has_lost_records());
    (joiner, chain)
}

#[test]
fn a_node_that_has_lost_pages_offers_all_its_blocks_so_that_a_peer_can_get_to_its_root() {
    let (mut joiner, mut chain) = damaged_far_ahead_of_its_peer(128);
    assert_eq!(blocks_sent(&joiner, 2), chain.blocks[2..]);
    joiner.disconnect(5);
    meet_peer_at(&mut joiner, &mut chain, 20);
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn a_node_that_has_lost_pages_offers_blocks_from_before_the_window() {
    let (joiner, chain) = damaged_far_ahead_of_its_peer(12);
    assert_eq!(joiner.store().saved_blocks(2..).unwrap().len(), 19);
    assert_eq!(blocks_sent(&joiner, 9), chain.blocks[9..]);
    assert!(blocks_sent(&joiner, 2) == chain.blocks[2..], "the peer's next block is not offered");
}

#[test]
fn a_follower_that_is_killed_before_it_has_saved_a_handover_takes_the_next_block() {
    let mut chain = Chain::new();
    chain.network.trust_period = Some(Duration::from_secs(1_000));
    chain.offers_blocks = true;
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    let [first, heir] = [1, 2].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    let mut validators = ValidatorHistory::new(Arc::new(chain.network.clone()));
    let mut extend = |chain: &mut Chain, signer: SecretKey, heirs: &[SecretKey]| {
        let parent: TrustedHeader = chain.head().clone();
        chain.change_every(100);
        let root = chain.headers.pop().unwrap().root;
        let header = parent.child(0, root, chain.blocks.last().unwrap());
        let heirs = heirs.iter().map(address_of).collect();
        let signed = SignedHeader::unsigned(header, heirs).signed_by(&[signer]);
        chain.headers.push(validators.verify(signed, 0).unwrap());
        validators.record(chain.head(), 0, Duration::ZERO);
    };
    extend(&mut chain, first, &[heir]);
    joiner.finish(&chain);
    extend(&mut chain, heir, &[]);
    joiner.finish(&chain);

    (0..2).for_each(|peer| joiner.disconnect(peer));
    joiner.crash();
    joiner.turn(&chain, |_| false);
    assert_eq!(joiner.engine.chain().validators().newest_epoch(), 1);
    extend(&mut chain, heir, &[]);
    assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
    assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
}

#[test]
fn blocks_that_wait_in_a_complete_store_are_applied_and_passed_on_only_if_they_give_their_root() {
    for is_last_right in [true, false] {
        let (mut joiner, mut chain, _) = alone_at(1, By::Submission);
        chain.change_every(100);
        chain.change_every(70);
        let mut waiting = [2, 3].map(|at| (chain.headers[at].clone(), chain.blocks[at].clone()));
        if !is_last_right {
            waiting[1].0 = chain.sign(Header { root: chain.headers[0].root, ..*chain.headers[3] });
        }
        joiner.store().save_unchecked(&waiting).unwrap();
        joiner.crash();
        joiner.run_for(&chain, Duration::from_millis(100), |_| true);
        let last = if is_last_right { 3 } else { 2 };
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[last]));
        assert_eq!(blocks_sent(&joiner, 2), chain.blocks[2..=last]);
    }
}
