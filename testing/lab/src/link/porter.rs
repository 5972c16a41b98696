//! Lets programs on this machine reach a run that has a network namespace of its own.
//!
//! Every door and every HTTP port is opened outside as well, and what comes there is passed on inside, where the links
//! apply as ever. So `network.toml` and `nodes.json` work as in any other run, but nodes cannot dial out.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket, UdpSocket};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::timeout;

use super::Links;
use super::datagrams::{NAT_MEMORY, bind, receive};
use super::streams::{bind_source, listen, next_caller};

/// A thread that has stayed outside. A socket belongs to the namespace of the thread that makes it.
pub(crate) struct Porter(Runtime);

impl Porter {
    /// Call this before entering the namespace.
    pub(crate) fn new() -> io::Result<Self> {
        Builder::new_multi_thread().worker_threads(1).enable_all().build().map(Self)
    }

    /// Opens the ports of all nodes of `links`.
    pub(crate) fn open(&self, links: &Links) -> io::Result<()> {
        let (routes, inside) = (links.routes.clone(), links.runtime.handle().clone());
        self.0.block_on(self.0.spawn(async move {
            for (node, shape) in routes.shapes.iter().enumerate() {
                let (door, http) = (routes.addresses.door(node), routes.addresses.http(node));
                for port in [http].into_iter().chain((!shape.is_behind_nat).then_some(door)) {
                    let listener = listen(TcpSocket::new_v4()?, port)?;
                    tokio::spawn(pass_connections(listener, port, inside.clone()));
                }
                tokio::spawn(pass_datagrams(Arc::new(bind(door, false)?), door, inside.clone()));
            }
            Ok(())
        }))?
    }
}

async fn pass_connections(listener: TcpListener, port: SocketAddr, inside: Handle) {
    loop {
        let (mut outer, caller) = next_caller(&listener).await;
        inside.spawn(async move {
            let socket = TcpSocket::new_v4()?;
            socket.set_nodelay(true)?;
            outer.set_nodelay(true)?;
            bind_source(&socket, caller.ip())?;
            copy_bidirectional(&mut outer, &mut socket.connect(port).await?).await
        });
    }
}

/// Each sender gets a socket inside that stands in for it at this door.
async fn pass_datagrams(outer: Arc<UdpSocket>, door: SocketAddr, inside: Handle) {
    let mut stand_ins = HashMap::<SocketAddr, Weak<UdpSocket>>::new();
    loop {
        let (datagram, sender) = receive(&outer).await;
        let mut stand_in = stand_ins.get(&sender).and_then(Weak::upgrade);
        if stand_in.is_none() {
            let made = inside.spawn(async move { bind(SocketAddr::new(sender.ip(), 0), false) });
            let Ok(Ok(socket)) = made.await else { continue };
            let socket = stand_in.insert(Arc::new(socket));
            stand_ins.retain(|_, other| other.strong_count() > 0);
            stand_ins.insert(sender, Arc::downgrade(socket));
            tokio::spawn(pass_replies(socket.clone(), outer.clone(), sender));
        }
        if let Some(socket) = stand_in {
            socket.send_to(&datagram, door).await.ok();
        }
    }
}

async fn pass_replies(stand_in: Arc<UdpSocket>, outer: Arc<UdpSocket>, sender: SocketAddr) {
    while let Ok((datagram, _)) = timeout(NAT_MEMORY, receive(&stand_in)).await {
        outer.send_to(&datagram, sender).await.ok();
    }
}
