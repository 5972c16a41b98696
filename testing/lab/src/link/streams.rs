//! TCP: accepts at the doors and the tunnel, and connects onward.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use super::flow;
use super::pace::{Leg, wait_until};
use super::route::{Envelope, Next, Routes};

/// Loopback's own 64 KiB segments and megabytes of buffer would hide a slow link from the nodes for
/// seconds. These are Ethernet's segments, and buffers that still allow several gigabits a second.
const SEGMENT_BYTES: u32 = 1448;
const BUFFER_BYTES: u32 = 64 << 10;
/// A whole crowd may dial one node in the same instant.
const ACCEPT_BACKLOG: u32 = 1024;
/// How long a connection may hang before it is given up, as unanswered SYNs are.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// Accepting fails when descriptors run out; trying again at once would only spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves the doors that fall to relay `index` of `count`. A node behind NAT has none.
pub(super) fn start(routes: &Arc<Routes>, index: usize, count: usize) -> io::Result<()> {
    tokio::spawn(routes.table.clone().notice_changes());
    let nodes = (index..routes.nodes()).step_by(count);
    for node in nodes.filter(|node| !routes.shapes[*node].is_behind_nat) {
        let socket = near_socket(routes)?;
        socket.set_reuseport(routes.tunnel().is_some())?;
        tokio::spawn(accept(
            routes.clone(),
            listen(socket, routes.addresses.door(node))?,
            Some(node),
        ));
    }
    if index == 0 {
        let socket = near_socket(routes)?;
        socket.set_reuseport(routes.tunnel().is_some())?;
        tokio::spawn(serve_exit(routes.clone(), listen(socket, routes.addresses.exit())?));
    }
    if let Some(address) = routes.tunnel() {
        let socket = far_socket()?;
        socket.set_reuseport(count > 1)?;
        tokio::spawn(accept(routes.clone(), listen(socket, address)?, None));
    }
    Ok(())
}

/// A socket that faces a node.
fn near_socket(routes: &Routes) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    if routes.turn_bytes.is_some() {
        SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
    }
    Ok(socket)
}

/// A socket that faces another machine. Its buffers grow with the real path, but hold little that
/// is unsent.
fn far_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(BUFFER_BYTES)?;
    Ok(socket)
}

/// Makes `socket` dial from `source`, and leaves the choice of its port to `connect`. A port that
/// `bind` chose could not be used again for a minute, even toward another node, and an address that
/// dials a thousand times a second would run out of them.
#[allow(unsafe_code)]
pub(crate) fn bind_source(socket: &TcpSocket, source: IpAddr) -> io::Result<()> {
    let (on, option): (libc::c_int, _) = (1, libc::IP_BIND_ADDRESS_NO_PORT);
    let (value, size) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `size` bytes that outlive the call.
    if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, option, value, size) } != 0 {
        return Err(io::Error::last_os_error());
    }
    socket.bind(SocketAddr::new(source, 0))
}

pub(super) fn listen(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpListener> {
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_BACKLOG)
}

/// Serves the door of a node, or the tunnel.
async fn accept(routes: Arc<Routes>, listener: TcpListener, door: Option<usize>) {
    loop {
        let (mut near, source) = next_caller(&listener).await;
        let routes = routes.clone();
        tokio::spawn(async move {
            let opened = timeout(CONNECT_TIMEOUT, async {
                let envelope = match door {
                    Some(node) => routes.at_door(source.ip(), node),
                    None => read_envelope(&routes, &mut near).await?,
                };
                let (leg, next) = routes.route(envelope)?;
                shake_hands(&leg).await;
                let source =
                    envelope.from.map_or(source.ip(), |node| routes.addresses.public_ip(node));
                let far = connect(&routes, source, envelope.to, next).await;
                Some((far.inspect_err(report_shortage).ok()?, leg))
            });
            if let Ok(Some((far, leg))) = opened.await {
                flow::carry(near, far, leg, routes.turn_bytes.unwrap_or_default()).await;
            }
        });
    }
}

/// Serves the nodes that dial a program which the lab did not start. The shim has sent them here, and begins each
/// connection with the address that the node asked for.
async fn serve_exit(routes: Arc<Routes>, listener: TcpListener) {
    loop {
        let (mut near, source) = next_caller(&listener).await;
        let routes = routes.clone();
        tokio::spawn(async move {
            let opened = timeout(CONNECT_TIMEOUT, async {
                let (port, ip) = (near.read_u16().await.ok()?, near.read_u32().await.ok()?);
                let outsider = SocketAddr::new(Ipv4Addr::from(ip).into(), port);
                let node =
                    routes.addresses.node(source.ip()).filter(|node| *node < routes.nodes())?;
                let leg = routes.route(Envelope::from_outside(node))?.0.reversed();
                shake_hands(&leg).await;
                let socket = near_socket(&routes).ok()?;
                bind_source(&socket, routes.addresses.public_ip(node)).ok()?;
                Some((socket.connect(outsider).await.inspect_err(report_shortage).ok()?, leg))
            });
            if let Ok(Some((far, leg))) = opened.await {
                flow::carry(near, far, leg, routes.turn_bytes.unwrap_or_default()).await;
            }
        });
    }
}

pub(super) async fn next_caller(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await.inspect_err(report_shortage) {
            Ok(caller) => return caller,
            Err(_) => sleep(ACCEPT_RETRY).await,
        }
    }
}

/// Takes as long as TCP's own handshake: a round trip, on a leg that is not cut.
async fn shake_hands(leg: &Leg) {
    wait_until(Instant::now() + 2 * leg.delay).await;
    leg.whole().await;
}

/// A connection that the lab loses for lack of a descriptor must not pass for the node's failure.
fn report_shortage(error: &io::Error) {
    if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) {
        static ONCE: Once = Once::new();
        ONCE.call_once(|| eprintln!("{error}"));
    }
}

async fn read_envelope(routes: &Routes, stream: &mut TcpStream) -> Option<Envelope> {
    let mut bytes = [0; Routes::ENVELOPE_BYTES];
    stream.read_exact(&mut bytes).await.ok()?;
    routes.at_tunnel(&bytes)
}

async fn connect(routes: &Routes, source: IpAddr, to: usize, next: Next) -> io::Result<TcpStream> {
    match next {
        Next::Node => {
            // The node sees the dialler's public address, as it would without the lab between them.
            let socket = near_socket(routes)?;
            bind_source(&socket, source)?;
            socket.connect(routes.addresses.listen(to)).await
        }
        Next::Tunnel(address, envelope) => {
            let mut stream = far_socket()?.connect(address).await?;
            stream.write_all(&envelope).await?;
            Ok(stream)
        }
    }
}
