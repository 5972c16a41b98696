//! UDP, for discovery. A datagram reaches its node from the sender's door, so that every node sees
//! every other at the address in its record.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout};

use super::pace::{End, Leg, wait_until};
use super::route::{Envelope, Next, Routes};

/// Discovery's packets have at most 1,280 bytes.
const MAX_DATAGRAM_BYTES: usize = 1500;
/// A link that is this far behind drops datagrams, as a router with a full queue does.
const MAX_BACKLOG: Duration = Duration::from_secs(1);
/// One socket takes the datagrams of all of a machine's nodes. The kernel grants at most `net.core.rmem_max`.
const TUNNEL_BUFFER_BYTES: usize = 4 << 20;
/// How long a router lets replies in after a datagram has gone out, as home routers do. An
/// outsider's stand-in is kept as long.
pub(super) const NAT_MEMORY: Duration = Duration::from_secs(120);

struct Relay {
    routes: Arc<Routes>,
    doors: Vec<UdpSocket>,
    tunnel: Option<UdpSocket>,
    /// A program that the lab did not start has no door. It gets a socket that stands in for it, as
    /// behind NAT.
    stand_ins: Mutex<HashMap<SocketAddr, Arc<UdpSocket>>>,
    /// When each node behind NAT last wrote to each other node.
    written: Mutex<HashMap<(usize, usize), Instant>>,
    /// The second socket from which one node has tried another's port. A door hides which socket is
    /// answered, so the next datagram back goes to both.
    probes: Mutex<HashMap<(usize, usize), SocketAddr>>,
}

pub(super) fn start(routes: &Arc<Routes>) -> io::Result<()> {
    let shared = routes.tunnel().is_some();
    let relay = Arc::new(Relay {
        routes: routes.clone(),
        doors: (0..routes.nodes())
            .map(|node| bind(routes.addresses.door(node), shared))
            .collect::<Result<_, _>>()?,
        tunnel: routes.tunnel().map(bind_tunnel).transpose()?,
        stand_ins: Mutex::default(),
        written: Mutex::default(),
        probes: Mutex::default(),
    });
    for node in 0..routes.nodes() {
        tokio::spawn(relay.clone().serve_door(node));
    }
    tokio::spawn(relay.serve_tunnel());
    Ok(())
}

pub(super) fn bind(address: SocketAddr, shared: bool) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_port(shared)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}

fn bind_tunnel(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = bind(address, false)?;
    SockRef::from(&socket).set_recv_buffer_size(TUNNEL_BUFFER_BYTES)?;
    Ok(socket)
}

pub(super) async fn receive(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        // An error here only reports that some earlier datagram found nobody.
        if let Ok((len, source)) = socket.recv_from(&mut buffer).await {
            return (buffer[..len].to_vec(), source);
        }
    }
}

/// Takes as long as the datagram does on the leg. None if it is lost.
async fn travel(leg: &Leg, bytes: usize) -> Option<()> {
    if leg.is_cut() || leg.backlog() > MAX_BACKLOG || leg.loses_packet() {
        return None;
    }
    wait_until(leg.book(bytes) + leg.delay).await;
    (!leg.is_cut()).then(|| leg.delivered(bytes))
}

impl Relay {
    async fn serve_door(self: Arc<Self>, node: usize) {
        loop {
            let (datagram, source) = receive(&self.doors[node]).await;
            let envelope = self.routes.at_door(source.ip(), node);
            if let Some(from) = envelope.from
                && source != self.routes.addresses.listen(from)
            {
                self.probes.lock().insert((from, node), source);
            }
            tokio::spawn(self.clone().forward(envelope, source, datagram));
        }
    }

    async fn serve_tunnel(self: Arc<Self>) {
        let Some(tunnel) = &self.tunnel else { return };
        loop {
            let (bytes, source) = receive(tunnel).await;
            if let Some((envelope, datagram)) = bytes.split_first_chunk()
                && let Some(envelope) = self.routes.at_tunnel(envelope)
            {
                tokio::spawn(self.clone().forward(envelope, source, datagram.to_vec()));
            }
        }
    }

    async fn forward(
        self: Arc<Self>,
        envelope: Envelope,
        source: SocketAddr,
        datagram: Vec<u8>,
    ) -> Option<usize> {
        let (leg, next) = self.routes.route(envelope)?;
        if !self.passes_nat(&leg) {
            return None;
        }
        travel(&leg, datagram.len()).await?;
        let node = self.routes.addresses.listen(envelope.to);
        let sent = match (next, envelope.from) {
            (Next::Node, Some(from)) => {
                let probe = self.probes.lock().remove(&(envelope.to, from));
                if let Some(probe) = probe {
                    self.doors[from].send_to(&datagram, probe).await.ok();
                }
                self.doors[from].send_to(&datagram, node).await
            }
            (Next::Node, None) => self.stand_in(source)?.send_to(&datagram, node).await,
            (Next::Tunnel(address, envelope), _) => {
                self.tunnel.as_ref()?.send_to(&[&envelope[..], &datagram].concat(), address).await
            }
        };
        sent.ok()
    }

    /// A node behind NAT hears only from those to whom it has lately written.
    fn passes_nat(&self, Leg { sender, receiver, .. }: &Leg) -> bool {
        let behind_nat = |end: &End| {
            end.own.map(|own| own.place).filter(|node| self.routes.shapes[*node].is_behind_nat)
        };
        if let Some(pair) = behind_nat(sender).zip(receiver.node) {
            self.written.lock().insert(pair, Instant::now());
        }
        let Some(inside) = behind_nat(receiver) else { return true };
        let written =
            sender.node.and_then(|from| self.written.lock().get(&(inside, from)).copied());
        written.is_some_and(|at| at.elapsed() < NAT_MEMORY)
    }

    fn stand_in(self: &Arc<Self>, outsider: SocketAddr) -> Option<Arc<UdpSocket>> {
        let mut stand_ins = self.stand_ins.lock();
        if let Some(socket) = stand_ins.get(&outsider) {
            return Some(socket.clone());
        }
        let socket = Arc::new(bind(SocketAddr::new(outsider.ip(), 0), false).ok()?);
        stand_ins.insert(outsider, socket.clone());
        tokio::spawn(self.clone().serve_stand_in(socket.clone(), outsider));
        Some(socket)
    }

    async fn serve_stand_in(self: Arc<Self>, socket: Arc<UdpSocket>, outsider: SocketAddr) {
        while let Ok((datagram, source)) = timeout(NAT_MEMORY, receive(&socket)).await {
            tokio::spawn(self.clone().reply(source, outsider, datagram));
        }
        self.stand_ins.lock().remove(&outsider);
    }

    /// Takes a node's datagram back the way that the outsider's came.
    async fn reply(
        self: Arc<Self>,
        source: SocketAddr,
        outsider: SocketAddr,
        datagram: Vec<u8>,
    ) -> Option<usize> {
        let node = self.routes.addresses.node(source.ip())?;
        let door = self.doors.get(node)?;
        let (leg, _) = self.routes.route(self.routes.at_door(outsider.ip(), node))?;
        travel(&leg.reversed(), datagram.len()).await?;
        door.send_to(&datagram, outsider).await.ok()
    }
}
