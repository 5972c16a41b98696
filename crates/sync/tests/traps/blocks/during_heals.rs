//! Blocks that come while a heal is under way, and so cannot be checked at once.

use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{AccountChange, Block, Header};
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_trie::Tree;
use larkspur_wire::{Encoding, Gossip, Request};

use super::{
    follow, half_healed, heal_for, in_small_heal, left_behind, left_behind_without_slack,
    serve_only_blocks, submit, submit_block, submit_real,
};
use crate::chain::Chain;
use crate::floor::meet_peer_at;
use crate::joiner::{Exchange, Joiner};
use crate::votes::submit_and_wait;

/// A half-healed node that has had to pass its size limit to keep its root.
fn half_healed_past_the_limit(writes: usize) -> Option<(Joiner, Chain)> {
    let (joiner, chain) = heal_for(writes, left_behind_without_slack())?;
    assert!(joiner.store().has_base());
    Some((joiner, chain))
}

/// One whose disk has no room to keep its root through a heal.
fn half_healed_for_good(writes: usize) -> Option<(Joiner, Chain)> {
    let (joiner, chain) = left_behind_without_slack();
    joiner.disk.set_seems_full(true);
    let (joiner, chain) = heal_for(writes, (joiner, chain))?;
    joiner.disk.set_seems_full(false);
    assert!(!joiner.store().has_base());
    Some((joiner, chain))
}

/// Nodes at every point of each kind of heal.
fn all_half_healed() -> impl Iterator<Item = (Joiner, Chain)> {
    let kinds = [half_healed, half_healed_for_good, half_healed_past_the_limit];
    kinds.into_iter().flat_map(|kind| (1..).map_while(kind))
}

/// Submits a block to a half-healed node, which must take it. It confirms it exactly if it can check it.
fn submit_after_heal(joiner: &mut Joiner, chain: &Chain, number: usize) {
    let has_base = joiner.store().has_base();
    let answer = submit_real(joiner, chain, number);
    let header = &chain.headers[number];
    assert_eq!(joiner.store().tip().as_ref(), Some(header));
    let unchecked = Err(Rejection::Unchecked(header.number + 1));
    assert_eq!(answer, if has_base { Ok(()) } else { unchecked });
    if has_base || joiner.store().is_complete_at(header.root) {
        assert_eq!(joiner.store().head().as_ref(), Some(header));
        assert!(joiner.synced_at().is_none_or(|synced| synced == *header));
    } else {
        assert!(joiner.synced_at().is_none() && joiner.store().reader().latest().is_none());
    }
}

#[test]
fn a_node_that_lost_its_peers_at_any_point_of_a_heal_reaches_the_head_by_submitted_blocks() {
    let halves: Vec<_> = all_half_healed().collect();
    assert!(halves.len() > 4, "the heal is over too soon to be interrupted");
    for (index, (mut joiner, chain)) in halves.into_iter().enumerate() {
        assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::MissingParent(0)));
        for number in 1..=4 {
            // What was reported as applied must outlast a power cut.
            if index % 2 == 0 {
                joiner.crash();
            }
            submit_after_heal(&mut joiner, &chain, number);
        }
        joiner.finish(&chain);
        assert_eq!(joiner.synced_at().as_ref(), Some(chain.head()));
    }
}

/// What a crash leaves of the highest header that the node knew.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Head {
    Remembered,
    Forgotten,
}

impl Head {
    const BOTH: [Self; 2] = [Self::Remembered, Self::Forgotten];

    fn crash(self, joiner: &mut Joiner) {
        match self {
            Self::Remembered => joiner.crash(),
            Self::Forgotten => joiner.crash_and_forget_the_head(),
        }
    }
}

/// Until it is restarted, a node has the chain's headers, and refuses any other.
pub(super) fn restarted_without_its_root(head: Head) -> (Joiner, Chain) {
    let (mut joiner, chain) = half_healed_for_good(2).unwrap();
    joiner.store().reader().checkpoint().unwrap();
    head.crash(&mut joiner);
    assert!(!joiner.store().has_base());
    (joiner, chain)
}

