//! Discovery's UDP sockets. No error ends them: a packet that cannot be sent or received is lost, as
//! it might be on the way.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::bind::UdpSockets;
use crate::discv5::MAX_PACKET_BYTES;

/// An error that lasts must neither take a core nor fill the log.
const ERROR_PAUSE: Duration = Duration::from_millis(10);
const WARNING_PAUSE: Duration = Duration::from_secs(60);

pub(super) struct Sockets {
    ipv4: Option<Arc<UdpSocket>>,
    ipv6: Option<Arc<UdpSocket>>,
    next_warning: Instant,
}

impl Sockets {
    pub(super) fn new(UdpSockets { ipv4, ipv6 }: UdpSockets) -> Self {
        Self { ipv4: ipv4.map(Arc::new), ipv6: ipv6.map(Arc::new), next_warning: Instant::now() }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Arc<UdpSocket>> {
        self.ipv4.iter().chain(&self.ipv6)
    }

    /// Never waits, so that a full link holds up nothing else.
    pub(super) fn send(&self, to: SocketAddr, packet: &[u8]) {
        if let Some(socket) = if to.is_ipv4() { &self.ipv4 } else { &self.ipv6 } {
            SockRef::from(&**socket).send_to(packet, &to.into()).ok();
        }
    }

    /// The next packet, with its sender. None is lost if this is cancelled.
    pub(super) async fn receive(&mut self) -> (SocketAddr, Vec<u8>) {
        loop {
            let received = tokio::select! {
                received = receive(self.ipv4.as_deref()) => received,
                received = receive(self.ipv6.as_deref()) => received,
            };
            match received {
                Ok(packet) => return packet,
                Err(error) if Instant::now() >= self.next_warning => {
                    warn!("cannot receive a discovery packet, and will keep trying: {error}");
                    self.next_warning = Instant::now() + WARNING_PAUSE;
                }
                Err(_) => {}
            }
            sleep(ERROR_PAUSE).await;
        }
    }
}

async fn receive(socket: Option<&UdpSocket>) -> io::Result<(SocketAddr, Vec<u8>)> {
    let Some(socket) = socket else { return pending().await };
    let mut buffer = [0; MAX_PACKET_BYTES];
    let (length, sender) = socket.recv_from(&mut buffer).await?;
    Ok((sender, buffer[..length].to_vec()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::Interest;

    use super::*;

    #[tokio::test]
    async fn packets_are_still_received_after_a_receive_has_failed() {
        let bind = || UdpSocket::bind("127.0.0.1:0");
        let ours = bind().await.unwrap();
        let theirs = bind().await.unwrap();
        let our_addr = ours.local_addr().unwrap();
        let their_addr = theirs.local_addr().unwrap();
        // A socket that is connected elsewhere refuses our packet, and our next receive fails for that.
        theirs.connect(their_addr).await.unwrap();
        ours.connect(their_addr).await.unwrap();
        ours.send(b"refused").await.unwrap();
        ours.ready(Interest::ERROR).await.unwrap();

        let mut sockets = Sockets::new(UdpSockets { ipv4: Some(ours), ipv6: None });
        let first_warning = sockets.next_warning;
        theirs.send_to(b"next", our_addr).await.unwrap();
        let received = tokio::time::timeout(Duration::from_secs(60), sockets.receive()).await;
        assert_eq!(received, Ok((their_addr, b"next".to_vec())));
        assert!(sockets.next_warning > first_warning, "no receive has failed");
    }
}
