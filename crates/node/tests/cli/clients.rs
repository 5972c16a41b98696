//! What a node that follows its network does for its clients.

use std::io::Read;
use std::net::TcpStream;
use std::process::Command;

use larkspur_net::Contact;
use serde_json::json;

use crate::harness::{Place, Running};
use crate::{RUN, common};

#[test]
fn a_call_gets_the_hashes_of_blocks_whose_roots_are_no_longer_held() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let (node, mut validator) = (place.start(RUN), common::genesis(&place.path("validator")));
    let mut hashes = vec![validator.head().unwrap().hash()];
    for _ in 0..8 {
        let (header, block) = common::advance(&mut validator);
        node.submit(header.signed(), &block.encode());
        hashes.push(header.hash());
    }
    node.wait_for_block(8);
    for (number, hash) in hashes[..8].iter().enumerate() {
        let returns_its_hash = format!("0x60{number:02x}405f5260205ff3");
        let overrides = json!({ common::CONTRACT.to_string(): { "code": returns_its_hash } });
        let answer =
            node.call("eth_call", json!([{ "to": common::CONTRACT }, "latest", overrides]));
        assert_eq!(answer["result"], json!(hash), "{answer}");
    }
}

#[test]
fn idle_clients_leave_the_store_its_descriptors() {
    applies_a_block_with_256_descriptors_beside(|node| {
        (0..300).map(|_| TcpStream::connect(node.http).unwrap()).collect()
    });
}

#[test]
fn strangers_that_never_begin_a_handshake_get_at_most_a_quarter_of_the_descriptors() {
    applies_a_block_with_256_descriptors_beside(|node| {
        let Contact { addr, .. } = node.enode().parse().unwrap();
        let before = node.open_sockets();
        let mut idle = Vec::from_iter((0..300).map(|_| TcpStream::connect(addr).unwrap()));
        assert_eq!(idle[150].read(&mut [0]).unwrap(), 0, "it makes way for later ones");
        let taken = node.open_sockets().saturating_sub(before);
        assert!(taken <= 64, "they have {taken}");
        idle
    });
}

fn applies_a_block_with_256_descriptors_beside(connect: impl Fn(&Running) -> Vec<TcpStream>) {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let mut limited = Command::new("sh");
    limited.current_dir(place.path("")).args(["-c", r#"ulimit -n 256 && exec "$@" 2>log"#, "-"]);
    limited.arg(env!("CARGO_BIN_EXE_larkspur")).args(RUN.split_whitespace());
    let node = place.start_unheard(limited);
    let _idle = connect(&node);
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    node.submit(header.signed(), &block.encode());
    node.wait_for_block(1);
    let log = || std::fs::read_to_string(place.path("log")).unwrap();
    node.wait_until("the warning", |_| log().contains("limit of 256 open files"));
    assert!(!log().contains("Too many open files"), "{}", log());
}
