//! A node that is stuck says what really happened.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use alloy_primitives::{Address, Bytes, U256, keccak256};
use larkspur_chain::{AccountChange, AccountState, Block, Header, Network, SignedHeader};
use larkspur_net::rlpx::{DISCONNECT, DisconnectReason};
use larkspur_net::{Config, Contact, Event, NetworkHandle, random_key};
use larkspur_store::Store;
use larkspur_sync::Now;
use larkspur_trie::Leaves;
use larkspur_wire::Gossip;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{PATIENCE, Place, Running};
use crate::{RUN, common};

/// Waits for the reason `code`, with `words` in its text.
pub(crate) fn says(node: &Running, code: &str, words: &str) -> Value {
    let has_words = |status: &Value| status["reason"].as_str().unwrap().contains(words);
    node.wait_until(words, |status| status["reason_code"] == code && has_words(status))
}

/// A synced node in the folder `peer`, and its enode URL.
pub(crate) fn synced_peer(place: &Place) -> (Running, String) {
    common::genesis(&place.path("peer/state"));
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    peer.submit(header.signed(), &block.encode());
    let enode = peer.wait_for("following")["enode"].as_str().unwrap().to_owned();
    (peer, enode)
}

/// A node with another network file than the place's, and that one peer.
fn start_with(place: &Place, network: &Network, peer: &str) -> Running {
    place.write("other.toml", &network.to_toml());
    place.start(&format!("{RUN} --network other.toml --peer {peer}"))
}

#[test]
fn a_peer_that_drops_us_is_quoted_and_one_that_has_gone_is_unreachable() {
    let handle = Arc::new(OnceLock::<larkspur_net::NetworkHandle>::new());
    let own = handle.clone();
    let drop_at_once = move |event| {
        if let Event::Connected { peer, .. } = event {
            own.wait().close_with(peer, |sealer, _| {
                let mut bytes = Vec::new();
                sealer.seal(DISCONNECT, &DisconnectReason::TOO_MANY_PEERS.encode(), &mut bytes);
                bytes
            });
        }
    };
    let config = Config::new(random_key(), 7, "127.0.0.1:0".parse().unwrap());
    let peer = handle.get_or_init(|| NetworkHandle::start(config, drop_at_once).unwrap());

    let place = Place::new();
    let node = place.start(&format!("{RUN} --peer {}", peer.enode()));
    let status = says(&node, "dropped_by_peers", "1 node disconnected with the reason \"too many");
    assert!(!status["advice"].as_str().unwrap().contains("NAT"));
    peer.stop();
    says(&node, "no_peers", "1 node could not be reached (connection refused)");
}

#[test]
fn a_peer_with_another_key_than_its_url_names_is_said_to_hang_up() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let wrong = Contact::new(random_key().public_key(), enode.parse::<Contact>().unwrap().addr);
    let node = place.start(&format!("{RUN} --peer {wrong}"));
    says(&node, "dropped_by_peers", "hung up during the handshake");
}

#[test]
fn a_path_that_loses_large_replies_is_suspected_of_its_mtu() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let peer: Contact = enode.parse().unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let by_relay = Contact::new(peer.key, relay.local_addr().unwrap());
    // TCP delivers nothing that comes after a packet which is lost. The greetings are under this, and a range is not.
    let pass_start = move |near: TcpStream| {
        let far = TcpStream::connect(peer.addr)?;
        let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
        spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
        io::copy(&mut (&far).take(3_000), &mut &near)
    };
    spawn(move || {
        relay.incoming().flatten().for_each(|near| drop(spawn(move || pass_start(near))))
    });
    let node = place.start(&format!("{RUN} --peer {by_relay}"));
    let status = says(&node, "not_served", "no large reply arrives");
    assert!(status["advice"].as_str().unwrap().contains("MTU"));
}

#[test]
fn a_peer_of_another_network_is_named_as_that() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let node = start_with(&place, &Network { id: 8, ..common::network() }, &enode);
    says(&node, "unsuitable_peers", "1 node named another network");
}

#[test]
fn a_network_file_that_trusts_nobody_is_the_reason_with_peers_and_without() {
    let place = Place::new();
    let (peer, enode) = synced_peer(&place);
    let node = start_with(&place, &Network { validators: vec![], ..common::network() }, &enode);
    node.wait_until("it has a peer", |status| status["peers"] != json!([]));
    says(&node, "no_validators", "names no validators");
    drop(peer);
    let status = node.wait_until("it has no peer", |status| status["peers"] == json!([]));
    assert_eq!(status["reason_code"], "no_validators");
}

