//! What comes before the first message: the RLPx handshake, the Hellos, the Statuses, and a slot.
//!
//! The listener asks for a slot before it sends its Status, and the dialler after it has read that
//! Status. So a dialler that is refused has not yet dropped a peer to make room.
//!
//! Beside Ethereum's clients the dialler chooses the version of snap, so it reads the other's Hello before it sends
//! its own. RLPx has the listener send that with its last handshake message, so this takes no longer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use larkspur_queue::Class;
use larkspur_wire::{Gossip, Host, Protocol, Raw, eth};
use secp256k1::PublicKey;
use tokio::net::TcpStream;

use super::end::ConnectionError;
use super::keepalive;
use super::socket::{self, Reader, Writer};
use crate::discovery::referral;
use crate::event::PeerInfo;
use crate::handle::{ConnectionHandle, Traffic};
use crate::hub::{Admission, Hub, Received};
use crate::identity::{Contact, node_id};
use crate::limits::{MessageKind, PeerBudget};
use crate::rlpx::{
    Breach, Capability, DISCONNECT, DisconnectReason, Frame, HELLO, Hello, Layout, RECORDS,
};

/// An honest handshake has fewer bytes than this, with all its padding. More are unasked bytes.
const NEEDED_BYTES: u64 = 2 << 10;

/// A handshake is ended once it has passed this, without waiting for the Status.
const MAX_BYTES: u64 = 16 << 10;

/// A connection that is ready for messages.
pub(super) struct Established {
    pub(super) handle: Arc<ConnectionHandle>,
    pub(super) admission: Admission,
    pub(super) reader: Reader,
    pub(super) writer: Writer,
}

pub(super) async fn dial(hub: &Arc<Hub>, contact: Contact) -> Result<Established, ConnectionError> {
    if !hub.config.allows(contact.addr.ip()) {
        return Err(ConnectionError::NotAllowed);
    }
    let budget = hub.budgets.open(Host::of(contact.addr.ip()));
    let traffic = Arc::<Traffic>::default();
    within_limits(hub, &budget, &traffic, async {
        let began = Instant::now();
        let (reader, writer) = socket::dial(hub, &budget, contact, traffic.clone()).await?;
        Handshake::new(hub, reader, writer, false).finish(contact.key, contact.addr, began).await
    })
    .await
}

pub(super) async fn accept(
    hub: &Arc<Hub>,
    stream: TcpStream,
    addr: SocketAddr,
    traffic: Arc<Traffic>,
) -> Result<Established, ConnectionError> {
    let addr = SocketAddr::new(addr.ip().to_canonical(), addr.port());
    let budget = hub.budgets.open(Host::of(addr.ip()));
    within_limits(hub, &budget, &traffic, async {
        // A liar that was answered, or even refused, would be back at once with more junk.
        while hub.is_banned(budget.host()) {
            tokio::time::sleep(keepalive::TICK).await;
        }
        let (remote, reader, writer) =
            socket::accept(hub, &budget, stream, traffic.clone()).await?;
        let established =
            Handshake::new(hub, reader, writer, true).finish(remote, addr, Instant::now()).await?;
        budget.refund_handshake();
        Ok(established)
    })
    .await
}

/// Runs `handshake` until it ends, takes too long, or is evicted for the memory that it holds.
async fn within_limits(
    hub: &Hub,
    budget: &PeerBudget,
    traffic: &Traffic,
    handshake: impl Future<Output = Result<Established, ConnectionError>>,
) -> Result<Established, ConnectionError> {
    let _bill = Bill { hub, host: budget.host(), traffic };
    tokio::select! {
        established = handshake => established,
        () = keepalive::handshake_timeout(hub) => Err(ConnectionError::Timeout),
        () = budget.evicted() => Err(ConnectionError::Evicted),
    }
}

/// Charges an address for the surplus bytes of a handshake, however that ends. The listener may abort it.
struct Bill<'a> {
    hub: &'a Hub,
    host: Host,
    traffic: &'a Traffic,
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        let surplus = self.traffic.received().saturating_sub(NEEDED_BYTES);
        if surplus > 0 {
            self.hub.note(|manager, now| manager.on_unasked_without_slot(now, self.host, surplus));
        }
    }
}

