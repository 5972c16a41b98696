//! A bare RLPx connection, for attackers with many identities.
//!
//! The node's own network has one identity, backs off, and rations what it sends. An attacker does
//! none of that, so it shares only the handshake and the frames with the node.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use enr::EnrPublicKey;
use larkspur_chain::SecretKey;
use larkspur_net::rlpx::{self, DISCONNECT, HELLO, Hello, Initiator, Layout, Opener, Sealer};
use larkspur_net::{Contact, Enr, NodeId, node_id};
use larkspur_wire::{Gossip, Protocol, Raw};
use secp256k1::PublicKey;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::link::bind_source;

/// As long as a node itself waits for the other side of a handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// More than this waits in the attacker and not in its socket, so that little of its uplink is
/// spent on a connection that the victim has already closed.
const MAX_UNSENT_BYTES: u32 = 64 << 10;

/// What an attacker says of itself when it connects.
#[derive(Clone, Copy)]
pub(super) struct Introduction {
    pub(super) key: SecretKey,
    /// The id of the network, if it speaks lark/1. Otherwise it offers only snap/1.
    pub(super) lark: Option<u64>,
}

/// A connection whose handshake is done. One task may receive while others send.
pub(super) struct Connection {
    remote: NodeId,
    layout: Layout,
    reader: Mutex<(BufReader<OwnedReadHalf>, Opener)>,
    writer: Mutex<(OwnedWriteHalf, Sealer)>,
}

impl Connection {
    /// Dials `victim` from the address `source`.
    pub(super) async fn dial(
        us: Introduction,
        source: IpAddr,
        victim: Contact,
    ) -> io::Result<Self> {
        let handshake = async {
            let socket = TcpSocket::new_v4()?;
            bind_source(&socket, source)?;
            let mut stream = socket.connect(victim.addr).await?;
            let initiator = Initiator::new(&us.key, &victim.key);
            stream.write_all(initiator.auth()).await?;
            let ack = read_packet(&mut stream).await?;
            let (sealer, opener) = initiator.finish(&ack).map_err(io::Error::other)?;
            Self::exchange_hellos(us, stream, sealer, opener).await
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Answers a node that has dialled us.
    pub(super) async fn accept(us: Introduction, mut stream: TcpStream) -> io::Result<Self> {
        let handshake = async {
            let auth = read_packet(&mut stream).await?;
            let accepted = rlpx::accept(&us.key, &auth).map_err(io::Error::other)?;
            stream.write_all(&accepted.ack).await?;
            Self::exchange_hellos(us, stream, accepted.sealer, accepted.opener).await
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Exchanges Hellos and sends our Status. It does not wait to hear whether it has a place.
    async fn exchange_hellos(
        us: Introduction,
        stream: TcpStream,
        mut sealer: Sealer,
        mut opener: Opener,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        // Closing discards what is unsent, and leaves no socket in TIME_WAIT.
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        let (read, mut write) = stream.into_split();
        let mut read = BufReader::new(read);

        let protocols = [Protocol::Snap].into_iter().chain(us.lark.map(|_| Protocol::Lark));
        let ours = Hello::new(us.key.public_key(), &protocols.collect::<Vec<_>>());
        let mut bytes = Vec::new();
        sealer.seal(HELLO, &ours.encode(), &mut bytes);
        write.write_all(&bytes).await?;
        let theirs = read_frame(&mut read, &mut opener).await?;
        let theirs = Hello::decode(&theirs.payload).map_err(io::Error::other)?;
        let layout = Layout::agree(&ours, &theirs);
        sealer.switch(layout.framing());
        opener.switch(layout.framing());

        let (reader, writer) = (Mutex::new((read, opener)), Mutex::new((write, sealer)));
        let connection = Self { remote: node_id(&theirs.key), layout, reader, writer };
        let status = us.lark.map(|network| Gossip::Status { network }.encode());
        connection.send(status.as_slice()).await?;
        Ok(connection)
    }

    /// Who is at the other end.
    pub(super) fn remote(&self) -> NodeId {
        self.remote
    }

    /// Sends messages in one write, apart from those of a protocol that is not spoken.
    pub(super) async fn send(&self, messages: &[Raw]) -> io::Result<()> {
        let frames =
            messages.iter().filter_map(|raw| Some((self.layout.id(raw)?, &raw.payload[..])));
        self.send_frames(&frames.collect::<Vec<_>>()).await
    }

    /// Tells the other side that nothing more will be sent.
    pub(super) async fn finish(&self) -> io::Result<()> {
        self.writer.lock().await.0.shutdown().await
    }

    /// The next message of snap/1 or lark/1. It answers pings, and a Disconnect is an error.
    pub(super) async fn receive(&self) -> io::Result<Raw> {
        let (read, opener) = &mut *self.reader.lock().await;
        loop {
            let frame = read_frame(read, opener).await?;
            if frame.id == rlpx::PING {
                self.send_frames(&[(rlpx::PONG, &[alloy_rlp::EMPTY_LIST_CODE])]).await?;
            } else if let Some(raw) = self.layout.raw(frame).map_err(io::Error::other)? {
                return Ok(raw);
            }
        }
    }

    /// Sends messages by their ids on this connection.
    pub(super) async fn send_frames(&self, frames: &[(u8, &[u8])]) -> io::Result<()> {
        let (write, sealer) = &mut *self.writer.lock().await;
        let mut bytes = Vec::new();
        frames.iter().for_each(|(id, payload)| sealer.seal(*id, payload, &mut bytes));
        write.write_all(&bytes).await
    }
}

/// A whole packet of the handshake.
async fn read_packet(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let prefix = stream.read_u16().await?.to_be_bytes();
    let mut packet = prefix.to_vec();
    packet.resize(rlpx::packet_bytes(prefix).map_err(io::Error::other)?, 0);
    stream.read_exact(&mut packet[prefix.len()..]).await?;
    Ok(packet)
}

async fn read_frame(
    read: &mut BufReader<OwnedReadHalf>,
    opener: &mut Opener,
) -> io::Result<rlpx::Frame> {
    loop {
        let mut bytes = vec![0; opener.wants()];
        read.read_exact(&mut bytes).await?;
        match opener.feed(bytes).map_err(io::Error::other)? {
            Some(frame) if frame.id == DISCONNECT => {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            Some(frame) => return Ok(frame),
            None => {}
        }
    }
}

/// How to dial the node of a record.
pub(super) fn contact(record: &Enr) -> Option<Contact> {
    let key = PublicKey::from_slice(&record.public_key().encode()).ok()?;
    Some(Contact::new(key, record.tcp4_socket()?.into()))
}