#[test]
fn validators_that_are_out_of_date_are_the_reason_once_the_peer_has_been_dropped_for_them() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let outdated = Network { validators: vec![Address::repeat_byte(1)], ..common::network() };
    let node = start_with(&place, &outdated, &enode);
    node.wait_until("it has dropped its peer", |status| {
        status["lies"] != 0 && status["peers"] == json!([])
    });
    let status = says(&node, "headers_rejected", "not a validator's");
    assert!(status["advice"].as_str().unwrap().contains("out of date"));
}

#[test]
fn progress_counts_accounts_slots_and_codes() {
    let place = Place::new();
    let (_peer, enode) = synced_peer(&place);
    let node = place.start(&format!("{RUN} --peer {enode}"));
    node.wait_for("following");
    assert!(place.output("status --datadir data").contains("256 accounts, 200 slots, 1 codes"));
}

const INTERVAL: Duration = Duration::from_millis(400);
const FRESH_FOR: Duration = INTERVAL.saturating_mul(8);

/// A node to which a test hands empty blocks, with timestamps of its choosing.
struct Chain {
    node: Running,
    head: Header,
    place: Place,
}

impl Chain {
    fn new() -> Self {
        Self::with("")
    }

    /// The same, for a node that has these further flags.
    fn with(flags: &str) -> Self {
        let place = Place::new();
        let network = Network { root_interval: INTERVAL, genesis: None, ..common::network() };
        place.write("network.toml", &network.to_toml());
        place.write("genesis.json", r#"{ "alloc": {} }"#);
        let init = "init --network network.toml --datadir data --timestamp-ms 1 genesis.json";
        let printed: Value = serde_json::from_str(&place.output(init)).unwrap();
        let header = alloy_primitives::hex::decode(printed["header"].as_str().unwrap()).unwrap();
        let head = alloy_rlp::decode_exact::<SignedHeader>(header).unwrap().header;
        Self { node: place.start(&format!("{RUN} {flags}")), head, place }
    }

    /// Submits a block stamped `offset_ms` from now, waits an interval, and returns the status.
    fn step(&mut self, offset_ms: i64) -> Value {
        let (block, time) = (Block::default().encode(), Now::unix_ms() as i64 + offset_ms);
        self.head = self.head.child(time as u64, self.head.root, &block);
        let reply =
            self.node.submit(&SignedHeader::sign(self.head, &[common::validator()]), &block);
        assert!(reply["error"].is_null(), "{reply}");
        sleep(INTERVAL);
        self.node.wait_until("it answers", |_| true)
    }
}

#[test]
fn roots_from_the_future_blame_the_clock_and_roots_that_are_all_late_only_suspect_it() {
    for (offset_ms, code, words) in [
        (-600_000, "no_fresh_root", "late, or the clock is that far ahead of"),
        (630_000, "clock_off", "behind"),
    ] {
        // The first node is lenient enough to take these blocks, and passes them on.
        let mut chain = Chain::with("--fresh-intervals 10000");
        let node =
            chain.place.start(&format!("{RUN} --datadir peer --peer {}", chain.node.enode()));
        let mut statuses = (0..300).map(|_| {
            chain.step(offset_ms);
            node.status()
        });
        let status = statuses.find(|status| {
            status["reason_code"] == "clock_off" || status["reason"].to_string().contains("clock")
        });
        let status = status.expect(words);
        assert_eq!(status["reason_code"], code);
        assert!(status["reason"].as_str().unwrap().contains(words), "{}", status["reason"]);
    }
}

/// The test plays a network whose clocks are all ten minutes behind the node's.
#[test]
fn a_clock_that_has_been_ahead_since_the_start_is_known_to_be_off() {
    let Chain { node, mut head, place: _place } = Chain::new();
    let config = Config::new(random_key(), head.network, ([127, 0, 0, 1], 0).into());
    let peer = NetworkHandle::start(Config { static_peers: vec![node.enode()], ..config }, |_| {})
        .unwrap();
    let mut statuses = (0..300).map(|_| {
        let unix_ms = Now::unix_ms() - 600_000;
        head = head.child(unix_ms, head.root, &Block::default().encode());
        let headers = Gossip::Headers(vec![SignedHeader::sign(head, &[common::validator()])]);
        for (id, _) in peer.peers() {
            peer.send(id, Gossip::Clock { unix_ms }.encode());
            peer.send(id, headers.encode());
        }
        sleep(INTERVAL);
        node.status()
    });
    let status = statuses.find(|status| status["reason_code"] == "clock_off");
    let reason = status.expect("the clock is only suspected")["reason"].to_string();
    assert!(reason.contains("ahead of the network's"), "{reason}");
}

#[test]
fn a_block_from_the_future_is_applied_and_not_read_and_the_next_goes_on_from_it() {
    let (mut chain, block) = (Chain::new(), Block::default().encode());
    let early = chain.head.child(Now::unix_ms() + 630_000, chain.head.root, &block);
    let reply = chain.node.submit(&SignedHeader::sign(early, &[common::validator()]), &block);
    assert!(reply.get("error").is_none(), "{reply}");
    let status = chain.node.wait_until("block 1", |status| status["number"] == 1);
    assert_eq!(status["state"], "syncing");
    chain.head = early;
    assert_eq!(chain.step(0)["number"], 2);
}

#[test]
fn roots_that_come_late_after_a_pause_do_not_blame_the_clock() {
    let mut chain = Chain::new();
    // The node must once have seen a root in good time, which a loaded machine can take tries for.
    let is_prompt = |_| {
        let started = Instant::now();
        chain.step(0)["reason_code"] == "following" && started.elapsed() < FRESH_FOR / 2
    };
    assert!((0..300).any(is_prompt));
    chain.node.signal(Signal::STOP);
    sleep(FRESH_FOR + INTERVAL);
    chain.node.signal(Signal::CONT);

    // What was made meanwhile now arrives at the chain's own pace, as it would behind a flood.
    for _ in 0..8 {
        let status = chain.step(-(FRESH_FOR.as_millis() as i64));
        assert!(status["state"] == "syncing" && status["reason_code"] != "clock_off", "{status}");
        assert!(!status["reason"].to_string().contains("clock"), "{status}");
    }
}

#[test]
fn a_node_says_that_it_is_starting_until_it_knows_how_much_it_has_stored() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    for _ in 0..5 {
        let node = place.start(RUN);
        assert!(node.status()["stored_bytes"].as_u64() > Some(0));
        let status = node.wait_until("it has started", |it| it["reason_code"] != "starting");
        assert!(status["stored_bytes"].as_u64() > Some(0), "{status}");
    }
}

