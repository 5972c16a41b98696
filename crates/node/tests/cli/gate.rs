//! Every interface that reads, builds or signs, in every state of a node.

use std::thread;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur::proposals::State;
use larkspur::{DataDir, HostedNode, RpcClient, Settings, Voting};
use larkspur_chain::{Epoch, Network};
use serde_json::{Value, json};

use crate::RUN;
use crate::handovers::write_edited;
use crate::harness::{PATIENCE, Place, wait_until};
use crate::standing::lose_the_last_run;
use crate::validating::{KEPT, SUBMIT, make_block, network, set_balance};

/// What a node allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Allowed {
    /// A state that is named by its root.
    build: bool,
    read: bool,
    sign: bool,
}

const ALL: Allowed = Allowed { build: true, read: true, sign: true };
const NOTHING: Allowed = Allowed { build: false, read: false, sign: false };
const ONLY_BUILD: Allowed = Allowed { build: true, ..NOTHING };

/// Changes the folder of a stopped node that has confirmed block 1, and returns the peers to name at its next start.
type Stage = fn(&Place) -> Vec<String>;

/// Each state, what it allows, and what a refusal of `block` says.
const STATES: [(&str, Stage, Allowed, &str); 8] = [
    ("sound", |_| Vec::new(), ALL, ""),
    ("its chain stands still", stand_still, Allowed { read: false, ..ALL }, ""),
    ("its peer is down", name_a_dead_peer, ONLY_BUILD, "peers"),
    ("behind", fall_behind, ONLY_BUILD, "have signed block 2"),
    ("its trust has expired", let_trust_expire, ONLY_BUILD, "trusts no validators"),
    ("halted", halt, NOTHING, "has halted"),
    ("set back", set_back, NOTHING, "back from block 2"),
    ("its block is given up", give_up_the_block, NOTHING, "does not vouch"),
];

fn stand_still(place: &Place) -> Vec<String> {
    write_edited(place, "network.toml", |it| it.root_interval = Duration::from_millis(250));
    let node = place.start(RUN);
    node.wait_until("its root is stale", |it| it["root_age_seconds"].as_f64() > Some(2.0));
    node.stop();
    Vec::new()
}

fn name_a_dead_peer(place: &Place) -> Vec<String> {
    vec![place.output("key enode --datadir gone --at 127.0.0.1:1").trim().to_owned()]
}

/// Has a copy of the node confirm so many blocks of its own. The last is left in `block.json`.
fn extend_a_copy(place: &Place, copy: &str, blocks: u64) {
    let _copy = place.start(&format!("{RUN} --datadir {copy}"));
    (0..blocks).for_each(|at| set_balance(place, copy, KEPT, 100 + at));
}

/// Has the node refuse `block.json` with these `words`.
fn show_block(place: &Place, words: &str) {
    let node = place.start(RUN);
    place.refuses(SUBMIT, 1, &[words]);
    node.wait_until("it would not vote", |status| status["voting"] == "behind");
    let notes = || larkspur_store::Store::open_to_read(place.path("data/state")).ok();
    wait_until("it has saved what it heard", || {
        node.status()["reason_code"] == "equivocation"
            || notes().is_some_and(|it| it.reader().chain_notes().highest.is_some())
    });
    node.stop();
}

fn fall_behind(place: &Place) -> Vec<String> {
    place.output("backup --datadir data --to ahead");
    extend_a_copy(place, "ahead", 2);
    show_block(place, "its parent is missing");
    stand_still(place)
}

fn let_trust_expire(place: &Place) -> Vec<String> {
    stand_still(place);
    write_edited(place, "network.toml", |it| {
        it.trust_period = Some(Duration::from_secs(1));
        it.epoch = Some(Epoch::default());
    });
    Vec::new()
}

fn halt(place: &Place) -> Vec<String> {
    place.forget_what_was_signed();
    extend_a_copy(place, "genesis", 2);
    show_block(place, "its parent is not");
    Vec::new()
}

