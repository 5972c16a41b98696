//! The largest block takes every path: RPC, the store, lark/1, and for its code snap/1.

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{Block, MAX_BLOCK_BYTES};
use serde_json::{Value, json};

use crate::RUN;
use crate::validating::{KEPT, SUBMIT, make_block, network};

#[test]
fn the_largest_block_and_its_code_reach_a_follower_and_a_joiner_with_the_least_memory() {
    let (place, first) = network();
    let start = |name: &str, flags: &str| {
        place.start(&format!(
            "{RUN} --datadir {name} --memory 256MiB --peer {} {flags}",
            first.enode()
        ))
    };
    let submit = |changes: Value| {
        make_block(&place, &changes, "--key a.key --key b.key");
        place.output(SUBMIT);
        let file: Value =
            serde_json::from_slice(&std::fs::read(place.path("block.json")).unwrap()).unwrap();
        serde_json::from_value::<Bytes>(file["block"].clone()).unwrap()
    };
    submit(json!([]));
    let follower = start("follower", "");
    follower.wait_for_block(1);
    place.output("backup --datadir follower --to late");

    // The account's change and the framing take the rest.
    let code = Bytes::from_iter((0..MAX_BLOCK_BYTES - 86).map(|at| (at % 251) as u8));
    let block = submit(json!([{ "address": KEPT, "code": code }]));
    assert_eq!((block.len(), Block::decode(&block).unwrap().codes.len()), (MAX_BLOCK_BYTES, 1));
    let status = follower.wait_for_block(2);
    assert_eq!(status["heal_passes"], 0, "it was to come as a block");

    // A node that is told of only the newest headers does not know that a large block is coming.
    (3..=7).for_each(|_| drop(submit(json!([]))));
    assert_eq!(start("late", "").wait_for_block(7)["heal_passes"], 0);

    let joiner = start("joiner", "--plain-snap --checkpoint-bytes 1MiB");
    assert_eq!(joiner.wait_for_block(7)["lies"], 0);
    let proof = joiner.call("eth_getProof", json!([KEPT, [], "latest"]));
    assert_eq!(proof["result"]["codeHash"], json!(keccak256(&code)));
    assert!(joiner.call("eth_getCode", json!([KEPT]))["result"] == json!(code));
    drop((follower, joiner));
    ["follower", "joiner"]
        .iter()
        .for_each(|name| drop(place.output(&format!("verify --datadir {name}"))));
}
