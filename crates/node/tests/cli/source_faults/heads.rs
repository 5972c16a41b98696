//! Which blocks are read while the source lags, skips some or changes its branch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{NETWORK, Sourced};
use crate::RUN;
use crate::common::{self};
use crate::harness::Place;
use crate::source::{Source, block};

#[test]
fn nothing_is_read_while_a_head_that_may_be_of_another_branch_is_being_linked() {
    for slow_call in ["eth_getBlockByHash", "eth_chainId"] {
        let it = Sourced::start();
        it.reach(0xa2, 0xa1);
        let (waiting, release) = it.hold(slow_call);
        let elsewhere = B256::repeat_byte(1);
        it.source.add(&[(0xb2, 0xa1, elsewhere), (0xb3, 0xb2, elsewhere)]);
        it.node.wait_until("the call", |_| waiting.load(SeqCst) > 0);
        assert_eq!(it.balance_at("0x2")["error"]["code"], -32002, "during {slow_call}");
        assert_eq!(it.node.get("/ready"), 503);
        drop(release);
        it.reach(0xb4, 0xb3);
    }
}

#[test]
fn a_source_that_lags_never_takes_the_node_back() {
    for end in ["none", "stop", "kill"] {
        let mut it = Sourced::start();
        (0xa2..=0xa4).for_each(|name| it.reach(name, name - 1));
        let newer = it.source.blocks.lock().split_off(2);
        if end != "none" {
            if end == "stop" {
                it.node.stop()
            } else {
                drop(it.node)
            }
            it.node = Sourced::run(&it.place, &it.source);
        }
        // It takes in what one poll gave long before ten more have been made.
        let polls = Arc::<AtomicUsize>::default();
        let count = polls.clone();
        it.source.set_fault(move |_, params| {
            count.fetch_add((params[0] == "latest").into(), SeqCst);
            None
        });
        it.node.wait_until("the polls", |_| polls.load(SeqCst) > 10);
        assert_eq!(it.balance_at("latest")["error"]["code"], -32002);
        it.node.wait_until("the true reason", |status| status["reason_code"] == "root_source");
        assert!(it.place.output("verify --datadir data").contains("block 4"));
        it.source.blocks.lock().extend(newer);
        it.node.wait_for_block(4);
    }
}

#[test]
fn a_source_that_lags_costs_neither_the_head_nor_reads_of_a_root_that_it_has() {
    let it = Sourced::start();
    let elsewhere = B256::repeat_byte(1);
    it.source.add(&[(0xa2, 0xa1, elsewhere), (0xa3, 0xa2, elsewhere)]);
    it.node.wait_until("A3", |status| status["head"] == 3);
    it.source.blocks.lock().pop();
    it.node.wait_until("the lag", |status| status["head"] != 3 || it.node.log().contains("behind"));
    assert_eq!(it.node.status()["head"], 3);
    assert_eq!(it.balance_at("latest")["result"], "0x64");
}

#[test]
fn roots_of_a_source_stay_fresh_for_longer_than_its_timestamps_are_rounded() {
    let (place, source) = (Place::new(), Source::start());
    place.write("network.toml", &NETWORK.replace("'1s'", "'100ms'"));
    for (flags, seconds) in [(format!(" --root-source {}", source.url), 2.0), (String::new(), 0.8)]
    {
        let node = place.start(&format!("{RUN}{flags}"));
        assert_eq!(node.wait_until("its status", |_| true)["root_max_age_seconds"], seconds);
        node.stop();
    }
}

#[test]
fn reads_go_on_while_the_child_of_the_head_is_being_checked() {
    let it = Sourced::start();
    let (waiting, _release) = it.hold("eth_chainId");
    it.source.add(&[(0xa2, 0xa1, it.root)]);
    it.node.wait_until("the call", |_| waiting.load(SeqCst) > 0);
    assert_eq!(it.balance_at("latest")["result"], "0x64");
}

#[test]
fn skipped_blocks_are_linked_however_long_that_takes_and_are_asked_for_together() {
    let it = Sourced::start();
    let asked = Arc::<Mutex<BTreeSet<String>>>::default();
    let seen = asked.clone();
    it.source.set_fault(move |method, params| {
        if method.starts_with("eth_getBlock") && params[0] != "latest" {
            seen.lock().insert(params[0].to_string());
            // Longer than a root interval.
            thread::sleep(Duration::from_millis(1_100));
        }
        None
    });
    let elsewhere = B256::repeat_byte(1);
    it.source.add(&Vec::from_iter((0xa2..=0xa9).map(|name| (name, name - 1, elsewhere))));
    it.node.wait_until("A9", |status| status["head"] == 9);
    it.node.wait_for_block(1);
    assert!((2..8).all(|number| asked.lock().contains(&json!(U64::from(number)).to_string())));
}

#[test]
fn a_source_that_is_slow_to_give_its_forks_delays_no_head() {
    let it = Sourced::start();
    let (waiting, _release) = it.hold("eth_config");
    for name in 0xa2..=0xa9 {
        it.reach(name, name - 1);
    }
    assert!(waiting.load(SeqCst) < 7, "each head waited for a call to give up");
}