/// Submits, as block `number`, one that deletes an account which the chain leaves alone.
fn submit_wrong(joiner: &mut Joiner, chain: &Chain, number: usize) -> Result<(), Rejection> {
    let blocks = Vec::from_iter(chain.blocks[1..].iter().map(|it| Block::decode(it).unwrap()));
    let is_changed =
        |key: &B256| blocks.iter().flat_map(|it| &it.accounts).any(|it| it.key == *key);
    let key = *chain.keys[&Tree::Accounts].iter().find(|key| !is_changed(key)).unwrap();
    let accounts = vec![AccountChange { key, ..AccountChange::default() }];
    let block = Block { accounts, codes: Vec::new() }.encode();
    let real = &chain.headers[number];
    let header = chain.headers[number - 1].child(real.timestamp_ms, real.root, &block);
    submit_block(joiner, chain, chain.sign(header), block)
}

#[test]
fn a_node_whose_heal_has_replaced_its_root_becomes_whole_after_a_block_with_a_wrong_root() {
    for head in Head::BOTH {
        for (wrong, crashes) in (1..=4).flat_map(|wrong| [(wrong, false), (wrong, true)]) {
            let (mut joiner, chain) = restarted_without_its_root(head);
            (1..wrong).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
            // The headers that came with block 1 link header 4 to the others.
            let is_refused = head == Head::Remembered && wrong >= 2;
            let expected = if is_refused {
                Rejection::Superseded(chain.headers[wrong].hash())
            } else {
                Rejection::Unchecked(wrong as u64 + 1)
            };
            for _ in 0..if wrong == 1 { 2 } else { 1 } {
                let answer = submit_wrong(&mut joiner, &chain, wrong);
                assert_eq!(answer, Err(expected));
            }
            if crashes {
                joiner.crash();
            }
            if wrong > 1 && !is_refused {
                assert_eq!(
                    submit_real(&mut joiner, &chain, wrong),
                    Err(Rejection::MissingParent(0))
                );
            }
            (1..=4).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
            assert_eq!(
                joiner.store().head().as_ref(),
                Some(chain.head()),
                "block {wrong} has stayed"
            );
        }
    }
}

#[test]
fn an_unchecked_block_that_is_sent_again_is_not_refused() {
    for head in Head::BOTH {
        // There is room for only the last to wait, and the others are written.
        for (again, next) in [(2, 1), (3, 4)] {
            let (mut joiner, chain) = restarted_without_its_root(head);
            (1..=3).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
            assert_eq!(joiner.store().waiting_hashes(), [chain.headers[3].hash()]);
            let answer = submit_real(&mut joiner, &chain, again);
            assert_eq!(answer, Err(Rejection::Unchecked(next)));
            submit_after_heal(&mut joiner, &chain, 4);
            assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
        }
    }
}

#[test]
fn a_heal_does_not_declare_an_unchecked_block_that_only_claims_its_root() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = restarted_without_its_root(head);
        let block = Block::default().encode();
        let wrong = chain.sign(chain.headers[1].with_block(&block));
        assert_eq!(submit_block(&mut joiner, &chain, wrong, block), Err(Rejection::Unchecked(2)));
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
        // A node that knows of the fresh block 4 reads nothing before it.
        let read = (head == Head::Forgotten).then_some(&chain.headers[1]);
        assert_eq!(joiner.synced_at().as_ref(), read);
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    }
}

#[test]
fn a_restart_at_the_end_of_a_heal_does_not_declare_an_unchecked_block_that_only_claims_its_root() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = restarted_without_its_root(head);
        let block = Block::default().encode();
        let wrong = chain.sign(chain.headers[1].with_block(&block));
        assert_eq!(submit_block(&mut joiner, &chain, wrong, block), Err(Rejection::Unchecked(2)));
        stop_at_the_end_of_a_heal(head, &mut joiner, &mut chain);
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    }
}

/// Restarts the node when it has healed to the root of block 1, and has not declared that.
fn stop_at_the_end_of_a_heal(head: Head, joiner: &mut Joiner, chain: &mut Chain) {
    joiner.disk_stalled = true;
    meet_peer_at(joiner, chain, 1);
    for _ in 0..1_000 {
        if !joiner.store().is_complete_at(chain.headers[1].root) {
            joiner.turn(chain, |_| true);
            joiner.do_one_disk_job(chain);
        }
    }
    assert!(joiner.store().is_complete_at(chain.headers[1].root));
    joiner.store().reader().checkpoint().unwrap();
    joiner.disk_stalled = false;
    head.crash(joiner);
    joiner.turn(chain, |_| true);
}

