//! Making, signing and submitting blocks from the command line. `docs/running/tutorial.md` has the plain
//! case, and is run by `make test-tutorial`.

use std::os::unix::fs::PermissionsExt;

use alloy_primitives::{Address, B256};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::RUN;
use crate::harness::{Place, Running, wait_until};

pub(crate) const KEPT: Address = Address::repeat_byte(1);
const CLEARED: Address = Address::repeat_byte(2);
const DELETED: Address = Address::repeat_byte(3);
const MADE: Address = Address::repeat_byte(4);

/// A network with the validators `a.key` and `b.key`, whose first node is running in `data`.
pub(crate) fn network() -> (Place, Running) {
    let place = Place::new();
    let [a, b] = ["a", "b"].map(|name| place.output(&format!("key new {name}.key")));
    let new = format!("network new --id 9 --trust-period 1day --validator {a} --validator {b}");
    place.write("network.toml", &place.output(&format!("{new} --root-interval 1h")));
    let account = json!({ "balance": "5", "nonce": 1, "code": "0x60", "storage": { "01": "01", "02": "02" } });
    let alloc = [KEPT, CLEARED, DELETED].map(|address| (address.to_string(), account.clone()));
    place.write("genesis.json", &json!({ "alloc": Value::from_iter(alloc) }).to_string());
    place.output("init --network network.toml --datadir data genesis.json");
    let node = place.start(RUN);
    node.wait_for("no_peers");
    (place, node)
}

/// Makes `block.json` of `changes`, with these further flags.
pub(crate) fn make_block(place: &Place, changes: &Value, flags: &str) {
    place.write("changes.json", &changes.to_string());
    place.write("block.json", &place.output(&format!("block changes.json --datadir data {flags}")));
}

/// Has the node in `datadir` apply a block that both validators sign, and that sets one balance.
pub(crate) fn set_balance(place: &Place, datadir: &str, address: Address, wei: u64) {
    place.write("changes.json", &json!([{ "address": address, "balance": wei }]).to_string());
    let block =
        place.output(&format!("block changes.json --datadir {datadir} --key a.key --key b.key"));
    place.write("block.json", &block);
    place.output(&format!("submit block.json --datadir {datadir}"));
}

pub(crate) const SUBMIT: &str = "submit block.json --datadir data";

#[test]
fn a_block_of_every_kind_of_change_gives_the_root_of_the_same_state_loaded_afresh() {
    let (place, node) = network();
    let changes = json!([
        { "address": MADE, "code": "0x6001", "storage": { "7": 8 } },
        { "address": KEPT, "balance": "0x10", "storage": { "0x1": "0", "3": 300 } },
        { "address": CLEARED, "nonce": 2, "code": "0x", "clearStorage": true, "storage": { "2": 9 } },
        { "address": DELETED, "delete": true },
    ]);
    make_block(&place, &changes, "--key a.key --key b.key");
    place.output(SUBMIT);

    let expected = json!({ "alloc": {
        MADE.to_string(): { "balance": "0", "code": "0x6001", "storage": { "07": "08" } },
        KEPT.to_string():
            { "balance": "16", "nonce": 1, "code": "0x60", "storage": { "02": "02", "03": "012c" } },
        CLEARED.to_string(): { "balance": "5", "nonce": 2, "storage": { "02": "09" } },
    }});
    place.write("expected.json", &expected.to_string());
    place.write("plain.toml", "id = 9\nroot_interval = '1h'\nretained_roots = 1");
    let loaded = place.output("init --network plain.toml --datadir expected expected.json");
    let loaded: Value = serde_json::from_str(&loaded).unwrap();
    assert_eq!(node.wait_for("following")["root"], loaded["root"]);
    assert_eq!(node.call("eth_getCode", json!([MADE]))["result"], "0x6001");
}

