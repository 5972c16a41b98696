//! A node confirms exactly those blocks that it has applied, each by itself, to all of their parent's state.

use alloy_primitives::Bytes;
use larkspur_chain::{Block, Header};
use larkspur_store::{Options, Sender};
use larkspur_sync::{Event, Rejection, Submission};
use larkspur_wire::Encoding;

use crate::blocks::{follow, left_behind, left_behind_without_slack, submit_real};
use crate::chain::Chain;
use crate::joiner::{Joiner, options};

/// Has the validators sign `block` in place of block `number`. All roots stay as they were.
fn replace_block(chain: &mut Chain, number: usize, block: Bytes) {
    chain.headers[number] = chain.sign(chain.headers[number].with_block(&block));
    chain.blocks[number] = block;
    for later in number + 1..chain.headers.len() {
        let parent = chain.headers[later - 1].hash();
        chain.headers[later] = chain.sign(Header { parent, ..*chain.headers[later] });
    }
}

#[test]
fn a_node_confirms_none_of_the_blocks_that_it_has_joined_or_healed_past_and_then_the_next() {
    for has_joined in [true, false] {
        let (mut joiner, mut chain) = left_behind();
        replace_block(&mut chain, 4, Block::default().encode());
        if has_joined {
            joiner = Joiner::new(&chain, Encoding::Packed);
        } else {
            joiner.crash();
            joiner.connect(0);
        }
        joiner.finish(&chain);
        for _ in 0..2 {
            for number in 1..=4 {
                assert_eq!(submit_real(&mut joiner, &chain, number), Err(Rejection::Passed(4)));
            }
            joiner.crash();
        }
        chain.change_every(50);
        assert_eq!(submit_real(&mut joiner, &chain, 5), Ok(()));
        assert_eq!(submit_real(&mut joiner, &chain, 4), Err(Rejection::Passed(5)));
    }
}

