//! A server and its peers: real networks that exchange made-up messages.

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
pub(crate) const RANGE_BYTES: u64 = 256 << 10;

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
        for event in events {
            let Event::Message { peer, raw, .. } = event else { continue };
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
            network.answer(peer, id, encoding, &request, &response);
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

    /// Keeps so many `requests` for state open, until the connection ends.
    pub(crate) fn download(self, requests: usize) {
        let request = Request::GetByteCodes { hashes: vec![B256::ZERO], bytes: RANGE_BYTES };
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