#[test]
fn a_block_needs_its_signatures_and_can_hand_over_to_other_validators() {
    let (place, node) = network();
    let next = place.output("key new c.key");
    make_block(&place, &json!([]), &format!("--key a.key --next-validator {next}"));
    place.refuses(SUBMIT, 1, &["1 signatures and needs 2"]);
    place.write("block.json", &place.output("sign block.json --key b.key"));
    place.output(SUBMIT);

    make_block(&place, &json!([]), "--key a.key --key b.key");
    place.refuses(SUBMIT, 1, &["not a validator's"]);
    make_block(&place, &json!([]), "--key c.key");
    place.output(SUBMIT);
    assert_eq!(node.wait_for("following")["number"], 2);
}

#[test]
fn a_wrong_list_of_changes_or_block_file_is_told_what_is_wrong() {
    let (place, _node) = network();
    for (changes, word) in [
        (json!({}), "sequence"),
        (json!([{ "balance": 1 }]), "`address`"),
        (json!([{ "address": KEPT, "balanse": 1 }]), "`balanse`"),
        (json!([{ "address": KEPT, "balance": 1e21 }]), "floating point"),
        (json!([{ "address": KEPT, "storage": { "one": 1 } }]), "slot"),
        (json!([{ "address": KEPT, "storage": { "1": 1, "0x1": 2 } }]), "slot 0x1 "),
        (json!([{ "address": KEPT }, { "address": KEPT }]), "twice"),
        (json!([{ "address": KEPT, "delete": true, "nonce": 0 }]), "no other field"),
        (json!([{ "address": KEPT, "code": "00".repeat(9 << 20) }]), "split it"),
    ] {
        place.write("changes.json", &changes.to_string());
        place.refuses("block changes.json --datadir data", 1, &[word]);
    }
    let sixteen = format!("{:064}", 10);
    for (fields, word) in [
        (format!(r#""storage": {{ "{sixteen}": 1 }}"#), "decimal or hex"),
        (format!(r#""balance": "{sixteen}""#), "decimal or hex"),
        (r#""storage": { "0x1": "10" }"#.into(), "decimal or hex"),
        (r#""storage": { "0x1": 1, "0x1": 2 }"#.into(), "slot 0x1 is listed twice"),
        (r#""storage": { "": 1 }"#.into(), "a slot or its value"),
        (r#""storage": { "0x1": "0x" }"#.into(), "a slot or its value"),
        (r#""balance": """#.into(), "a whole number"),
        (r#""balance": "0b11""#.into(), "a whole number"),
        (r#""nonce": null"#.into(), "a whole number"),
        (r#""nonce": "0x10000000000000000""#.into(), "64 bits"),
        (r#""code": """#.into(), "empty string"),
    ] {
        place.write("changes.json", &format!(r#"[{{ "address": "{KEPT}", {fields} }}]"#));
        place.refuses("block changes.json --datadir data", 1, &[word]);
    }
    make_block(&place, &json!([{ "address": MADE }]), "");
    let mut file: Value =
        serde_json::from_slice(&std::fs::read(place.path("block.json")).unwrap()).unwrap();
    file["block"] = json!(B256::ZERO);
    place.write("block.json", &file.to_string());
    place.refuses("sign block.json --key a.key", 1, &["not the one that the header names"]);
}

#[test]
fn a_key_is_private_and_never_overwritten_and_a_wrong_network_file_is_never_printed() {
    let place = Place::new();
    let address = place.output("key new a.key");
    place.refuses("key new a.key", 1, &["never overwritten"]);
    assert_eq!(place.output("key address a.key"), address);
    assert_eq!(place.path("a.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    place.refuses("key enode --datadir data --at nowhere", 1, &["--at"]);
    let new = format!("network new --id 9 --validator {address}");
    place.refuses(&format!("{new} --validator {address}"), 1, &["twice"]);
    place.refuses(&format!("{new} --bootnode enode://no"), 1, &["bootnodes"]);
}

#[test]
fn the_chunks_of_a_large_block_are_signed_and_only_a_wrong_signature_has_it_refused() {
    let (place, node) = network();
    for (number, kept) in [(1, 2), (2, 1)] {
        let code = format!("0x{}", format!("0{number}").repeat(40_000));
        make_block(&place, &json!([{"address": KEPT, "code": code}]), "--key a.key");
        let signed = place.output("sign block.json --key a.key --key b.key");
        let mut file: serde_json::Value = serde_json::from_str(&signed).unwrap();
        let signatures = file["chunk_signatures"].as_array().unwrap().clone();
        assert_eq!(signatures.len(), 2);

        file["chunk_signatures"] = json!([signatures[0], signatures[0]]);
        place.write("block.json", &file.to_string());
        place.refuses(SUBMIT, 1, &["its chunks have a signature"]);

        file["chunk_signatures"] = json!(signatures[..kept]);
        place.write("block.json", &file.to_string());
        place.output(SUBMIT);
        node.wait_for_block(number);
        assert_eq!(node.call("eth_getCode", json!([KEPT]))["result"], code);
    }
}

#[test]
fn a_mistyped_address_is_refused_wherever_it_would_be_signed_or_trusted() {
    let (place, _node) = network();
    let right = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
    let wrong = right.replace('6', "7");
    for address in [right, &wrong.to_lowercase(), &wrong] {
        place.write("changes.json", &json!([{"address": address, "balance": 5}]).to_string());
        place.write("none.json", "[]");
        for line in [
            "block changes.json --datadir data".to_owned(),
            format!("block none.json --datadir data --next-validator {address}"),
            format!("network new --id 5 --validator {address}"),
        ] {
            if address == wrong {
                let output = place.command(&line).output().unwrap();
                assert!(!output.status.success(), "{line}");
                assert!(
                    String::from_utf8_lossy(&output.stderr).contains("wrong checksum"),
                    "{line}"
                );
            } else {
                place.output(&line);
            }
        }
    }
}

#[test]
fn a_proof_names_a_slot_in_full_only_if_it_was_given_in_32_bytes() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.wait_for_block(1);
    let slots = ["0x".to_owned(), "0x01".to_owned(), format!("0x{:063}", 1)];
    let proofs = &node.call("eth_getProof", json!([KEPT, slots]))["result"]["storageProof"];
    assert_eq!([&proofs[0]["key"], &proofs[1]["key"]], ["0x0", "0x1"]);
    assert_eq!(proofs[2]["key"], format!("0x{:064}", 1));
}

#[test]
fn a_node_that_has_joined_at_a_block_neither_confirms_nor_refuses_it_and_confirms_the_next() {
    let (place, first) = network();
    set_balance(&place, "data", KEPT, 8);
    make_block(&place, &json!([{ "address": KEPT, "balance": 9 }]), "--key a.key --key b.key");
    place.output(SUBMIT);
    let joiner = crate::handovers::join(&place, "joiner", "network.toml", &first);
    joiner.wait_for_block(2);
    let words = ["neither confirmed nor refused", "needs block 3 next"];
    place.refuses("submit block.json --datadir joiner", 3, &words);
    place.output(SUBMIT);
    set_balance(&place, "joiner", KEPT, 10);
}

/// On a busy machine the follower can be too late, and the operator must then be told.
#[test]
fn a_node_that_is_stopped_just_after_a_block_waits_for_its_follower_to_fetch_that() {
    crate::harness::assert_in_time_twice(
        "the follower",
        follower_gets_the_block_of_a_stopping_node,
    );
}

fn follower_gets_the_block_of_a_stopping_node() -> bool {
    let (place, node) = network();
    let follower = place.start(&format!("{RUN} --datadir other --peer {}", node.enode()));
    set_balance(&place, "data", KEPT, 10);
    follower.wait_for_block(1);
    // With this block the node learns that its peer is complete.
    set_balance(&place, "other", KEPT, 11);
    node.wait_for_block(2);

    follower.signal(Signal::STOP);
    set_balance(&place, "data", KEPT, 12);
    node.signal(Signal::TERM);
    wait_until("it waits", || node.log().contains("waiting for a peer to fetch block 3"));
    follower.signal(Signal::CONT);
    follower.wait_until("it has the block", |status| {
        status["number"] == 3 || node.log().contains("no peer has fetched block 3")
    });
    node.wait_for_exit();
    follower.status()["number"] == 3
}