fn set_back(place: &Place) -> Vec<String> {
    let node = place.start(RUN);
    set_balance(place, "data", KEPT, 20);
    drop(node);
    lose_the_last_run(place);
    for file in crate::harness::files(&place.path("data/state")).into_keys() {
        if file.file_name().unwrap().to_string_lossy().starts_with("blocks.") {
            std::fs::remove_file(file).unwrap();
        }
    }
    Vec::new()
}

fn give_up_the_block(place: &Place) -> Vec<String> {
    place.output("network restart --network network.toml --datadir genesis --to network.toml");
    Vec::new()
}

/// One way to use a node, and whether it succeeds.
type Interface = (&'static str, fn(Allowed) -> bool, fn(&Probe<'_>) -> bool);

const INTERFACES: [Interface; 11] = [
    ("eth_getBalance", |it| it.read, |it| it.call("eth_getBalance", json!([KEPT])).is_some()),
    ("wait_until_synced", |it| it.read, |it| it.node.wait_until_synced(Duration::ZERO).is_ok()),
    ("state", |it| it.build, |it| it.state().is_some_and(|state| state.account(KEPT).is_ok())),
    ("a proposal on a root", |it| it.build, |it| it.reads_proposal(json!(it.root))),
    ("a proposal on latest", |it| it.read || it.sign, |it| it.reads_proposal(json!("latest"))),
    ("larkspur_proposalHeader", |it| it.sign, |it| it.gets_header()),
    ("Proposal::header", |it| it.sign, |it| it.gets_hosted_header()),
    ("wait_until_caught_up", |it| it.sign, |it| it.is_caught_up()),
    ("block", |it| it.sign, |it| it.makes_block()),
    ("voting", |it| it.sign, |it| it.node.backend().status().voting == Voting::Alone),
    ("submit", |it| it.sign, |it| it.confirms_block()),
];

struct Probe<'a> {
    place: &'a Place,
    node: HostedNode,
    client: RpcClient,
    /// That of block 1.
    root: B256,
    refusal: &'a str,
}

impl Probe<'_> {
    fn call(&self, method: &'static str, params: Value) -> Option<Value> {
        self.client.call(method, params).ok()
    }

    fn state(&self) -> Option<State> {
        self.node.state(self.root).ok()
    }

    fn reads_proposal(&self, parent: Value) -> bool {
        let made = self.call("larkspur_propose", json!([parent, []]));
        made.and_then(|it| self.call("larkspur_readProposal", json!([it["id"], KEPT, []])))
            .is_some()
    }

    fn gets_header(&self) -> bool {
        let made = self.call("larkspur_propose", json!([self.root, []]));
        made.and_then(|it| self.call("larkspur_proposalHeader", json!([it["id"], null]))).is_some()
    }

    fn gets_hosted_header(&self) -> bool {
        let proposal = self.state().map(|state| state.propose(&Default::default()).unwrap());
        proposal.is_some_and(|it| it.header(larkspur_sync::Now::unix_ms()).is_ok())
    }

    fn is_caught_up(&self) -> bool {
        self.node.wait_until_caught_up(Duration::from_secs(5)).is_ok()
    }

    fn makes_block(&self) -> bool {
        makes_block(self.place, self.refusal)
    }

    fn confirms_block(&self) -> bool {
        let text = std::fs::read(self.place.path("next.json")).unwrap();
        let file: Value = serde_json::from_slice(&text).unwrap();
        let block: Bytes = serde_json::from_value(file["block"].clone()).unwrap();
        self.call("larkspur_submitBlock", json!([file["header"], block])).is_some()
    }
}

fn makes_block(place: &Place, refusal: &str) -> bool {
    let made = place.command("block changes.json --datadir data").output().unwrap();
    let said = String::from_utf8_lossy(&made.stderr);
    assert!(made.status.success() || said.contains(refusal), "{refusal}: {said}");
    made.status.success()
}

