//! Which way traffic goes from a door, and which links apply on the way.
//!
//! It passes the sender's machine, which applies the sender's link and the round trip, and then the
//! receiver's machine, which applies the receiver's link. On one machine these are the same step.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use super::pace::{Leg, Link};
use super::{Addresses, Machines, Shape};

/// A turn is about a millisecond of the slowest link, which keeps queues short; but smaller turns
/// than these cost too many system calls, and larger ones do not fit a socket's buffer.
const TURN_BYTES: std::ops::RangeInclusive<u64> = (8 << 10)..=(64 << 10);

/// Who is talking to whom. It goes ahead of whatever enters a tunnel.
#[derive(Clone, Copy, Debug)]
pub(super) struct Envelope {
    /// None for a program that the lab did not start.
    pub(super) from: Option<usize>,
    pub(super) to: usize,
    /// Whether it has passed the sender's link.
    sent: bool,
}

/// Where traffic goes next.
pub(super) enum Next {
    /// To the receiving node, on this machine.
    Node,
    /// To another machine's tunnel, behind this envelope.
    Tunnel(SocketAddr, [u8; Routes::ENVELOPE_BYTES]),
}

/// Every node's link and place.
pub(super) struct Routes {
    pub(super) addresses: Addresses,
    links: Vec<Arc<Link>>,
    machines: Machines,
    /// How much a connection sends in a turn. It is the same for all, or shares would not be even.
    /// None if no link is limited.
    pub(super) turn_bytes: Option<usize>,
}

impl Routes {
    /// The run's token, two nodes and a flag.
    pub(super) const ENVELOPE_BYTES: usize = 8 + 2 + 2 + 1;

    pub(super) fn new(addresses: Addresses, shapes: &[Shape], machines: Machines) -> Self {
        let slowest =
            shapes.iter().flat_map(|shape| [shape.uplink, shape.downlink]).flatten().min();
        // Each turn through a tunnel is a packet, which a virtual machine pays for whatever its
        // size.
        let turns = if machines.tunnels.is_empty() { 1000 } else { 100 };
        Self {
            addresses,
            links: shapes.iter().map(|shape| Arc::new(Link::new(*shape))).collect(),
            machines,
            turn_bytes: slowest
                .map(|rate| (rate / turns).clamp(*TURN_BYTES.start(), *TURN_BYTES.end()) as usize),
        }
    }

    pub(super) fn nodes(&self) -> usize {
        self.links.len()
    }

    pub(super) fn link(&self, node: usize) -> &Link {
        &self.links[node]
    }

    /// Where this machine's tunnel listens, if there are other machines.
    pub(super) fn tunnel(&self) -> Option<SocketAddr> {
        let own = *self.machines.tunnels.get(self.machines.here)?;
        // A machine's own name often resolves to loopback, although the others come from outside.
        let all_here = self.machines.tunnels.iter().all(|tunnel| tunnel.ip().is_loopback());
        Some(if all_here { own } else { SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), own.port()) })
    }

    /// The envelope of what came to the door of `to` from `source`.
    pub(super) fn at_door(&self, source: IpAddr, to: usize) -> Envelope {
        Envelope {
            from: self.addresses.node(source).filter(|node| *node < self.nodes()),
            to,
            sent: false,
        }
    }

    /// The envelope of what came through the tunnel, if it is of this run and for this machine.
    pub(super) fn at_tunnel(&self, bytes: &[u8; Self::ENVELOPE_BYTES]) -> Option<Envelope> {
        let [token @ .., from_high, from_low, to_high, to_low, sent] = *bytes;
        let from = usize::from(u16::from_be_bytes([from_high, from_low]));
        let to = usize::from(u16::from_be_bytes([to_high, to_low]));
        let sent = sent != 0;
        let valid = u64::from_be_bytes(token) == self.addresses.token()
            && from.max(to) < self.nodes()
            && self.local(if sent { to } else { from }).is_some();
        valid.then_some(Envelope { from: Some(from), to, sent })
    }

    /// What this machine does with the traffic. Outsiders reach only its own nodes.
    pub(super) fn route(&self, envelope: Envelope) -> Option<(Leg, Next)> {
        let Envelope { from, to, sent } = envelope;
        let (sender, receiver) = (from.and_then(|from| self.local(from)), self.local(to));
        let delay = from.into_iter().chain([to]).map(|node| self.links[node].shape.rtt).max()? / 2;
        match (from, sent) {
            (_, true) => Some((Leg { sender: None, receiver, delay: Duration::ZERO }, Next::Node)),
            // Labs that share a host share the doors, and the kernel may have picked the wrong one.
            (Some(from), _) if sender.is_none() => {
                Some((Leg::default(), self.onward(from, to, false)))
            }
            _ if receiver.is_some() => Some((Leg { sender, receiver, delay }, Next::Node)),
            _ => Some((Leg { sender, receiver, delay }, self.onward(from?, to, true))),
        }
    }

    fn local(&self, node: usize) -> Option<Arc<Link>> {
        Some(&self.links[node]).filter(|link| link.shape.machine == self.machines.here).cloned()
    }

    fn onward(&self, from: usize, to: usize, sent: bool) -> Next {
        let mut bytes = [0; Self::ENVELOPE_BYTES];
        bytes[..8].copy_from_slice(&self.addresses.token().to_be_bytes());
        bytes[8..10].copy_from_slice(&(from as u16).to_be_bytes());
        bytes[10..12].copy_from_slice(&(to as u16).to_be_bytes());
        bytes[12] = sent.into();
        let machine = self.links[if sent { to } else { from }].shape.machine;
        Next::Tunnel(self.machines.tunnels[machine], bytes)
    }
}
