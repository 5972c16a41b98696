//! Reads and probes, in each state of the node.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use larkspur::Reason;
use larkspur::http::{Probes, Server};
use larkspur_trie::Account;
use serde_json::{Value, from_value, json};

use super::{Served, call};
use crate::common::{CONTRACT, USER};

/// Each read of the state, at `block`.
fn reads(block: &Value) -> [(&'static str, Value); 10] {
    [
        ("eth_getStorageValues", json!([{ CONTRACT.to_string(): ["0x1"] }, block])),
        ("debug_accountRange", json!([block, "0x", 1, true, true, true])),
        ("debug_storageRangeAt", json!([block, null, CONTRACT, "0x", 1])),
        ("larkspur_getChanges", json!([block])),
        ("eth_getAccount", json!([USER, block])),
        ("eth_getBalance", json!([USER, block])),
        ("eth_getTransactionCount", json!([USER, block])),
        ("eth_getCode", json!([CONTRACT, block])),
        ("eth_getStorageAt", json!([CONTRACT, "0x1", block])),
        ("eth_getProof", json!([CONTRACT, ["0x1"], block])),
    ]
}

#[test]
fn reads_return_the_values_of_the_state() {
    let node = Served::new();
    let nobody = Address::with_last_byte(1);
    for (method, params, result) in [
        ("eth_getBalance", json!([USER]), json!("0x66")),
        ("eth_getBalance", json!([nobody, "latest"]), json!("0x0")),
        ("eth_getTransactionCount", json!([USER, "pending"]), json!("0x3")),
        ("eth_getCode", json!([CONTRACT, "finalized"]), json!("0x6000")),
        ("eth_getCode", json!([USER]), json!("0x")),
        ("eth_getStorageAt", json!([CONTRACT, "0x4"]), json!(B256::with_last_byte(5))),
        ("eth_getStorageAt", json!([CONTRACT, B256::repeat_byte(9)]), json!(B256::ZERO)),
        ("eth_blockNumber", json!([]), json!("0x2")),
        ("eth_getBlockByNumber", json!(["0x3", false]), Value::Null),
        ("eth_getBlockByHash", json!([B256::ZERO, true]), Value::Null),
        ("eth_getTransactionByHash", json!([B256::ZERO]), Value::Null),
        ("eth_getTransactionReceipt", json!([B256::ZERO]), Value::Null),
        ("eth_getLogs", json!([{ "fromBlock": "earliest" }]), json!([])),
        ("eth_getBlockReceipts", json!(["latest"]), json!([])),
        ("eth_getBlockTransactionCountByNumber", json!(["latest"]), json!("0x0")),
        ("eth_chainId", Value::Null, json!("0x7")),
        ("net_version", json!([]), json!("7")),
        ("eth_syncing", json!([]), json!(false)),
    ] {
        assert_eq!(node.result(method, params), result, "{method}");
    }
}

#[test]
fn an_older_block_is_read_by_its_number_or_its_hash() {
    let node = Served::new();
    let hash = node.result("eth_getBlockByNumber", json!(["latest", false]))["parentHash"].clone();
    assert_eq!(node.result("eth_getBlockByHash", json!([hash, false]))["number"], "0x1");
    let objects =
        [json!({ "blockNumber": "0x1" }), json!({ "blockHash": hash, "requireCanonical": true })];
    for block in [json!("0x1"), hash].into_iter().chain(objects) {
        assert_eq!(node.result("eth_getBalance", json!([USER, block])), "0x65");
    }
}

#[test]
fn a_block_that_is_not_held_is_an_error_and_never_a_default() {
    let node = Served::new();
    for block in [json!("earliest"), json!("0x3"), json!(B256::ZERO)] {
        // As one request they wait only once for a block that may be arriving.
        let answers = node
            .post(&json!(reads(&block).map(|(method, params)| call(method, params))).to_string());
        assert_eq!(answers.as_array().unwrap().len(), reads(&block).len());
        for answer in answers.as_array().unwrap() {
            assert!(
                answer["error"]["code"] == -32001
                    && answer.to_string().contains("holds blocks 1 to 2"),
                "{answer}"
            );
        }
    }
}

#[test]
fn every_endpoint_refuses_while_the_node_says_that_it_is_not_synced() {
    let node = Served::new();
    assert_eq!(node.get("/ready").0, 200);
    *node.node.reason.lock() = Reason::NoFreshRoot { age: None };

    for (method, params) in [json!("latest"), json!("0x1")].iter().flat_map(reads) {
        node.fails(method, params, -32002, "no fresh root");
    }
    node.fails("eth_blockNumber", json!([]), -32002, "syncing");
    node.fails("eth_getLogs", json!([{}]), -32002, "syncing");
    node.fails("eth_getBlockReceipts", json!(["latest"]), -32002, "syncing");
    assert_eq!(node.result("eth_syncing", json!([]))["currentBlock"], "0x0");
    assert_eq!(node.get("/ready").0, 503);
    let status = node.get("/status").1;
    assert!(status.contains(r#""state":"syncing""#) && status.contains("clock is right"));
    assert!(node.get("/metrics").1.contains("larkspur_stuck 1"));
}

#[test]
fn health_fails_for_an_engine_that_hangs_and_not_for_a_node_that_is_stuck() {
    let node = Served::new();
    *node.node.reason.lock() = Reason::DiskFull;
    assert_eq!(node.get("/health").0, 200);
    *node.node.engine_silence.lock() = Duration::from_secs(61);
    assert_eq!(node.get("/health").0, 503);
}

#[test]
fn a_balancer_that_probes_by_options_is_told_whether_the_node_is_ready() {
    let node = Served::new();
    let probe = |path| node.send(&format!("OPTIONS {path} HTTP/1.0"), "").0;
    assert_eq!(["/ready", "/", "/health"].map(probe), [200; 3]);
    *node.node.reason.lock() = Reason::CatchingUp;
    assert_eq!(["/ready", "/", "/health"].map(probe), [503, 503, 200]);
}

#[test]
fn probes_are_answered_while_the_store_is_still_being_opened() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = Server::start_probes(listener, &Probes::new("abc")).unwrap();
    for (path, status, words) in [
        ("/health", "200", "ok"),
        ("/ready", "503", "syncing"),
        ("/metrics", "200", r#"commit="abc""#),
        ("/metrics", "200", "\nlarkspur_synced 0"),
        ("/metrics", "200", r#"larkspur_reason{reason="starting"} 1"#),
    ] {
        let mut socket = TcpStream::connect(server.addr()).unwrap();
        write!(socket, "GET {path} HTTP/1.0\r\nhost: any.name\r\n\r\n").unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        assert!(&response[9..12] == status && response.contains(words), "{response}");
    }
}

#[test]
fn proofs_of_presence_and_absence_satisfy_another_library() {
    let node = Served::new();
    let verify = |root: B256, key: &[u8], value: Option<Vec<u8>>, proof: &Value| {
        let proof: Vec<Bytes> = from_value(proof.clone()).unwrap();
        let path = alloy_trie::Nibbles::unpack(keccak256(key));
        alloy_trie::proof::verify_proof(root, path, value, &proof).unwrap();
    };
    let slots = [B256::with_last_byte(199), B256::with_last_byte(200)];
    let answer = node.result("eth_getProof", json!([CONTRACT, slots]));
    let Account { nonce, balance, storage_root, code_hash } =
        node.store.reader().latest().unwrap().1.account(&keccak256(CONTRACT)).unwrap().unwrap();
    let fields = ["nonce", "balance", "storageHash", "codeHash"].map(|name| &answer[name]);
    assert_eq!(json!(fields), json!([U256::from(nonce), balance, storage_root, code_hash]));

    let account =
        alloy_rlp::encode(alloy_trie::TrieAccount { nonce, balance, storage_root, code_hash });
    verify(node.store.root(), &CONTRACT[..], Some(account), &answer["accountProof"]);
    let storage = &answer["storageProof"];
    verify(storage_root, &slots[0].0, Some(alloy_rlp::encode(200u8)), &storage[0]["proof"]);
    verify(storage_root, &slots[1].0, None, &storage[1]["proof"]);
    assert_eq!(json!([storage[0]["value"], storage[1]["value"]]), json!(["0xc8", "0x0"]));

    let nobody = Address::with_last_byte(1);
    let answer = node.result("eth_getProof", json!([nobody, ["0x01"]]));
    verify(node.store.root(), &nobody[..], None, &answer["accountProof"]);
    assert_eq!(answer["storageProof"], json!([{ "key": "0x1", "value": "0x0", "proof": [] }]));
}
