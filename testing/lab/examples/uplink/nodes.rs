//! A server and its peers: real networks that exchange made-up messages.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes};
use anyhow::Result;
use larkspur_chain::{Header, SignedHeader};
use larkspur_net::{Config, Contact, Event, NetworkHandle, PeerId, random_key};
use larkspur_wire::{Encoding, Gossip, Raw, Request, Response};

pub(crate) const MAX_BLOCK_BYTES: u64 = 4_000_000;
const MIN_RANGE_BYTES: u64 = 256 << 10;
const MAX_RANGE_BYTES: u64 = 1 << 20;
const MAX_REQUESTS: u64 = 60;

/// Half of what gets a peer disconnected.
const MAX_UNSENT_BYTES: u64 = 8 << 20;

/// Reached only if a message is lost for good.
const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) fn config(listen: SocketAddr) -> Config {
    Config { needs_peers: false, memory_bytes: 1 << 30, ..Config::new(random_key(), 1, listen) }
}

fn start(config: Config) -> Result<(NetworkHandle, Receiver<Event>)> {
    let (sender, events) = channel();
    Ok((NetworkHandle::start(config, move |event| _ = sender.send(event))?, events))
}

/// Starts a node that answers each request with as many bytes as it asks for, and echoes gossip.
pub(crate) fn serve(listen: SocketAddr) -> Result<Contact> {
    let (network, events) = start(Config { max_peers: 200, ..config(listen) })?;
    let contact = network.enode().parse()?;
    let noise: Bytes = rand::random_iter::<u8>().take(MAX_BLOCK_BYTES as usize).collect();
    thread::spawn(move || {
        let mut waiting = VecDeque::new();
        loop {
            let next =
                waiting.iter().position(|(peer, _)| network.unsent(*peer) < MAX_UNSENT_BYTES);
            let Some((peer, raw)) = next.and_then(|at| waiting.remove(at)) else {
                let timeout = if waiting.is_empty() { PATIENCE } else { Duration::from_millis(1) };
                if let Ok(Event::Message { peer, raw, .. }) = events.recv_timeout(timeout) {
                    waiting.push_back((peer, raw));
                }
                continue;
            };
            let Ok((id, encoding, request)) = Request::decode(&raw) else {
                network.send(peer, raw);
                continue;
            };
            let bytes = noise.slice(..request.bytes() as usize);
            let response = if let Request::GetBlocks { first: number, .. } = request {
                network.report_head(number, 0);
                let header = SignedHeader::sign(Header { number, ..Header::default() }, &[]);
                Response::Blocks(vec![(header, bytes)])
            } else {
                Response::TrieNodes(vec![bytes])
            };
            network.answer(peer, id, encoding, &request, response.into(), drop);
        }
    });
    Ok(contact)
}

/// A node that is connected to the server only.
pub(crate) struct Peer {
    pub network: NetworkHandle,
    pub server: PeerId,
    events: Receiver<Event>,
}

impl Peer {
    pub(crate) fn connect(config: Config, server: Contact) -> Result<Self> {
        let (network, events) = start(Config { max_peers: 0, ..config })?;
        network.dial(server);
        loop {
            if let Event::Connected { peer, .. } = events.recv_timeout(PATIENCE)? {
                return Ok(Self { network, server: peer, events });
            }
        }
    }

    /// Keeps about `window_bytes` of state asked for, until the connection ends.
    pub(crate) fn download(self, window_bytes: u64) {
        let bytes = (window_bytes / MAX_REQUESTS).clamp(MIN_RANGE_BYTES, MAX_RANGE_BYTES);
        let requests = (window_bytes / bytes).clamp(4, MAX_REQUESTS);
        let request = Request::GetByteCodes { hashes: vec![B256::ZERO], bytes };
        let ask = || self.network.send(self.server, request.encode(0, Encoding::Snap));
        (0..requests).for_each(|_| ask());
        while let Ok(Event::Message { .. }) = self.events.recv() {
            ask();
        }
    }

    pub(crate) fn time_block(&self, number: u64, bytes: u64) -> Duration {
        self.time(Request::GetBlocks { first: number, count: 1, bytes }.encode(0, Encoding::Packed))
    }

    pub(crate) fn time_gossip(&self) -> Duration {
        self.time(Gossip::Headers(Vec::new()).encode())
    }

    fn time(&self, raw: Raw) -> Duration {
        let began = Instant::now();
        self.network.send(self.server, raw);
        match self.events.recv_timeout(PATIENCE) {
            Ok(Event::Message { .. }) => began.elapsed(),
            _ => PATIENCE,
        }
    }
}