/// The interfaces that do not do as `allowed` says, in the state that `stage` makes.
fn wrong_answers(stage: Stage, allowed: Allowed, refusal: &str) -> Vec<&'static str> {
    let (place, node) = network();
    place.output("backup --datadir data --to genesis");
    set_balance(&place, "data", KEPT, 10);
    std::fs::rename(place.path("block.json"), place.path("first.json")).unwrap();
    let root = serde_json::from_value(node.wait_for_block(1)["root"].clone()).unwrap();
    make_block(&place, &json!([]), "--key a.key --key b.key");
    std::fs::rename(place.path("block.json"), place.path("next.json")).unwrap();
    place.forget_what_was_signed();
    node.stop();
    let peers = stage(&place);

    let network = Network::parse(&std::fs::read_to_string(place.path("network.toml")).unwrap());
    let settings =
        Settings { listen: "127.0.0.1:0".parse().unwrap(), peers, ..Settings::default() };
    let datadir = DataDir::from(place.path("data"));
    let mut node = HostedNode::start(network.unwrap(), datadir, settings).unwrap();
    let addr = node.serve_http("127.0.0.1:0".parse().unwrap(), Default::default()).unwrap();
    let token = place.output("key token --datadir data").trim().parse().unwrap();
    let url = format!("http://{addr}/").parse().unwrap();
    let client = RpcClient::with_timeout(url, PATIENCE).with_token(token);
    wait_until("it has started", || node.backend().status().reason != larkspur::Reason::Starting);
    if allowed.sign {
        node.wait_until_caught_up(PATIENCE).unwrap();
        wait_until("it says so", || node.backend().status().voting == Voting::Alone);
    }
    if allowed.read {
        // A node reads only once somebody has shown it a header.
        place.output("submit first.json --datadir data");
        node.wait_until_synced(PATIENCE).unwrap();
    }

    let probe = Probe { place: &place, node, client, root, refusal };
    let is_wrong = |(_, expects, succeeds): &&Interface| succeeds(&probe) != expects(allowed);
    let mut wrong = Vec::from_iter(INTERFACES.iter().filter(is_wrong).map(|(name, ..)| *name));
    drop(probe);
    if makes_block(&place, refusal) != allowed.sign {
        wrong.push("block, on the stopped node");
    }
    wrong
}

#[test]
fn every_interface_allows_what_the_state_of_the_node_allows_and_nothing_else() {
    let wrong = thread::scope(|scope| {
        let rows = STATES.map(|(name, stage, allowed, refusal)| {
            (name, scope.spawn(move || wrong_answers(stage, allowed, refusal)))
        });
        Vec::from(rows.map(|(name, row)| (name, row.join().unwrap())))
    });
    assert!(wrong.iter().all(|(_, interfaces)| interfaces.is_empty()), "{wrong:#?}");
}

#[test]
fn block_signs_no_handover_that_its_running_or_stopped_node_would_refuse() {
    let (place, node) = network();
    node.stop();
    write_edited(&place, "network.toml", |network| network.trust_period = None);
    let node = place.start(RUN);
    set_balance(&place, "data", KEPT, 10);
    let heir = place.output("key new c.key");
    let line = format!("block changes.json --datadir data --key a.key --next-validator {heir}");
    place.refuses(&line, 1, &["trust_period"]);
    node.stop();
    place.refuses(&line, 1, &["trust_period"]);
    let _node = place.start(RUN);
    set_balance(&place, "data", KEPT, 20);
}