struct Handshake<'a> {
    hub: &'a Arc<Hub>,
    eth: Option<eth::Status>,
    reader: Reader,
    writer: Writer,
    inbound: bool,
}

impl<'a> Handshake<'a> {
    fn new(hub: &'a Arc<Hub>, reader: Reader, writer: Writer, inbound: bool) -> Self {
        Self { hub, eth: *hub.eth.lock(), reader, writer, inbound }
    }

    /// The peer cannot make its Hello without the keys that we `began` to send at that time.
    async fn finish(
        mut self,
        remote: PublicKey,
        addr: SocketAddr,
        began: Instant,
    ) -> Result<Established, ConnectionError> {
        let (client, layout) = self.exchange_hellos(remote).await?;
        let lark = layout.version(Protocol::Lark).is_some();
        let info = PeerInfo {
            node: node_id(&remote),
            key: remote,
            addr,
            client,
            protocols: layout.protocols(),
            lark,
            access_lists: layout.version(Protocol::Eth) >= Some(eth::ACCESS_LISTS_VERSION),
            lark_3: layout.version(Protocol::Lark) >= Some(3),
            lark_4: layout.version(Protocol::Lark) >= Some(4),
            snap_2: layout.version(Protocol::Snap) == Some(2),
            inbound: self.inbound,
            began,
            handshake_time: began.elapsed(),
        };
        let handle = Arc::new(ConnectionHandle::new(
            info,
            layout,
            self.reader.traffic(),
            self.reader.budget(),
        ));
        match self.take_slot(&handle).await {
            Ok(admission) => {
                self.writer.sink.on_admitted(admission.peer, !self.inbound);
                Ok(Established { handle, admission, reader: self.reader, writer: self.writer })
            }
            Err(end) => {
                let reason =
                    Frame { id: DISCONNECT, payload: end.disconnect_reason().encode().into() };
                let mut frames = vec![reason];
                let has_no_slot =
                    matches!(end, ConnectionError::Refused(DisconnectReason::TOO_MANY_PEERS));
                if has_no_slot && lark && self.hub.config.max_peers == 0 {
                    frames.insert(0, referral(self.hub));
                }
                let _ = self.writer.send(Class::Control, frames).await;
                Err(end)
            }
        }
    }

    async fn exchange_hellos(
        &mut self,
        remote: PublicKey,
    ) -> Result<(String, Layout), ConnectionError> {
        let chooses = !self.inbound && self.eth.is_some();
        let early = if chooses { Some(self.read_hello(remote).await?) } else { None };
        let ours = self.our_hello(early.as_ref());
        self.writer
            .send(Class::Control, vec![Frame { id: HELLO, payload: ours.encode().into() }])
            .await?;

        let theirs = match early {
            Some(theirs) => theirs,
            None => self.read_hello(remote).await?,
        };
        let layout = Layout::agree(&ours, &theirs);
        self.reader.opener.switch(layout.framing());
        self.writer.sealer.switch(layout.framing());
        Ok((theirs.client, layout))
    }

    async fn read_hello(&mut self, remote: PublicKey) -> Result<Hello, ConnectionError> {
        let (frame, _memory, _) = self.reader.frame().await?;
        let theirs = Hello::decode(&frame.payload)?;
        if frame.id != HELLO || theirs.key != remote {
            return Err(Breach::Unexpected.into());
        }
        Ok(theirs)
    }

    fn our_hello(&self, theirs: Option<&Hello>) -> Hello {
        let mut offered = vec![Protocol::Snap];
        if self.hub.config.lark {
            offered.push(Protocol::Lark);
        }
        if self.eth.is_some() {
            offered.push(Protocol::Eth);
        }
        let mut ours = Hello::new(self.hub.config.key.public_key(), &offered);
        if self.eth.is_some() && self.offers_snap_2(theirs) {
            ours.capabilities.push(Capability::snap(2));
        }
        ours
    }