/// A node that has crashed in a large heal, or at its end, and still knows how far the validators have got.
fn remembering_the_head(is_at_the_end: bool) -> (Joiner, Chain) {
    let (mut joiner, mut chain) = restarted_without_its_root(Head::Remembered);
    if is_at_the_end {
        stop_at_the_end_of_a_heal(Head::Remembered, &mut joiner, &mut chain);
    }
    assert!(joiner.store().reader().chain_notes().highest.is_some());
    (joiner, chain)
}

#[test]
fn a_node_that_remembers_the_head_over_a_crash_in_a_large_heal_is_made_whole_by_the_real_blocks() {
    for (is_at_the_end, has_stray) in [(false, false), (false, true), (true, false)] {
        let (mut joiner, chain) = remembering_the_head(is_at_the_end);
        if has_stray {
            assert_eq!(submit_empty(&mut joiner, &chain), Err(Rejection::Unchecked(2)));
        }
        for number in 1..=4 {
            let unchecked = Err(Rejection::Unchecked(number as u64 + 1));
            let answer = if is_at_the_end && number > 1 { Ok(()) } else { unchecked };
            assert_eq!(submit_real(&mut joiner, &chain, number), answer);
        }
        assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
    }
}

/// The stray is declared, since the store is at its root. The next block shows that it is not the chain's.
#[test]
fn a_stray_with_the_right_root_that_has_ended_a_large_heal_halts_the_node_until_it_is_given_up() {
    let (mut joiner, mut chain) = restarted_without_its_root(Head::Forgotten);
    stop_at_the_end_of_a_heal(Head::Forgotten, &mut joiner, &mut chain);
    assert_eq!(submit_empty(&mut joiner, &chain), Err(Rejection::Unchecked(2)));
    let stray = joiner.store().head().unwrap();
    assert!(matches!(submit_real(&mut joiner, &chain, 1), Err(Rejection::Equivocation(_))));
    assert!(submit_and_wait(&mut joiner, &chain, &chain.headers[2]).is_err());
    assert!(joiner.is_halted());
    joiner.give_up(&stray);
    chain.window = 4..=4;
    joiner.connect(0);
    joiner.finish(&chain);
}

/// Submits, as block 1, one that has the right root and changes nothing.
fn submit_empty(joiner: &mut Joiner, chain: &Chain) -> Result<(), Rejection> {
    let block = Block::default().encode();
    submit_block(joiner, chain, chain.sign(chain.headers[1].with_block(&block)), block)
}

#[test]
fn a_restart_at_the_end_of_a_heal_does_not_declare_an_unchecked_block_that_was_given_up() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = restarted_without_its_root(head);
        assert_eq!(submit_empty(&mut joiner, &chain), Err(Rejection::Unchecked(2)));
        // Beside a fresh head, a stale tip is given up for the header that is known for its number.
        joiner.unix_ms = 200_000;
        let fresh = chain.sign(Header { timestamp_ms: joiner.unix_ms, ..**chain.head() });
        joiner.connect_quietly(4);
        let heard = [&fresh, &chain.headers[1]].map(|it| it.signed().clone());
        joiner.gossip(4, &Gossip::Headers(heard.into()));
        joiner.turn(&chain, |_| false);
        joiner.disconnect(4);
        stop_at_the_end_of_a_heal(head, &mut joiner, &mut chain);
        meet_peer_at(&mut joiner, &mut chain, 1);
        assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
    }
}

#[test]
fn a_block_is_not_confirmed_for_a_root_that_a_small_heal_has_brought() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = left_behind();
        joiner.crash();
        stop_at_the_end_of_a_heal(head, &mut joiner, &mut chain);
        assert!(joiner.store().is_healing_over_base());
        let refusal = match head {
            Head::Remembered => Rejection::Superseded(chain.headers[1].hash()),
            Head::Forgotten => Rejection::WrongRoot,
        };
        assert_eq!(submit_empty(&mut joiner, &chain), Err(refusal));
        assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    }
}

#[test]
fn a_block_is_not_confirmed_for_a_root_that_a_large_heal_has_brought() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = restarted_without_its_root(head);
        stop_at_the_end_of_a_heal(head, &mut joiner, &mut chain);
        assert!(submit_empty(&mut joiner, &chain).is_err(), "the empty block is confirmed");
    }
}