#[test]
fn blocks_that_it_has_checked_succeed_again_after_a_restart_and_after_a_heal() {
    let (mut joiner, chain) = left_behind();
    for _ in 0..2 {
        (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
        joiner.crash();
    }
    joiner.connect(0);
    joiner.finish(&chain);
    (1..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    assert_eq!(submit_real(&mut joiner, &chain, 4), Err(Rejection::Passed(4)));
}

#[test]
fn a_confirmed_block_succeeds_again_after_any_number_of_heals() {
    let (mut joiner, mut chain) = left_behind();
    (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    for heal in 0..12 {
        chain.change_every(50 + heal);
        chain.change_every(70 + heal);
        joiner.connect(0);
        joiner.finish(&chain);
        joiner.disconnect(0);
        joiner.crash();
        chain.change_every(90 + heal);
        submit_real(&mut joiner, &chain, chain.headers.len() - 1).unwrap();
    }
    let passed = Rejection::Passed(chain.head().number);
    for (number, expected) in [(1, Ok(())), (4, Ok(())), (6, Err(passed)), (7, Ok(()))] {
        let (submission, answer) =
            Submission::new(chain.headers[number].clone(), chain.blocks[number].clone()).unwrap();
        joiner.handle(Event::Submitted(submission.with_own_header(joiner.engine.chain())));
        joiner.turn(&chain, |_| true);
        assert_eq!(answer.try_recv().unwrap(), expected, "block {number}");
    }
}

#[test]
fn a_block_succeeds_after_a_kill_at_any_of_the_last_steps_of_its_first_submission() {
    for write_bytes in [options().write_bytes, 20_000] {
        let (mut joiner, chain) = left_behind();
        let options = Options { write_bytes, ..options() };
        joiner.restart(|disk| disk.open_store(options.clone()).unwrap());
        let (answer, kills) = joiner.disk.clone().record(|| submit_real(&mut joiner, &chain, 1));
        assert_eq!(answer, Ok(()));
        for killed in kills.iter().rev().take(30) {
            joiner.restart(|disk| {
                disk.restore(killed);
                disk.open_store(options.clone()).unwrap()
            });
            assert_eq!(submit_real(&mut joiner, &chain, 1), Ok(()));
        }
    }
}

#[test]
fn a_peers_block_is_confirmed_if_it_was_applied_by_itself_and_not_if_it_was_one_of_several() {
    let (mut joiner, mut chain) = left_behind();
    (1..=4).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    chain.change_every(7);
    chain.change_every(7);
    // Block 6 overwrites all that block 5 should have changed, so the two together give the right root.
    replace_block(&mut chain, 5, Block::default().encode());
    joiner.restart(|disk| {
        let mut store = disk.open_store(options()).unwrap();
        let both =
            [5, 6].map(|number| (chain.headers[number].clone(), chain.blocks[number].clone()));
        store.apply(&both, Sender::Peer).unwrap();
        store
    });
    assert_eq!(submit_real(&mut joiner, &chain, 5), Err(Rejection::Passed(6)));

    chain.change_every(9);
    follow(&mut joiner, &chain, 7);
    joiner.crash();
    assert_eq!(submit_real(&mut joiner, &chain, 7), Ok(()));
}

/// A node at block 0 of `chain` that has given up that root for a part of a heal, and has lost its peers.
fn without_its_root(mut joiner: Joiner, chain: &Chain, options: Options) -> Joiner {
    joiner.restart(|disk| disk.open_store(options).unwrap());
    joiner.disk.set_seems_full(true);
    joiner.connect(0);
    joiner.answers_per_turn = 1;
    joiner.run(chain, |_| true, |joiner| !joiner.store().has_base());
    joiner.disconnect(0);
    joiner.disk.set_seems_full(false);
    joiner.store().reader().checkpoint().unwrap();
    joiner.crash();
    joiner
}

#[test]
fn blocks_that_are_written_for_lack_of_room_to_wait_are_never_confirmed_and_never_misread() {
    for (count, step, is_wrong) in
        [(140, 200, false), (140, 200, true), (12, 1, false), (12, 1, true)]
    {
        let (joiner, mut chain) = left_behind_without_slack();
        (0..count).for_each(|_| chain.change_every(step));
        chain.change_every(1);
        if is_wrong {
            replace_block(&mut chain, 2, Block::default().encode());
        }
        let mut options = joiner.options.clone();
        if count > 128 {
            (options.file_bytes, options.slack_bytes) = (64 << 20, 128 << 20);
        }
        let mut joiner = without_its_root(joiner, &chain, options);
        let mut written_to = 0;
        for number in 1..chain.headers.len() {
            let was_whole = joiner.store().head().is_some();
            let expected =
                if was_whole { Ok(()) } else { Err(Rejection::Unchecked(number as u64 + 1)) };
            assert_eq!(submit_real(&mut joiner, &chain, number), expected);
            if let Some(header) = joiner.store().position().progress().written_to
                && header.number > written_to
            {
                written_to = header.number;
                joiner.crash();
            }
            match joiner.store().reader().latest() {
                Some((header, view)) => chain.assert_is(header.number, &view),
                None => assert_eq!(joiner.synced_at(), None),
            }
        }
        let least = if count > 128 { 128 } else { 2 };
        assert!(written_to >= least, "only {written_to} of {count} blocks were written");
        assert_eq!(joiner.store().head().is_none(), is_wrong);
        joiner.connect(0);
        joiner.finish(&chain);
        for number in 1..=written_to as usize {
            let passed = Rejection::Passed(chain.head().number);
            assert_eq!(submit_real(&mut joiner, &chain, number), Err(passed));
        }
    }
}

/// With a wrong block among them, they fall short of the root that the heal was going to.
#[test]
fn a_node_without_a_root_takes_the_block_that_it_has_asked_for() {
    let (joiner, mut chain) = left_behind_without_slack();
    chain.change_every(1);
    let target = chain.headers.len() - 1;
    replace_block(&mut chain, target, Block::default().encode());
    let options = joiner.options.clone();
    let mut joiner = without_its_root(joiner, &chain, options);
    chain.change_every(200);
    for number in 1..chain.headers.len() {
        let expected = Err(Rejection::Unchecked(number as u64 + 1));
        assert_eq!(submit_real(&mut joiner, &chain, number), expected);
    }
}