    /// Other clients join only by snap/2, but a heal is cheaper by snap/1. So a connection gets snap/2 unless
    /// we are likely to heal over it, and have the choice. Only a dialler knows what is `theirs`.
    fn offers_snap_2(&self, theirs: Option<&Hello>) -> bool {
        let follows_by_healing = self.hub.follows_by_healing.load(Ordering::SeqCst);
        let Some(Hello { capabilities, .. }) = theirs else { return !follows_by_healing };
        let is_larkspur = capabilities.iter().any(|offer| offer.name == Protocol::Lark.name());
        let is_synced = self.hub.inspect(|manager| manager.has_synced() && !manager.is_behind());
        !capabilities.contains(&Capability::snap(1))
            || (is_synced && !follows_by_healing && !is_larkspur)
    }

    async fn take_slot(
        &mut self,
        handle: &Arc<ConnectionHandle>,
    ) -> Result<Admission, ConnectionError> {
        if handle.layout.version(Protocol::Snap).is_none() {
            return Err(ConnectionError::NoSnap);
        }
        let hub = self.hub;
        let admit = || hub.admit(handle).map_err(ConnectionError::Refused);
        let early = self.inbound.then(admit).transpose()?;
        self.exchange_statuses(handle).await?;
        let admission = early.map_or_else(admit, Ok)?;
        // Our first Status has come meanwhile, and may have missed this connection.
        if self.eth.is_none() && hub.eth.lock().is_some() {
            hub.disconnect(admission.peer, DisconnectReason::REQUESTED);
        }
        Ok(admission)
    }

    /// Sends our Status in each protocol that has one, and waits for the peer's. To another client that we have
    /// dialled, ours goes second and in that client's form.
    async fn exchange_statuses(
        &mut self,
        handle: &Arc<ConnectionHandle>,
    ) -> Result<(), ConnectionError> {
        let layout = &handle.layout;
        let eth = self.eth.zip(layout.version(Protocol::Eth));
        let second = eth.filter(|_| !self.inbound && !handle.info.lark);
        let eth = eth.map(|(status, version)| status.encode(version));
        let lark = Gossip::Status { network: self.hub.config.network }.encode();
        let ours: Vec<_> =
            eth.into_iter().chain([lark]).filter_map(|raw| handle.frame(raw)).collect();
        let mut awaited: Vec<u8> = ours.iter().map(|frame| frame.id).collect();
        if second.is_none() {
            self.writer.send(Class::Control, ours).await?;
        }

        while !awaited.is_empty() {
            if handle.traffic.received() > MAX_BYTES {
                return Err(ConnectionError::Overdrawn);
            }
            let (frame, memory, _) = self.reader.frame().await?;
            handle.budget.charge_message(MessageKind::Gossip, memory.bytes());
            let id = frame.id;
            if id == RECORDS && handle.info.lark && !self.inbound {
                let permit = handle.budget.permit(MessageKind::Gossip, memory).await;
                let received = Received { peer: handle.clone(), payload: frame.payload, permit };
                self.hub.exchanges.send(received).ok();
                continue;
            }
            let Some(raw) = layout.raw(frame)? else { continue };
            awaited.remove(awaited.iter().position(|&at| at == id).ok_or(Breach::Unexpected)?);
            if !self.is_our_network(&raw)? {
                return Err(ConnectionError::OtherNetwork);
            }
            if let Some((status, version)) = second
                && let Some(frame) = handle.frame(status.encode_like(version, &raw))
            {
                self.writer.send(Class::Control, vec![frame]).await?;
            }
        }
        Ok(())
    }

    /// The fork id is not compared: we execute no blocks, and only trust signed roots.
    fn is_our_network(&self, status: &Raw) -> Result<bool, ConnectionError> {
        Ok(match self.eth {
            Some(ours) if status.protocol == Protocol::Eth => {
                let theirs =
                    eth::Status::decode(status).map_err(|_| ConnectionError::OtherEthStatus)?;
                (theirs.network, theirs.genesis) == (ours.network, ours.genesis)
            }
            _ => {
                Gossip::decode(status).map_err(Breach::from)?
                    == Gossip::Status { network: self.hub.config.network }
            }
        })
    }
}
