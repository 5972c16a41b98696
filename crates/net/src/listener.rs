//! Accepts connections, and bounds those that have not finished their handshake.
//!
//! When there are too many, one is dropped: the oldest from the subnet and host that have connected most
//! often lately. Those that have sent a valid `auth` and those that have not are kept apart for this, and
//! the larger group loses one. So nobody can keep others out by opening connections or leaving them open,
//! and honest nodes may still share an address.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::Host;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tracing::warn;

use crate::census::{Census, MAX_ADDRESSES};
use crate::connection;
use crate::handle::Traffic;
use crate::hub::Hub;

/// Accepting fails when descriptors run out, and would fail again at once.
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Accepts connections until the network stops.
pub(crate) async fn run(hub: Arc<Hub>, listener: TcpListener) {
    let mut handshakes: Vec<Handshake> = Vec::new();
    let mut recent = RecentHosts::default();
    loop {
        match listener.accept().await {
            Ok((_, from)) if !hub.config.allows(from.ip()) => {}
            Ok((stream, from)) => {
                let host = Host::of(from.ip());
                let traffic = Arc::<Traffic>::default();
                recent.push(host);
                handshakes.retain(|handshake| !handshake.task.is_finished());
                let accept = connection::accept(hub.clone(), stream, from, traffic.clone());
                let task = tokio::spawn(accept);
                handshakes.push(Handshake { host, traffic, task });
                if handshakes.len() > hub.sockets.handshakes {
                    let dropped = handshakes.remove(first_to_drop(&handshakes, &recent.census));
                    dropped.task.abort();
                    // It keeps its descriptor until its task has run.
                    dropped.task.await.ok();
                }
            }
            Err(error) => {
                warn!(%error, "cannot accept a peer");
                tokio::time::sleep(ERROR_PAUSE).await;
            }
        }
    }
}

struct Handshake {
    host: Host,
    traffic: Arc<Traffic>,
    task: JoinHandle<()>,
}

impl Handshake {
    /// We send nothing before a valid `auth`.
    fn is_answered(&self) -> bool {
        self.traffic.sent() > 0
    }
}

/// Where the last connections came from, whether or not they are still open.
#[derive(Default)]
struct RecentHosts {
    hosts: VecDeque<Host>,
    census: Census,
}

impl RecentHosts {
    fn push(&mut self, host: Host) {
        self.hosts.push_back(host);
        self.census.add(host, 1);
        if self.hosts.len() > MAX_ADDRESSES
            && let Some(oldest) = self.hosts.pop_front()
        {
            self.census.remove_one(oldest);
        }
    }
}

fn first_to_drop(handshakes: &[Handshake], recent: &Census) -> usize {
    let (answered, unanswered): (Vec<_>, Vec<_>) =
        (0..handshakes.len()).partition(|&at| handshakes[at].is_answered());
    let larger = if answered.len() > unanswered.len() { answered } else { unanswered };
    larger.into_iter().min_by_key(|&at| Reverse(recent.share(handshakes[at].host))).unwrap_or(0)
}
