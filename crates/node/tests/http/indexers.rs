//! Changes and ranges, and reads of a block that is arriving.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256, keccak256};
use larkspur::Reason;
use larkspur_chain::{AccountChange, AccountState, Block};
use larkspur_trie::EMPTY_CODE;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, from_value, json};

use crate::common::{self, CONTRACT, USER};
use crate::{Served, call};

/// Each account's nonce and slots, by key.
type Copy = BTreeMap<B256, (u64, BTreeMap<B256, B256>)>;

fn download(node: &Served) -> Copy {
    let (mut copy, mut start) = (Copy::new(), json!("0x"));
    while !start.is_null() {
        let page = node.result("debug_accountRange", json!(["latest", start, 0, true, true, true]));
        for account in page["accounts"].as_object().unwrap().values() {
            let key = from_value(account["key"].clone()).unwrap();
            let has_slots = account["root"] != json!(larkspur_trie::EMPTY_ROOT);
            let slots = if has_slots { download_slots(node, key) } else { BTreeMap::new() };
            copy.insert(key, (account["nonce"].as_u64().unwrap(), slots));
        }
        start = page["next"].clone();
    }
    copy
}

fn download_slots(node: &Served, account: B256) -> BTreeMap<B256, B256> {
    let (mut slots, mut start) = (BTreeMap::new(), json!("0x"));
    while !start.is_null() {
        let page =
            node.result("debug_storageRangeAt", json!(["latest", null, account, start, 9_999]));
        let storage = page["storage"].as_object().unwrap();
        assert!(storage.len() <= 1_024);
        for (key, slot) in storage {
            slots.insert(key.parse().unwrap(), from_value(slot["value"].clone()).unwrap());
        }
        start = page["nextKey"].clone();
    }
    slots
}

fn apply(copy: &mut Copy, page: &Value) {
    let mut leaves = 0;
    for change in page["accounts"].as_array().unwrap() {
        let key = from_value(change["key"].clone()).unwrap();
        let storage: BTreeMap<B256, B256> = from_value(change["storage"].clone()).unwrap();
        leaves += 1 + storage.len();
        if change["account"].is_null() {
            assert!(copy.remove(&key).is_some());
            continue;
        }
        let (nonce, slots) = copy.entry(key).or_default();
        *nonce = from_value::<U256>(change["account"]["nonce"].clone()).unwrap().to();
        for (slot, value) in storage {
            let old = if value.is_zero() { slots.remove(&slot) } else { slots.insert(slot, value) };
            assert_ne!(old.unwrap_or_default(), value, "it has not changed");
        }
    }
    assert!(leaves <= 2_048);
}

/// Half of the keys share all but their last digits, so that the trie has extensions and embedded nodes.
fn random_key(random: &mut StdRng, among: u64) -> B256 {
    let number = B256::from(U256::from(random.random_range(0..among)));
    if random.random() { keccak256(number) } else { number }
}

fn random_block(random: &mut StdRng) -> Block {
    let mut accounts = BTreeMap::new();
    for _ in 0..random.random_range(0..60) {
        let key = random_key(random, 50);
        let mut change = AccountChange { key, ..AccountChange::default() };
        if random.random_ratio(7, 8) {
            let nonce = random.random_range(1..4);
            change.state = Some(AccountState { nonce, balance: U256::ZERO, code_hash: EMPTY_CODE });
            change.wipe = random.random_ratio(1, 8);
            let count = if random.random_ratio(1, 25) {
                5_000
            } else {
                random.random_range(0..8_u32).pow(2)
            };
            let slots = BTreeMap::from_iter((0..count).map(|_| {
                (random_key(random, 2 * count as u64), U256::from(random.random_range(0..4)))
            }));
            for (key, value) in slots {
                change.slots.push(key, &value.to_be_bytes_trimmed_vec());
            }
        }
        accounts.insert(key, change);
    }
    Block { accounts: accounts.into_values().collect(), codes: Vec::new() }
}

