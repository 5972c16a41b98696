//! RLPx on a TCP socket: the handshake, then frames in and out.
//!
//! A large frame is read straight into the buffer that is decrypted in place and handed on, so its
//! bytes are copied once, by the kernel. That buffer is charged to the peer before it is allocated. For a
//! frame that we did not ask for it grows as the bytes come, so that a head alone takes little memory.
//! Of a large reply only the start is read, until memory has been reserved for all of it.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use larkspur_queue::Class;
use larkspur_wire::{Host, MAX_MESSAGE_BYTES};
use secp256k1::PublicKey;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::timeout;

use super::end::ConnectionError;
use super::low_water::{self, LowWater};
use crate::bind;
use crate::handle::{FinalBytes, Traffic};
use crate::hub::Hub;
use crate::identity::Contact;
use crate::limits::{Charge, Meter, PeerBudget, Reservation};
use crate::peer_manager::PeerManager;
use crate::rlpx::{
    self, DISCONNECT, DisconnectReason, Frame, Initiator, Opener, PREFIX_BYTES, Sealer, Unsealed,
};
use crate::uplink::Sink;

/// How much is read and thrown away after we have closed a connection: the few messages that an
/// honest peer had under way. Reading on would let a flood use our downlink.
const MAX_DRAINED_BYTES: u64 = 64 << 10;

/// Small messages take one read through this buffer. Larger reads go past it.
const READ_BUFFER_BYTES: usize = 4096;

/// The first buffer for a frame that we did not ask for. It doubles whenever it is full.
const FIRST_BUFFER_BYTES: usize = 16 << 10;

/// So much is read of a large reply that must wait, to see how fast its peer is. TCP needs a few round trips to show that.
const TRIAL_BYTES: usize = 128 << 10;

/// Connects to `contact`, and does the RLPx handshake.
pub(super) async fn dial(
    hub: &Arc<Hub>,
    budget: &Arc<PeerBudget>,
    contact: Contact,
    traffic: Arc<Traffic>,
) -> Result<(Reader, Writer), ConnectionError> {
    let stream = bind::connect(hub.config.listen, contact.addr).await?;
    let (mut source, mut sink) = split(hub, budget.host(), stream, traffic)?;
    let initiator = Initiator::new(&hub.config.key, &contact.key);
    sink.write(Class::Control, initiator.auth()).await?;
    let (sealer, opener) = initiator.finish(&source.packet().await?)?;
    Ok((Reader::new(source, opener, budget), Writer { sink, sealer }))
}

/// Does the RLPx handshake with a dialler, and returns the key that it claims.
pub(super) async fn accept(
    hub: &Arc<Hub>,
    budget: &Arc<PeerBudget>,
    stream: TcpStream,
    traffic: Arc<Traffic>,
) -> Result<(PublicKey, Reader, Writer), ConnectionError> {
    let (mut source, mut sink) = split(hub, budget.host(), stream, traffic)?;
    let auth = source.packet().await?;
    budget.pay_for_handshake().await;
    let rlpx::Accepted { remote, ack, sealer, opener } = rlpx::accept(&hub.config.key, &auth)?;
    sink.write(Class::Control, &ack).await?;
    Ok((remote, Reader::new(source, opener, budget), Writer { sink, sealer }))
}

fn split(
    hub: &Arc<Hub>,
    host: Host,
    stream: TcpStream,
    traffic: Arc<Traffic>,
) -> io::Result<(Source, Sink)> {
    stream.set_nodelay(true)?;
    let (read, write) = stream.into_split();
    let half = BufReader::with_capacity(READ_BUFFER_BYTES, read);
    let source = Source {
        half,
        low_water: LowWater::new(),
        hub: hub.clone(),
        meter: hub.download.meter(host),
        traffic: traffic.clone(),
    };
    Ok((source, Sink::new(hub.uplink.clone(), write, host, traffic)))
}

/// The frames that arrive.
pub(super) struct Reader {
    source: Source,
    budget: Arc<PeerBudget>,
    pub(super) opener: Opener,
    /// Whether a frame that is no reply may be as large as the protocol allows.
    pub(super) takes_any_size: bool,
    /// The largest that has arrived whole.
    pub(super) largest_frame_bytes: usize,
}

impl Reader {
    fn new(source: Source, opener: Opener, budget: &Arc<PeerBudget>) -> Self {
        Self {
            source,
            opener,
            budget: budget.clone(),
            takes_any_size: false,
            largest_frame_bytes: 0,
        }
    }

    /// The next message, the charge for its memory, and its reservation if it is large. A Disconnect ends the connection.
    pub(super) async fn frame(
        &mut self,
    ) -> Result<(Frame, Charge, Option<Reservation>), ConnectionError> {
        let budget = self.budget();
        let traffic = self.traffic();
        traffic.pause_for(budget.pace()).await;
        let head = self.source.read(self.opener.wants()).await?;
        self.opener.limit(match self.takes_any_size {
            true => MAX_MESSAGE_BYTES,
            false => budget.max_reply_bytes().max(self.source.hub.max_unrequested_bytes()),
        });
        self.opener.feed(head)?;

        let mut body = Vec::new();
        let body_bytes = self.opener.wants();
        let mut memory = budget.charge_memory(0);
        let reservation = self.reserve(&mut body, &mut memory).await?;
        while body.len() < body_bytes {
            let room = (2 * body.len()).max(FIRST_BUFFER_BYTES).max(budget.max_reply_bytes());
            let room = room.min(body_bytes);
            memory.grow_to(room);
            traffic.pause_for(budget.memory_within_limit()).await;
            self.source.fill(&mut body, room).await?;
        }
        traffic.on_frame_ended();
        self.largest_frame_bytes = self.largest_frame_bytes.max(body_bytes);
        // Decompressing allocates before it is charged. Waiting again means that the limit is passed
        // by at most one message for each thread, however many bodies end at once.
        traffic.pause_for(budget.memory_within_limit()).await;
        let frame = self.opener.feed(body)?.expect("a head and a body make a frame");
        memory.grow_to(frame.payload.len());
        match frame.id {
            DISCONNECT => Err(ConnectionError::Left(DisconnectReason::decode(&frame.payload))),
            _ => Ok((frame, memory, reservation)),
        }
    }