#[test]
fn a_status_gives_the_stored_size_of_the_block_that_it_names() {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let mut validator = common::genesis(&place.path("validator"));
    let node = place.start(RUN);
    for number in 1..=20u64 {
        let state = AccountState { nonce: 1, balance: U256::ZERO, code_hash: keccak256([]) };
        let key = keccak256(number.to_be_bytes());
        let change =
            AccountChange { key, wipe: false, state: Some(state), slots: Leaves::default() };
        let block = Block { accounts: vec![change], codes: Vec::new() };
        let header = common::apply(&mut validator, &block, Now::unix_ms());
        node.submit(header.signed(), &block.encode());
        assert_eq!(node.wait_for_block(number)["stored_bytes"], validator.stored_bytes());
    }
}

#[test]
fn the_sender_of_a_malformed_request_or_of_an_oversized_message_is_listed_as_a_liar() {
    use larkspur_wire::{Encoding, Raw, Request};
    let codes = |count| Request::GetByteCodes { hashes: vec![[1; 32].into(); count], bytes: 1 };
    let other = Request::GetHandovers { first: 1, bytes: 1 }.encode(1, Encoding::Packed);
    let malformed = Raw { payload: other.payload, ..codes(1).encode(1, Encoding::Packed) };
    for raw in [malformed, codes(4_000).encode(1, Encoding::Packed)] {
        let handle = Arc::new(OnceLock::<NetworkHandle>::new());
        let own = handle.clone();
        let send_at_once = move |event| {
            if let Event::Connected { peer, .. } = event {
                own.wait().send(peer, raw.clone());
            }
        };
        let config = Config::new(random_key(), 7, "127.0.0.1:0".parse().unwrap());
        let peer = handle.get_or_init(|| NetworkHandle::start(config, send_at_once).unwrap());
        let place = Place::new();
        let node = place.start(&format!("{RUN} --peer {}", peer.enode()));
        node.wait_until("it is listed", |status| status["liars"][0]["lies"].as_u64() >= Some(1));
        peer.stop();
    }
}

/// A chain with four roots a second, and its only server.
struct FastChain {
    server: Running,
    validator: Store,
    place: Place,
}

impl FastChain {
    const INTERVAL: Duration = Duration::from_millis(250);

