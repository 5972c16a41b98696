//! The HTTP interface over a real store, for a node whose state each test chooses.

mod common;
#[path = "http/indexers.rs"]
mod indexers;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use common::{CONTRACT, USER};
use larkspur::http::{AllowList, Probes, Server, Site};
use larkspur::{Backend, Monitor, Reason, Settings, Status};
use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_store::{Reader, Store, View};
use larkspur_trie::Account;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, from_value, json};
use socket2::{Domain, Socket, Type};
use tungstenite::Message;

const LINKING: &str = "its head is being linked";

struct Puppet {
    reader: Reader,
    reason: Mutex<Reason>,
    /// Reads of the state wait while a test holds this, as they would for a stalled disk.
    disk: Mutex<()>,
    engine_silence: Mutex<Duration>,
    /// What the next read alone takes for the newest root.
    stale_once: Mutex<Option<(TrustedHeader, View)>>,
}

impl Backend for Puppet {
    fn status(&self) -> Status {
        Status { reason: self.reason.lock().clone(), ..Status::default() }
    }

    fn engine_silence(&self) -> Duration {
        *self.engine_silence.lock()
    }

    fn reader(&self) -> Option<Reader> {
        Some(self.reader.clone())
    }

    fn readable(&self) -> Result<(TrustedHeader, View), Reason> {
        drop(self.disk.lock());
        match self.reason.lock().clone() {
            Reason::Following => {
                Ok(self.stale_once.lock().take().or(self.reader.latest()).unwrap())
            }
            reason => Err(reason),
        }
    }

    /// A node with this reason makes the link just as it is asked.
    fn is_linking_head(&self) -> bool {
        let mut reason = self.reason.lock();
        let is_linking = *reason == Reason::RootSource(LINKING.into());
        if is_linking {
            *reason = Reason::Following;
        }
        is_linking
    }

    fn ancestors(&self, head: &TrustedHeader) -> Vec<TrustedHeader> {
        self.reader.held().into_iter().filter(|header| header.number < head.number).collect()
    }

    fn submit(&self, _: SignedHeader, _: Bytes) -> Result<(), larkspur::SubmitError> {
        Err(larkspur::SubmitError::Refused("this node takes no blocks".into()))
    }
}

/// A synced node that holds blocks 1 and 2.
struct Served {
    server: Server,
    node: Arc<Puppet>,
    store: Store,
    _dir: tempfile::TempDir,
}

impl Served {
    fn new() -> Self {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
        let dir = tempfile::tempdir().unwrap();
        let mut store = common::genesis(&dir.path().join("state"));
        common::advance(&mut store);
        common::advance(&mut store);
        let node = Arc::new(Puppet {
            reader: store.reader(),
            reason: Reason::Following.into(),
            disk: Mutex::new(()),
            engine_silence: Mutex::default(),
            stale_once: Mutex::default(),
        });
        let datadir = dir.path().into();
        let monitor = Monitor::start(node.clone(), &datadir, &Settings::default()).unwrap();
        let site = Site {
            evm_fork: None,
            node: node.clone(),
            monitor,
            network: 7,
            memory_bytes: Settings::default().memory_bytes,
            root_source: None,
        };
        let access =
            AllowList { hosts: vec!["node.test".into()], origins: vec!["https://app.test".into()] };
        let server = Server::start(
            TcpListener::bind("127.0.0.1:0").unwrap(),
            access,
            site,
            &Probes::new("abc"),
        )
        .unwrap();
        Self { server, node, store, _dir: dir }
    }

