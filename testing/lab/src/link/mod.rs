//! Network links, imposed from outside the nodes and without root.
//!
//! Every node listens on a loopback address of its own, and advertises another port, its
//! *door*, where the lab listens. So all that nodes say to each other passes through the lab, which
//! knows the sender by its address and applies the sender's uplink, the receiver's downlink and the
//! round trip. Nodes on other machines have doors here too: their traffic goes on through a tunnel.
//!
//! The connections of a node with `loss` are not relayed: their `packets` are, over the same links.
//!
//! A link never carries more than its rate, is shared evenly among the connections that want more
//! than they get, and buffers about what a real path would, so that a slow reader slows the sender.

mod addresses;
mod copy;
mod datagrams;
mod flow;
mod gauge;
mod pace;
mod packets;
mod porter;
pub mod relay;
mod route;
mod streams;
mod table;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use addresses::{Addresses, Public};
pub use copy::{Extent, PlainCopy};
pub use gauge::gauge;
pub(crate) use porter::Porter;
use route::Routes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
pub(crate) use streams::bind_source;
use table::{Table, Word};

/// One node's connection to the network.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Shape {
    /// Bytes a second that it can send.
    pub uplink: Option<u64>,
    /// Bytes a second that it can receive.
    pub downlink: Option<u64>,
    /// Its round trip. Between two nodes the longer one holds.
    pub rtt: Duration,
    /// The share of its packets that is lost, if its connections are real TCP. Between two nodes the larger holds.
    pub loss: Option<f64>,
    /// The machine that it runs on.
    pub machine: usize,
    /// The site that it is in, by its place in the list of sites.
    pub site: Option<usize>,
    /// Whether it can only dial, and not be dialled.
    pub is_behind_nat: bool,
}

/// The link that the nodes of a site share to all others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SiteLink {
    /// Bytes a second that can leave the site.
    pub uplink: Option<u64>,
    /// Bytes a second that can enter it.
    pub downlink: Option<u64>,
}

/// The machines of a run, and which of them this is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machines {
    /// Where each machine's tunnel listens. Empty when there is only this one.
    pub tunnels: Vec<SocketAddr>,
    /// This machine's place in the list.
    pub here: usize,
}

/// All that is fixed about the links of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// Where the nodes are.
    pub addresses: Addresses,
    /// Their links. A node is known by its place in this list.
    pub shapes: Vec<Shape>,
    /// The sites' links.
    pub sites: Vec<SiteLink>,
    /// The machines.
    pub machines: Machines,
}

impl Layout {
    /// These nodes on one machine, with no sites, at addresses of their own.
    pub fn of(shapes: &[Shape]) -> Self {
        let addresses = Addresses::new(rand::random());
        Self { addresses, shapes: shapes.into(), sites: Vec::new(), machines: Machines::default() }
    }
}

/// The links of all nodes. Dropping this closes what this process carries of them.
pub struct Links {
    layout: Layout,
    routes: Arc<Routes>,
    runtime: tokio::runtime::Runtime,
}

impl Links {
    /// Opens every door for datagrams, and leaves the connections to [`relay`] processes. Fails
    /// with [`io::ErrorKind::AddrInUse`] if another lab has these addresses.
    pub fn open(layout: Layout) -> io::Result<Self> {
        // A connection takes two descriptors, and the usual soft limit is 1,024.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(layout.threads())
            .thread_name("link")
            .enable_all()
            .build()?;
        let routes = Arc::new(Routes::new(layout.clone(), Table::open(&layout, None)?));
        if !routes.addresses.is_direct() {
            let _inside = runtime.enter();
            datagrams::start(&routes)?;
        }
        Ok(Self { layout, routes, runtime })
    }

    /// As [`Self::open`], but this process carries the connections too.
    pub fn start(layout: Layout) -> io::Result<Self> {
        let links = Self::open(layout)?;
        links.runtime.block_on(async { streams::start(&links.routes, 0, 1) })?;
        Ok(links)
    }

    /// Carries the packets of the nodes that have `loss`. The calling thread must have a network namespace of its
    /// own, whose routes this changes.
    pub(crate) fn carry_packets(&self) -> io::Result<()> {
        packets::start(&self.routes)
    }

    /// How many of the packets to and from a node its `loss` has taken, and how many it has spared.
    pub fn lost_and_spared_packets(&self, node: usize) -> [u64; 2] {
        [Word::LostPackets, Word::SparedPackets].map(|word| self.routes.table.get(node, word))
    }

    /// Starts or stops dropping all of a node's traffic. Nobody is told: connections just hang.
    pub fn cut(&self, node: usize, cut: bool) {
        self.routes.table.switch(node, Word::IsCut, cut);
    }

    /// Cuts a node off from all but those on its `side`.
    pub fn partition(&self, node: usize, side: &[usize]) {
        self.routes.table.set_side(node, side);
        self.routes.table.switch(node, Word::IsPartitioned, true);
    }

    /// Ends a node's partition.
    pub fn rejoin(&self, node: usize) {
        self.routes.table.switch(node, Word::IsPartitioned, false);
    }

    /// The bytes handed to a node of this machine so far.
    pub fn bytes_in(&self, node: usize) -> u64 {
        self.routes.table.get(node, Word::BytesIn)
    }

    /// The bytes carried away from a node of this machine so far.
    pub fn bytes_out(&self, node: usize) -> u64 {
        self.routes.table.get(node, Word::BytesOut)
    }

    /// The bytes that have entered and left a site of this machine since the last call.
    pub fn take_site_bytes(&self, site: usize) -> [u64; 2] {
        let place = self.routes.place_of_site(site);
        let take = |word| self.routes.table.word(place, word).swap(0, Relaxed);
        [Word::BytesIn, Word::BytesOut].map(take)
    }
}
