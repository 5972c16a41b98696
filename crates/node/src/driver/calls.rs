//! What a running node answers to its operator and to the HTTP interface.

use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Bytes, keccak256};
use larkspur_chain::{Block, SignedHeader, TrustedHeader};
use larkspur_net::Contact;
use larkspur_store::{Reader, View};
use larkspur_sync::Event;

use super::{Node, why};
use crate::{Backend, Peer, Reason, Status, VERSION};

/// How long a validator's call waits for its block to be applied.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// How often it looks: far less than applying a block takes.
const SUBMIT_POLL: Duration = Duration::from_millis(2);

impl Backend for Node {
    fn status(&self) -> Status {
        let (reason, report) = (self.readable().err(), self.shared.report.lock().clone());
        let held = self.reader().map(|reader| reader.held()).unwrap_or_default();
        let liars = self.shared.offenders.lock().liars();
        let peers = self.net.peers().into_iter().filter_map(|(id, info)| {
            let seen = report.peers.iter().find(|peer| peer.id == id)?;
            Some(Peer {
                id: info.node,
                addr: info.addr,
                enode: Contact::new(info.key, info.addr).to_string(),
                inbound: info.inbound,
                protocols: info.protocols,
                client: info.client,
                reputation: seen.reputation,
                bytes: self.net.received(id),
                rate: seen.rate.unwrap_or(0.0),
                round_trip_ms: seen.round_trip.map(|time| time.as_secs_f64() * 1e3),
                lies: liars.iter().find(|liar| liar.id == info.node).map_or(0, |liar| liar.lies),
            })
        });
        Status {
            reason: match reason {
                Some(reason) => reason,
                None if held.is_empty() => Reason::CatchingUp,
                None => Reason::Following,
            },
            number: held.last().map(|header| header.number),
            root: held.last().map(|header| header.root),
            oldest: held.first().map(|header| header.number),
            unbroken_from: self.reader().and_then(|reader| Some(*reader.held_numbers()?.start())),
            head: report.head.as_ref().map(|header| header.number),
            network: self.network.id,
            version: VERSION.to_owned(),
            listen: Some(self.net.local_addr()),
            enode: self.net.enode(),
            enr: self.net.enr(),
            reachable: self.net.is_reachable(),
            peers: peers.collect(),
            liars,
            held_up_by: self.shared.offenders.lock().stallers(Instant::now()),
            undurable_bytes: report.undurable_bytes,
            checkpoints: report.checkpoints,
            disk_wait_seconds: report.held_back.as_secs_f64(),
            served_bytes: self.server.served_bytes(),
            lies: report.lies,
            progress: report.progress,
        }
    }

    fn reader(&self) -> Option<Reader> {
        self.shared.reader()
    }

    fn readable(&self) -> Result<(TrustedHeader, View), Reason> {
        self.shared.synced().ok_or_else(|| why::not_synced(&self.shared))
    }

    fn submit(&self, header: SignedHeader, block: Bytes) -> Result<(), String> {
        let header = self.network.trust(header).map_err(|untrusted| untrusted.to_string())?;
        if keccak256(&block) != header.block_hash || Block::decode(&block).is_err() {
            return Err("the block is malformed, or is not the one that the header names".into());
        }
        self.shared.tell(Event::Header(header.clone(), Some(block)));
        // A node that is one short of it answers when the block is durable. Any other passes it on.
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
        let is_next =
            |(held, _): (TrustedHeader, View)| header.number.checked_sub(1) == Some(held.number);
        while self.reader().and_then(|reader| reader.latest()).is_some_and(is_next) {
            if Instant::now() > deadline {
                return Err("the block was passed on, but this node has not applied it".into());
            }
            thread::sleep(SUBMIT_POLL);
        }
        Ok(())
    }

    fn read_failed(&self, error: &larkspur_store::Error) {
        self.shared.read_failed(error);
    }
}
