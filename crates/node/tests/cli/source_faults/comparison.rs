//! The comparison of the node's EVM with its source's, on a chain whose list of forks is wrong.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use alloy_primitives::B256;
use larkspur_evm::{Fork, Rules, probe};
use serde_json::{Value, json};

use super::NETWORK;
use super::proved::Proved;
use crate::RUN;
use crate::harness::wait_until;

/// A node with these `flags` at block 2, which has not compared block 1. Its source has run no call so far, and dates later blocks a second later.
fn under_wrong_rules(flags: &str) -> Proved {
    let mut proved = Proved::start(1, "");
    proved.mine(&[]);
    let list = "[[forks]]\nname = 'cancun'\ntime = 0";
    proved.it.place.write("network.toml", &format!("{NETWORK}{list}"));
    proved.it.node.stop();
    let url = &proved.it.source.url;
    let line = format!("{RUN} --root-source {url} --fresh-intervals 1000 {flags}");
    proved.it.node = proved.it.place.start(&line);
    proved.it.node.wait_for_block(2);
    assert_eq!(call_at(&proved, "0x2")["result"], "0x");
    proved.chain.lock().template.timestamp += 1;
    proved
}

fn other_result() -> Value {
    json!({ "result": format!("0x{:064x}{:064x}", 0x6c61_726b, 1) })
}

/// The reply of a source whose EVM is the node's.
fn own_result(proved: &Proved) -> Value {
    let rules = Rules { is_assumed: true, ..Fork::Cancun.into() };
    let answer = proved.it.node.call("eth_call", json!([probe(rules), "0x2"]));
    json!({ "result": answer["result"].as_str().expect("the node runs the probe") })
}

fn refusal(code: i64, message: &str) -> Value {
    json!({ "error": { "code": code, "message": message } })
}

/// Has the source give this `reply` to each call at a block, and counts those calls.
fn serve_calls(
    proved: &Proved,
    reply: impl Fn(&Value) -> Value + Send + Sync + 'static,
) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let counted = count.clone();
    proved.serve(move |method, params, given| {
        if method == "eth_call" {
            counted.fetch_add(1, SeqCst);
            *given = reply(&params[1]);
        }
    });
    count
}

fn call_at(proved: &Proved, block: &str) -> Value {
    proved.it.node.call("eth_call", json!([{ "data": "0x00" }, block]))
}

/// Sends a call, and does not wait for its answer.
fn send(proved: &Proved, method: &str, params: Value) -> TcpStream {
    let body = crate::websockets::call(method, params).to_string();
    let mut client = TcpStream::connect(proved.it.node.http).unwrap();
    let head = "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json";
    write!(client, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    client
}

#[test]
fn a_call_fails_while_the_probe_does_and_the_verdict_outlasts_a_restart() {
    let mut proved = under_wrong_rules("");
    type Reply = fn(&Value) -> Value;
    let failures: [Reply; 5] = [
        |_| json!({ "status": 503 }),
        |_| refusal(-32603, "internal error"),
        |_| refusal(-32005, "limit exceeded"),
        |_| refusal(-32004, &larkspur_gateway::NoRules::OtherEvm(2).to_string()),
        |block| if block == "latest" { other_result() } else { refusal(-32000, "no such header") },
    ];
    serve_calls(&proved, failures[0]);
    proved.mine(&[]);
    for failure in failures {
        serve_calls(&proved, failure);
        let answer = call_at(&proved, "0x3");
        assert_eq!(answer["error"]["code"], -32603, "{answer}");
        assert!(answer.to_string().contains("could not compare its EVM"), "{answer}");
    }
    serve_calls(&proved, |_| other_result());
    assert_eq!(call_at(&proved, "0x3")["error"]["code"], -32004);
    proved.serve(|_, _, _| {});
    proved.mine(&[]);
    proved.it = proved.it.restart();
    assert_eq!(call_at(&proved, "0x4")["error"]["code"], -32004);
}

#[test]
fn calls_go_on_however_a_source_says_that_it_runs_none() {
    let proved = under_wrong_rules("");
    for reply in [
        refusal(-32000, "not in your plan"),
        json!({ "status": 403 }),
        json!({ "status": 413 }),
        json!({ "status": 501 }),
        json!({ "result": "0x" }),
    ] {
        serve_calls(&proved, move |_| reply.clone());
        proved.mine(&[]);
        assert_eq!(call_at(&proved, "latest")["result"], "0x");
    }
}

/// Has the source agree with the node from now on, which it does at block 3.
fn agree_at_block_3(proved: &Proved) {
    let result = own_result(proved);
    serve_calls(proved, move |_| result.clone());
    proved.mine(&[]);
    assert_eq!(call_at(proved, "0x3")["result"], "0x");
    proved.chain.lock().template.timestamp += 1;
}

#[test]
fn calls_go_on_at_an_old_block_whose_state_the_source_lacks_if_a_later_one_has_agreed() {
    let proved = under_wrong_rules("");
    agree_at_block_3(&proved);
    serve_calls(&proved, |_| other_result());
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "0x4")["error"]["code"], -32004);
    let probes = serve_calls(&proved, |_| refusal(-32000, "missing trie node"));
    assert_eq!(call_at(&proved, "0x1")["result"], "0x");
    assert_eq!(probes.load(SeqCst), 1);
}

