//! The densest blocks of each kind, on a node with the least memory allowed. The node that they are
//! submitted to does all that a follower does, and has their JSON as well.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{B256, Bytes, U64, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, MAX_BLOCK_BYTES};
use larkspur_net::rlpx::{self, Hello, Initiator, Layout};
use larkspur_net::{Contact, random_key};
use larkspur_trie::EMPTY_CODE;
use larkspur_wire::Protocol;
use serde_json::json;
use tungstenite::Message;

use crate::RUN;
use crate::common::{self, CONTRACT};
use crate::harness::Place;
use crate::websockets::{call, connect, next_text};

pub(crate) const MEMORY_MIB: u64 = 256;

/// The id of snap/1's first message, when that is the only protocol.
const GET_ACCOUNT_RANGE: u8 = 0x10;

pub(crate) fn keys(count: usize) -> Vec<B256> {
    let mut keys = Vec::from_iter((0..count).map(|at| keccak256(at.to_be_bytes())));
    keys.sort_unstable();
    keys
}

/// Sets one number in this many accounts, and in these slots of each.
fn block(accounts: usize, slots: &[B256], number: u8) -> Block {
    let state = AccountState { nonce: number.into(), balance: U256::ZERO, code_hash: EMPTY_CODE };
    let change = |key| {
        let slots = slots.iter().map(|slot| (*slot, [number])).collect();
        AccountChange { key, wipe: false, state: Some(state), slots }
    };
    Block { accounts: keys(accounts).into_iter().map(change).collect(), codes: Vec::new() }
}

/// The densest block of the kind whose turn it is.
fn densest(number: u8) -> Block {
    match number % 4 {
        0 => block(220_700, &[], number),
        1 => block(114_900, &keys(1), number),
        2 => block(1, &keys(246_700), number),
        _ => {
            let code = |at: u32| Bytes::from([&at.to_be_bytes()[1..], &[number]].concat());
            Block { codes: (0..1 << 17).map(code).collect(), ..block(203_500, &[], number) }
        }
    }
}

/// Connects as a new peer, and sends all but the last byte of a message.
fn leave_unfinished(node: &Contact, message: &[u8]) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(node.addr).ok()?;
    stream.set_read_timeout(Some(Duration::from_secs(1))).ok()?;
    stream.set_write_timeout(Some(Duration::from_secs(1))).ok()?;
    let key = random_key();
    let initiator = Initiator::new(&key, &node.key);
    stream.write_all(initiator.auth()).ok()?;
    let mut ack = vec![0; rlpx::PREFIX_BYTES];
    stream.read_exact(&mut ack).ok()?;
    ack.resize(rlpx::packet_bytes([ack[0], ack[1]]).ok()?, 0);
    stream.read_exact(&mut ack[rlpx::PREFIX_BYTES..]).ok()?;
    let (mut sealer, _) = initiator.finish(&ack).ok()?;

    let hello = Hello::new(key.public_key(), &[Protocol::Snap]);
    let mut bytes = Vec::new();
    sealer.seal(rlpx::HELLO, &hello.encode(), &mut bytes);
    sealer.switch(Layout::agree(&hello, &hello).framing());
    sealer.seal(GET_ACCOUNT_RANGE, message, &mut bytes);
    stream.write_all(&bytes[..bytes.len() - 1]).ok()?;
    Some(stream)
}

/// Submits such blocks while `clients` ask for the largest answers, and `peers` leave large messages
/// unfinished. Returns the node's peak in MiB.
fn peak_under_the_densest_blocks(clients: usize, peers: usize) -> u64 {
    let place = Place::new();
    let mut maker = common::genesis(&place.path("maker"));
    common::genesis(&place.path("data/state")).close().unwrap();
    let node = place.start(&format!("{RUN} --memory {MEMORY_MIB}MiB --retained-roots 128"));
    node.wait_for("no_peers");
    let mut sockets = Vec::from_iter((0..clients).map(|_| connect(&node)));
    let proofs = call("eth_getProof", json!([CONTRACT, vec![U64::from(1); 64]]));
    let batch = Message::text(json!(vec![proofs; 100]).to_string());
    let contact: Contact = node.enode().parse().unwrap();
    let message = keys(60_000).concat();
    let mut streams = Vec::new();
    for number in 1..=8 {
        let block = densest(number);
        let bytes = block.encode();
        assert!((MAX_BLOCK_BYTES - 10_000..=MAX_BLOCK_BYTES).contains(&bytes.len()));
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let header = common::apply(&mut maker, &block, now_ms);
        // By now the held roots take all the memory that they may.
        if number == 7 {
            streams.extend((0..peers).map(|_| leave_unfinished(&contact, &message)));
        }
        sockets.retain_mut(|socket| socket.send(batch.clone()).is_ok());
        let answer = node.submit(header.signed(), &bytes);
        assert!(answer["result"].is_string(), "{answer}");
        sockets.retain_mut(|socket| next_text(socket).is_ok());
        sockets.extend((sockets.len()..clients).map(|_| connect(&node)));
    }
    node.peak_memory_mib()
}

#[test]
fn the_densest_blocks_keep_a_node_within_its_memory() {
    let peak_mib = peak_under_the_densest_blocks(0, 0);
    assert!(peak_mib <= MEMORY_MIB, "it took {peak_mib} MiB");
}

#[test]
fn the_densest_blocks_and_a_flood_from_peers_together_keep_a_node_within_its_memory() {
    let peak_mib = peak_under_the_densest_blocks(0, 32);
    assert!(peak_mib <= MEMORY_MIB, "it took {peak_mib} MiB");
}

#[test]
fn floods_from_peers_and_clients_beside_the_densest_blocks_keep_a_node_within_its_memory() {
    let peak_mib = peak_under_the_densest_blocks(8, 32);
    assert!(peak_mib <= MEMORY_MIB, "it took {peak_mib} MiB");
}