    /// Sends a request as it is written, and returns the status and the whole response.
    fn send(&self, head: &str, body: &str) -> (u16, String) {
        let mut socket = TcpStream::connect(self.server.addr()).unwrap();
        write!(socket, "{}\r\nconnection: close\r\n\r\n{body}", head.replace('\n', "\r\n"))
            .unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response)
    }

    /// Opens `count` connections from another address of this machine, and sends `text` on each.
    fn connect_many(&self, count: usize, from: &str, text: &str) -> Vec<TcpStream> {
        let connect = |_| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::new(from.parse().unwrap(), 0).into()).unwrap();
            socket.connect(&self.server.addr().into()).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let mut stream = TcpStream::from(socket);
            stream.write_all(text.replace('\n', "\r\n").as_bytes()).unwrap();
            stream
        };
        (0..count).map(connect).collect()
    }

    fn get(&self, path: &str) -> (u16, String) {
        self.send(&format!("GET {path} HTTP/1.1\nhost: localhost"), "")
    }

    fn post(&self, body: &str) -> Value {
        let head = format!("{POST}\ncontent-length: {}", body.len());
        serde_json::from_str(self.send(&head, body).1.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    fn websocket(&self) -> WebSocket {
        let stream = TcpStream::connect(self.server.addr()).unwrap();
        WebSocket(tungstenite::client("ws://localhost/", stream).unwrap().0)
    }

    fn result(&self, method: &str, params: Value) -> Value {
        let answer = self.post(&call(method, params).to_string());
        answer.get("result").unwrap_or_else(|| panic!("{answer}")).clone()
    }

    fn fails(&self, method: &str, params: Value, code: i64, words: &str) {
        let answer = self.post(&call(method, params).to_string());
        assert!(answer["error"]["code"] == code && answer.to_string().contains(words), "{answer}");
    }
}

struct WebSocket(tungstenite::WebSocket<TcpStream>);

impl WebSocket {
    fn ask(&mut self, request: &Value) -> Value {
        self.0.send(Message::text(request.to_string())).unwrap();
        self.next()
    }

    fn next(&mut self) -> Value {
        loop {
            if let Message::Text(text) = self.0.read().unwrap() {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }
}

/// HTTP/1.0, so that the answer is not chunked.
const POST: &str = "POST / HTTP/1.0\nhost: localhost\ncontent-type: application/json";

fn call(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params })
}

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
fn probes_are_answered_while_the_store_is_still_being_opened() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = Server::start_probes(listener, &Probes::new("abc")).unwrap();
    for (path, status, words) in [
        ("/health", "200", "ok"),
        ("/ready", "503", "syncing"),
        ("/metrics", "200", r#"commit="abc""#),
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

#[test]
fn a_malformed_call_is_told_what_is_wrong() {
    let node = Served::new();
    for (method, params, words) in [
        ("eth_getBalance", json!([]), "address"),
        ("eth_getBalance", json!(["0x12"]), "40 hex digits"),
        ("eth_getBalance", json!({ "address": USER }), "list"),
        ("eth_getBalance", json!([USER, 1, 2, 3, 4, 5, 6]), "at most 6"),
        ("eth_getBalance", json!([USER, 2]), "block"),
        ("eth_getBalance", json!([USER, "0x+2"]), "block"),
        ("eth_getBalance", json!([USER, "0x10000000000000000"]), "block"),
        (
            "eth_getBalance",
            json!([USER, { "blockNumber": "0x1", "blockHash": B256::ZERO }]),
            "block",
        ),
        ("eth_getBalance", json!([USER, { "blockHash": "0x2" }]), "block"),
        ("eth_getBalance", json!([USER, { "blockHash": "latest" }]), "block"),
        ("eth_getBlockByHash", json!([null, false]), "64 hex digits"),
        ("eth_getBlockByHash", json!(["0x01", false]), "64 hex digits"),
        ("eth_getBlockByHash", json!(["latest", false]), "64 hex digits"),
        ("eth_getBlockByHash", json!([]), "64 hex digits"),
        ("eth_getStorageAt", json!([CONTRACT, format!("0x{:065}", 1)]), "slot"),
        ("eth_getStorageAt", json!([CONTRACT, format!("0x0x{:062}", 1)]), "slot"),
        ("eth_getBalance", json!([format!("0x{USER}")]), "address"),
        ("eth_getProof", json!([CONTRACT, vec!["0x1"; 1_025]]), "at most 1024"),
        ("eth_getTransactionReceipt", json!(["0x12"]), "64 hex digits"),
        ("eth_getFilterChanges", json!(["latest"]), "eth_newBlockFilter"),
        ("larkspur_submitBlock", json!(["0xc0", "0x"]), "header"),
    ] {
        node.fails(method, params, -32602, words);
    }
    node.fails("debug_traceCall", json!([]), -32601, "Method not found");
    node.fails("eth_sendRawTransaction", json!(["0x00"]), -32601, "anvil --fork-url");
    node.fails("eth_subscribe", json!(["newHeads"]), -32601, "WebSocket");
    assert_eq!(node.post("{ not json")["error"]["code"], -32700);
}

#[test]
fn no_call_that_json_rpc_allows_goes_unanswered() {
    let node = Served::new();
    let with_id =
        |id: &str| format!(r#"{{"jsonrpc": "2.0", "id": {id}, "method": "eth_accounts"}}"#);
    let reply = |id: &str| -> Value {
        serde_json::from_str(&format!(r#"{{"jsonrpc": "2.0", "id": {id}, "result": []}}"#)).unwrap()
    };
    for id in ["-1", "1.5", "1e3", "18446744073709551616"] {
        assert_eq!(node.post(&with_id(id)), reply(id));
        let ids = ["1", id, &format!(r#""{id}""#), "null"];
        let batch = format!("[{}]", ids.map(with_id).join(", "));
        assert_eq!(node.post(&batch), json!(ids.map(reply)));
    }
    let subscribe =
        json!({ "jsonrpc": "2.0", "id": -1, "method": "eth_subscribe", "params": ["newHeads"] });
    assert_eq!(
        node.websocket().ask(&subscribe),
        json!({ "jsonrpc": "2.0", "id": -1, "result": "0x1" })
    );
    let call = with_id("18446744073709551615");
    assert_eq!(node.post(&format!("{}{call}", " ".repeat(200)))["result"], json!([]));
}

#[test]
fn a_call_that_is_invalid_or_wants_no_answer_does_not_disturb_its_batch() {
    let node = Served::new();
    let notification = json!({ "jsonrpc": "2.0", "method": "eth_chainId" });
    let batch = json!([1, { "id": "a" }, notification, call("eth_call", json!([{}])), call("eth_chainId", json!([]))]);
    let answers = node.post(&batch.to_string());
    let gist = |it: &Value| json!([it["id"], it["result"], it["error"]["code"]]);
    assert_eq!(
        Value::from_iter(answers.as_array().unwrap().iter().map(gist)),
        json!([[null, null, -32600], ["a", null, -32600], [1, "0x", null], [1, "0x7", null]])
    );
    assert_eq!(node.post(&notification.to_string()), Value::Null);
    assert_eq!(node.post("[1] 2")["error"]["code"], -32700);
    assert_eq!(node.post("[]")["error"]["code"], -32600);
    assert_eq!(
        node.send(&POST.replace("application/json", "text/plain\ncontent-length: 2"), "{}").0,
        415
    );
}

#[test]
fn requests_and_batches_are_bounded() {
    let node = Served::new();
    let batch = |calls| json!(vec![call("eth_getBalance", json!([USER])); calls]).to_string();
    assert_eq!(node.post(&batch(1_000))[999]["result"], "0x66");
    assert_eq!(node.post(&batch(1_001))["error"]["code"], -32010);
    assert_eq!(node.send(&format!("{POST}\ncontent-length: {}", (17 << 20) + 1), "").0, 413);
}

/// Nothing at all, half a head, and half a body.
fn unfinished_requests() -> [String; 3] {
    [String::new(), POST.to_owned(), format!("{POST}\ncontent-length: 100\n\n{{")]
}

fn wait_until_closed(mut stream: &TcpStream) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset, "it is still open");
    }
}

fn wait_until_at_most_open(count: usize, mut streams: Vec<TcpStream>) {
    streams.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let deadline = Instant::now() + Duration::from_secs(60);
    while streams.len() > count {
        assert!(Instant::now() < deadline, "{} are still open", streams.len());
        streams.retain(|mut stream| {
            let read = stream.read_to_end(&mut Vec::new());
            read.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        });
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn an_unfinished_request_is_not_waited_for_without_end() {
    let node = Served::new();
    let stalled = unfinished_requests().map(|text| node.connect_many(1, "127.0.0.1", &text));
    stalled.iter().flatten().for_each(wait_until_closed);
}

#[test]
fn stalled_and_idle_connections_keep_nobody_out_not_even_at_their_own_address() {
    let node = Served::new();
    let ready = "GET /ready HTTP/1.1\nhost: localhost\n\n";
    let mut neighbour = node.connect_many(1, "127.0.0.2", ready).remove(0);
    for text in unfinished_requests().into_iter().chain([ready.to_owned()]) {
        let flood = node.connect_many(600, "127.0.0.1", &text);
        assert_eq!(node.result("eth_getBalance", json!([USER])), "0x66");
        // Which ones go depends on the order in which they were served.
        wait_until_at_most_open(511, flood);
    }
    // The oldest connection of all is still open, because it is from another address.
    neighbour.write_all(b"GET /ready HTTP/1.0\r\n\r\n").unwrap();
    assert_eq!(std::io::read_to_string(neighbour).unwrap().matches("200 OK").count(), 2);
}

#[test]
fn one_address_whose_calls_wait_for_the_disk_leaves_turns_for_the_others() {
    let node = Served::new();
    let body = call("eth_getBalance", json!([USER])).to_string();
    let stalled_disk = node.node.disk.lock();
    let request = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let waiting = node.connect_many(200, "127.0.0.2", &request);
    assert_eq!(node.result("eth_chainId", json!([])), "0x7");
    drop(stalled_disk);
    for stream in waiting {
        assert!(std::io::read_to_string(stream).unwrap().contains("0x66"));
    }
}

#[test]
fn a_web_page_gets_in_only_by_an_allowed_host_and_origin() {
    let node = Served::new();
    let ask = |headers: &str| node.send(&format!("GET /status HTTP/1.1\n{headers}"), "");
    for (headers, status) in [
        ("host: [::1]:8545", 200),
        ("host: NODE.test:8545", 200),
        ("host: evil.test", 403),
        ("host: localhost.evil.test", 403),
        ("host: 127.0.0.1:8545\norigin: http://127.0.0.1:8545", 200),
        ("host: 127.0.0.1:8545\norigin: http://127.0.0.1:3000", 403),
        ("host: localhost\norigin: null", 403),
    ] {
        assert_eq!(ask(headers).0, status, "{headers}");
    }
    let allowed = ask("host: localhost\norigin: https://app.test").1;
    assert!(allowed.contains("access-control-allow-origin: https://app.test"));
}

#[test]
fn calls_are_counted_by_method_and_outcome() {
    let node = Served::new();
    node.post(&json!(vec![call("eth_getBalance", json!([USER])); 2]).to_string());
    node.fails("eth_getBalance", json!([USER, "0x9"]), -32001, "not held");
    node.fails("made_up", json!([]), -32601, "not found");
    let metrics = node.get("/metrics").1;
    for line in [
        r#"larkspur_rpc_calls_total{method="eth_getBalance",outcome="ok"} 2"#,
        r#"larkspur_rpc_calls_total{method="eth_getBalance",outcome="not_held"} 1"#,
        r#"larkspur_rpc_call_seconds_count{method="eth_getBalance"} 3"#,
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    assert!(!metrics.contains("made_up"));
}

#[test]
fn a_subscription_gets_the_heads_that_can_be_read_until_it_is_ended() {
    let mut node = Served::new();
    let mut socket = node.websocket();
    assert_eq!(socket.ask(&call("eth_subscribe", json!(["logs"])))["error"]["code"], -32602);
    let [kept, ended] =
        [(); 2].map(|()| socket.ask(&call("eth_subscribe", json!(["newHeads"])))["result"].clone());
    assert_eq!(socket.ask(&call("eth_unsubscribe", json!([ended])))["result"], true);
    assert_eq!(socket.ask(&call("eth_unsubscribe", json!([ended])))["result"], false);

    *node.node.reason.lock() = Reason::CatchingUp;
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0);
    assert_eq!(
        socket.ask(&json!([call("eth_blockNumber", json!([]))]))[0]["error"]["code"],
        -32002
    );
    *node.node.reason.lock() = Reason::Following;
    for head in heads {
        let news = socket.next()["params"].take();
        assert_eq!([&news["subscription"], &news["result"]["hash"]], [&kept, &json!(head.hash())]);
    }
    assert_eq!(socket.ask(&call("eth_blockNumber", json!([])))["result"], "0x4");
}

#[test]
fn a_block_filter_gives_each_head_once_and_loses_none_while_the_node_is_syncing() {
    let mut node = Served::new();
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!([]));

    *node.node.reason.lock() = Reason::CatchingUp;
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0.hash());
    node.fails("eth_getFilterChanges", id.clone(), -32002, "syncing");
    *node.node.reason.lock() = Reason::Following;
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!(heads));
    assert_eq!(
        node.websocket().ask(&call("eth_getFilterChanges", id.clone()))["result"],
        json!([])
    );

    assert_eq!(node.result("eth_uninstallFilter", id.clone()), true);
    assert_eq!(node.result("eth_uninstallFilter", id.clone()), false);
    node.fails("eth_getFilterChanges", id, -32000, "filter not found");
}

#[test]
fn a_head_that_the_node_goes_back_to_is_not_given_again() {
    let mut node = Served::new();
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    let first = common::advance(&mut node.store).0.hash();
    let ancestor = node.store.reader().latest();
    let second = common::advance(&mut node.store).0.hash();
    assert_eq!(node.result("eth_getFilterChanges", id.clone()), json!([first, second]));
    *node.node.stale_once.lock() = ancestor;
    assert_eq!(node.result("eth_getFilterChanges", id), json!([]));
}

#[test]
fn a_filter_that_is_installed_while_the_node_is_syncing_gives_every_head_from_then_on() {
    let mut node = Served::new();
    *node.node.reason.lock() = Reason::CatchingUp;
    let id = json!([node.result("eth_newBlockFilter", json!([]))]);
    let heads = [(); 2].map(|()| common::advance(&mut node.store).0.hash());
    *node.node.reason.lock() = Reason::Following;
    assert_eq!(node.result("eth_getFilterChanges", id), json!(heads));
}

#[test]
fn a_websocket_whose_call_is_not_answered_in_time_is_closed() {
    let node = Served::new();
    let WebSocket(mut socket) = node.websocket();
    socket.get_ref().set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let _stalled_disk = node.node.disk.lock();
    socket.send(Message::text(json!([call("eth_getBalance", json!([USER]))]).to_string())).unwrap();
    wait_until_closed(socket.get_ref());
}

#[test]
fn a_client_that_installs_filters_without_end_loses_only_its_own() {
    let node = Served::new();
    let install = call("eth_newBlockFilter", json!([]));
    let body = install.to_string();
    let request = format!("{POST}\ncontent-length: {}\n\n{body}", body.len());
    let response =
        std::io::read_to_string(&node.connect_many(1, "127.0.0.2", &request)[0]).unwrap();
    let other: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();

    let [first, last] = [(); 2].map(|()| node.post(&json!(vec![&install; 1_000]).to_string()));
    node.fails("eth_getFilterChanges", json!([first[0]["result"]]), -32000, "not found");
    for kept in [&other, &last[0]] {
        assert_eq!(node.result("eth_getFilterChanges", json!([kept["result"]])), json!([]));
    }
}

#[test]
fn a_websocket_that_reads_no_answers_is_not_read_either() {
    let node = Served::new();
    let WebSocket(mut socket) = node.websocket();
    socket.get_ref().set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    // The id comes back in the answer. Together the calls are far more than the sockets can buffer.
    let large = json!({ "jsonrpc": "2.0", "id": "x".repeat(200_000), "method": "eth_chainId" });
    assert!((0..1_000).any(|_| socket.send(Message::text(large.to_string())).is_err()));
    assert_eq!(node.result("eth_chainId", json!([])), "0x7");
}

#[test]
fn subscriptions_and_websocket_messages_are_bounded() {
    let node = Served::new();
    let mut socket = node.websocket();
    let granted =
        |_: &u32| socket.ask(&call("eth_subscribe", json!(["newHeads"]))).get("result").is_some();
    assert_eq!((0..20).filter(granted).count(), 16);
    socket.0.send(Message::text(" ".repeat(300_000))).ok();
    assert!(!socket.0.read().is_ok_and(|message| message.is_text()));
}
