//! A plain, unverified copy over the links: the yardstick that a join is held against.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::Links;

/// Large enough that system calls cost the copy nothing.
const BUFFER_BYTES: usize = 256 << 10;

/// A copy is timed from its first byte, which a busy machine may be slow to send.
const FIRST_BYTE_WAIT: Duration = Duration::from_secs(20);

/// What a copy achieved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlainCopy {
    /// The bytes that arrived.
    pub bytes: u64,
    /// The time from the first of them to the last.
    pub seconds: f64,
}

impl PlainCopy {
    /// Its rate.
    pub fn bytes_per_second(self) -> f64 {
        self.bytes as f64 / self.seconds
    }
}

impl Links {
    /// Plays `node` as the source of copies: it sends to whoever connects, for at most `length`
    /// each.
    pub fn offer_copies(&self, node: usize, length: Duration) -> io::Result<()> {
        let listener =
            self.runtime.block_on(TcpListener::bind(self.routes.addresses.listen(node)))?;
        self.runtime.spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                tokio::spawn(timeout(length, async move {
                    let bytes = vec![0; BUFFER_BYTES];
                    while stream.write_all(&bytes).await.is_ok() {}
                }));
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