#[test]
fn a_copy_that_is_kept_by_changes_equals_one_that_is_downloaded_by_ranges() {
    let (mut node, mut random) = (Served::new(), StdRng::seed_from_u64(1));
    let mut socket = node.websocket();
    socket.ask(&call("eth_subscribe", json!(["stateChanges"])));
    let (mut copy, mut later_pages) = (download(&node), 0);
    for _ in 0..12 {
        let parent = node.store.head().unwrap();
        let head = common::apply(&mut node.store, &random_block(&mut random), parent.timestamp_ms);
        let mut start = Value::Null;
        loop {
            let page = socket.next()["params"]["result"].take();
            assert_eq!(ends(&page), json!([parent.hash(), head.hash(), null]));
            assert_eq!(page, node.result("larkspur_getChanges", json!([head.hash(), null, start])));
            apply(&mut copy, &page);
            start = page["next"].clone();
            if start.is_null() {
                break;
            }
            later_pages += 1;
        }
        assert!(copy == download(&node), "at block {}", head.number);
    }
    assert!(later_pages > 0);
}

fn ends(page: &Value) -> Value {
    json!([page["from"]["hash"], page["to"]["hash"], page["gap"]])
}

#[test]
fn changes_that_can_no_longer_be_told_are_announced_as_a_gap() {
    let mut node = Served::new();
    let (mut socket, first) = (node.websocket(), node.store.head().unwrap().hash());
    socket.ask(&call("eth_subscribe", json!(["stateChanges"])));
    *node.node.reason.lock() = Reason::CatchingUp;
    let [_, oldest, newest] = [(); 3].map(|()| common::advance(&mut node.store).0.hash());
    assert_eq!(socket.ask(&call("larkspur_getChanges", json!([])))["error"]["code"], -32002);
    *node.node.reason.lock() = Reason::Following;
    assert_eq!(ends(&socket.next()["params"]["result"]), json!([first, oldest, true]));
    assert_eq!(ends(&socket.next()["params"]["result"]), json!([oldest, newest, null]));
    node.fails("larkspur_getChanges", json!([oldest]), -32001, "block 3");
}

#[test]
fn input_past_a_limit_is_refused() {
    let node = Served::new();
    let halves =
        json!({ USER.to_string(): vec!["0x1"; 513], CONTRACT.to_string(): vec!["0x1"; 512] });
    for (method, params, words) in [
        ("eth_getStorageValues", json!([halves]), "1 to 1024"),
        ("eth_getStorageValues", json!([{}]), "1 to 1024"),
        ("debug_accountRange", json!(["latest", "0x", 1, true, false, true]), "nostorage"),
        ("debug_accountRange", json!(["latest", "0x", 1, true, true, false]), "incompletes"),
        ("debug_accountRange", json!(["latest", format!("{}00", B256::ZERO)]), "at most 32"),
        ("debug_storageRangeAt", json!(["latest", 1, CONTRACT, "0x", 1]), "must be 0"),
        ("larkspur_getChanges", json!(["latest", null, B256::ZERO]), "earlier page"),
        ("eth_getLogs", json!([{ "address": vec![USER; 1_001] }]), "at most 1000"),
        ("eth_getLogs", json!([{ "topics": vec![(); 5] }]), "at most 4"),
        ("eth_getLogs", json!([{ "fromBlock": "0x2", "toBlock": "0x1" }]), "1 to 10000"),
    ] {
        node.fails(method, params, -32602, words);
    }
}

#[test]
fn a_read_of_the_block_that_is_arriving_waits_for_it() {
    let mut node = Served::new();
    let mut socket = node.websocket();
    *node.node.stale_once.lock() = node.store.reader().latest();
    common::advance(&mut node.store);
    let reads = ["0x3", "0x2"].map(|block| call("eth_getBalance", json!([USER, block])));
    let answers = socket.ask(&json!(reads));
    assert_eq!(json!([answers[0]["result"], answers[1]["result"]]), json!(["0x67", "0x66"]));
    *node.node.reason.lock() = Reason::RootSource(crate::LINKING.into());
    assert_eq!(node.result("eth_blockNumber", json!([])), "0x3");
}

#[test]
fn more_subscribers_than_there_may_be_http_connections_all_get_the_next_head() {
    let mut node = Served::new();
    let mut sockets = Vec::from_iter((0..600).map(|_| node.websocket()));
    for socket in &mut sockets {
        socket.ask(&call("eth_subscribe", json!(["newHeads"])));
    }
    let head = common::advance(&mut node.store).0;
    for socket in &mut sockets {
        assert_eq!(socket.next()["params"]["result"]["hash"], json!(head.hash()));
    }
}