#[test]
fn the_block_that_ends_a_large_heal_is_declared_and_only_the_next_is_confirmed() {
    for head in Head::BOTH {
        let (mut joiner, mut chain) = restarted_without_its_root(head);
        stop_at_the_end_of_a_heal(head, &mut joiner, &mut chain);
        assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::Unchecked(2)));
        for _ in 0..2 {
            assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
            assert_eq!(submit_real(&mut joiner, &chain, 1), Err(Rejection::Passed(1)));
            joiner.crash();
        }
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    }
}

#[test]
fn a_peers_blocks_are_not_replayed_over_a_block_that_the_validators_have_replaced() {
    for head in Head::BOTH {
        for (wrong, then_submits) in (1..=2).flat_map(|wrong| [(wrong, true), (wrong, false)]) {
            let (mut joiner, chain) = restarted_without_its_root(head);
            (1..wrong).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
            submit_wrong(&mut joiner, &chain, wrong).unwrap_err();
            let last = if then_submits { 3 } else { 4 };
            joiner.connect_quietly(5);
            joiner.gossip(5, &Gossip::Headers(vec![chain.headers[last].signed().clone()]));
            let blocks = Some(1..=last as u64);
            joiner.gossip(5, &Gossip::Holding { roots: None, blocks, state_bytes: None });
            joiner
                .run_for(&chain, Duration::from_secs(3), |it| serve_only_blocks(&chain, last, it));
            joiner.disconnect(5);
            if then_submits {
                for number in [4, 1, 2, 3, 4] {
                    submit_real(&mut joiner, &chain, number).ok();
                }
            }
            assert_eq!(
                joiner.store().head().as_ref(),
                Some(chain.head()),
                "block {wrong} has stayed"
            );
        }
    }
}

#[test]
fn no_kill_during_such_a_block_leaves_a_part_of_it() {
    for head in Head::BOTH {
        let (mut joiner, chain) = restarted_without_its_root(head);
        let (answer, kills) = joiner.disk.clone().record(|| submit_wrong(&mut joiner, &chain, 1));
        assert_eq!(answer, Err(Rejection::Unchecked(2)));
        for killed in &kills {
            let options = joiner.options.clone();
            joiner.restart(|disk| {
                disk.restore(killed);
                disk.open_store(options).unwrap()
            });
            (1..=4).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
            assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
        }
    }
}

#[test]
fn a_half_healed_node_is_never_synced_at_a_root_before_a_block_that_it_has_confirmed() {
    for (mut joiner, chain) in all_half_healed() {
        submit_after_heal(&mut joiner, &chain, 1);
        joiner.crash();
        assert!(joiner.store().reader().latest().is_none_or(|(header, _)| header.number == 1));
    }

    let (mut joiner, chain) = in_small_heal();
    assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
    assert!(joiner.synced_at().is_none_or(|header| header.number >= 1));
    joiner.crash();
    assert_eq!(joiner.store().head().as_ref(), Some(&chain.headers[1]));
}

#[test]
fn a_half_healed_node_reaches_the_head_from_a_peer_that_has_only_blocks() {
    let (mut joiner, chain) = half_healed(2).unwrap();
    joiner.connect_quietly(5);
    joiner.gossip(5, &Gossip::Holding { roots: None, blocks: Some(1..=4), state_bytes: None });
    joiner.finish_with(&chain, |exchange| serve_only_blocks(&chain, 4, exchange));
}

/// A node that has replayed four blocks over a heal, and has found that they do not give their root.
fn replayed_wrongly() -> (Joiner, Chain) {
    let (mut joiner, mut chain) = (2..).map_while(half_healed_for_good).last().unwrap();
    // The validators sign block 3 with the changes of block 1, and so leave out its own.
    chain.blocks[3] = chain.blocks[1].clone();
    chain.headers[3] = chain.sign(chain.headers[3].with_block(&chain.blocks[3]));
    chain.headers[4] = chain.sign(Header { parent: chain.headers[3].hash(), ..*chain.headers[4] });
    joiner.crash_and_forget_the_head();
    joiner.connect(0);
    joiner.run_for(&chain, Duration::from_millis(100), |_| false);
    // It cannot tell which block is wrong, so it confirms none and blames none.
    for number in 1..=4 {
        let answer = submit_real(&mut joiner, &chain, number);
        assert_eq!(answer, Err(Rejection::Unchecked(number as u64 + 1)));
    }
    (joiner, chain)
}

