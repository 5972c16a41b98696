//! Network links, imposed from outside the nodes and without root.
//!
//! Every node listens on a loopback address of its own, and advertises another port, its
//! *door*, where the lab listens. So all that nodes say to each other passes through the lab, which
//! knows the sender by its address and applies the sender's uplink, the receiver's downlink and the
//! round trip. Nodes on other machines have doors here too: their traffic goes on through a tunnel.
//!
//! A link never carries more than its rate, is shared evenly among the connections that want more
//! than they get, and buffers about what a real path would, so that a slow reader slows the sender.

mod addresses;
mod copy;
mod datagrams;
mod flow;
mod gauge;
mod pace;
mod route;
mod streams;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use addresses::{Addresses, Public};
pub use copy::PlainCopy;
pub use gauge::gauge;
use route::Routes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub(crate) use streams::bind_source;

/// One node's connection to the network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// Bytes a second that it can send.
    pub uplink: Option<u64>,
    /// Bytes a second that it can receive.
    pub downlink: Option<u64>,
    /// Its round trip. Between two nodes the longer one holds.
    pub rtt: Duration,
    /// The machine that it runs on.
    pub machine: usize,
}

/// The machines of a run, and which of them this is.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    /// Where each machine's tunnel listens. Empty when there is only this one.
    pub tunnels: Vec<SocketAddr>,
    /// This machine's place in the list.
    pub here: usize,
}

/// The links of all nodes, which are known by their place in the list of shapes. Dropping this
/// closes them.
pub struct Links {
    routes: Arc<Routes>,
    runtime: tokio::runtime::Runtime,
}

/// A thread relays several gigabits a second; more than this would only take cores from the nodes.
const MAX_THREADS: usize = 6;

impl Links {
    /// Opens every door. Fails with [`io::ErrorKind::AddrInUse`] if another lab has these
    /// addresses.
    pub fn start(addresses: Addresses, shapes: &[Shape], machines: Machines) -> io::Result<Self> {
        // A connection takes two descriptors, and the usual soft limit is 1,024.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("link")
            .enable_all()
            .build()?;
        let routes = Arc::new(Routes::new(addresses, shapes, machines));
        if !routes.addresses.is_direct() {
            let _inside = runtime.enter();
            streams::start(&routes)?;
            datagrams::start(&routes)?;
        }
        Ok(Self { routes, runtime })
    }

    /// Starts or stops dropping all of a node's traffic. Nobody is told: connections just hang.
    pub fn cut(&self, node: usize, cut: bool) {
        self.routes.link(node).set_cut(cut);
    }

    /// The bytes handed to a node of this machine so far.
    pub fn bytes_in(&self, node: usize) -> u64 {
        self.routes.link(node).bytes_in()
    }

    /// The bytes carried away from a node of this machine so far.
    pub fn bytes_out(&self, node: usize) -> u64 {
        self.routes.link(node).bytes_out()
    }
}
