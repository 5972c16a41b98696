//! A root source that is slow, refuses, skips blocks or is on another chain.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use alloy_primitives::{B256, U64};
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running};
use crate::source::{Source, block};

const TRANSACTION: B256 = B256::repeat_byte(0x77);
const NETWORK: &str = "id = 7\nroot_interval = '1s'\nretained_roots = 32\n";

/// A node that is synced at its source's block A1.
struct Sourced {
    node: Running,
    source: Source,
    place: Place,
    /// The only state that the node can reach.
    root: B256,
}

impl Sourced {
    fn start() -> Self {
        let (place, source) = (Place::new(), Source::start());
        place.write("network.toml", NETWORK);
        let root = common::genesis(&place.path("data/state")).root();
        source.add(&[(0xa1, 0xa0, root)]);
        let node = Self::run(&place, &source);
        node.wait_for_block(1);
        Self { node, source, place, root }
    }

    fn run(place: &Place, source: &Source) -> Running {
        let flags = format!("--root-source {}/v3/SECRET --fresh-intervals 1000", source.url);
        place.start(&format!("{RUN} {flags}"))
    }

    fn restart(self) -> Self {
        self.node.stop();
        let node = Self::run(&self.place, &self.source);
        node.wait_for("following");
        Self { node, ..self }
    }

    /// Adds one block, and waits until it is the node's latest.
    fn reach(&self, name: u8, parent: u8) {
        self.reach_block(block((name, parent, self.root)));
    }

    fn reach_block(&self, block: Value) {
        let hash = block["hash"].clone();
        self.source.blocks.lock().push(block);
        let latest = || self.node.call("eth_getBlockByNumber", json!(["latest"]));
        self.node.wait_until("the block", |_| latest()["result"]["hash"] == hash);
    }

    fn balance_at(&self, block: impl serde::Serialize) -> Value {
        self.node.call("eth_getBalance", json!([USER, block]))
    }

    fn receipt(&self) -> Value {
        self.node.call("eth_getTransactionReceipt", json!([TRANSACTION]))
    }

