//! RLPx on a TCP socket: the handshake, then frames in and out.
//!
//! A large frame is read straight into the buffer that is decrypted in place and handed on, so its
//! bytes are copied once, by the kernel.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use secp256k1::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::End;
use super::intake::LARGE_BYTES;
use super::keepalive::Traffic;
use super::outbox::LastWords;
use crate::Contact;
use crate::hub::Hub;
use crate::listener::socket_for;
use crate::rlpx::{
    self, DISCONNECT, DisconnectReason, Frame, Initiator, Opener, PREFIX_BYTES, Sealer,
};

/// Small messages take one read through this buffer. Larger reads go past it.
const READ_BUFFER_BYTES: usize = 4096;

/// The kernel takes no more from us while it has this much that it has not sent. The rest waits in
/// the outbox, where urgent messages can overtake it.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 32 << 10;

/// Connects to `contact`, and shakes hands.
pub(super) async fn dial(hub: &Arc<Hub>, contact: Contact) -> Result<(Reader, Writer), End> {
    let (socket, source) = (socket_for(contact.addr)?, hub.config.listen.ip());
    if !source.is_unspecified() && source.is_ipv4() == contact.addr.is_ipv4() {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    let (mut source, mut sink) = split(hub, socket.connect(contact.addr).await?)?;
    let initiator = Initiator::new(&hub.config.key, &contact.key);
    sink.write(initiator.auth()).await?;
    let (sealer, opener) = initiator.finish(&source.packet().await?)?;
    Ok((Reader { source, opener }, Writer { sink, sealer }))
}

/// Shakes hands with a dialler, and says who it claims to be.
pub(super) async fn answer(
    hub: &Arc<Hub>,
    stream: TcpStream,
) -> Result<(PublicKey, Reader, Writer), End> {
    let (mut source, mut sink) = split(hub, stream)?;
    let rlpx::Accepted { remote, ack, sealer, opener } =
        rlpx::accept(&hub.config.key, &source.packet().await?)?;
    sink.write(&ack).await?;
    Ok((remote, Reader { source, opener }, Writer { sink, sealer }))
}

fn split(hub: &Arc<Hub>, stream: TcpStream) -> io::Result<(Source, Sink)> {
    stream.set_nodelay(true)?;
    // Only latency suffers on a kernel that lacks this option.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    let ((read, write), traffic) = (stream.into_split(), Arc::<Traffic>::default());
    let half = BufReader::with_capacity(READ_BUFFER_BYTES, read);
    let source = Source { half, hub: hub.clone(), traffic: traffic.clone() };
    Ok((source, Sink { half: write, hub: hub.clone(), traffic }))
}

/// The frames that arrive.
pub(super) struct Reader {
    source: Source,
    pub(super) opener: Opener,
}

impl Reader {
    /// The next message. A Disconnect is the end.
    pub(super) async fn frame(&mut self) -> Result<Frame, End> {
        loop {
            let bytes = self.source.read(self.opener.wants()).await?;
            match self.opener.feed(bytes)? {
                Some(Frame { id: DISCONNECT, payload }) => {
                    return Err(End::Left(DisconnectReason::decode(&payload)));
                }
                Some(frame) => return Ok(frame),
                None => {}
            }
        }
    }

    /// Reads until the other side closes. Closing with bytes unread would reset the connection,
    /// and our last words with it.
    pub(super) async fn drain(mut self) -> io::Result<u64> {
        tokio::io::copy_buf(&mut self.source.half, &mut tokio::io::sink()).await
    }

    pub(super) fn traffic(&self) -> Arc<Traffic> {
        self.source.traffic.clone()
    }
}

/// The frames that leave.
pub(super) struct Writer {
    sink: Sink,
    pub(super) sealer: Sealer,
}

impl Writer {
    /// Frees the frames before it waits, so that a peer that does not read holds only one copy.
    pub(super) async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        let mut bytes = Vec::new();
        frames.into_iter().for_each(|frame| self.sealer.seal(frame.id, &frame.payload, &mut bytes));
        self.sink.write(&bytes).await
    }

    /// Writes the last bytes. Dropping the half then tells the other side that no more will come.
    pub(super) async fn finish(mut self, last_words: LastWords) -> io::Result<()> {
        self.sink.write(&last_words(&mut self.sealer)).await
    }
}

/// Bytes in, counted and within the download cap.
struct Source {
    half: BufReader<OwnedReadHalf>,
    hub: Arc<Hub>,
    traffic: Arc<Traffic>,
}

impl Source {
    async fn read(&mut self, count: usize) -> Result<Vec<u8>, End> {
        if count < LARGE_BYTES {
            return Ok(self.fill(count, drop).await?);
        }
        let hub = self.hub.clone();
        let (arriving, given_up) = hub.intake.begin();
        tokio::select! {
            bytes = self.fill(count, |read| arriving.count(read)) => Ok(bytes?),
            _ = given_up => Err(End::CrowdedOut),
        }
    }

    async fn fill(&mut self, count: usize, on_read: impl Fn(usize)) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(count);
        while bytes.len() < count {
            let turn = (count - bytes.len()).min(self.hub.download.turn_bytes());
            let read = (&mut self.half).take(turn as u64).read_buf(&mut bytes).await?;
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            on_read(read);
            self.traffic.count_received(read);
            self.traffic.set_held(true);
            self.hub.download.pay(read).await;
            self.traffic.set_held(false);
        }
        Ok(bytes)
    }

    /// A whole packet of the handshake.
    async fn packet(&mut self) -> Result<Vec<u8>, End> {
        let mut packet = self.read(PREFIX_BYTES).await?;
        let rest = rlpx::packet_bytes([packet[0], packet[1]])? - PREFIX_BYTES;
        packet.extend(self.read(rest).await?);
        Ok(packet)
    }
}

/// Bytes out, counted and within the upload cap.
struct Sink {
    half: OwnedWriteHalf,
    hub: Arc<Hub>,
    traffic: Arc<Traffic>,
}

impl Sink {
    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for turn in bytes.chunks(self.hub.upload.turn_bytes()) {
            self.half.write_all(turn).await?;
            self.traffic.count_sent(turn.len());
            self.hub.upload.pay(turn.len()).await;
        }
        Ok(())
    }
}
