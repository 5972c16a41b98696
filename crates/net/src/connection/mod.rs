//! One connection, from its first byte to its last.
//!
//! After the handshake, one task reads, writes and sends pings side by side, so that none of the
//! three waits for another.

mod end;
mod handshake;
mod keepalive;
mod low_water;
mod socket;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use larkspur_wire::{Class, PeerId, Protocol, Raw, Reputation, eth};
use tokio::net::TcpStream;
use tracing::debug;

use self::end::ConnectionError;
use self::handshake::Established;
use self::socket::{Reader, Writer};
use crate::close_reasons::CloseReason;
use crate::event::Event;
use crate::handle::{ConnectionHandle, Next, Traffic};
use crate::hub::{Hub, Received};
use crate::identity::Contact;
use crate::limits::{MessageKind, RequestAllowance, Unasked};
use crate::rlpx::{Breach, PING, PONG, RECORDS};

/// How long the other side gets to read our Disconnect. RLPx suggests two seconds.
const LINGER: Duration = Duration::from_secs(2);

/// The owner has five seconds to check headers. They are counted in steps, so that a pause of this process takes only one.
const HEADER_POLLS: usize = 100;
const HEADER_POLL: Duration = Duration::from_millis(50);

/// What Ethernet carries in one packet. A frame of more has shown that the path takes full packets.
const FULL_PACKET_BYTES: usize = 1_500;

/// Dials `contact`, and runs the connection until it ends.
pub(crate) async fn dial(hub: Arc<Hub>, contact: Contact) {
    hub.may_dial.wait().await;
    let established = handshake::dial(&hub, contact).await;
    hub.update(|manager, now| manager.dial_ended(now, contact.id()));
    match established {
        Ok(established) => run(hub, established).await,
        Err(end) => {
            debug!(addr = %contact.addr, %end, "a dial failed");
            hub.close_reasons.lock().record(contact.id(), end.close_reason_of_dial());
        }
    }
}

/// Answers an inbound handshake. It returns once the connection has its own task, or has failed.
pub(crate) async fn accept(
    hub: Arc<Hub>,
    stream: TcpStream,
    addr: SocketAddr,
    traffic: Arc<Traffic>,
) {
    match handshake::accept(&hub, stream, addr, traffic).await {
        Ok(established) => {
            tokio::spawn(run(hub, established));
        }
        Err(end) => debug!(%addr, %end, "a handshake failed"),
    }
}

async fn run(hub: Arc<Hub>, established: Established) {
    let helpers = hub.helpers.clone();
    helpers.run(Box::pin(exchange_messages(hub, established))).await;
}

async fn exchange_messages(hub: Arc<Hub>, established: Established) {
    let Established { handle, admission, mut reader, writer } = established;
    let peer = admission.peer;
    let info = handle.info.clone();
    debug!(peer, addr = %info.addr, inbound = info.inbound, client = info.client, "connected");
    hub.emit(Event::Connected { peer, info });

    let mut writing = pin!(write(writer, &handle));
    let (mut end, may_write) = tokio::select! {
        Err(end) = read(&hub, peer, &handle, &mut reader) => (end, true),
        () = keepalive::until_silent(&hub, peer, &handle) => (ConnectionError::Timeout, true),
        () = handle.budget.evicted() => (ConnectionError::Evicted, true),
        () = handle.outbox.closed() => (ConnectionError::Closed, true),
        written = &mut writing => (written.map_or_else(ConnectionError::from, |()| ConnectionError::Closed), false),
    };
    let was_replying = handle.budget.max_reply_bytes() > 0;
    if matches!(end, ConnectionError::Timeout)
        && was_replying
        && reader.largest_frame_bytes < FULL_PACKET_BYTES
    {
        end = ConnectionError::OnlySmallPackets;
    }
    debug!(peer, addr = %handle.info.addr, %end, "disconnected");
    handle.outbox.close(end.disconnect_reason());
    if matches!(end, ConnectionError::Breach(_)) {
        hub.report_peer(peer, Reputation::Liar);
    }
    charge_unfinished(&hub, peer, &handle, &end, reader.unfinished_bytes());
    let has_lied = handle.has_lied.load(Ordering::SeqCst);
    if has_lied || matches!(end, ConnectionError::Overdrawn) {
        handle.budget.charge_offence();
    }
    let reason = if has_lied { CloseReason::Lied } else { end.close_reason_under(&handle.layout) };
    hub.close_reasons.lock().record(handle.info.node, reason);
    hub.departed.lock().insert(peer, handle.info.clone());
    drop(admission);
    let breach = match end {
        // Anyone on the way can spoil a frame.
        ConnectionError::Breach(breach) if breach != Breach::Forged => Some(breach),
        _ => None,
    };
    hub.emit(Event::Disconnected { peer, breach, reason });

    let say_why = async {
        if may_write {
            writing.await?;
        }
        reader.drain().await
    };
    // If the memory or the socket is needed, the Disconnect is sent only if that takes no waiting.
    let lingering = hub.start_lingering();
    tokio::select! {
        biased;
        _ = say_why => {}
        () = handle.budget.evicted() => {}
        () = async {}, if lingering.is_none() => {}
        () = tokio::time::sleep(LINGER) => {}
    }
}