    /// Makes the source leave calls of `method` unanswered. Returns how many of them are waiting,
    /// and what ends the wait when it is dropped.
    fn hold(&self, method: &'static str) -> (Arc<AtomicUsize>, crossbeam_channel::Sender<()>) {
        let (count, (release, released)) =
            (Arc::<AtomicUsize>::default(), crossbeam_channel::bounded(0));
        let waiting = count.clone();
        self.source.set_fault(move |called, _| {
            if called == method {
                waiting.fetch_add(1, SeqCst);
                released.recv().ok();
            }
            None
        });
        (count, release)
    }
}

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
    for restarts in [false, true] {
        let mut it = Sourced::start();
        (0xa2..=0xa4).for_each(|name| it.reach(name, name - 1));
        let newer = it.source.blocks.lock().split_off(2);
        if restarts {
            it.node.stop();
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
fn a_head_from_the_future_does_not_make_all_lower_ones_seem_to_lag() {
    let it = Sourced::start();
    let mut stray = block((0xf9, 0xf8, it.root));
    stray["timestamp"] = json!(U64::from(u32::MAX));
    *it.source.blocks.lock() = vec![stray];
    it.node.wait_until("the stray head", |status| status["number"] == 9);
    it.reach(0xa2, 0xa1);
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
fn nothing_is_passed_on_from_a_source_on_another_chain_and_reads_go_on() {
    let it = Sourced::start();
    let foreign = block((0xf9, 0xf8, it.root));
    it.source.set_fault(move |method, _| {
        let result = if method == "eth_chainId" { json!("0x8") } else { foreign.clone() };
        Some(json!({ "result": result }))
    });
    let finalized = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
    for answer in [it.receipt(), finalized] {
        assert!(answer["error"].to_string().contains("on chain 8"), "{answer}");
    }
    it.node.wait_for_log("it is on chain 8");
    assert_eq!(it.balance_at("latest")["result"], "0x64");
}

#[test]
fn a_refusal_of_any_shape_is_never_passed_on_as_not_mined() {
    let it = Sourced::start();
    assert_eq!(it.receipt().get("result"), Some(&Value::Null));
    for reply in [
        json!({ "error": "rate limited" }),
        json!({ "error": { "code": -32005 }, "result": null }),
        json!({ "code": 429 }),
        json!({ "result": "rate limited" }),
        json!([]),
    ] {
        it.source.reply_to("eth_getTransactionReceipt", reply.clone());
        assert_eq!(it.receipt()["error"]["code"], -32603, "{reply}");
        it.source.reply_to("eth_getBlockByHash", reply.clone());
        let block = it.node.call("eth_getBlockByHash", json!([B256::ZERO]));
        assert_eq!(block["error"]["code"], -32603, "{reply}");
    }
}

#[test]
fn a_key_that_the_source_quotes_goes_no_further() {
    let it = Sourced::start();
    for reply in [
        json!({ "error": { "code": -32005, "message": "SECRET is over its quota" } }),
        json!({ "result": "SECRET is over its quota" }),
    ] {
        it.source.set_fault(move |_, _| Some(reply.clone()));
        it.node.wait_for_log("the root source cannot be used");
        let block = it.node.call("eth_getBlockByNumber", json!(["finalized"]));
        let said = format!("{} {block} {} {}", it.receipt(), it.node.status(), it.node.log());
        assert!(said.contains("-32005") && !said.contains("SECRET"), "{said}");
    }
}

#[test]
fn a_url_that_is_refused_is_not_printed() {
    let place = Place::new();
    place.write("scheme.toml", "root-source = 'wss://a.test/SECRET'");
    place.write("syntax.toml", "root-source = https://a.test/SECRET");
    place.write("right.toml", "root-source = 'https://a.test/SECRET'");
    for flags in [
        "--root-source wss://a.test/SECRET",
        "LARKSPUR_ROOT_SOURCE=wss://a.test/SECRET",
        "--config scheme.toml",
        "--config syntax.toml",
        "--config right.toml --help",
    ] {
        let output = place.command(&format!("{RUN} {flags}")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!said.is_empty() && !said.contains("SECRET"), "{flags}: {said}");
    }
}

#[test]
fn calls_that_wait_for_the_source_keep_no_read_waiting() {
    let it = Sourced::start();
    let (waiting, _release) = it.hold("eth_getTransactionReceipt");
    let body = json!({
        "jsonrpc": "2.0", "id": 1, "method": "eth_getTransactionReceipt", "params": [TRANSACTION],
    });
    let head = "POST / HTTP/1.0\r\nhost: localhost\r\ncontent-type: application/json";
    let send = |_| {
        let mut stream = TcpStream::connect(it.node.http).unwrap();
        write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.to_string().len())
            .unwrap();
        stream
    };
    let _clients: Vec<_> = (0..100).map(send).collect();
    it.node.wait_until("the calls", |_| waiting.load(SeqCst) >= 16);
    assert_eq!(it.balance_at("latest")["result"], "0x64");
    // The calls give up sixteen at a time. The read has not waited for all that were sent before it.
    assert!(waiting.load(SeqCst) <= 64, "it waited for {waiting:?} calls to the source");
}

#[test]
fn an_answer_of_the_source_is_passed_on_up_to_the_limit_of_any_answer() {
    let it = Sourced::start();
    let reply = |mib: usize| json!({ "result": { "input": "a".repeat(mib << 20) } });
    it.source.reply_to("eth_getTransactionReceipt", reply(16));
    assert_eq!(it.receipt()["result"]["input"].as_str().map(str::len), Some(16 << 20));
    it.source.reply_to("eth_getTransactionReceipt", reply(21));
    assert_eq!(it.receipt()["error"]["code"], -32008);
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
fn a_base_fee_of_null_is_zero_and_leaves_the_other_fields_as_they_are() {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    (a2["baseFeePerGas"], a2["gasUsed"], a2["gasLimit"]) =
        (Value::Null, json!("0x1"), json!("0x2"));
    it.reach_block(a2);
    let fees = it.node.call("eth_feeHistory", json!(["0x1", "latest"]))["result"].take();
    assert_eq!([&fees["oldestBlock"], &fees["gasUsedRatio"]], [&json!("0x2"), &json!([0.5])]);
}

#[test]
fn fees_that_no_header_shows_are_the_sources_and_are_never_made_up() {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["baseFeePerGas"] = json!("0x8");
    it.reach_block(a2);
    let history = |params| json!({ "baseFeePerGas": ["0x8", "0x9"], "asked": params });
    for (method, params, fees) in [
        ("eth_gasPrice", json!([]), json!("0xb")),
        ("eth_maxPriorityFeePerGas", json!([]), json!("0x3")),
        ("eth_feeHistory", json!(["0x1", "latest"]), history(json!(["0x1", "0x2", []]))),
        ("eth_feeHistory", json!(["0x9", "0x1", [50]]), history(json!(["0x1", "0x1", [50.0]]))),
    ] {
        let suggested = fees.as_str().map(Value::from);
        it.source.set_fault(move |called, params| {
            let result = suggested.clone().unwrap_or_else(|| history(params.clone()));
            (called == method).then(|| json!({ "result": result }))
        });
        assert_eq!(it.node.call(method, params.clone())["result"], fees);
        it.source.reply_to(method, json!({ "error": { "code": -32005 } }));
        assert_eq!(it.node.call(method, params)["error"]["code"], -32603);
    }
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

/// A node whose block lists [`TRANSACTION`], and the line that pins its `backup`.
fn with_a_transaction() -> (Sourced, String) {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["transactions"] = json!([TRANSACTION]);
    it.reach_block(a2);
    let whole = json!({ "transactions": [{ "hash": TRANSACTION, "nonce": "0x5" }] });
    it.source.reply_to("eth_getBlockByHash", json!({ "result": whole }));
    let line = format!("pin backup --root {} --http 127.0.0.1:0", it.root);
    (it, line)
}

#[test]
fn a_pinned_block_does_not_deny_a_transaction_that_it_lists() {
    let (it, line) = with_a_transaction();
    it.node.stop();
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash"] {
        assert_eq!(pinned.call(method, json!([TRANSACTION]))["error"]["code"], -32001);
    }
    let whole = pinned.call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole["error"]["code"], -32001, "{whole}");
}

#[test]
fn a_backup_of_a_running_node_has_its_whole_transactions_unless_they_rot() {
    let (it, line) = with_a_transaction();
    it.place.output("backup --datadir data --to backup");
    let whole = || it.place.pin(&line).call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole()["result"]["transactions"][0]["nonce"], "0x5");

    let path = it.place.path("backup/transactions");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.iter_mut().rfind(|byte| **byte == b'5').unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(whole()["error"]["code"], -32001);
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
    assert_eq!(heads, json!([0xa2, 0xa4].map(B256::repeat_byte)));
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
fn reads_do_not_wait_for_the_blocks_of_another_chain() {
    let it = Sourced::start();
    let (foreign, (_release, released)) =
        (block((0xf9, 0xf8, it.root)), crossbeam_channel::bounded::<()>(0));
    let asked = Arc::<AtomicUsize>::default();
    let count = asked.clone();
    it.source.set_fault(move |method, params| {
        if method == "eth_chainId" {
            return Some(json!({ "result": "0x8" }));
        }
        if method.starts_with("eth_getBlock") && params[0] != "latest" {
            count.fetch_add(1, SeqCst);
            released.recv().ok();
        }
        Some(json!({ "result": foreign }))
    });
    it.node.wait_until("the calls", |_| asked.load(SeqCst) > 0);
    it.node.wait_for("following");
    // That is logged once the calls have given up.
    assert!(!it.node.log().contains("on chain 8"));
}

#[test]
fn an_old_block_that_the_source_lacks_is_not_said_to_be_still_to_come() {
    let it = Sourced::start();
    it.source.set_fault(|_, params| (params[0] == "0x0").then(|| json!({ "result": null })));
    let block = it.node.call("eth_getBlockByNumber", json!(["0x0"]));
    assert_eq!(block["error"]["code"], -32603, "{block}");
}

#[test]
fn a_pinned_state_does_not_deny_a_transaction_of_an_earlier_block() {
    let (it, line) = with_a_transaction();
    it.reach(0xa3, 0xa2);
    it.place.output("backup --datadir data --to backup");
    let receipt = it.place.pin(&line).call("eth_getTransactionReceipt", json!([TRANSACTION]));
    assert_eq!(receipt["error"]["code"], -32001, "{receipt}");

    // No flag makes it say so.
    it.place.refuses(&format!("{line} --for-fork"), 2, &["--for-fork"]);

    let mined = json!({ "transactionHash": TRANSACTION, "blockNumber": "0x2" });
    let reply = mined.clone();
    it.source.set_fault(move |_, params| {
        (params[0] == json!(TRANSACTION)).then(|| json!({ "result": reply }))
    });
    let with_source = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    let receipt = |hash: B256| with_source.call("eth_getTransactionReceipt", json!([hash]));
    assert_eq!(receipt(TRANSACTION)["result"], mined);
    assert_eq!(receipt(B256::ZERO).get("result"), Some(&Value::Null));
    drop(it.source);
    assert_eq!(receipt(B256::ZERO)["error"]["code"], -32603);
}

#[test]
fn a_node_that_is_started_without_its_source_neither_denies_a_transaction_nor_makes_up_a_tip() {
    let (it, _) = with_a_transaction();
    it.node.stop();
    let node = it.place.start(RUN);
    node.wait_for("no_validators");
    for (method, params) in [
        ("eth_getTransactionReceipt", json!([TRANSACTION])),
        ("eth_getTransactionByHash", json!([TRANSACTION])),
        ("eth_maxPriorityFeePerGas", json!([])),
    ] {
        let answer = node.call(method, params);
        assert_eq!(answer["error"]["code"], -32002, "{answer}");
    }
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
                "parentHash": hash(number - 1),
                "stateRoot": root,
                "timestamp": U64::from(Now::unix_ms() / 1_000 - LATE_SECONDS),
            }));
        };
        add(1);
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

