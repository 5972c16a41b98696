//! Which way traffic goes from a door, and which links apply on the way.
//!
//! It passes the sender's machine, which applies the sender's link and the round trip, and then the
//! receiver's machine, which applies the receiver's link. On one machine these are the same step.
//! A site's link goes with its nodes' own, and all of them are on one machine.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use super::pace::{End, Leg, Link};
use super::table::Table;
use super::{Addresses, Layout, Machines, Shape, SiteLink};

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

impl Envelope {
    /// That of traffic from a program that the lab did not start.
    pub(super) fn from_outside(to: usize) -> Self {
        Self { from: None, to, sent: false }
    }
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
    pub(super) shapes: Vec<Shape>,
    sites: Vec<SiteLink>,
    machines: Machines,
    pub(super) table: Arc<Table>,
    /// How much a connection sends in a turn. It is the same for all, or shares would not be even.
    /// None if no link is limited.
    pub(super) turn_bytes: Option<usize>,
}

impl Layout {
    /// See [`Routes::turn_bytes`].
    pub(super) fn turn_bytes(&self) -> Option<usize> {
        let own = self.shapes.iter().flat_map(|shape| [shape.uplink, shape.downlink]);
        let shared = self.sites.iter().flat_map(|site| [site.uplink, site.downlink]);
        let slowest = own.chain(shared).flatten().min()?;
        // Each turn through a tunnel is a packet, which a virtual machine pays for whatever its
        // size.
        let turns = if self.machines.tunnels.is_empty() { 1000 } else { 100 };
        Some((slowest / turns).clamp(*TURN_BYTES.start(), *TURN_BYTES.end()) as usize)
    }
}

impl Routes {
    /// The run's token, two nodes and a flag.
    pub(super) const ENVELOPE_BYTES: usize = 8 + 2 + 2 + 1;

    pub(super) fn new(layout: Layout, table: Table) -> Self {
        let turn_bytes = layout.turn_bytes();
        let Layout { addresses, shapes, sites, machines } = layout;
        Self { addresses, shapes, sites, machines, table: Arc::new(table), turn_bytes }
    }

    pub(super) fn nodes(&self) -> usize {
        self.shapes.len()
    }

    /// Where a site's link is in the table.
    pub(super) fn place_of_site(&self, site: usize) -> usize {
        self.nodes() + site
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
            && self.is_local(if sent { to } else { from });
        valid.then_some(Envelope { from: Some(from), to, sent })
    }

    /// What this machine does with the traffic. Outsiders reach only its own nodes.
    pub(super) fn route(&self, envelope: Envelope) -> Option<(Leg, Next)> {
        let Envelope { from, to, sent } = envelope;
        let site = |node: usize| self.shapes[node].site;
        let is_inside = site(to).is_some() && from.and_then(site) == site(to);
        let rtt = from.into_iter().chain([to]).map(|node| self.shapes[node].rtt).max()?;
        let losses = from.into_iter().chain([to]).filter_map(|node| self.shapes[node].loss);
        let leg = Leg {
            loss: if is_inside { 0.0 } else { losses.fold(0.0, f64::max) },
            table: self.table.clone(),
            sender: from.map_or(End::default(), |from| self.end(from, is_inside)),
            receiver: self.end(to, is_inside),
            delay: if is_inside || sent { Duration::ZERO } else { rtt / 2 },
        };
        match from {
            _ if sent => Some((leg, Next::Node)),
            // Labs that share a host share the doors, and the kernel may have picked the wrong one.
            Some(from) if !self.is_local(from) => {
                let leg = Leg { receiver: End::default(), delay: Duration::ZERO, ..leg };
                Some((leg, self.onward(from, to, false)))
            }
            _ if self.is_local(to) => Some((leg, Next::Node)),
            _ => Some((leg, self.onward(from?, to, true))),
        }
    }

    fn is_local(&self, node: usize) -> bool {
        self.shapes[node].machine == self.machines.here
    }

    /// A node's end of a leg. On one that stays inside a site, its link counts and does not limit.
    fn end(&self, node: usize, is_inside: bool) -> End {
        let Shape { uplink, downlink, site, .. } = self.shapes[node];
        let bare = End { node: Some(node), own: None, site: None };
        if !self.is_local(node) {
            return bare;
        }
        if is_inside {
            return End { own: Some(Link { place: node, uplink: None, downlink: None }), ..bare };
        }
        let site = site.map(|site| {
            let SiteLink { uplink, downlink } = self.sites[site];
            Link { place: self.place_of_site(site), uplink, downlink }
        });
        End { own: Some(Link { place: node, uplink, downlink }), site, ..bare }
    }

    fn onward(&self, from: usize, to: usize, sent: bool) -> Next {
        let mut bytes = [0; Self::ENVELOPE_BYTES];
        bytes[..8].copy_from_slice(&self.addresses.token().to_be_bytes());
        bytes[8..10].copy_from_slice(&(from as u16).to_be_bytes());
        bytes[10..12].copy_from_slice(&(to as u16).to_be_bytes());
        bytes[12] = sent.into();
        let machine = self.shapes[if sent { to } else { from }].machine;
        Next::Tunnel(self.machines.tunnels[machine], bytes)
    }
}