#[test]
fn block_neither_believes_nor_gives_the_token_to_another_listener_at_its_nodes_address() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    let root = node.wait_for_block(1)["root"].as_str().unwrap().to_owned();
    node.stop();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _address =
        larkspur::AddressFile::write(&place.path("data"), listener.local_addr().unwrap());
    let network = std::fs::read_to_string(place.path("network.toml")).unwrap();
    let forged =
        json!({ "parent": B256::ZERO, "root": B256::ZERO, "network": network, "seal": B256::ZERO });
    let heard = thread::spawn(move || answer_once(&listener, &forged));

    let made = place.command("block changes.json --datadir data").output().unwrap();
    let said = String::from_utf8_lossy(&made.stderr);
    assert!(said.contains("does not have this folder's key") && said.contains(&root), "{said}");
    assert!(!heard.join().unwrap().contains(&place.output("key token --datadir data").trim()[2..]));
}

/// Gives one JSON-RPC call this `result`, and returns the whole request.
fn answer_once(listener: &std::net::TcpListener, result: &Value) -> String {
    use std::io::{Read, Write};
    let (mut stream, _) = listener.accept().unwrap();
    let body = json!({ "jsonrpc": "2.0", "id": 1, "result": result }).to_string();
    let mut request = vec![0];
    stream.read_exact(&mut request).unwrap();
    write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    stream.read_to_end(&mut request).unwrap();
    String::from_utf8(request).unwrap()
}

#[test]
fn an_open_proposal_is_read_no_more_once_its_node_has_halted() {
    let (place, node) = network();
    place.output("backup --datadir data --to genesis");
    set_balance(&place, "data", KEPT, 10);
    let client = crate::proposals::operator(&place, &node);
    let made: Value = client.call("larkspur_propose", json!(["latest", []])).unwrap();
    let read = || node.call("larkspur_readProposal", json!([made["id"], KEPT, []]));
    assert_eq!(read()["result"]["balance"], "0xa");
    place.forget_what_was_signed();
    extend_a_copy(&place, "genesis", 2);
    place.refuses(SUBMIT, 1, &["its parent is not"]);
    node.wait_for("equivocation");
    assert_eq!(read()["error"]["code"], -32002);
}

#[test]
fn the_nodes_own_time_is_fresh_however_long_the_call_has_waited() {
    let (place, node) = network();
    let root = node.status()["root"].clone();
    node.stop();
    write_edited(&place, "network.toml", |it| it.root_interval = Duration::from_millis(250));
    let node = place.start(&format!("{RUN} --peer {}", name_a_dead_peer(&place)[0]));
    node.wait_until("it would vote with a peer", |status| status["voting"] == "no_witness");
    let client = crate::proposals::operator(&place, &node);
    let made: Value = client.call("larkspur_propose", json!([root, []])).unwrap();
    let word = place.go_on_line("data", 0);
    let answer = thread::scope(|scope| {
        // The call is made again if the word comes too late for it.
        let call = scope.spawn(|| {
            loop {
                let answer = node.call("larkspur_proposalHeader", json!([made["id"], null]));
                if answer["error"]["code"] != -32002 {
                    return answer;
                }
            }
        });
        let age = || node.status()["root_age_seconds"].as_f64().unwrap();
        let at_the_call = age();
        wait_until("the time of the call is stale", || age() > at_the_call + 2.5);
        place.output(&word);
        call.join().unwrap()
    });
    assert!(answer["result"].is_string(), "{answer}");
}

#[test]
fn a_torn_note_of_the_last_run_costs_a_stopped_node_only_its_handovers_without_the_network_file() {
    let (place, node) = network();
    set_balance(&place, "data", KEPT, 10);
    node.stop();
    let heir = place.output("key new c.key");
    let handover = format!("block changes.json --datadir data --next-validator {heir}");
    place.output(&handover);
    let note = std::fs::read_to_string(place.path("data/vote.larkspur-lock")).unwrap();
    place.write("data/vote.larkspur-lock", note.trim_end());
    place.output("block changes.json --datadir data");
    place.refuses(&handover, 1, &["--network"]);
    place.output(&format!("{handover} --network network.toml"));
}
