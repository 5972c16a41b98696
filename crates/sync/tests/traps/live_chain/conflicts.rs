//! Two headers have one number, or the network restarts below a download.

use alloy_primitives::B256;
use larkspur_chain::Header;
use larkspur_wire::Gossip;

use super::{Live, SECOND, honest, is_synced, stopped_download, touch_small};
use crate::chain::Chain;

/// The other header for the head's number.
fn loser(chain: &Chain) -> Gossip {
    let header = Header { root: B256::repeat_byte(1), ..**chain.head() };
    Gossip::Headers(vec![chain.sign(header).signed().clone()])
}

#[test]
fn a_node_that_knows_the_losing_header_of_a_number_asks_for_the_winners_block_once() {
    let mut live = Live::new(Chain::new(), 20, touch_small);
    live.connect(0, honest());
    live.run(60, is_synced).unwrap();
    live.wait(3);
    live.disconnect_all();
    live.wait(1);
    let (number, gossip) = (live.chain.head().number, loser(&live.chain));
    live.wait(20);

    live.joiner.answered.clear();
    live.joiner.connect_quietly(5);
    live.joiner.gossip(5, &gossip);
    live.connect(0, honest());
    let took = live.run(60, is_synced).unwrap();
    let times = live.blocks_delivered().into_iter().filter(|it| *it == number).count();
    assert_eq!(times, 1, "block {number} came {times} times, and it was synced after {took:?}");
}

#[test]
fn a_joiner_whose_first_header_is_the_losing_one_does_not_wait_for_the_window_to_pass() {
    let join = |hears_loser: bool| {
        let mut live = Live::new(Chain::new(), 20, touch_small);
        live.wait(1);
        if hears_loser {
            live.joiner.connect_quietly(5);
            live.joiner.gossip(5, &loser(&live.chain));
        }
        (0..4).for_each(|peer| live.connect(peer, honest()));
        let took = live.run(600, is_synced).unwrap();
        let refused = live.joiner.answered.iter().filter(|it| it.response.is_refusal()).count();
        println!("synced after {took:?} and {refused} refusals");
        took
    };
    assert!(join(false) < SECOND * 5, "the control");
    // Reads are refused while both headers are fresh, which is eight seconds.
    assert!(join(true) < SECOND * 30, "it waited for the losing header to leave the window");
}

#[test]
fn a_download_goes_on_when_the_network_has_restarted_below_the_blocks_that_it_applied() {
    let mut live = stopped_download();
    live.chain = Chain::new();
    live.joiner.config.max_request_bytes = usize::MAX;
    live.joiner.crash();
    live.connect(0, honest());
    let took = live.run(600, is_synced).unwrap();
    assert!(took < SECOND * 60, "it waited {took:?} for the chain to get as far as before");
}

#[test]
fn a_clock_that_was_ahead_does_not_keep_a_download_waiting_after_the_network_has_restarted() {
    let mut live = stopped_download();
    live.chain = Chain::new();
    live.joiner.config.max_request_bytes = usize::MAX;
    live.joiner.crash();
    let hour_ms = 3_600_000;
    live.joiner.unix_ms += hour_ms;
    live.joiner.turn(&live.chain, |_| true);
    live.joiner.unix_ms -= hour_ms;
    live.connect(0, honest());
    let took = live.run(600, is_synced).unwrap();
    assert!(took < SECOND * 60, "it waited {took:?} for the chain to get as far as before");
}
