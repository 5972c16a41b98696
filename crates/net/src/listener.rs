//! Accepts connections, and bounds those that have not finished their handshake.
//!
//! When there are too many, the oldest from the busiest host of the busiest subnet is dropped. So
//! nobody can keep others out by leaving handshakes open, and honest nodes may still share an address.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::Host;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;
use tracing::warn;

use crate::census::Census;
use crate::connection;
use crate::hub::{Hub, MAX_SPARE_SOCKETS};

/// Accepting fails when descriptors run out, and would fail again at once.
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Accepts connections until the network stops.
pub(crate) async fn run(hub: Arc<Hub>, listener: TcpListener) {
    let mut handshakes: Vec<(Host, AbortHandle)> = Vec::new();
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                handshakes.retain(|(_, task)| !task.is_finished());
                let task = tokio::spawn(connection::accept(hub.clone(), stream, from));
                handshakes.push((Host::of(from.ip()), task.abort_handle()));
                if handshakes.len() > MAX_SPARE_SOCKETS {
                    handshakes.remove(oldest_of_the_busiest(&handshakes)).1.abort();
                }
            }
            Err(error) => {
                warn!(%error, "cannot accept a peer");
                tokio::time::sleep(ERROR_PAUSE).await;
            }
        }
    }
}

fn oldest_of_the_busiest(handshakes: &[(Host, AbortHandle)]) -> usize {
    let census = Census::count(handshakes.iter().map(|(host, _)| *host));
    (0..handshakes.len()).min_by_key(|&at| Reverse(census.share(handshakes[at].0))).unwrap_or(0)
}
