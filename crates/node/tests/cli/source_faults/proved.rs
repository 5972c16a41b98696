//! A node under default settings, whose source has real hashes, transactions and receipts.
//!
//! The gateway's own tests have every kind of bad backend. These check that the node is wired to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Header, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{B256, Bytes, U64, keccak256};
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tungstenite::Message;

use super::model::{Model, emitter, sign};
use super::{NETWORK, Sourced};
use crate::RUN;
use crate::common;
use crate::harness::{Place, Running};
use crate::source::Source;
use crate::websockets::{call, connect, next_text};

const FLAG: &str = "--trust-root-source";

pub(super) struct Proved {
    pub it: Sourced,
    pub chain: Arc<Mutex<Model>>,
}

impl Proved {
    /// A node with these `flags` that has joined at block `number`. Each block has two transactions.
    pub(super) fn start(number: u64, flags: &str) -> Self {
        let (place, source) = (Place::new(), Source::start());
        place.write("network.toml", NETWORK);
        let root = common::genesis(&place.path("data/state")).root();
        let timestamp = Now::unix_ms() / 1_000;
        let mut model = Model::new(7, Header { state_root: root, timestamp, ..Header::default() });
        for block in 0..number {
            model.mine(&[0, 1].map(|index| sign(7, 1, 2 * block + index, 0)));
        }
        let chain = Arc::new(Mutex::new(model));
        serve(&source, &chain, |_, _, _| {});
        let node = place
            .start(&format!("{RUN} --root-source {} --fresh-intervals 1000 {flags}", source.url));
        node.wait_for_block(number);
        Self { it: Sourced { node, source, place, root }, chain }
    }

    /// Has the source give each reply as `change` leaves it.
    pub(super) fn serve(&self, change: impl Fn(&str, &Value, &mut Value) + Send + Sync + 'static) {
        serve(&self.it.source, &self.chain, change);
    }

    pub(super) fn mine(&self, transactions: &[TxEnvelope]) {
        let number = {
            let mut chain = self.chain.lock();
            chain.mine(transactions);
            chain.blocks.len() as u64 - 1
        };
        self.it.node.wait_for_block(number);
    }

    fn transaction_in(&self, number: usize) -> Value {
        self.chain.lock().blocks[number].transactions()[0]["hash"].clone()
    }

    fn right(&self, method: &str, params: &Value) -> Value {
        self.chain.lock().result(method, params).unwrap()
    }

    /// A call of each proved method about block `number`.
    fn calls_about(&self, number: usize) -> Vec<(&'static str, Value)> {
        let hash = self.chain.lock().blocks[number].hash;
        let transaction = self.transaction_in(number);
        let number = U64::from(number);
        vec![
            ("eth_getBlockByNumber", json!([number, false])),
            ("eth_getBlockByHash", json!([hash, true])),
            ("eth_getBlockReceipts", json!([number])),
            ("eth_getBlockTransactionCountByHash", json!([hash])),
            ("eth_getTransactionByBlockHashAndIndex", json!([hash, "0x1"])),
            ("eth_getTransactionByHash", json!([transaction])),
            ("eth_getTransactionReceipt", json!([transaction])),
            ("eth_getLogs", json!([{ "blockHash": hash }])),
            (
                "eth_getLogs",
                json!([{ "fromBlock": "0x1", "toBlock": number, "address": emitter(0) }]),
            ),
        ]
    }

    pub(super) fn pin(&self, flags: &str) -> Running {
        self.it.place.pin(&format!("pin backup --root {} --http 127.0.0.1:0 {flags}", self.it.root))
    }
}

fn serve(
    source: &Source,
    chain: &Arc<Mutex<Model>>,
    change: impl Fn(&str, &Value, &mut Value) + Send + Sync + 'static,
) {
    let chain = chain.clone();
    source.set_fault(move |method, params| {
        let result = chain.lock().result(method, params);
        let mut reply =
            result.map_or(json!({ "error": { "code": -32601 } }), |it| json!({ "result": it }));
        change(method, params, &mut reply);
        Some(reply)
    });
}

fn assert_names_the_flag(answer: &Value) {
    assert!(answer["error"]["message"].as_str().is_some_and(|it| it.contains(FLAG)), "{answer}");
}

