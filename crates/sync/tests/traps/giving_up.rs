//! `--give-up-block` gives up the blocks that it names, and no other.

use std::ops::RangeInclusive;
use std::time::Duration;

use larkspur_chain::Block;
use larkspur_store::{NextBlock, SavedBlock};
use larkspur_sync::{Rejection, RollForward};
use larkspur_wire::{Gossip, Response};

use crate::blocks::{hand_over_headers, left_behind, submit_real};
use crate::chain::Chain;
use crate::floor::{assert_keeps, date, meet_peer_at};
use crate::going_back::{
    LATER_MS, assert_halts_at, at_block, connect_at_head, sign_a_second_chain,
};
use crate::joiner::{Exchange, Joiner, options};
use crate::losses::{log_files, lose_saved_block, lose_the_block_log, lose_the_end_of_the_log};

#[test]
fn a_flag_that_was_left_in_a_unit_gives_up_no_block_of_the_new_chain_when_the_block_log_is_lost() {
    for (has_older_files, has_vows) in [(false, true), (true, true), (true, false)] {
        let (mut joiner, mut chain) = at_block(4, true);
        let last = chain.head().clone();
        let files = joiner.disk.block_log_files().into_iter().filter(|_| has_older_files);
        let files = Vec::from_iter(files.map(|path| (joiner.disk.read(&path), path)));
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        joiner.give_up(&last);
        meet_peer_at(&mut joiner, &mut chain, 2);
        assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
        joiner.disconnect(5);

        joiner.restart(|disk| {
            lose_the_block_log(disk);
            files.into_iter().for_each(|(bytes, path)| disk.replace(&path, Some(bytes)));
            if !has_vows {
                disk.replace("/state/vows".as_ref(), None);
            }
            disk.open_store(options()).unwrap()
        });
        assert_eq!(joiner.store().lost_base(), None);
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert_keeps(&joiner, &chain.headers[3]);
        meet_peer_at(&mut joiner, &mut chain, 5);
        assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[5]));
    }
}

#[test]
fn a_base_that_damage_has_left_on_the_old_chain_is_given_up_once_it_is_named_too() {
    let (mut joiner, mut chain) = left_behind();
    submit_real(&mut joiner, &chain, 1).unwrap();
    joiner.crash();
    let kept = log_files(&joiner.disk);
    (2..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    lose_saved_block(&joiner, &chain.headers[2]);
    lose_the_end_of_the_log(&mut joiner, &kept);
    let (base, last) = (chain.headers[1].clone(), chain.head().clone());
    sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert!(joiner.is_halted());

    joiner.give_up(&last);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert_halts_at(&mut joiner, &chain, &base);
    joiner.give_up(&base);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[6]));
}

#[test]
fn a_node_that_gives_up_its_block_heals_to_a_head_that_it_is_shown_while_its_store_opens() {
    for head in [3, 4, 6] {
        let (mut joiner, mut chain) = at_block(4, true);
        let last = chain.head().clone();
        sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
        meet_peer_at(&mut joiner, &mut chain, head);
        assert!(joiner.is_halted());

        joiner.give_up(&last);
        chain.headers.truncate(head as usize + 1);
        connect_at_head(&mut joiner, &chain);
        joiner.open_late();
        joiner.run(&chain, |_| true, |it| it.synced_at().as_ref() == Some(chain.head()));
    }
}

/// A released peer has no headers from before its block log.
#[test]
fn a_confirming_node_beside_released_peers_keeps_its_block_until_it_gets_the_links_or_gives_it_up()
{
    for gets_links in [true, false] {
        let (mut joiner, mut chain) = at_block(1, true);
        chain.add_empty_blocks(300);
        let head = chain.head().number;
        (joiner.released, chain.window) = (vec![5], head..=head);
        let meet = |joiner: &mut Joiner| {
            connect_at_head(joiner, &chain);
            let (roots, blocks) = (Some(head..=head), Some(head..=head));
            joiner.gossip(5, &Gossip::Holding { roots, blocks, state_bytes: None });
            joiner.run_for(&chain, Duration::from_secs(15), |_| true);
        };
        meet(&mut joiner);
        assert_eq!(joiner.engine.report().unlinked_anchor, Some(chain.headers[1].block_ref()));
        assert_keeps(&joiner, &chain.headers[1]);

        if gets_links {
            hand_over_headers(&mut joiner, &chain);
        } else {
            joiner.give_up(&chain.headers[1]);
            meet(&mut joiner);
        }
        joiner.run(&chain, |_| true, |it| it.synced_at().as_ref() == Some(chain.head()));
    }
}