#[test]
fn no_call_runs_at_an_uncompared_block_between_the_last_agreement_and_a_difference() {
    let proved = under_wrong_rules("");
    serve_calls(&proved, |_| other_result());
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "0x3")["error"]["code"], -32004);
    serve_calls(&proved, |_| refusal(-32000, "missing trie node"));
    assert_eq!(call_at(&proved, "0x1")["error"]["code"], -32004);
}

#[test]
fn a_new_head_with_a_lower_number_is_not_taken_for_an_old_block() {
    let proved = under_wrong_rules("");
    agree_at_block_3(&proved);
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "0x4")["result"], "0x");
    serve_calls(&proved, |_| refusal(-32000, "no such header"));
    let head = {
        let mut chain = proved.chain.lock();
        chain.blocks.truncate(3);
        chain.template.timestamp += 1;
        chain.mine(&[]);
        json!(chain.blocks[3].hash)
    };
    let latest = || proved.it.node.call("eth_getBlockByNumber", json!(["latest", false]));
    wait_until("the new head", || latest()["result"]["hash"] == head);
    assert_eq!(call_at(&proved, "latest")["error"]["code"], -32603);
}

#[test]
fn compared_blocks_need_no_probe_after_a_restart_or_in_a_backup() {
    let mut proved = under_wrong_rules("");
    agree_at_block_3(&proved);
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "0x4")["result"], "0x");
    proved.serve(|method, _, reply| {
        if method == "eth_call" {
            *reply = json!({ "status": 503 });
        }
    });
    proved.it = proved.it.restart();
    for block in ["0x3", "0x4"] {
        assert_eq!(call_at(&proved, block)["result"], "0x");
    }
    assert_eq!(call_at(&proved, "0x1")["error"]["code"], -32603);
    proved.it.place.output("backup --datadir data --to backup");
    proved.serve(|_, _, reply| *reply = json!({ "status": 503 }));
    let pinned = proved.pin(&format!("--root-source {}", proved.it.source.url));
    assert_eq!(pinned.call("eth_call", json!([{ "data": "0x00" }, "latest"]))["result"], "0x");
}

#[test]
#[should_panic = "no call runs"]
fn known_issue_calls_run_although_the_source_takes_no_block_hash_in_a_call() {
    let proved = under_wrong_rules("");
    let result = own_result(&proved);
    serve_calls(&proved, move |block| match block {
        Value::String(_) => result.clone(),
        _ => refusal(-32602, "invalid argument 1"),
    });
    proved.mine(&[]);
    let answer = call_at(&proved, "0x3");
    assert!(answer["result"] == "0x" || answer["error"]["code"] == -32603, "{answer}");
    assert_eq!(answer["result"], "0x", "no call runs");
}

#[test]
fn each_new_block_is_compared_once_without_any_caller() {
    let proved = under_wrong_rules("");
    let probes = serve_calls(&proved, |_| other_result());
    proved.mine(&[]);
    wait_until("the probe", || probes.load(SeqCst) > 0);
    proved.serve(|_, _, reply| *reply = json!({ "status": 503 }));
    assert_eq!(call_at(&proved, "latest")["error"]["code"], -32004);
    assert_eq!(probes.load(SeqCst), 1);
}

#[test]
fn a_head_is_compared_before_the_node_has_its_state() {
    let proved = under_wrong_rules("");
    serve_calls(&proved, |_| other_result());
    proved.chain.lock().template.state_root = B256::repeat_byte(1);
    proved.chain.lock().mine(&[]);
    let forks = proved.it.place.path("data/forks.larkspur-seen");
    wait_until("the verdict", || {
        let record = String::from_utf8_lossy(&std::fs::read(&forks).unwrap()).into_owned();
        record.contains("other_evm_from") && !record.contains("other_evm_from\":null")
    });
    assert_eq!(proved.it.node.call("eth_blockNumber", json!([]))["result"], "0x2");
}