#[test]
fn the_eth_handshake_has_the_network_id_of_the_source_or_of_the_file() {
    let (place, source) = (Place::new(), Source::start());
    source.add(&[(0xa0, 0, B256::ZERO)]);
    source.set_fault(|method, _| match method {
        "net_version" => Some(json!({ "result": "4242" })),
        "eth_config" => Some(
            json!({ "result": { "current": { "forkId": "0x01020304", "activationTime": 0 } } }),
        ),
        _ => None,
    });
    let eth = format!("[eth]\ngenesis = '{}'\nfork_hash = '0x01020304'", B256::repeat_byte(0xa0));
    place.write("network.toml", NETWORK);
    place.write("same.toml", &format!("{NETWORK}{eth}\nnetwork_id = 4242"));
    place.write("other.toml", &format!("{NETWORK}{eth}"));

    let other = place.start(&format!("{RUN} --datadir other --network other.toml"));
    let line = format!("{RUN} --root-source {}", source.url);
    let node = place.start(&format!("{line} --peer {}", other.enode()));
    let has_peer = |status: &Value| status["peers"] != json!([]);
    let status = node.wait_until("a handshake", |status| {
        has_peer(status) || status["reason_code"] == "unsuitable_peers"
    });
    assert!(!has_peer(&status), "it took a peer of network 7");
    drop(node);

    let same = place.start(&format!("{RUN} --datadir same --network same.toml"));
    place.start(&format!("{line} --peer {}", same.enode())).wait_until("the peer", has_peer);
}

#[test]
fn a_filter_gives_every_readable_head_of_the_new_branch() {
    let it = Sourced::start();
    it.reach(0xa2, 0xa1);
    let filter = json!([it.node.call("eth_newBlockFilter", json!([]))["result"]]);
    it.reach(0xb2, 0xa1);
    it.reach(0xb3, 0xb2);
    let heads = it.node.call("eth_getFilterChanges", filter)["result"].take();
    assert_eq!(heads, json!([0xb2, 0xb3].map(B256::repeat_byte)));
}

#[test]
fn roots_from_before_a_skipped_block_are_read_and_a_filter_gives_them() {
    let it = Sourced::start();
    let filter = json!([it.node.call("eth_newBlockFilter", json!([]))["result"]]);
    it.reach(0xa2, 0xa1);
    it.source.add(&[(0xa3, 0xa2, B256::repeat_byte(1))]);
    it.reach(0xa4, 0xa3);
    assert_eq!(it.balance_at("0x1")["result"], "0x64");
    assert_eq!(it.balance_at("0x3")["error"]["code"], -32001);
    let heads = it.node.call("eth_getFilterChanges", filter)["result"].take();
    assert_eq!(heads, json!([0xa2, 0xa3, 0xa4].map(B256::repeat_byte)));
}

#[test]
fn no_block_of_an_abandoned_branch_is_read_wherever_the_new_head_is() {
    // Branch B leaves the chain after A1. Its head is below A3, beside it, just above, or far above.
    for head in [0xb2, 0xb3, 0xb4, 0xb9] {
        let it = Sourced::start();
        it.reach(0xa2, 0xa1);
        it.reach(0xa3, 0xa2);
        let parent = |name| if name == 0xb2 { 0xa1 } else { name - 1 };
        let skipped = (0xb2..head).map(|name| (name, parent(name), B256::repeat_byte(1)));
        it.source.add(&Vec::from_iter(skipped));
        it.reach(head, parent(head));
        let assert_refused = |it: &Sourced| {
            for abandoned in [0xa2, 0xa3] {
                assert_eq!(it.balance_at(B256::repeat_byte(abandoned))["error"]["code"], -32001);
                let number = abandoned & 0xf;
                if number != head & 0xf {
                    assert_eq!(it.balance_at(U64::from(number))["error"]["code"], -32001);
                }
                // The source still has the block, as go-ethereum would.
                let hash = B256::repeat_byte(abandoned);
                let block = it.node.call("eth_getBlockByHash", json!([hash]));
                assert_eq!(block.get("result"), Some(&Value::Null), "{head:x}: {block}");
            }
        };
        assert_refused(&it);
        assert_eq!(it.balance_at("0x1")["result"], "0x64");
        assert_refused(&it.restart());
    }
}

#[test]
fn a_parent_that_the_source_fails_to_give_once_is_asked_for_again() {
    // A load balancer's backend may refuse, or may not have the block yet.
    for reply in [json!({ "error": { "code": -32005 } }), json!({ "result": null })] {
        let (it, calls) = (Sourced::start(), AtomicUsize::new(0));
        it.source.set_fault(move |method, _| {
            (method == "eth_getBlockByHash" && calls.fetch_add(1, SeqCst) == 0)
                .then(|| reply.clone())
        });
        it.source.add(&[(0xa2, 0xa1, B256::repeat_byte(1)), (0xa3, 0xa2, it.root)]);
        it.node.wait_for_block(3);
        assert_eq!(it.balance_at("0x1")["result"], "0x64");
    }
}