    fn new() -> Self {
        let place = Place::new();
        let network =
            Network { root_interval: Self::INTERVAL, retained_roots: 1024, ..common::network() };
        place.write("network.toml", &network.to_toml());
        common::genesis(&place.path("server/state"));
        let server = place.start(&format!("{RUN} --datadir server"));
        let mut chain =
            Self { server, validator: common::genesis(&place.path("validator")), place };
        chain.extend(&Block::default());
        chain
    }

    fn extend(&mut self, block: &Block) {
        sleep(Self::INTERVAL);
        let header = common::apply(&mut self.validator, block, Now::unix_ms());
        let answer = self.server.submit(header.signed(), &block.encode());
        assert!(answer["error"].is_null(), "{answer}");
    }

    fn start_node(&self, flags: &str) -> Running {
        self.place.start(&format!("{RUN} --peer {} {flags}", self.server.enode()))
    }
}

/// A block that gives the contract this `code` and these `slots`.
pub(crate) fn changing_contract(code: Bytes, slots: Leaves) -> Block {
    let state = Some(AccountState { nonce: 3, balance: U256::ZERO, code_hash: keccak256(&code) });
    let change = AccountChange { key: keccak256(common::CONTRACT), wipe: false, state, slots };
    Block { accounts: vec![change], codes: vec![code] }
}

#[test]
fn headers_that_wait_behind_a_large_code_are_not_taken_for_a_halted_chain() {
    let mut chain = FastChain::new();
    let code = (0..250_000u32).flat_map(|at| keccak256(at.to_be_bytes()).0).collect();
    chain.extend(&changing_contract(code, Leaves::default()));
    (0..8).for_each(|_| chain.extend(&Block::default()));
    let joiner = chain.start_node("--download-rate 4Mbit");
    let deadline = Instant::now() + PATIENCE;
    let mut reasons = Vec::new();
    loop {
        chain.extend(&Block::default());
        let status = joiner.status();
        assert!(Instant::now() < deadline, "{status}");
        // By then the last header from before the code is stale.
        match status["peers"][0]["bytes"].as_u64().unwrap_or(0) {
            ..2_000_000 => {}
            2_000_000..7_000_000 => reasons.push(status["reason_code"].clone()),
            _ => break,
        }
    }
    let downloading = reasons.iter().filter(|reason| *reason == "downloading").count();
    assert!(2 * downloading > reasons.len(), "{reasons:?}");
    // Now the chain has halted.
    joiner.wait_for("no_fresh_root");
}

#[test]
fn a_halt_is_not_hidden_by_replies_that_follow_each_other() {
    let mut chain = FastChain::new();
    let mut keys = Vec::from_iter((0..60_000u32).map(|at| keccak256(at.to_be_bytes())));
    keys.sort();
    let slots = keys.iter().map(|key| (*key, [&[1], &keccak256(key)[1..]].concat()));
    chain.extend(&changing_contract(common::CODE.into(), slots.collect()));
    (0..8).for_each(|_| chain.extend(&Block::default()));
    let joiner = chain.start_node("--download-rate 200kbit");
    let deadline = Instant::now() + PATIENCE;
    while joiner.status()["verified_slots"].as_u64() < Some(500) {
        assert!(Instant::now() < deadline, "{}", joiner.status());
        chain.extend(&Block::default());
    }
    joiner.wait_for("no_fresh_root");
    assert!(joiner.status()["verified_slots"].as_u64() < Some(60_000));
}

#[test]
fn a_follower_that_keeps_losing_ground_is_stuck_and_names_its_cap() {
    let mut chain = FastChain::new();
    let follower = chain.start_node("--download-rate 100kbit");
    let deadline = Instant::now() + PATIENCE;
    while follower.status()["state"] != "synced" {
        assert!(Instant::now() < deadline, "{}", follower.status());
        chain.extend(&Block::default());
    }
    let mut keys = Vec::from_iter((0..400u32).map(|at| keccak256(at.to_be_bytes())));
    keys.sort();
    let mut value = keys[0];
    let status = loop {
        let slots = keys.iter().map(|key| {
            value = keccak256(value);
            (*key, [&[1], &value[1..]].concat())
        });
        chain.extend(&changing_contract(common::CODE.into(), slots.collect()));
        let status = follower.status();
        if status["advice"].as_str().is_some_and(|it| it.contains("Raise --download-rate")) {
            break status;
        }
        assert!(Instant::now() < deadline, "{status}");
    };
    assert!(status["limit"] == "cap" && status["seconds_left"].is_null(), "{status}");
}
