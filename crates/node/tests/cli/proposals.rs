//! Proposals over JSON-RPC, and `larkspur block` as their client.

use alloy_primitives::{B128, B256, Bytes, U256, keccak256};
use alloy_trie::Nibbles;
use alloy_trie::proof::verify_proof;
use larkspur::changes::COMMITMENT_ADDRESS;
use larkspur::{CallError, RpcClient};
use serde_json::{Value, from_value, json};

use crate::harness::{PATIENCE, Place, Running};
use crate::validating::{KEPT, SUBMIT, make_block, network};

pub(crate) fn operator(place: &Place, node: &Running) -> RpcClient {
    let token = place.output("key token --datadir data").trim().parse().unwrap();
    let url = format!("http://{}/", node.http).parse().unwrap();
    RpcClient::with_timeout(url, PATIENCE).with_token(token)
}

fn result(client: &RpcClient, method: &'static str, params: Value) -> Value {
    client.call(method, params).unwrap()
}

fn assert_fails(client: &RpcClient, method: &'static str, params: Value, code: i64, word: &str) {
    let error = client.call::<Value>(method, params).unwrap_err();
    let has_code = matches!(error, CallError::Refused { code: Some(it), .. } if it == code);
    assert!(has_code && error.to_string().contains(word), "{error:?}");
}

fn commit(place: &Place, client: &RpcClient, id: &Value) {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let header = result(client, "larkspur_proposalHeader", json!([id, now_ms]));
    let signed =
        place.output(&format!("sign {} --key a.key --key b.key", header.as_str().unwrap()));
    result(client, "larkspur_commitProposal", json!([id, signed.trim()]));
}

#[test]
fn two_proposals_are_made_read_and_committed_and_a_proof_shows_the_commitment() {
    let (place, node) = network();
    let client = operator(&place, &node);
    let propose = |parent: &Value, changes: &Value| {
        result(&client, "larkspur_propose", json!([parent, changes]))
    };
    let first = propose(
        &json!("latest"),
        &json!([{ "address": KEPT, "balance": 9, "storage": { "1": 0 } }]),
    );
    let commitment = B256::repeat_byte(7);
    let changes =
        json!([{ "address": COMMITMENT_ADDRESS, "nonce": 1, "storage": { "0": commitment } }]);
    let second = propose(&first["id"], &changes);
    assert_eq!(propose(&first["id"], &second["block"])["root"], second["root"]);

    let read = |address| {
        result(&client, "larkspur_readProposal", json!([second["id"], address, ["0x1", "0x2"]]))
    };
    let storage = [B256::ZERO, B256::with_last_byte(2)];
    assert_eq!(
        read(KEPT),
        json!({ "balance": "0x9", "nonce": "0x1", "code": "0x60", "storage": storage })
    );
    assert_eq!(read(Default::default()), Value::Null);
    assert_fails(
        &client,
        "larkspur_proposalHeader",
        json!([second["id"], 0]),
        -32003,
        "next block",
    );

    commit(&place, &client, &first["id"]);
    commit(&place, &client, &second["id"]);
    assert_eq!(node.wait_for_block(2)["root"], second["root"]);
    assert_eq!(result(&client, "larkspur_dropProposal", json!([second["id"]])), false);

    let proof = result(&client, "eth_getProof", json!([COMMITMENT_ADDRESS, ["0x0"]]));
    let nodes: Vec<Bytes> = from_value(proof["storageProof"][0]["proof"].clone()).unwrap();
    let value = alloy_rlp::encode(U256::from_be_bytes(commitment.0));
    let storage_root = from_value(proof["storageHash"].clone()).unwrap();
    verify_proof(storage_root, Nibbles::unpack(keccak256(B256::ZERO)), Some(value), &nodes)
        .unwrap();
    let account = alloy_trie::TrieAccount { nonce: 1, storage_root, ..Default::default() };
    let nodes: Vec<Bytes> = from_value(proof["accountProof"].clone()).unwrap();
    let (root, key) = (from_value(second["root"].clone()).unwrap(), keccak256(COMMITMENT_ADDRESS));
    verify_proof(root, Nibbles::unpack(key), Some(alloy_rlp::encode(account)), &nodes).unwrap();
}

#[test]
fn a_wrong_proposal_is_told_what_is_wrong() {
    let (place, node) = network();
    let client = operator(&place, &node);
    for (params, code, word) in [
        (json!(["newest", []]), -32602, "parent"),
        (json!([B256::ZERO, []]), -32001, "does not hold"),
        (json!([B128::ZERO, []]), -32001, "no such proposal"),
        (json!(["latest"]), -32602, "missing"),
        (json!(["latest", "0x01"]), -32602, "malformed"),
        (json!(["latest", [{ "address": KEPT, "balanse": 1 }]]), -32602, "balanse"),
        (json!(["latest", [{ "address": KEPT }, { "address": KEPT }]]), -32602, "twice"),
    ] {
        assert_fails(&client, "larkspur_propose", params, code, word);
    }
    let empty = json!(["latest", []]);
    assert_eq!(node.call("larkspur_propose", empty.clone())["error"]["code"], -32000);
    assert_fails(&client.with_token(B256::ZERO), "larkspur_propose", empty, -32000, "operator");
}

#[test]
fn block_signs_nothing_that_its_running_node_has_not_checked_and_leaves_no_proposal_open() {
    let (place, node) = network();
    let client = operator(&place, &node);
    make_block(&place, &json!([]), "");
    let empty = json!(["latest", []]);
    let open = Vec::from_iter((0..64).map(|_| result(&client, "larkspur_propose", empty.clone())));
    assert_fails(&client, "larkspur_propose", empty, -32005, "drop some");
    let record = std::fs::read(place.path("a.key.signed")).unwrap();
    place.refuses("block changes.json --datadir data --key a.key", 1, &["has not checked"]);
    assert_eq!(std::fs::read(place.path("a.key.signed")).unwrap(), record);

    assert_eq!(result(&client, "larkspur_dropProposal", json!([open[0]["id"]])), true);
    make_block(&place, &json!([{ "address": KEPT, "balance": 9 }]), "--key a.key --key b.key");
    place.output(SUBMIT);
    node.wait_for_block(1);
}