/// A node at a block that has a base fee, and the line that pins its backup.
fn with_fees() -> (Sourced, String) {
    let it = Sourced::start();
    let mut a2 = block((0xa2, 0xa1, it.root));
    a2["baseFeePerGas"] = json!("0x8");
    it.reach_block(a2);
    let line = format!("pin backup --root {} --http 127.0.0.1:0", it.root);
    (it, line)
}

#[test]
fn a_pinned_state_makes_up_no_fees() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for (method, params) in [
        ("eth_gasPrice", json!([])),
        ("eth_maxPriorityFeePerGas", json!([])),
        ("eth_feeHistory", json!(["0x1", "latest"])),
        ("eth_feeHistory", json!(["0x1", "latest", [50]])),
    ] {
        let answer = pinned.call(method, params);
        assert_eq!(answer["error"]["code"], -32001, "{answer}");
    }
}

#[test]
fn a_pinned_state_has_the_fees_that_the_source_gave_for_its_block_and_for_no_other() {
    let (it, line) = with_fees();
    it.source.set_fault(|method, params| {
        if method != "eth_feeHistory" {
            return None;
        }
        let tip = |percentile: &Value| U64::from(1_000 + percentile.as_f64().unwrap() as u64);
        let tips = Vec::from_iter(params[2].as_array().unwrap().iter().map(tip));
        let mut history = json!({ "oldestBlock": params[1], "baseFeePerGas": ["0x8", "0x9"] });
        if !tips.is_empty() {
            history["reward"] = json!([tips]);
        }
        Some(json!({ "result": history }))
    });
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&line);
    for params in [json!(["0x1", "latest"]), json!(["0x1", "0x2", [0, 20.0, 99, 100]])] {
        let answer = pinned.call("eth_feeHistory", params.clone());
        assert_eq!(answer["result"]["baseFeePerGas"][1], "0x9", "{answer}");
        assert_eq!(answer, it.node.call("eth_feeHistory", params));
    }
    for percentile in [-1.0, 2.5, 101.0] {
        let answer = pinned.call("eth_feeHistory", json!(["0x1", "latest", [percentile]]));
        assert_eq!(answer["error"]["code"], -32001, "{answer}");
    }
    drop(pinned);

    it.reach(0xa3, 0xa2);
    let node = it.place.start(&format!(
        "{RUN} --datadir backup --root-source {} --fresh-intervals 1000",
        it.source.url
    ));
    node.wait_for_block(3);
    node.stop();
    let answer = it.place.pin(&line).call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

