//! A source that takes little more than what following needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use alloy_primitives::U64;
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::json;

use super::{Sourced, number_in, numbered};
use crate::source::block;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[test]
fn a_node_that_gains_on_the_chain_after_a_pause_asks_no_faster_than_it_polls() {
    // The gateway's tests play the same in virtual time, and judge every gap.
    crate::harness::assert_in_time_twice("a call before the second head", || judged_gaps() > 32);
}

/// Has a node catch up, and returns how many gaps between its calls could be judged.
fn judged_gaps() -> usize {
    // The chain grows while each of these is being linked.
    const HEADS: [u64; 3] = [30, 42, 47];
    let it = Sourced::start();
    let mut model = block((0xa2, 0xa1, it.root));
    model["timestamp"] = json!(U64::from(Now::unix_ms() / 1_000 + 1));
    let mut second = numbered(&model, 2);
    second["parentHash"] = model["parentHash"].clone();
    it.reach_block(second);
    let times = Arc::new(Mutex::new(Vec::new()));
    let (noted, polls) = (times.clone(), AtomicUsize::new(0));
    it.source.set_fault(move |_, params| {
        let number = if params[0] == "latest" {
            match polls.fetch_add(1, SeqCst) {
                0 => return Some(json!({ "status": 429, "retry-after": 3 })),
                poll => HEADS[poll.min(HEADS.len()) - 1],
            }
        } else {
            number_in(&params[0]).filter(|number| *number > 0)?
        };
        noted.lock().push(Instant::now());
        Some(json!({ "result": numbered(&model, number) }))
    });
    it.node.wait_for_block(47);
    let mut judged = 0;
    for calls in times.lock().windows(3) {
        // On a busy machine a round may take a third of a root interval, and then the next is rightly wider.
        if calls[2] - calls[0] >= Duration::from_secs(1) / 3 + POLL_INTERVAL {
            break;
        }
        let gap = calls[2] - calls[1];
        assert!(gap >= POLL_INTERVAL, "two calls were {gap:?} apart");
        judged += 1;
    }
    judged
}