#[test]
fn an_old_block_that_the_source_lacks_is_not_said_to_be_still_to_come() {
    let it = Sourced::start();
    it.source.set_fault(|_, params| (params[0] == "0x0").then(|| json!({ "result": null })));
    let block = it.node.call("eth_getBlockByNumber", json!(["0x0"]));
    assert_eq!(block["error"]["code"], -32603, "{block}");
}

#[test]
fn the_sources_clock_tells_a_clock_that_was_always_ahead_from_roots_that_are_all_late() {
    const LATE_SECONDS: u64 = 600;
    for (source_behind, code) in [(LATE_SECONDS, "clock_off"), (0, "no_fresh_root")] {
        let place = Place::new();
        let source = Source::with_clock_behind(Duration::from_secs(source_behind));
        place.write("network.toml", NETWORK);
        let root = common::genesis(&place.path("data/state")).root();
        let hash = |number: u64| B256::left_padding_from(&(number + 1).to_be_bytes());
        let add = |number: u64| {
            source.blocks.lock().push(json!({
                "number": U64::from(number),
                "hash": hash(number),
                "parentHash": hash(number.saturating_sub(1)),
                "stateRoot": root,
                "timestamp": U64::from(Now::unix_ms() / 1_000 - LATE_SECONDS),
            }));
        };
        (0..=1).for_each(add);
        let node = place.start(&format!("{RUN} --root-source {}", source.url));
        let mut statuses = (2..300).map(|number| {
            // The chain's own pace.
            thread::sleep(Duration::from_millis(500));
            add(number);
            node.status()
        });
        let status = statuses.find(|status| status["reason"].to_string().contains("clock"));
        assert_eq!(status.expect("the clock is never named")["reason_code"], code);
    }
}

#[test]
fn a_burst_for_skipped_blocks_that_trips_a_rate_limit_is_not_repeated_and_costs_no_held_root() {
    let it = Sourced::start();
    let mut blocks = Vec::from_iter((0xa2..=0xb8).map(|name| block((name, name - 1, it.root))));
    for (number, block) in (2u64..).zip(&mut blocks) {
        block["number"] = json!(U64::from(number));
    }
    let times = Arc::new(Mutex::new(Vec::new()));
    let noted = times.clone();
    it.source.set_fault(move |method, params| {
        if !method.starts_with("eth_getBlockBy") || params[0] == "latest" || params[0] == "0x0" {
            return None;
        }
        let mut times = noted.lock();
        times.push(Instant::now());
        (times[0].elapsed() < Duration::from_secs(2))
            .then(|| json!({ "status": 429, "retry-after": 2 }))
    });
    it.source.blocks.lock().extend(blocks);
    it.node.wait_for_block(24);
    assert_eq!(it.balance_at("0x1")["result"], "0x64");
    // That is the pause, and a poll's time for each block.
    assert!(times.lock()[0].elapsed() >= Duration::from_secs(4));
}

#[test]
fn roots_from_before_a_reorganisation_that_was_healed_over_are_read_after_a_restart() {
    let it = Sourced::start();
    it.reach(0xa2, 0xa1);
    it.reach(0xa3, 0xa2);
    it.source.add(&[(0xb3, 0xa2, B256::repeat_byte(1)), (0xb4, 0xb3, it.root)]);
    it.node.wait_for_block(4);
    it.reach(0xb5, 0xb4);
    let it = it.restart();
    it.reach(0xb6, 0xb5);
    assert_eq!(it.balance_at("0x1")["result"], "0x64");
    assert_eq!(it.balance_at("0x2")["result"], "0x64");
    assert_eq!(it.balance_at("0x3")["error"]["code"], -32001);
}

#[test]
fn one_pause_does_not_slow_the_linking_of_a_fast_chain_for_ever() {
    let it = Sourced::start();
    let hash = |number: u64| B256::left_padding_from(&number.to_be_bytes());
    let mut model = block((0xa2, 0xa1, it.root));
    model["timestamp"] = json!(U64::from(Now::unix_ms() / 1_000 + 1));
    // Each poll finds 25 more blocks. At the rate of the polls, these would take 150 s.
    let polls = AtomicUsize::new(0);
    it.source.set_fault(move |_, params| {
        let number = match params[0].as_str()? {
            "latest" => (25 * polls.fetch_add(1, SeqCst) as u64).min(1_500),
            hex => u64::from_str_radix(&hex[2..], 16).ok()?,
        };
        if number == 0 && params[0] == "latest" {
            return Some(json!({ "status": 429 }));
        }
        let mut block = model.clone();
        block["number"] = json!(U64::from(number));
        block["hash"] = json!(hash(number));
        block["parentHash"] = json!(hash(number.saturating_sub(1)));
        Some(json!({ "result": block }))
    });
    it.node.wait_for_block(1_500);
}
