//! Opens our sockets. One port serves TCP and UDP, and `[::]` serves IPv4 as well as IPv6, whatever
//! the system's default is.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};

/// The kernel's queue has room for a thousand joiners that start at once.
const ACCEPT_QUEUE: u32 = 1024;

/// A free TCP port is rarely taken for UDP, and hardly ever this many times in a row.
const PORT_ATTEMPTS: usize = 16;

/// Discovery's sockets. It keeps the two address families apart, so it needs one for each.
#[derive(Default)]
pub(crate) struct UdpSockets {
    pub(crate) ipv4: Option<UdpSocket>,
    pub(crate) ipv6: Option<UdpSocket>,
}

/// Listens on `addr` by TCP, and perhaps `by_udp`. Port 0 picks one that is free for both protocols.
pub(crate) fn listen(addr: SocketAddr, by_udp: bool) -> io::Result<(TcpListener, UdpSockets)> {
    let attempts = if addr.port() == 0 { PORT_ATTEMPTS } else { 1 };
    let attempt = || try_listen(addr, by_udp);
    (1..attempts).fold(attempt(), |bound, _| bound.or_else(|_| attempt()))
}

fn try_listen(addr: SocketAddr, by_udp: bool) -> io::Result<(TcpListener, UdpSockets)> {
    let tcp = tcp_socket(addr)?;
    let is_dual_stack = addr.is_ipv6() && addr.ip().is_unspecified();
    if is_dual_stack {
        SockRef::from(&tcp).set_only_v6(false)?;
    }
    // The connections of our last run may still linger on this port.
    tcp.set_reuseaddr(true)?;
    tcp.bind(addr)?;
    if !by_udp {
        return Ok((tcp.listen(ACCEPT_QUEUE)?, UdpSockets::default()));
    }
    let addr = tcp.local_addr()?;
    let ipv4 = match addr {
        SocketAddr::V4(_) => Some(addr),
        SocketAddr::V6(_) => is_dual_stack.then(|| (Ipv4Addr::UNSPECIFIED, addr.port()).into()),
    };
    let udp = UdpSockets {
        ipv4: ipv4.map(udp_socket).transpose()?,
        ipv6: addr.is_ipv6().then(|| udp_socket(addr)).transpose()?,
    };
    Ok((tcp.listen(ACCEPT_QUEUE)?, udp))
}

/// Connects to `remote` from the IP address of `local`, which is where we listen.
pub(crate) async fn connect(local: SocketAddr, remote: SocketAddr) -> io::Result<TcpStream> {
    let socket = tcp_socket(remote)?;
    if !local.ip().is_unspecified() && local.is_ipv4() == remote.is_ipv4() {
        socket.bind(SocketAddr::new(local.ip(), 0))?;
    }
    socket.connect(remote).await
}

/// The same for UDP, from a port of its own.
pub(crate) async fn connect_udp(local: SocketAddr, remote: SocketAddr) -> io::Result<UdpSocket> {
    let ip = match remote {
        _ if local.is_ipv4() == remote.is_ipv4() => local.ip(),
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = udp_socket(SocketAddr::new(ip, 0))?;
    socket.connect(remote).await?;
    Ok(socket)
}

/// The address from which we would send to `remote`, if there is a route to it.
/// Connecting a UDP socket asks the kernel for a route, and sends nothing.
pub(crate) fn source_toward(remote: IpAddr) -> Option<IpAddr> {
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = std::net::UdpSocket::bind((any, 0)).ok()?;
    socket.connect((remote, 1)).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

fn tcp_socket(addr: SocketAddr) -> io::Result<TcpSocket> {
    if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn udp_socket(addr: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(addr), Type::DGRAM, None)?;
    if addr.is_ipv6() {
        socket.set_only_v6(true)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&addr.into())?;
    UdpSocket::from_std(socket.into())
}
