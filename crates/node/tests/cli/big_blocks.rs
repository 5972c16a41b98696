//! The largest block takes every path: RPC, the store, lark/1, and for its code snap/1.

use std::sync::mpsc;

use alloy_primitives::{Address, Bytes, keccak256};
use larkspur_chain::{Block, MAX_BLOCK_BYTES, Network};
use larkspur_net::{Config, Event, NetworkHandle, PeerId, random_key};
use larkspur_wire::{Encoding, Request, Response};
use serde_json::{Value, json};

use crate::RUN;
use crate::harness::{PATIENCE, Place, Running, wait_until};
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

#[test]
fn a_server_with_the_least_memory_sends_a_large_code_to_many_joiners_and_evicts_none() {
    let (place, first) = network();
    first.stop();
    let server = place.start(&format!("{RUN} --memory 256MiB --serving-rate 200Mbit"));
    server.wait_for("no_peers");
    let code = Bytes::from_iter((0..8_000_000).map(|at| (at % 251) as u8));
    make_block(&place, &json!([{ "address": KEPT, "code": code }]), "--key a.key --key b.key");
    place.output(SUBMIT);
    server.wait_for_block(1);

    let joiners = Vec::from_iter((0..12).map(|_| bare_joiner(&place, &server, None)));
    let request =
        Request::GetByteCodes { hashes: vec![keccak256(&code)], bytes: MAX_BLOCK_BYTES as u64 };
    for (net, peer, _) in &joiners {
        net.send(*peer, request.encode(1, Encoding::Snap));
    }
    for (_, server, events) in &joiners {
        loop {
            match events.recv_timeout(PATIENCE).unwrap() {
                Event::Message { raw, .. } if raw.payload.len() > code.len() => break,
                Event::Disconnected { peer, .. } => assert_ne!(peer, *server, "it was dropped"),
                _ => {}
            }
        }
    }
}

/// Each slow joiner would need over ten minutes, and each asks for a code of its own.
#[test]
fn slow_joiners_keep_no_fast_one_from_a_large_code_and_none_is_dropped() {
    let (place, first) = network();
    first.stop();
    let server = place.start(&format!("{RUN} --memory 256MiB"));
    server.wait_for("no_peers");
    let codes = [1, 2, 3, 4].map(|number| {
        let code = Bytes::from_iter((0..8_000_000).map(|at| (at % (250 + number)) as u8));
        let address = Address::with_last_byte(100 + number as u8);
        make_block(
            &place,
            &json!([{ "address": address, "code": code }]),
            "--key a.key --key b.key",
        );
        place.output(SUBMIT);
        server.wait_for_block(number);
        code
    });
    let ask = |code: &Bytes, download_rate| {
        let (net, peer, events) = bare_joiner(&place, &server, download_rate);
        let hashes = vec![keccak256(code)];
        let request = Request::GetByteCodes { hashes, bytes: MAX_BLOCK_BYTES as u64 };
        net.send(peer, request.encode(1, Encoding::Snap));
        wait_until("its answer has begun", || net.received(peer) > 20_000);
        (net, events)
    };
    let slow = [0, 1, 2].map(|at| ask(&codes[at], Some(12_000)));
    let (_fast, events) = ask(&codes[3], None);
    let answer = Response::ByteCodes(vec![codes[3].clone()]).encode(1, Encoding::Snap);
    while !matches!(events.recv_timeout(PATIENCE).unwrap(), Event::Message { raw, .. } if raw == answer)
    {
    }
    assert_eq!(server.status()["peers"].as_array().unwrap().len(), slow.len() + 1);
}

/// A network with no node behind it, its name for `server`, and its events.
pub(crate) fn bare_joiner(
    place: &Place,
    server: &Running,
    download_rate: Option<u64>,
) -> (NetworkHandle, PeerId, mpsc::Receiver<Event>) {
    let file = std::fs::read_to_string(place.path("network.toml")).unwrap();
    let id = Network::parse(&file).unwrap().id;
    let config = Config::new(random_key(), id, "127.0.0.1:0".parse().unwrap());
    let config = Config { download_rate, ..config };
    let (sender, events) = mpsc::channel();
    let net = NetworkHandle::start(config, move |event| drop(sender.send(event))).unwrap();
    net.dial(server.enode().parse().unwrap());
    let Ok(Event::Connected { peer, .. }) = events.recv_timeout(PATIENCE) else {
        panic!("it did not connect");
    };
    (net, peer, events)
}

#[test]
fn a_restart_keeps_the_verified_chunks_of_a_block_and_fetches_a_damaged_one_again() {
    let (place, server) = network();
    let follow = |flags: &str| {
        place.start(&format!("{RUN} --datadir follower --peer {} {flags}", server.enode()))
    };
    let submit = |changes: Value| {
        make_block(&place, &changes, "--key a.key --key b.key");
        place.output(SUBMIT);
    };
    let received = |status: &Value| status["peers"][0]["bytes"].as_u64().unwrap_or(0);
    submit(json!([]));
    let follower = follow("");
    follower.wait_for_block(1);
    follower.stop();
    let code = Bytes::from_iter((0..125_000u32).flat_map(|at| keccak256(at.to_be_bytes()).0));
    submit(json!([{ "address": KEPT, "code": code }]));

    let follower = follow("--download-rate 4Mbit");
    follower.wait_until("most of the block has come", |status| received(status) > 2_500_000);
    follower.stop();
    let path = place.path("follower/2.larkspur-chunks");
    if let Ok(mut saved) = std::fs::read(&path) {
        saved[20_000] ^= 1;
        std::fs::write(&path, saved).unwrap();
    }

    let follower = follow("");
    let status = follower.wait_for_block(2);
    assert!(received(&status) < 3_000_000 && status["lies"] == 0, "{status}");
    assert!(follower.call("eth_getCode", json!([KEPT]))["result"] == json!(code));
    wait_until("the file is removed", || !path.exists());
}
