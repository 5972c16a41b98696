//! A node with no current peer, whose log has lost its last blocks or whose last handover was not saved.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain::{SecretKey, SignedHeader, TrustedHeader, ValidatorHistory, address_of};
use larkspur_simfs::SimFs;
use larkspur_wire::{Encoding, Request, Response};

use crate::blocks::submit_real;
use crate::chain::Chain;
use crate::floor::meet_peer_at;
use crate::joiner::Joiner;
use crate::losses::{log_files, lose_the_block_log, repair_after};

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
        let request = Request::GetBlocks { first: 2, count: 3, bytes: u64::MAX };
        let Some(Response::Blocks(sent)) = joiner.engine.chain().answer(&request) else { panic!() };
        assert!(sent.iter().map(|(_, block)| block).eq(&chain.blocks[2..]), "{by:?}");
    }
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
        let signed = SignedHeader::sign_handover(header, heirs, &[signer]);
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