/// A reply to `eth_feeHistory` with a tip of 5 at each percentile that `params` name.
fn tips_of_five(params: &Value) -> Value {
    json!({ "result": { "reward": [vec!["0x5"; params[2].as_array().unwrap().len()]] } })
}

#[test]
fn a_pinned_state_passes_on_nothing_from_a_source_that_has_left_its_block_or_not_reached_it() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.node.stop();
    it.source
        .set_fault(|method, params| (method == "eth_feeHistory").then(|| tips_of_five(params)));
    let pinned = it.place.pin(&format!("{line} --root-source {}/v3/SECRET", it.source.url));
    let calls = [
        ("eth_feeHistory", json!(["0x1", "latest", [50]])),
        ("eth_getBlockByNumber", json!(["0x1"])),
        ("eth_getTransactionReceipt", json!([TRANSACTION])),
    ];
    for (method, params) in calls.clone() {
        assert!(pinned.call(method, params).get("result").is_some(), "{method}");
    }
    let assert_refused = || {
        for (method, params) in calls.clone() {
            let answer = pinned.call(method, params);
            assert_eq!(answer["error"]["code"], -32603, "{method}: {answer}");
            assert!(!answer.to_string().contains("SECRET"));
        }
    };
    it.source.blocks.lock().pop();
    assert_refused();
    it.source.add(&[(0xb1, 0xa0, it.root), (0xb2, 0xb1, it.root)]);
    assert_refused();
}