/// Charges for the `bytes` of a message that the `end` of a connection has cut short. Whoever dials us can
/// stop just before the end of one, and dial again. A peer that we dialled is spared, since we set the pace
/// of that, and an honest server may crash during a reply. So is one that owed a reply, unless its subnet
/// keeps hanging up.
fn charge_unfinished(
    hub: &Hub,
    peer: PeerId,
    handle: &ConnectionHandle,
    end: &ConnectionError,
    bytes: usize,
) {
    let was_replying = handle.budget.max_reply_bytes() > 0;
    let has_hung_up = matches!(end, ConnectionError::Socket(_));
    if bytes == 0 || !handle.info.inbound || (was_replying && !has_hung_up) {
        return;
    }
    hub.note(|manager, now| {
        if was_replying && manager.forgives_broken_reply(now, handle.budget.host()) {
            return;
        }
        if manager.reputation(peer).is_some() {
            manager.on_unasked(now, peer, bytes).ok();
        } else {
            manager.on_unasked_without_slot(now, handle.budget.host(), bytes as u64);
        }
    });
}

/// Answers pings and eth requests, and hands the other messages on.
async fn read(
    hub: &Hub,
    peer: PeerId,
    handle: &Arc<ConnectionHandle>,
    reader: &mut Reader,
) -> Result<Infallible, ConnectionError> {
    let mut requests = RequestAllowance::new(hub.unearned_requests.meter(handle.budget.host()));
    let mut unasked = Unasked::default();
    // Other clients push blocks and transactions, which may be as large as any message.
    reader.takes_any_size = !handle.info.lark && handle.layout.version(Protocol::Eth).is_some();
    loop {
        let (frame, memory, reservation) = reader.frame().await?;
        let payload_bytes = frame.payload.len();
        let bytes = memory.bytes();
        if frame.id == PING {
            handle.outbox.push_empty(PONG);
        }
        let records = (frame.id == RECORDS && handle.info.lark).then(|| frame.payload.clone());
        let raw = handle.layout.raw(frame)?;
        let kind = classify(raw.as_ref(), handle);
        let is_eth = raw.as_ref().is_some_and(|raw| raw.class() == Ok(Class::Eth));
        let may_be_large = kind == MessageKind::AwaitedReply || (is_eth && reader.takes_any_size);
        // It was let in as one of those, but it is something else.
        if !may_be_large && payload_bytes > hub.max_unrequested_bytes() {
            return Err(Breach::Oversized.into());
        }
        handle.budget.charge_message(kind, bytes);
        hub.note(|manager, now| {
            if kind == MessageKind::Request {
                manager.on_request(now, peer);
            }
            let message = (kind, raw.as_ref(), bytes);
            match unasked.charge(message, handle.traffic.sent(), manager.has_synced()) {
                0 => Ok(()),
                bytes if unasked.may_owe_for_headers() => {
                    manager.charge_unasked(now, peer, bytes);
                    Ok(())
                }
                bytes => manager.on_unasked(now, peer, bytes),
            }
        })
        .map_err(|_| ConnectionError::Overdrawn)?;
        match (raw, records) {
            (Some(raw), _) if is_eth => answer_eth(hub, &raw, handle)?,
            (Some(raw), _) if handle.compression.take_notice(&raw) => drop(memory),
            (Some(raw), _) => {
                let permit = handle.traffic.pause_for(handle.budget.permit(kind, memory)).await;
                hub.emit(Event::Message { peer, raw, permit: permit.keeping(reservation) });
            }
            (None, Some(payload)) => {
                let permit = handle.traffic.pause_for(handle.budget.permit(kind, memory)).await;
                hub.exchanges.send(Received { peer: handle.clone(), payload, permit }).ok();
            }
            (None, None) => drop(memory),
        }
        if unasked.may_owe_for_headers() {
            handle.traffic.pause_for(judge_headers(hub, peer)).await?;
        }
        // The request has gone ahead, and it is the next message that waits.
        if kind == MessageKind::Request {
            let needs_downlink = hub.needs_downlink();
            if needs_downlink {
                hub.code_bonus.suspend();
            }
            let sent_bytes = handle.traffic.sent() + handle.bonus_bytes.load(Ordering::Relaxed);
            let paid = requests.pay(bytes, sent_bytes, needs_downlink);
            handle.traffic.pause_for(paid).await;
        }
    }
}

