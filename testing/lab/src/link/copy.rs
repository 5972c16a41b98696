//! A plain, unverified copy over the links: the yardstick that a join is held against.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, timeout, timeout_at};

use super::Links;
use super::streams::{bind_source, listen, next_caller};

/// Large enough that system calls cost the copy nothing.
const BUFFER_BYTES: usize = 256 << 10;

/// A copy is timed from its first byte, which a busy machine may be slow to send.
const FIRST_BYTE_WAIT: Duration = Duration::from_secs(20);

/// What a copy achieved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlainCopy {
    /// The bytes that arrived.
    pub bytes: u64,
    /// The time that they took.
    pub seconds: f64,
}

impl PlainCopy {
    /// Its rate.
    pub fn bytes_per_second(self) -> f64 {
        self.bytes as f64 / self.seconds
    }
}

/// How much is copied.
#[derive(Clone, Copy, Debug)]
pub enum Extent {
    /// So many bytes.
    Bytes(u64),
    /// As much as arrives in this time.
    Time(Duration),
}

async fn send_for_ever(mut stream: TcpStream) {
    let bytes = vec![0; BUFFER_BYTES];
    while stream.write_all(&bytes).await.is_ok() {}
}

/// Counts the bytes of every stream that comes to `listener`.
async fn receive_all(listener: TcpListener, received: Arc<AtomicU64>) {
    let mut streams = JoinSet::new();
    loop {
        let ((mut stream, _), received) = (next_caller(&listener).await, received.clone());
        streams.spawn(async move {
            let mut buffer = vec![0; BUFFER_BYTES];
            while let Ok(len @ 1..) = stream.read(&mut buffer).await {
                received.fetch_add(len as u64, Relaxed);
            }
        });
    }
}

impl Links {
    /// Plays `node` as the source of copies: it sends to whoever connects, for at most `length`
    /// each.
    pub fn offer_copies(&self, node: usize, length: Duration) -> io::Result<()> {
        let listener =
            self.runtime.block_on(TcpListener::bind(self.routes.addresses.listen(node)))?;
        self.runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(timeout(length, send_for_ever(stream)));
            }
        });
        Ok(())
    }

    /// Plays `node` as it copies from all `sources` at once for `length`, and waits for the result.
    pub fn copy(&self, sources: &[usize], node: usize, length: Duration) -> io::Result<PlainCopy> {
        let copies: Vec<_> =
            sources.iter().map(|source| self.start_copy(*source, node, length)).collect();
        let (mut bytes, mut bytes_per_second) = (0, 0.0);
        for copy in copies {
            let copy = self.runtime.block_on(copy)??;
            bytes += copy.bytes;
            bytes_per_second += copy.bytes_per_second();
        }
        Ok(PlainCopy { bytes, seconds: bytes as f64 / bytes_per_second })
    }

    /// Plays all `sources` as they send to `sink`, a stream each, until the `extent` is reached. They dial, so
    /// their own ports stay free. `go_on` waits for a moment, and says whether the copy is still wanted.
    pub fn copy_from_each(
        &self,
        sources: &[usize],
        sink: usize,
        extent: Extent,
        go_on: impl Fn() -> bool,
    ) -> io::Result<PlainCopy> {
        let (addresses, _inside) = (&self.routes.addresses, self.runtime.enter());
        let listener = listen(TcpSocket::new_v4()?, addresses.listen(sink))?;
        let (received, began) = (Arc::new(AtomicU64::new(0)), Instant::now());
        // Dropping these ends the streams.
        let mut tasks = JoinSet::new();
        tasks.spawn(receive_all(listener, received.clone()));
        for source in sources {
            let (socket, door) = (TcpSocket::new_v4()?, addresses.door(sink));
            bind_source(&socket, addresses.private_ip(*source))?;
            // What is unsent at the end must not go on taking the link from the run.
            SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
            tasks.spawn(async move {
                if let Ok(stream) = socket.connect(door).await {
                    send_for_ever(stream).await;
                }
            });
        }
        while go_on() {
            let (bytes, time) = (received.load(Relaxed), began.elapsed());
            let is_over = match extent {
                Extent::Bytes(all) => bytes >= all,
                Extent::Time(length) => bytes > 0 && time >= length,
            };
            if is_over {
                return Ok(PlainCopy { bytes, seconds: time.as_secs_f64() });
            }
            if bytes == 0 && time > FIRST_BYTE_WAIT {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    }

    pub(super) fn start_copy(
        &self,
        source: usize,
        node: usize,
        length: Duration,
    ) -> JoinHandle<io::Result<PlainCopy>> {
        let addresses = self.routes.addresses.clone();
        self.runtime.spawn(async move {
            let began = Instant::now();
            let socket = TcpSocket::new_v4()?;
            socket.bind(SocketAddr::new(addresses.listen(node).ip(), 0))?;
            let mut stream = socket.connect(addresses.door(source)).await?;
            let mut buffer = vec![0; BUFFER_BYTES];
            timeout(FIRST_BYTE_WAIT, stream.read(&mut buffer)).await??;
            let (first, mut last, mut bytes) = (Instant::now(), Instant::now(), 0);
            // Copies that begin together end together, unless one would then be too short to time.
            let end = (began + length).max(first + length / 4);
            while last < end
                && let Ok(Ok(len @ 1..)) = timeout_at(end, stream.read(&mut buffer)).await
            {
                (last, bytes) = (Instant::now(), bytes + len as u64);
            }
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            Ok(PlainCopy { bytes, seconds: (last - first).as_secs_f64() })
        })
    }
}
