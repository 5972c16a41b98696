//! The HTTP interface over a real store, for a node whose state each test chooses.

#[path = "../common/mod.rs"]
mod common;
mod indexers;
mod limits;
mod reads;
mod requests;
mod subscriptions;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur::http::{AllowList, Probes, Server, Site};
use larkspur::{Backend, Monitor, Reason, Settings, Status};
use larkspur_chain::{SignedHeader, TrustedHeader};
use larkspur_store::{Reader, Store, View};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};
use tungstenite::Message;

const LINKING: &str = "its head is being linked";

struct Puppet {
    reader: Reader,
    reason: Mutex<Reason>,
    /// Reads of the state wait while a test holds this, as they would for a stalled disk.
    disk: Mutex<()>,
    reads_begun: AtomicUsize,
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
        // The monitor asks too, and is no client.
        if std::thread::current().name() == Some("monitor") {
            return Err(Reason::CatchingUp);
        }
        self.reads_begun.fetch_add(1, SeqCst);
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
            reads_begun: AtomicUsize::new(0),
            engine_silence: Mutex::default(),
            stale_once: Mutex::default(),
        });
        let datadir = dir.path().into();
        let monitor = Monitor::start(node.clone(), &datadir, &Settings::default()).unwrap();
        let site = Site {
            source_settings: Default::default(),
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

fn wait_until_closed(mut stream: &TcpStream) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset, "it is still open");
    }
}
