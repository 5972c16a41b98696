//! A node whose store is not in the page cache gathers the blocks that it has missed, and applies them in one pass.

use alloy_primitives::B256;
use larkspur_chain::{AccountChange, Block, Header};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{ChainNotes, Highest, Store};
use larkspur_sync::Phase;
use larkspur_wire::{Request, Response};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{Live, SECOND, WINDOW, honest, is_synced, last};
use crate::chain::{Chain, Contents, LONG_VALUE, State, hashed};
use crate::joiner::{Exchange, Joiner};

const MISSED: u32 = 14;

/// Blocks of about 17 kB.
fn touch_plain_accounts(state: &mut State) {
    state.values_mut().filter(|it| it.code.is_none()).for_each(|it| it.nonce += 1);
}

/// A node on `disk` that starts after it has missed [`MISSED`] blocks, and its last number. It applies one block at a
/// time, fetches three ahead, and has room to gather twelve more.
fn returning(disk: SimFs) -> (Live, u64) {
    let chain = Chain::with(|state| {
        let slots = (0..55_000).map(|number| (hashed(number), LONG_VALUE)).collect();
        let contract = Contents { slots, ..Contents::contract(0) };
        state.extend([(hashed(9_000), contract.clone()), (hashed(9_001), contract)]);
    });
    let mut live = Live::new(chain, 60, touch_plain_accounts);
    live.joiner.disk = disk;
    live.joiner.config.max_request_bytes = usize::MAX;
    live.joiner.options.page_bytes = 32 << 10;
    live.joiner.crash();
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.wait(2);
    live.disconnect_all();
    live.wait(MISSED);
    let block_bytes = live.chain.blocks.last().unwrap().len();
    live.joiner.config.saved_blocks_bytes = 3 * block_bytes;
    live.joiner.config.block_cache_bytes = 30 * block_bytes;
    live.joiner.config.fresh_intervals = 3;
    live.joiner.crash();
    live.joiner.answered.clear();
    let number = live.joiner.store().base().unwrap().number;
    (live, number)
}

/// How many roots it holds of the first ten that it missed after `number`.
fn stops_after(number: u64, joiner: &Joiner) -> usize {
    let held = joiner.store().reader().held();
    held.iter().filter(|it| (number + 1..=number + 10).contains(&it.number)).count()
}

fn assert_is_right(live: &Live) {
    let audit = live.joiner.store().audit(drop).unwrap();
    assert_eq!(audit.header, live.chain.headers[audit.header.number as usize]);
}

#[test]
fn only_a_cold_store_gathers_missed_blocks_and_it_then_gives_their_room_back() {
    for (disk, stops) in [(SimFs::default(), 10), (SimFs::cold(), 0)] {
        let (mut live, number) = returning(disk);
        live.connect(0, honest());
        live.run(5, is_synced).unwrap();
        assert_eq!(stops_after(number, &live.joiner), stops);
        assert!(!live.joiner.answered.iter().any(Exchange::is_nodes));
        assert_is_right(&live);
        live.wait(2);
        assert_eq!(live.joiner.store().replay_bytes(), 0);
    }
}

#[test]
fn a_node_that_has_replayed_is_not_synced_while_it_applies_the_blocks_that_it_missed_meanwhile() {
    let (mut live, number) = returning(SimFs::cold());
    live.joiner.config.fresh_intervals = 8;
    live.joiner.crash();
    live.connect(0, honest());
    live.joiner.disk_stalled = true;
    let work_until = |live: &mut Live, is_done: &dyn Fn(&Store) -> bool| {
        while !is_done(live.joiner.store()) {
            assert!(live.chain.head().number < number + 100, "it gets no further");
            live.turn();
            live.joiner.do_one_disk_job(&live.chain);
        }
    };
    work_until(&mut live, &|store| store.reader().waiting_blocks().unwrap().len() >= 14);
    // The replay takes this long.
    live.wait(3);
    work_until(&mut live, &|store| store.base().unwrap().number > number);
    assert!(live.joiner.store().base().unwrap().number + 2 < live.chain.head().number);
    (0..10).for_each(|_| live.turn());
    assert!(!is_synced(&live.joiner));

    live.joiner.disk_stalled = false;
    live.run(1, is_synced).unwrap();
    assert!(live.joiner.synced_at().unwrap().number + 1 >= live.chain.head().number);
}

#[test]
fn a_node_that_has_been_ready_gathers_no_blocks_that_one_write_can_apply() {
    for (block_cache_bytes, gathers) in [(1 << 20, true), (100 << 20, false)] {
        let (mut live, _) = returning(SimFs::cold());
        live.joiner.config.block_cache_bytes = block_cache_bytes;
        live.joiner.crash();
        live.connect(0, honest());
        live.run(5, is_synced).unwrap();
        live.wait(2);
        live.disconnect_all();
        live.wait(MISSED);
        live.connect(0, honest());
        let has_reserved = |joiner: &Joiner| joiner.store().replay_bytes() > 0;
        live.run(5, |joiner| has_reserved(joiner) || is_synced(joiner)).unwrap();
        assert_eq!(has_reserved(&live.joiner), gathers);
        live.run(5, is_synced).unwrap();
        assert_is_right(&live);
    }
}

#[test]
fn no_more_blocks_are_gathered_than_a_crash_may_cost_until_they_are_saved() {
    let (mut live, number) = returning(SimFs::cold());
    live.connect(0, honest());
    live.run(5, |joiner| joiner.store().replay_bytes() > 0).unwrap();
    let saved = live.joiner.store().reader().waiting_blocks().unwrap().len();
    live.joiner.disk_stalled = true;
    live.wait(3);
    assert!(live.blocks_delivered().iter().all(|it| *it <= number + saved as u64 + 3));
}

