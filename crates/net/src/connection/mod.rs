//! One connection, from its first byte to its last.
//!
//! After the handshake, one task reads, writes and takes the pulse side by side, so that none of the
//! three waits for another.

mod handshake;
mod intake;
mod keepalive;
mod link;
mod outbox;
mod socket;
mod throttle;

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Protocol, eth};
use tokio::net::TcpStream;
use tracing::debug;

use self::handshake::Established;
pub(crate) use self::intake::Intake;
pub(crate) use self::link::Link;
use self::outbox::{Next, Outbox, batch_footprint};
use self::socket::{Reader, Writer};
pub(crate) use self::throttle::Throttle;
use crate::hub::Hub;
use crate::rlpx::{Breach, DisconnectReason, PING, PONG};
use crate::{Contact, Event, PeerId, Reputation};

/// How long the other side gets to read our last words. RLPx suggests two seconds.
const FAREWELL: Duration = Duration::from_secs(2);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
enum End {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("it sent {0}")]
    Breach(#[from] Breach),
    #[error("it left with reason {}", .0.0)]
    Left(DisconnectReason),
    #[error("we turned it away with reason {}", .0.0)]
    Refused(DisconnectReason),
    #[error("it fell silent")]
    Silent,
    #[error("its message was the oldest of too many unfinished ones")]
    CrowdedOut,
    #[error("we closed it")]
    Closed,
}

impl End {
    fn disconnect_reason(&self) -> DisconnectReason {
        match self {
            Self::Breach(_) => DisconnectReason::PROTOCOL_BREACH,
            Self::Refused(reason) => *reason,
            Self::Silent => DisconnectReason::TIMEOUT,
            Self::CrowdedOut => DisconnectReason::TOO_MANY_PEERS,
            Self::Socket(_) | Self::Left(_) | Self::Closed => DisconnectReason::REQUESTED,
        }
    }
}

/// Dials `contact`, and serves the connection until it ends.
pub(crate) async fn dial(hub: Arc<Hub>, contact: Contact) {
    let established = handshake::dial(&hub, contact).await;
    hub.update(|manager, now| manager.dial_ended(now, contact.id()));
    match established {
        Ok(established) => serve(hub, established).await,
        Err(end) => debug!(addr = %contact.addr, %end, "a dial failed"),
    }
}

/// Greets a dialler, and returns once the connection has a task of its own or has failed.
pub(crate) async fn answer(hub: Arc<Hub>, stream: TcpStream) {
    match handshake::answer(&hub, stream).await {
        Ok(established) => {
            tokio::spawn(serve(hub, established));
        }
        Err(end) => debug!(%end, "a handshake failed"),
    }
}

async fn serve(hub: Arc<Hub>, established: Established) {
    let Established { link, admission, mut reader, writer } = established;
    let (peer, info) = (admission.peer, link.info.clone());
    debug!(peer, addr = %info.addr, inbound = info.inbound, client = info.client, "connected");
    (hub.on_event)(Event::Connected { peer, info });

    let mut writing = pin!(write(writer, &link.outbox));
    let (end, may_write) = tokio::select! {
        Err(end) = read(&hub, peer, &link, &mut reader) => (end, true),
        () = keepalive::until_silent(&hub, &link) => (End::Silent, true),
        () = link.outbox.closed() => (End::Closed, true),
        written = &mut writing => (written.map_or_else(End::from, |()| End::Closed), false),
    };
    debug!(peer, addr = %link.info.addr, %end, "disconnected");
    link.outbox.close(end.disconnect_reason());
    if matches!(end, End::Breach(_)) {
        hub.update(|manager, now| manager.report_peer(now, peer, Reputation::Liar));
    }
    drop(admission);
    (hub.on_event)(Event::Disconnected { peer });

    let farewell = async {
        if may_write {
            writing.await?;
        }
        reader.drain().await
    };
    let _ = tokio::time::timeout(FAREWELL, farewell).await;
}

/// Answers pings and eth requests, and hands the other messages on.
async fn read(
    hub: &Hub,
    peer: PeerId,
    link: &Link,
    reader: &mut Reader,
) -> Result<Infallible, End> {
    loop {
        let frame = reader.frame().await?;
        if frame.id == PING {
            link.outbox.signal(PONG);
        }
        let Some(raw) = link.layout.raw(frame)? else { continue };
        match link.layout.version(raw.protocol) {
            Some(version) if raw.protocol == Protocol::Eth => {
                if let Some(answer) = eth::empty_answer(&raw, version).map_err(Breach::from)? {
                    link.send(answer);
                }
            }
            _ => {
                let permit = link.permit(raw.payload.len()).await;
                (hub.on_event)(Event::Message { peer, raw, permit });
            }
        }
    }
}

/// Empties the outbox into the socket, until its last words are out.
async fn write(mut writer: Writer, outbox: &Outbox) -> io::Result<()> {
    loop {
        match outbox.next().await {
            Next::Frames(batch) => {
                let bytes = batch_footprint(&batch);
                writer.send(batch).await?;
                outbox.written(bytes);
            }
            Next::LastWords(last_words) => return writer.finish(last_words).await,
        }
    }
}