#[test]
fn nothing_is_passed_on_from_a_source_that_changes_once_during_the_call() {
    let (it, line) = with_fees();
    it.place.output("backup --datadir data --to backup");
    it.node.stop();
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    for (check, wrong) in [("eth_getBlockByNumber", Value::Null), ("eth_chainId", json!("0x8"))] {
        // It is behind, or on another chain, either until it answers or from then on.
        for is_wrong_at_first in [true, false] {
            let (answers, wrong) = (AtomicUsize::new(0), wrong.clone());
            it.source.set_fault(move |method, _| {
                if method == "eth_getTransactionReceipt" {
                    answers.fetch_add(1, SeqCst);
                    return Some(json!({ "result": null }));
                }
                let is_wrong = is_wrong_at_first == (answers.load(SeqCst) == 0);
                (method == check && is_wrong).then(|| json!({ "result": wrong }))
            });
            let answer = pinned.call("eth_getTransactionReceipt", json!([TRANSACTION]));
            assert_eq!(answer["error"]["code"], -32603, "{check}, {is_wrong_at_first}: {answer}");
        }
    }
}

#[test]
fn the_fees_of_another_branch_are_neither_given_nor_saved_as_those_of_a_block() {
    let (it, line) = with_fees();
    it.reach(0xa3, 0xa2);
    // The source has left A2, and the node's next poll has yet to show that.
    let other = block((0xb2, 0xa1, it.root));
    it.source.set_fault(move |method, params| match method {
        "eth_feeHistory" => Some(tips_of_five(params)),
        "eth_getBlockByNumber" if params[0] != "latest" => Some(json!({ "result": other })),
        _ => None,
    });
    let params = json!(["0x1", B256::repeat_byte(0xa2), [50]]);
    let answer = it.node.call("eth_feeHistory", params);
    assert_eq!(answer["error"]["code"], -32603, "{answer}");

    it.place.output("backup --datadir data --to backup");
    let answer = it.place.pin(&line).call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}

#[test]
fn a_pinned_state_gives_what_it_has_saved_while_its_source_is_down() {
    let (it, line) = with_a_transaction();
    it.source.set_fault(|method, params| match method {
        "eth_getBlockByHash" => {
            Some(json!({ "result": { "transactions": [{ "hash": TRANSACTION }] } }))
        }
        "eth_feeHistory" => Some(tips_of_five(params)),
        _ => None,
    });
    it.place.output("backup --datadir data --to backup");
    let pinned = it.place.pin(&format!("{line} --root-source {}", it.source.url));
    drop(it.source);
    let fees = pinned.call("eth_feeHistory", json!(["0x1", "latest", [50]]));
    assert_eq!(fees["result"]["reward"], json!([["0x5"]]), "{fees}");
    let block = pinned.call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(block["result"]["transactions"][0]["hash"], json!(TRANSACTION), "{block}");
}

#[test]
fn the_saved_transactions_of_a_block_are_not_given_for_its_rival_that_lists_the_same() {
    let (it, line) = with_a_transaction();
    let mined = json!({ "hash": TRANSACTION, "blockHash": B256::repeat_byte(0xa2) });
    it.source.reply_to("eth_getBlockByHash", json!({ "result": { "transactions": [mined] } }));
    it.place.output("backup --datadir data --to backup");
    let whole = || it.place.pin(&line).call("eth_getBlockByNumber", json!(["latest", true]));
    assert_eq!(whole()["result"]["transactions"], json!([mined]));

    it.source.set_fault(|_, _| None);
    let mut b2 = block((0xb2, 0xa1, it.root));
    b2["transactions"] = json!([TRANSACTION]);
    it.reach_block(b2.clone());
    let node = it.place.start(&format!(
        "{RUN} --datadir backup --root-source {} --fresh-intervals 1000",
        it.source.url
    ));
    let latest = || node.call("eth_getBlockByNumber", json!(["latest"]));
    node.wait_until("B2", |_| latest()["result"]["hash"] == b2["hash"]);
    node.stop();
    let answer = whole();
    assert_eq!(answer["error"]["code"], -32001, "{answer}");
}