#[test]
fn heads_are_compared_again_after_one_pause_though_no_client_calls() {
    let proved = under_wrong_rules("");
    let limited = serve_calls(&proved, |_| json!({ "status": 429, "retry-after": 3 }));
    proved.chain.lock().mine(&[]);
    wait_until("the probe", || limited.load(SeqCst) > 0);
    let probes = serve_calls(&proved, |_| other_result());
    for _ in 0..6 {
        proved.mine(&[]);
    }
    wait_until("a probe without a call", || probes.load(SeqCst) > 0);
}

#[test]
fn just_after_a_probe_has_met_a_pause_only_a_call_causes_the_next() {
    let proved = under_wrong_rules("");
    serve_calls(&proved, |_| json!({ "status": 429, "retry-after": 3 }));
    proved.chain.lock().mine(&[]);
    wait_until("a failed comparison", || {
        call_at(&proved, "0x3").to_string().contains("could not compare its EVM")
    });
    let probes = serve_calls(&proved, |_| other_result());
    for _ in 0..3 {
        proved.mine(&[]);
    }
    assert_eq!(probes.load(SeqCst), 0);
    assert_eq!(call_at(&proved, "latest")["error"]["code"], -32004);
    proved.mine(&[]);
    wait_until("a probe without a call", || probes.load(SeqCst) > 1);
}

#[test]
#[should_panic = "the node has stopped following"]
fn known_issue_a_node_follows_a_source_that_limits_only_its_calls() {
    let proved = under_wrong_rules("");
    let probes = serve_calls(&proved, |_| json!({ "status": 429, "retry-after": 60 }));
    proved.mine(&[]);
    wait_until("the probe", || probes.load(SeqCst) > 0);
    let node = &proved.it.node;
    let has_stopped = || node.log().contains("the root source cannot be used");
    let mut blocks = 3..20u64;
    wait_until("a pause, or 17 more blocks", || {
        if node.status()["head"] == blocks.start {
            proved.chain.lock().mine(&[]);
            blocks.next();
        }
        has_stopped() || blocks.is_empty()
    });
    assert_eq!(probes.load(SeqCst), 1);
    assert!(!has_stopped(), "the node has stopped following");
}

#[test]
fn a_client_that_hangs_up_does_not_end_the_comparison_that_it_has_begun() {
    let proved = under_wrong_rules("");
    let (release, released) = crossbeam_channel::bounded::<()>(0);
    let probes = serve_calls(&proved, move |_| {
        released.recv().ok();
        other_result()
    });
    let node = &proved.it.node;
    let client = send(&proved, "eth_call", json!([{ "data": "0x00" }, "0x1"]));
    wait_until("the probe", || probes.load(SeqCst) > 0);
    thread::scope(|scope| {
        let second = scope.spawn(|| call_at(&proved, "0x1"));
        drop(client);
        node.status();
        drop(release);
        assert_eq!(second.join().unwrap()["error"]["code"], -32004);
    });
    assert_eq!(probes.load(SeqCst), 1);
}

#[test]
fn a_source_whose_polls_fail_is_still_asked_for_the_probe() {
    let proved = under_wrong_rules("");
    proved.serve(|method, _, reply| {
        *reply = if method == "eth_call" { other_result() } else { json!({ "status": 503 }) };
    });
    proved.it.node.wait_for_log("the root source cannot be used");
    assert_eq!(call_at(&proved, "0x1")["error"]["code"], -32004);
}

#[test]
fn a_comparison_does_not_wait_behind_its_clients_other_requests() {
    let proved = under_wrong_rules("--root-source-rate 0.2");
    let lookups = Arc::<AtomicUsize>::default();
    let counted = lookups.clone();
    proved.serve(move |method, _, reply| match method {
        "eth_call" => *reply = other_result(),
        "eth_getTransactionByHash" => drop(counted.fetch_add(1, SeqCst)),
        _ => {}
    });
    let look_up =
        |byte| send(&proved, "eth_getTransactionByHash", json!([B256::repeat_byte(byte)]));
    let _waiting = Vec::from_iter((0..100).map(look_up));
    wait_until("the first lookup", || lookups.load(SeqCst) > 0);
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "latest")["error"]["code"], -32004);
}

#[test]
#[should_panic = "the call has run under the listed rules"]
fn known_issue_calls_stop_after_an_undescribed_fork_although_the_source_runs_no_calls() {
    let proved = under_wrong_rules("");
    proved.mine(&[]);
    let unprobed = call_at(&proved, "0x3");
    serve_calls(&proved, |_| other_result());
    proved.mine(&[]);
    assert_eq!(call_at(&proved, "0x4")["error"]["code"], -32004);
    assert!(unprobed["error"]["code"] == -32004 || unprobed["result"] == "0x", "{unprobed}");
    assert_eq!(unprobed["error"]["code"], -32004, "the call has run under the listed rules");
}
