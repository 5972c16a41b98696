//! Accepts connections, and bounds those that have not finished their handshake.
//!
//! When there are too many, the oldest from the busiest address gives way. Nobody can hold the door
//! shut by leaving handshakes open, and many honest nodes may still share one address.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, UdpSocket};
use tokio::task::AbortHandle;
use tracing::warn;

use crate::connection;
use crate::hub::Hub;

/// With handshakes of two round trips this admits hundreds a second. With the peers it stays well
/// under the usual limit of 1,024 descriptors.
const MAX_HANDSHAKES: usize = 128;

/// The kernel's queue has room for a thousand joiners that start at once.
const ACCEPT_QUEUE: u32 = 1024;

/// Accepting fails when descriptors run out, and would fail again at once.
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// A free TCP port is rarely taken for UDP, and hardly ever this many times in a row.
const PORT_ATTEMPTS: usize = 16;

/// Binds one port for both TCP and UDP.
pub(crate) fn bind(addr: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let attempt = || {
        let tcp = socket_for(addr)?;
        // The connections of our last run may still linger on this port.
        tcp.set_reuseaddr(true)?;
        tcp.bind(addr)?;
        let udp = std::net::UdpSocket::bind(tcp.local_addr()?)?;
        udp.set_nonblocking(true)?;
        Ok((tcp.listen(ACCEPT_QUEUE)?, UdpSocket::from_std(udp)?))
    };
    let attempts = if addr.port() == 0 { PORT_ATTEMPTS } else { 1 };
    (1..attempts).fold(attempt(), |bound, _| bound.or_else(|_| attempt()))
}

/// A socket of the family of `addr`.
pub(crate) fn socket_for(addr: SocketAddr) -> io::Result<TcpSocket> {
    if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Accepts for ever.
pub(crate) async fn run(hub: Arc<Hub>, listener: TcpListener) {
    let mut handshakes: Vec<(IpAddr, AbortHandle)> = Vec::new();
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                handshakes.retain(|(_, task)| !task.is_finished());
                if handshakes.len() >= MAX_HANDSHAKES {
                    handshakes.remove(oldest_of_the_busiest(&handshakes)).1.abort();
                }
                let task = tokio::spawn(connection::answer(hub.clone(), stream));
                handshakes.push((from.ip(), task.abort_handle()));
            }
            Err(error) => {
                warn!(%error, "cannot accept a peer");
                tokio::time::sleep(ERROR_PAUSE).await;
            }
        }
    }
}

fn oldest_of_the_busiest(handshakes: &[(IpAddr, AbortHandle)]) -> usize {
    let mut counts = HashMap::<IpAddr, usize>::new();
    handshakes.iter().for_each(|(ip, _)| *counts.entry(*ip).or_default() += 1);
    let most = counts.values().max();
    handshakes.iter().position(|(ip, _)| counts.get(ip) == most).unwrap_or(0)
}