/// Headers pay for themselves only once the network's owner has checked them. So a peer that has overdrawn its allowance
/// with some, or just after them, is not read for a while, and is dropped only if that has not made up for it.
async fn judge_headers(hub: &Hub, peer: PeerId) -> Result<(), ConnectionError> {
    for _ in 0..HEADER_POLLS {
        if !hub.note(|manager, now| manager.is_overdrawn(now, peer)) {
            return Ok(());
        }
        tokio::time::sleep(HEADER_POLL).await;
    }
    hub.note(|manager, now| manager.on_unasked(now, peer, 0))
        .map_err(|_| ConnectionError::Overdrawn)
}

/// The kind of a message, which is `None` if it belongs to the base protocol.
fn classify(raw: Option<&Raw>, handle: &ConnectionHandle) -> MessageKind {
    match raw.map(Raw::class) {
        Some(Ok(Class::Response { id })) if handle.take_reply(id) => MessageKind::AwaitedReply,
        Some(Ok(Class::Request)) => MessageKind::Request,
        _ => MessageKind::Gossip,
    }
}

fn answer_eth(hub: &Hub, raw: &Raw, handle: &ConnectionHandle) -> Result<(), Breach> {
    if let Some(version) = handle.layout.version(Protocol::Eth)
        && let Some(answer) = eth::answer(raw, version, &hub.eth_headers.lock())?
    {
        handle.send(answer);
    }
    Ok(())
}

/// Empties the outbox into the socket, until its final bytes are out.
async fn write(mut writer: Writer, handle: &ConnectionHandle) -> io::Result<()> {
    let ConnectionHandle { outbox, traffic, .. } = handle;
    loop {
        match outbox.next().await {
            Next::Frames(class, frames, charges) => {
                let has_ping = frames.iter().any(|frame| frame.id == PING);
                writer.send(class, frames).await?;
                if has_ping {
                    traffic.on_ping_sent();
                }
                outbox.written(charges);
            }
            Next::Large(class, answer) => {
                answer.write(class, &mut writer.sealer, &mut writer.sink).await?;
                outbox.written(Vec::new());
            }
            Next::Final(final_bytes) => return writer.finish(final_bytes).await,
        }
    }
}