    /// Waits for the turn of the frame whose head has been read, if it may be a large reply. Its start may be in `body` by then.
    async fn reserve(
        &mut self,
        body: &mut Vec<u8>,
        memory: &mut Charge,
    ) -> io::Result<Option<Reservation>> {
        let Some(service) = self.budget.large_reply() else { return Ok(None) };
        let unreserved_bytes = self.source.hub.max_answer_bytes();
        if self.opener.wants() <= unreserved_bytes {
            return Ok(None);
        }
        let reservation = self.budget.reserve(service, self.opener.wants());
        if !reservation.is_granted() {
            // All who wait take at most a quarter of the memory of answers that are cut to fit.
            let trial_bytes = TRIAL_BYTES.min(unreserved_bytes / 4);
            memory.grow_to(trial_bytes);
            let began = Instant::now();
            // Once it has its memory it must be judged, even if its start never comes.
            tokio::select! {
                () = reservation.granted() => {}
                filled = self.source.fill(body, trial_bytes) => filled?,
            }
            reservation.on_started(body.len(), began.elapsed());
            self.source.traffic.pause_for(reservation.granted()).await;
        }
        self.budget.on_reply_begun(&reservation);
        Ok(Some(reservation))
    }

    /// Reads until the other side closes. Closing with bytes unread would reset the connection, and
    /// the peer could lose our Disconnect.
    pub(super) async fn drain(self) -> io::Result<u64> {
        let mut rest = self.source.half.take(MAX_DRAINED_BYTES);
        tokio::io::copy_buf(&mut rest, &mut tokio::io::sink()).await
    }

    /// How much has arrived of a frame that is not complete.
    pub(super) fn unfinished_bytes(&self) -> usize {
        self.source.traffic.unfinished_bytes()
    }

    pub(super) fn budget(&self) -> Arc<PeerBudget> {
        self.budget.clone()
    }

    pub(super) fn traffic(&self) -> Arc<Traffic> {
        self.source.traffic.clone()
    }
}

/// The frames that leave.
pub(super) struct Writer {
    pub(super) sink: Sink,
    pub(super) sealer: Sealer,
}

impl Writer {
    /// Frees the frames before it waits, so that a peer that does not read holds only one copy.
    pub(super) async fn send(
        &mut self,
        class: Class,
        frames: Vec<impl Into<Unsealed>>,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        let mut start = 0;
        for message in frames.into_iter().map(Into::into) {
            if bytes.is_empty() {
                (bytes, start) = self.sealer.seal_in_place(message);
            } else {
                self.sealer.seal(message.id, message.payload(), &mut bytes);
            }
        }
        self.sink.write(class, &bytes[start..]).await
    }

    /// Writes the last bytes. Dropping the half then tells the other side that no more will come.
    pub(super) async fn finish(mut self, final_bytes: FinalBytes) -> io::Result<()> {
        self.sink.write(Class::Control, &final_bytes(&mut self.sealer)).await
    }
}

/// Bytes in, counted and within the download cap.
struct Source {
    half: BufReader<OwnedReadHalf>,
    low_water: LowWater,
    hub: Arc<Hub>,
    meter: Meter,
    traffic: Arc<Traffic>,
}

impl Source {
    async fn read(&mut self, count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.fill(&mut bytes, count).await?;
        Ok(bytes)
    }

    /// Reads until there are `count` of `bytes`.
    async fn fill(&mut self, bytes: &mut Vec<u8>, count: usize) -> io::Result<()> {
        bytes.reserve_exact(count - bytes.len());
        while bytes.len() < count {
            let turn = (count - bytes.len()).min(self.meter.turn_bytes());
            let read = self.read_some(bytes, turn).await?;
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let has_synced = || self.hub.inspect(PeerManager::has_synced);
            self.low_water.on_read(read, Instant::now(), has_synced);
            self.traffic.count_received(read);
            self.traffic.pause_for(self.meter.pay(read)).await;
        }
        Ok(())
    }

    /// Appends up to `count` to `bytes`, and nothing at the end of the stream.
    async fn read_some(&mut self, bytes: &mut Vec<u8>, count: usize) -> io::Result<usize> {
        if self.half.buffer().is_empty()
            && self.low_water.expect(self.half.get_ref().as_ref(), count)
        {
            let mut part = (&mut self.half).take(count as u64);
            if let Ok(read) = timeout(low_water::MAX_WAIT, part.read_buf(bytes)).await {
                return read;
            }
            self.low_water.expect(self.half.get_ref().as_ref(), 1);
        }
        (&mut self.half).take(count as u64).read_buf(bytes).await
    }

    /// A whole packet of the handshake.
    async fn packet(&mut self) -> Result<Vec<u8>, ConnectionError> {
        let mut packet = self.read(PREFIX_BYTES).await?;
        let rest = rlpx::packet_bytes([packet[0], packet[1]])? - PREFIX_BYTES;
        packet.extend(self.read(rest).await?);
        Ok(packet)
    }
}