#[test]
fn a_block_that_the_node_has_healed_to_after_giving_one_up_is_not_confirmed_after_a_restart() {
    let (mut joiner, mut chain) = at_block(4, true);
    let last = chain.head().clone();
    sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
    joiner.give_up(&last);
    meet_peer_at(&mut joiner, &mut chain, 6);
    let own = (chain.headers[6].clone(), chain.blocks[6].clone());
    joiner.store().save_applied(&[SavedBlock::of(&own)]).unwrap();
    joiner.crash();
    assert_eq!(submit_real(&mut joiner, &chain, 6), Err(Rejection::Passed(6)));
}

#[test]
fn a_node_that_gives_up_its_block_reads_at_once_although_both_headers_of_its_proof_are_fresh() {
    let (mut joiner, mut chain) = at_block(4, true);
    let last = chain.head().clone();
    let now_ms = joiner.unix_ms;
    sign_a_second_chain(&mut joiner, &mut chain, now_ms + 1);
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.headers[5].signed().clone()]));
    joiner.turn(&chain, |_| true);
    assert!(joiner.is_halted() && joiner.engine.chain().validators().conflict().is_some());
    joiner.give_up(&last);
    meet_peer_at(&mut joiner, &mut chain, 6);
    assert_eq!(joiner.synced_at().as_ref(), Some(&chain.headers[6]));
}

/// How often the node is sent block `number` in two seconds.
fn times_fetched(joiner: &mut Joiner, chain: &Chain, number: u64) -> usize {
    joiner.answered.clear();
    joiner.run_for(chain, Duration::from_secs(2), |_| true);
    let has_block = |exchange: &&Exchange| match &exchange.response {
        Response::Blocks(blocks) => {
            blocks.iter().any(|(signed, block)| signed.header.number == number && !block.is_empty())
        }
        _ => false,
    };
    joiner.answered.iter().filter(has_block).count()
}

fn offer_blocks(joiner: &mut Joiner, chain: &Chain, roots: Option<RangeInclusive<u64>>) {
    let blocks = Some(1..=chain.head().number);
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Headers(vec![chain.head().signed().clone()]));
    joiner.gossip(5, &Gossip::Holding { roots, blocks, state_bytes: None });
}

#[test]
fn a_node_that_has_given_up_its_block_fetches_no_saved_block_again_after_a_crash() {
    let (mut joiner, mut chain) = at_block(4, true);
    let last = chain.head().clone();
    sign_a_second_chain(&mut joiner, &mut chain, LATER_MS);
    chain.offers_blocks = true;
    joiner.config.roll_forward = RollForward::Always;
    joiner.give_up(&last);
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        store.roll_forward(&[Block::default()], NextBlock { number: 7, epoch: 0 }).unwrap();
        let saved =
            |at: usize| SavedBlock::of(&(chain.headers[at].clone(), chain.blocks[at].clone()));
        store.reader().save_blocks(&[7, 8, 9].map(saved)).unwrap();
        store
    });
    offer_blocks(&mut joiner, &chain, Some(12..=12));
    let fetched = times_fetched(&mut joiner, &chain, 7);
    assert_eq!(fetched, 0, "a block is fetched again");
}

#[test]
fn a_misdated_block_of_a_second_chain_is_not_fetched() {
    let (mut joiner, mut chain) = at_block(2, true);
    let own = chain.headers[2].clone();
    date(&mut chain, &[0, 1, LATER_MS, LATER_MS]);
    joiner.unix_ms = LATER_MS / 2;
    chain.offers_blocks = true;
    offer_blocks(&mut joiner, &chain, None);
    let fetched = times_fetched(&mut joiner, &chain, 3);
    assert_keeps(&joiner, &own);
    assert_eq!(fetched, 0);
}
