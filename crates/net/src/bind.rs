//! Opens the sockets that we listen on and dial from.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket, UdpSocket};

/// The kernel's queue has room for a thousand joiners that start at once.
const ACCEPT_QUEUE: u32 = 1024;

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