#[test]
fn a_node_and_its_pinned_backup_refuse_altered_answers_and_then_give_the_true_ones() {
    let proved = Proved::start(6, "");
    proved.it.place.output("backup --datadir data --to backup");
    let pinned = proved.pin(&format!("--root-source {}", proved.it.source.url));
    for server in [&proved.it.node, &pinned] {
        proved.serve(|method, params, reply| match method {
            "eth_getBlockReceipts" => reply["result"][0]["cumulativeGasUsed"] = json!("0x1"),
            "eth_getBlockByHash" if params[1] == true => {
                reply["result"]["transactions"].as_array_mut().unwrap().reverse();
            }
            _ => {}
        });
        for (method, params) in proved.calls_about(3) {
            let answer = server.call(method, params);
            assert_eq!(answer["error"]["code"], -32603, "{method}: {answer}");
        }
        proved.serve(|_, _, reply| {
            if reply["result"].is_object() {
                reply["result"]["invented"] = json!("0x1");
            }
        });
        for (method, params) in [3, 6].into_iter().flat_map(|it| proved.calls_about(it)) {
            assert_eq!(
                server.call(method, params.clone())["result"],
                proved.right(method, &params)
            );
        }
    }
}

#[test]
fn the_history_of_fees_is_worked_out_whatever_the_source_alters_and_a_backup_keeps_it() {
    let proved = Proved::start(1, "");
    for nonces in [[0, 1], [2, 3]] {
        proved.mine(&nonces.map(|nonce| sign(7, 2, nonce, 0)));
    }
    proved.serve(|method, _, reply| {
        if method == "eth_feeHistory" {
            reply["result"]["oldestBlock"] = json!("0x9");
            reply["result"]["gasUsedRatio"][0] = json!(0.9);
            reply["result"]["reward"] = json!([["0x9", "0x9"]]);
        }
    });
    let assert_is_right = |server: &Running, count: &str| {
        let params = json!([count, "0x3", [10, 90]]);
        let answer = server.call("eth_feeHistory", params.clone());
        assert_eq!(answer["result"], proved.right("eth_feeHistory", &params), "{answer}");
    };
    assert_is_right(&proved.it.node, "0x3");
    let falling = proved.it.node.call("eth_feeHistory", json!(["0x1", "latest", [90, 10]]));
    assert_eq!(falling["error"]["code"], -32602);
    proved.it.place.output("backup --datadir data --to backup");
    assert_is_right(&proved.pin(""), "0x1");

    // An earlier release saved the source's word, and did not write this field.
    let path = proved.it.place.path("backup/fees");
    let text = String::from_utf8(std::fs::read(&path).unwrap().split_off(32)).unwrap();
    let text = text.replace(r#""is_checked":true,"#, "");
    std::fs::write(path, [&keccak256(&text)[..], text.as_bytes()].concat()).unwrap();
    assert_eq!(
        proved.pin("").call("eth_feeHistory", json!(["0x1", "0x3"]))["error"]["code"],
        -32001
    );
    assert_is_right(&proved.pin(FLAG), "0x1");
}

#[test]
fn what_the_first_source_lacks_comes_from_the_second_but_for_the_pending_nonce() {
    let second = Source::start();
    let proved = Proved::start(3, &format!("--root-source {}", second.url));
    serve(&second, &proved.chain, |_, _, _| {});
    proved.serve(|method, _, reply| match method {
        "eth_getBlockReceipts" | "eth_getTransactionReceipt" => reply["result"] = Value::Null,
        "eth_getTransactionCount" => *reply = json!({ "error": { "code": -32603 } }),
        _ => {}
    });
    let node = &proved.it.node;
    for (method, params) in proved.calls_about(2) {
        assert_eq!(node.call(method, params.clone())["result"], proved.right(method, &params));
    }
    let nonce = node.call("eth_getTransactionCount", json!([common::USER, "pending"]));
    assert_eq!(nonce["error"]["code"], -32603, "{nonce}");
    assert_eq!(node.status()["root_source"], 1);
}

#[test]
fn a_pinned_backup_gives_no_lower_tag_than_its_node_had_given() {
    let proved = Proved::start(5, "");
    let call_final = |number: usize| {
        let block = proved.chain.lock().blocks[number].with_hashes();
        proved.serve(move |_, params, reply| {
            if params[0] == "safe" || params[0] == "finalized" {
                reply["result"] = block.clone();
            }
        });
    };
    let tags = |server: &Running| {
        ["safe", "finalized"]
            .map(|tag| server.call("eth_getBlockByNumber", json!([tag]))["result"]["number"].take())
    };
    let with_source = format!("--root-source {}", proved.it.source.url);
    for (given, flags) in [(4, &*with_source), (5, "")] {
        call_final(given);
        assert_eq!(tags(&proved.it.node), [0; 2].map(|_| json!(U64::from(given))));
        std::fs::remove_dir_all(proved.it.place.path("backup")).ok();
        proved.it.place.output("backup --datadir data --to backup");
        call_final(2);
        assert_eq!(tags(&proved.pin(flags)), [0; 2].map(|_| json!(U64::from(given))));
    }
}

#[test]
fn a_head_whose_transactions_are_of_another_chain_is_refused_at_a_first_start_and_later() {
    let mut proved = Proved::start(2, "");
    let mut other = Model::new(8, proved.chain.lock().template.clone());
    for nonce in 0..200 {
        other.mine(&[sign(8, 1, 6 * nonce, 0)]);
    }
    let other = Mutex::new(other);
    let is_hashed = Arc::new(AtomicBool::new(true));
    let hashes = is_hashed.clone();
    proved.serve(move |method, params, reply| {
        if method != "eth_chainId" {
            reply["result"] = json!(other.lock().result(method, params));
        }
        if reply["result"].is_object() && !hashes.load(SeqCst) {
            reply["result"]["requestsHash"] = json!(B256::ZERO);
        }
    });
    let head_at_refusal = |node: &Running| {
        node.wait_until("the refusal", |it| it["reason"].to_string().contains("on chain 8"))["head"]
            .take()
    };
    assert_eq!(head_at_refusal(&proved.it.node), 2);
    let run = |folder| {
        let flags = format!("--root-source {} --fresh-intervals 1000", proved.it.source.url);
        proved.it.place.start(&format!("{RUN} --datadir {folder} {flags}"))
    };
    assert_eq!(head_at_refusal(&run("empty")), Value::Null);
    proved.it.node.stop();
    // The other chain need not have Ethereum's headers.
    is_hashed.store(false, SeqCst);
    proved.it.node = run("data");
    assert_ne!(head_at_refusal(&proved.it.node), 200);
    proved.chain.lock().template.timestamp += 1;
    proved.serve(|_, _, _| {});
    proved.mine(&[]);
}

/// An empty node whose source gives the chain id 7, and the blocks of `chain` from number `oldest` on.
fn join_from(chain: Model, oldest: u64, is_hashed: bool, flags: &str) -> Sourced {
    let (place, source) = (Place::new(), Source::start());
    place.write("network.toml", NETWORK);
    serve(&source, &Arc::new(Mutex::new(chain)), move |method, _, reply| {
        let number = reply["result"]["number"].as_str().map(|it| it.parse::<U64>().unwrap());
        if method == "eth_chainId" {
            reply["result"] = json!("0x7");
        } else if number.is_some_and(|it| it < U64::from(oldest)) {
            reply["result"] = Value::Null;
        } else if number.is_some() && !is_hashed {
            reply["result"]["requestsHash"] = json!(B256::ZERO);
        }
    });
    let node = place.start(&format!("{RUN} --root-source {} {flags}", source.url));
    Sourced { node, source, place, root: B256::ZERO }
}

/// Only its block 2 is signed for a chain. Block 20 has a transaction that is valid on any, and its head is 50.
fn idle_chain(id: u64) -> Model {
    let mut chain = Model::new(id, Header::default());
    for number in 1..=50 {
        let nonce = [(2, 0), (20, 3)].into_iter().find(|(at, _)| *at == number);
        chain.mine(&Vec::from_iter(nonce.map(|(_, nonce)| sign(id, 1, nonce, 0))));
    }
    chain
}

#[test]
fn an_empty_node_takes_no_head_of_another_idle_chain_whether_or_not_its_headers_hash() {
    for is_hashed in [true, false] {
        for (id, head) in [(8, Value::Null), (7, json!(50))] {
            let it = join_from(idle_chain(id), 1, is_hashed, "");
            let status = it.node.wait_until("a head or its refusal", |it| {
                !it["head"].is_null() || it["reason"].to_string().contains("on chain 8")
            });
            assert_eq!(status["head"], head, "chain {id}, is hashed: {is_hashed}");
        }
    }
}

#[test]
fn a_head_whose_chain_no_block_shows_is_taken_only_from_a_trusted_source() {
    let it = join_from(idle_chain(7), 10, true, "");
    let status = it.node.wait_until("a head or its refusal", |it| {
        !it["head"].is_null() || it["reason"].to_string().contains(FLAG)
    });
    assert_eq!(status["head"], Value::Null);
    let it = join_from(idle_chain(7), 10, true, FLAG);
    it.node.wait_until("the head", |status| status["head"] == 50);
}

#[test]
fn a_call_at_the_head_shows_the_chain_where_no_block_does() {
    let id = |id| json!({ "result": B256::with_last_byte(id) });
    let refusal = json!({ "error": { "code": -32000, "message": "header for hash not found" } });
    for (oldest, reply, refused_with) in [
        (0, id(7), None),
        (2, id(7), None),
        (0, id(8), Some("on chain 8")),
        (2, id(8), Some("on chain 8")),
        (0, refusal.clone(), Some("genesis")),
        (2, refusal, Some(FLAG)),
    ] {
        let (place, source) = (Place::new(), Source::start());
        place.write("network.toml", NETWORK);
        source.add(&Vec::from_iter((oldest..4).map(|it| (0xa0 + it, 0x9f + it, B256::ZERO))));
        source.reply_to("eth_call", reply);
        let node = place.start(&format!("{RUN} --root-source {}", source.url));
        let status = node.wait_until("a head or its refusal", |it| {
            let reason = it["reason"].to_string();
            !it["head"].is_null() || refused_with.is_some_and(|words| reason.contains(words))
        });
        assert_eq!(status["head"].is_null(), refused_with.is_some(), "{oldest}: {status}");
    }
}

#[test]
fn a_source_that_limits_the_addresses_of_a_filter_costs_no_log() {
    for flags in ["", FLAG] {
        let proved = Proved::start(1, flags);
        proved.serve(|method, params, reply| {
            if method == "eth_getLogs"
                && params[0]["address"].as_array().is_none_or(|it| it.len() != 1)
            {
                *reply =
                    json!({ "error": { "code": -32701, "message": "Please specify an address" } });
            }
        });
        let mut socket = connect(&proved.it.node);
        socket.send(Message::text(call("eth_subscribe", json!(["logs"])).to_string())).unwrap();
        next_text(&mut socket).unwrap();
        proved.mine(&[0, 1].map(|nonce| sign(7, 2, nonce, 0)));
        let block = proved.chain.lock().head().clone();
        for log in block.logs() {
            let news: Value = next_text(&mut socket).unwrap().parse().unwrap();
            assert_eq!(news["params"]["result"], *log);
        }
        let addresses = [0, 1, 2].map(emitter);
        let filter = json!([{ "fromBlock": "0x1", "toBlock": "0x2", "address": addresses }]);
        let answer = proved.it.node.call("eth_getLogs", filter.clone());
        assert_eq!(answer["result"], proved.right("eth_getLogs", &filter));
    }
}

#[test]
fn a_late_backend_that_gets_every_lookup_does_not_deny_an_old_transaction() {
    let proved = Proved::start(30, "");
    proved.serve(|method, _, reply| {
        if method.starts_with("eth_getTransaction") {
            *reply = json!({ "result": null });
        }
    });
    for method in ["eth_getTransactionReceipt", "eth_getTransactionByHash"] {
        assert_names_the_flag(&proved.it.node.call(method, json!([proved.transaction_in(5)])));
    }
}

#[test]
fn a_backend_of_another_chain_never_gives_its_block_or_its_hash_for_an_old_number() {
    let proved = Proved::start(300, "--evm-fork cancun");
    let mut other = Model::new(8, Header::default());
    for _ in 0..300 {
        other.mine(&[]);
    }
    let other = Mutex::new(other);
    let asked = Arc::new(Mutex::new(0));
    let counted = asked.clone();
    proved.serve(move |method, params, reply| {
        if method == "eth_getBlockByNumber" && params[0] != "latest" {
            *counted.lock() += 1;
            reply["result"] = other.lock().result(method, params).unwrap();
        }
    });
    let ask = |number: u64| {
        proved.it.node.call("eth_getBlockByNumber", json!([U64::from(number), false]))
    };
    assert_eq!(ask(171)["result"], proved.chain.lock().blocks[171].with_hashes());
    assert!(*asked.lock() < 2 * (300 - 171), "numbers were asked for again and again");
    assert_names_the_flag(&ask(20));
    let call = json!([{ "data": super::old_hashes::READ_ONE }, "latest"]);
    let mut answer = Value::Null;
    // The headers may take longer than one call has.
    crate::harness::wait_until("the hash", || {
        let last = std::mem::replace(&mut answer, proved.it.node.call("eth_call", call.clone()));
        if answer != last {
            println!("{answer}");
        }
        answer.get("result").is_some()
    });
    assert_eq!(answer["result"], json!(proved.chain.lock().blocks[100].hash));
}

#[test]
fn a_pending_nonce_that_no_signed_transaction_accounts_for_is_refused() {
    let proved = Proved::start(1, "");
    let sent = sign(7, 2, 0, 0);
    let nonce = || {
        proved
            .it
            .node
            .call("eth_getTransactionCount", json!([sent.recover_signer().unwrap(), "pending"]))
    };
    proved.it.node.call("eth_sendRawTransaction", json!([Bytes::from(sent.encoded_2718())]));
    assert_eq!(nonce()["result"], "0x1");
    let receipt = proved.it.node.call("eth_getTransactionReceipt", json!([sent.tx_hash()]));
    assert_eq!(receipt.get("result"), Some(&Value::Null));
    proved.serve(|method, _, reply| {
        if method == "eth_getTransactionCount" {
            reply["result"] = json!("0x63");
        }
    });
    assert_names_the_flag(&nonce());
}

#[test]
fn a_call_for_an_unknown_hash_is_held_until_the_source_has_the_transaction() {
    let proved = Proved::start(1, "");
    let (chain, sent) = (proved.chain.clone(), sign(7, 2, 0, 0));
    let hash = *sent.tx_hash();
    proved.serve(move |method, _, _| {
        if method == "eth_getTransactionByHash" {
            chain.lock().pool.push(sent.clone());
        }
    });
    let answer = proved.it.node.call("eth_getTransactionReceipt", json!([hash]));
    assert_eq!(answer.get("result"), Some(&Value::Null), "{answer}");
}

#[test]
fn a_subscriber_gets_proved_heads_and_the_logs_that_the_source_left_out_at_first() {
    let proved = Proved::start(1, "");
    let calls = AtomicUsize::new(0);
    proved.serve(move |method, _, reply| match method {
        "eth_getBlockReceipts" if calls.fetch_add(1, SeqCst) < 4 => {
            reply["result"][0]["logs"] = json!([])
        }
        "eth_getBlockByNumber" if reply["result"].is_object() => {
            reply["result"]["invented"] = json!("0x1")
        }
        _ => {}
    });
    let [mut heads, mut logs] = ["newHeads", "logs"].map(|kind| {
        let mut socket = connect(&proved.it.node);
        socket.send(Message::text(call("eth_subscribe", json!([kind])).to_string())).unwrap();
        next_text(&mut socket).unwrap();
        socket
    });
    proved.mine(&[sign(7, 2, 0, 0)]);
    let block = proved.chain.lock().head().clone();
    let next = |socket: &mut _| {
        next_text(socket).unwrap().parse::<Value>().unwrap()["params"]["result"].take()
    };
    let head = next(&mut heads);
    assert!(head["hash"] == json!(block.hash) && head.get("invented").is_none(), "{head}");
    for log in block.logs() {
        assert_eq!(next(&mut logs), *log);
    }
}

#[test]
fn logs_are_found_at_a_source_that_gives_neither_a_blocks_logs_nor_its_receipts() {
    let proved = Proved::start(3, "");
    proved.serve(|method, _, reply| {
        if matches!(method, "eth_getLogs" | "eth_getBlockReceipts") {
            *reply =
                json!({ "error": { "code": -32005, "message": "query returned more than 9" } });
        }
    });
    let right = proved.right("eth_getLogs", &json!([{ "fromBlock": "0x2", "toBlock": "0x2" }]));
    // A filter's fields are read in any case of letters.
    let hash = proved.chain.lock().blocks[2].hash;
    for mut filter in
        [json!({ "blockhash": hash }), json!({ "FromBlock": "0x2", "TOBLOCK": "0x2" })]
    {
        assert_eq!(proved.it.node.call("eth_getLogs", json!([filter]))["result"], right);
        // The bloom allows this, and no log has it.
        filter["topics"] = json!([null, right[0]["topics"][0], null]);
        assert_eq!(proved.it.node.call("eth_getLogs", json!([filter]))["result"], json!([]));
    }
}

#[test]
fn a_backup_without_its_transactions_gives_its_block_only_under_the_flag() {
    let proved = Proved::start(2, "");
    let params = json!(["latest", false]);
    let right = proved.right("eth_getBlockByNumber", &params);
    proved.it.place.output("backup --datadir data --to backup");
    let block = |flags| proved.pin(flags).call("eth_getBlockByNumber", params.clone());
    assert_eq!(block("")["result"], right);
    std::fs::remove_file(proved.it.place.path("backup/transactions")).unwrap();
    assert_names_the_flag(&block(""));
    assert_eq!(block(FLAG)["result"], right);
    // This state records no hashes, and the code reads that of block 0.
    let call = proved.pin("--evm-fork cancun").call("eth_call", json!([{ "data": "0x5f40" }]));
    assert_eq!(call["error"]["code"], -32001, "{call}");
}

#[test]
fn a_chain_whose_headers_do_not_hash_keeps_its_state_reads() {
    let it = Sourced::start();
    it.node.stop();
    let node =
        it.place.start(&format!("{RUN} --root-source {} --fresh-intervals 1000", it.source.url));
    node.wait_for("following");
    let it = Sourced { node, ..it };
    assert_eq!(it.balance_at("latest")["result"], "0x64");
    assert_names_the_flag(&it.latest());
    assert_names_the_flag(&it.node.call("eth_getLogs", json!([{}])));
}

/// The source has 50 calls left for lookups, and then refuses every call.
#[test]
fn one_client_cannot_spend_more_of_the_sources_quota_than_the_stated_rate() {
    let proved = Proved::start(1, "--root-source-rate 0.1");
    let spent = Arc::<AtomicUsize>::default();
    let counted = spent.clone();
    proved.serve(move |method, _, reply| {
        if counted.fetch_add((method == "eth_getTransactionByHash").into(), SeqCst) >= 50 {
            *reply = json!({ "status": 429 });
        }
    });
    let node = &proved.it.node;
    let answers = std::thread::scope(|scope| {
        let ask = |byte| {
            scope.spawn(move || {
                node.call("eth_getTransactionReceipt", json!([B256::repeat_byte(byte)]))
            })
        };
        Vec::from_iter(Vec::from_iter((0..16).map(ask)).into_iter().map(|it| it.join().unwrap()))
    });
    assert!(answers.iter().any(|it| it["error"]["code"] == -32005), "{answers:?}");
    proved.mine(&[]);
    assert!(spent.load(SeqCst) < 10 && !node.log().contains("the root source cannot be used"));
    let metrics = ureq::get(format!("http://{}/metrics", node.http))
        .call()
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap();
    let series =
        r#"larkspur_root_source_calls_total{method="eth_getTransactionByHash",purpose="clients"}"#;
    assert!(metrics.contains(&format!("{series} {}\n", spent.load(SeqCst))), "{metrics}");
}

#[test]
fn a_pinned_backup_runs_calls_under_the_fork_that_was_chosen_for_its_node() {
    let proved = Proved::start(1, "--evm-fork osaka");
    proved.it.place.output("backup --datadir data --to backup");
    let count_leading_zeros = json!([{ "data": "0x60011e5f5260205ff3" }]);
    let answer = proved.pin("").call("eth_call", count_leading_zeros);
    assert_eq!(answer["result"], json!(alloy_primitives::B256::with_last_byte(255)), "{answer}");
}

#[test]
fn a_network_file_that_is_written_again_from_the_source_keeps_its_peers() {
    let proved = Proved::start(1, "");
    proved.serve(|method, _, reply| {
        if method == "net_version" {
            *reply = json!({ "result": "7" });
        }
    });
    let Sourced { node, source, place, .. } = &proved.it;
    let peer = node.enode();
    place.write(
        "other.toml",
        &format!("{NETWORK}static_peers = ['{peer}']\nbootnodes = ['{peer}']"),
    );
    place.output(&format!("network from-source {} --to other.toml", source.url));
    let text = std::fs::read_to_string(place.path("other.toml")).unwrap();
    assert!(text.contains("12s") && text.matches(&peer).count() == 2, "{text}");
}