#[test]
fn blocks_that_have_been_gathered_are_not_fetched_again_after_a_crash() {
    let (mut live, number) = returning(SimFs::cold());
    live.connect(0, honest());
    let has_eight = |joiner: &Joiner| joiner.store().reader().waiting_blocks().unwrap().len() >= 8;
    live.run(5, has_eight).unwrap();
    assert_eq!(live.joiner.store().base().unwrap().number, number);
    live.disconnect_all();
    live.joiner.crash();
    live.joiner.answered.clear();
    live.connect(0, honest());
    live.run(5, is_synced).unwrap();
    assert!(live.blocks_delivered().iter().all(|it| *it > number + 8));
    assert_is_right(&live);
}

#[test]
fn a_replay_that_a_crash_has_cut_short_is_finished_with_no_peer_and_is_not_called_a_download() {
    assert_replay_is_finished_with_no_peer(0);
}

#[test]
fn a_replay_of_large_blocks_is_finished_with_no_peer_though_the_headers_after_them_are_lost() {
    assert_replay_is_finished_with_no_peer(10);
}

/// The node hears of so many `more` headers during the replay, and saves only the highest.
fn assert_replay_is_finished_with_no_peer(more: u32) {
    let (mut live, number) = returning(SimFs::cold());
    live.joiner.options.write_bytes = 100_000;
    live.joiner.crash();
    live.connect(0, honest());
    let disk = live.joiner.disk.clone();
    let (_, copies) = disk.record(|| live.run(5, is_synced).unwrap());
    let options = live.joiner.options.clone();
    let is_halfway = |copy: &&SimFs| {
        copy.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
        let store = copy.copy().open_store(options.clone()).unwrap();
        store.position().progress().replayed.is_some()
    };
    let halfway = copies.iter().find(is_halfway).unwrap().copy();
    live.disconnect_all();
    live.wait(more);
    if more > 0 {
        let highest = Some(Highest::heard(live.chain.head()));
        let store = halfway.open_store(options.clone()).unwrap();
        let reader = store.reader();
        reader.save_chain_notes(ChainNotes { highest, ..reader.chain_notes() }).unwrap();
    }
    live.joiner.disk = halfway.clone();
    live.joiner.restart(|_| halfway.open_store(options).unwrap());
    live.joiner.disk_stalled = true;
    for _ in 0..20 {
        live.turn();
        assert_eq!(live.joiner.engine.report().progress.phase, Phase::Follow);
    }
    live.joiner.disk_stalled = false;
    live.run(1, |joiner| joiner.store().head().is_some()).unwrap();
    assert!(live.joiner.store().head().unwrap().number > number + 10);
    assert_is_right(&live);
}

/// Has the validators sign, as block `number`, one with an account that no root has, and the chain's later blocks on top of that.
fn sign_wrong_block(chain: &mut Chain, number: usize) {
    let mut block = Block::decode(&chain.blocks[number]).unwrap();
    block
        .accounts
        .push(AccountChange { key: B256::repeat_byte(0xff), ..block.accounts[0].clone() });
    chain.blocks[number] = block.encode();
    for at in number..chain.headers.len() {
        let header = Header { parent: chain.headers[at - 1].hash(), ..*chain.headers[at] };
        chain.headers[at] = chain.sign(header.with_block(&chain.blocks[at]));
    }
}

#[test]
fn a_wrong_block_with_a_signed_child_costs_a_node_that_replays_it_no_held_root() {
    for is_restarted in [true, false] {
        let (mut live, _) = returning(SimFs::cold());
        live.connect(0, honest());
        live.run(5, is_synced).unwrap();
        live.wait(4);
        live.disconnect_all();
        live.wait(MISSED);
        if is_restarted {
            live.joiner.stop_and_start();
        } else {
            // A node that has been ready skips no root of the window.
            live.wait(WINDOW as u32);
        }
        let number = live.joiner.store().base().unwrap().number;
        let held = live.joiner.store().reader().held();
        assert!(held.len() > 3);
        sign_wrong_block(&mut live.chain, number as usize + 5);

        // A peer without state lets no heal begin.
        live.connect(0, Box::new(|head| (None, Some(0..=head))));
        let disk = live.joiner.disk.clone();
        let ((), moments) = disk.record(|| live.wait(3));
        assert!(live.blocks_delivered().contains(&(number + 10)));
        assert_eq!(live.joiner.store().head().as_ref(), held.last(), "{is_restarted}");
        assert_eq!(live.joiner.store().reader().held(), held);
        let has_written = |moment: &SimFs| {
            let store = moment.copy().open_store(live.joiner.options.clone()).unwrap();
            store.position().progress().replayed.is_some()
        };
        assert_eq!(moments.iter().any(has_written), is_restarted);

        live.connect(1, honest());
        live.run(10, is_synced).unwrap();
        assert!(live.joiner.answered.iter().any(Exchange::is_nodes));
        assert_is_right(&live);
    }
}

#[test]
fn peers_that_keep_back_one_of_the_missed_blocks_only_put_off_a_heal() {
    let (mut live, number) = returning(SimFs::cold());
    live.connect(0, Box::new(|head| (last(WINDOW, head), None)));
    (1..4).for_each(|peer| live.connect(peer, honest()));
    let start = live.joiner.now;
    while !is_synced(&live.joiner) {
        assert!(live.joiner.now < start + SECOND * 15, "it has not healed");
        live.turn();
        live.on_the_way.retain(|(_, it)| match (&it.request, &it.response) {
            (Request::GetBlocks { .. }, Response::Blocks(blocks)) => {
                blocks.iter().all(|(signed, _)| signed.header.number != number + 9)
            }
            _ => true,
        });
    }
    assert_is_right(&live);
}