#[test]
fn a_wrong_block_that_is_replayed_over_a_heal_is_not_confirmed_and_is_healed_away() {
    let (mut joiner, chain) = replayed_wrongly();
    joiner.finish(&chain);
}

#[test]
fn a_crash_costs_no_block_that_came_after_a_replay_had_failed() {
    let (mut joiner, mut chain) = replayed_wrongly();
    let is_block = |exchange: &Exchange| matches!(exchange.request, Request::GetBlocks { .. });
    let has_block = |joiner: &Joiner| joiner.answered.iter().any(is_block);
    joiner.run_for(&chain, Duration::from_millis(100), |_| false);
    chain.offers_blocks = true;
    chain.change_every(3);
    chain.window = 5..=5;
    joiner.connect(1);
    joiner.answered.clear();
    joiner.run(&chain, |exchange| is_block(exchange), has_block);
    joiner.run_for(&chain, Duration::from_secs(2), |_| false);

    joiner.crash();
    joiner.answered.clear();
    joiner.finish(&chain);
    assert!(!has_block(&joiner));
}

#[test]
fn a_node_that_returns_fetches_the_blocks_after_its_pivot_while_it_heals_and_saves_them() {
    let mut chain = Chain::new();
    let mut joiner = Joiner::synced(&chain, Encoding::Packed);
    (0..130).for_each(|_| chain.change_every(50));
    chain.offers_blocks = true;
    let is_block = |exchange: &Exchange| matches!(exchange.request, Request::GetBlocks { .. });
    let base = joiner.store().root();
    joiner.run(&chain, |_| true, |joiner| joiner.store().root() != base);

    chain.change_every(3);
    chain.window = 130..=131;
    joiner.answered.clear();
    joiner.run(&chain, |it| is_block(it), |joiner| joiner.answered.iter().any(is_block));
    joiner.run_for(&chain, Duration::from_secs(2), |_| false);
    assert!(joiner.store().head().is_none_or(|head| head.number == 0), "the heal has ended");

    joiner.crash();
    assert!(joiner.last_waiting_block().as_ref() == Some(&chain.blocks[131]));
    joiner.finish(&chain);
}

#[test]
fn a_node_whose_unchecked_block_was_another_asks_for_the_one_after_its_base_again() {
    let (mut joiner, chain) = (2..).map_while(half_healed_for_good).last().unwrap();
    joiner.crash();
    let other = chain.sign(Header { root: B256::repeat_byte(1), ..*chain.headers[1] });
    assert_eq!(submit(&mut joiner, &chain, other), Err(Rejection::Unchecked(2)));
    assert_eq!(submit_real(&mut joiner, &chain, 2), Err(Rejection::MissingParent(0)));
    (1..=4).for_each(|number| submit_after_heal(&mut joiner, &chain, number));
    assert_eq!(joiner.store().head().as_ref(), Some(chain.head()));
}

#[test]
fn a_block_that_is_first_confirmed_in_the_middle_of_a_heal_is_saved_and_the_heal_goes_on() {
    for writes in 1.. {
        let mut chain = Chain::new();
        let mut joiner = Joiner::synced(&chain, Encoding::Packed);
        [0, 1].into_iter().for_each(|peer| joiner.disconnect(peer));
        chain.change_every(2);
        follow(&mut joiner, &chain, 1);
        (0..3).for_each(|_| chain.change_every(3));
        let Some((mut joiner, mut chain)) = heal_for(writes, (joiner, chain)) else { break };

        // The save waits among the heal's writes, and blocks turn up behind it.
        joiner.disk_stalled = true;
        joiner.connect(0);
        joiner.run_for(&chain, Duration::from_millis(100), |_| true);
        let (submission, answer) =
            Submission::new(chain.headers[1].clone(), chain.blocks[1].clone()).unwrap();
        joiner.handle(Event::Submitted(submission));
        chain.offers_blocks = writes % 2 == 0;
        joiner.connect(1);
        joiner.run_for(&chain, Duration::from_secs(1), |_| true);
        assert!(answer.try_recv().is_err());
        joiner.disk_stalled = false;
        joiner.finish(&chain);
        assert_eq!(answer.try_recv(), Ok(Ok(())));
        assert_eq!(joiner.store().submitted().unwrap().unwrap().header, chain.headers[1]);
    }
}
