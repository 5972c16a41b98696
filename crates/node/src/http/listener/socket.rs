//! A client's socket, tied to its entry in the table.
//!
//! The entry lives as long as the socket, also after a WebSocket has taken the socket over from
//! the HTTP server. Removing the entry shuts the socket down, which ends whatever task uses it.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use larkspur_wire::Host;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use super::table::{ConnectionId, SharedText, State, Table};

pub(super) type SharedTable = Arc<Mutex<Table<ShutdownOnDrop>>>;

/// The table's hold on a socket.
pub(super) struct ShutdownOnDrop {
    stream: Arc<TcpStream>,
    _closed: oneshot::Sender<()>,
}

impl Drop for ShutdownOnDrop {
    fn drop(&mut self) {
        // It fails only if the client has gone already.
        SockRef::from(&*self.stream).shutdown(Shutdown::Both).ok();
    }
}

/// Reports what one connection is doing to the table.
#[derive(Clone)]
pub(super) struct Tracker {
    table: SharedTable,
    id: ConnectionId,
}

impl Tracker {
    pub(super) fn set(&self, state: State, buffered_bytes: usize) {
        self.table.lock().set(Instant::now(), self.id, state, buffered_bytes);
    }

    pub(super) fn set_unsent(&self, text: Option<SharedText>) {
        self.table.lock().set_unsent(self.id, text);
    }

    pub(super) fn grow(&self, bytes: usize) {
        self.table.lock().grow(self.id, bytes);
    }

    pub(super) fn discard(&self, bytes: usize) {
        self.table.lock().discard(self.id, bytes);
    }

    pub(super) fn end_message(&self, subscription_bytes: usize) {
        self.table.lock().end_message(self.id, subscription_bytes);
    }

    /// Moves on to the state `to`, in which nothing is buffered, if the state is `from`.
    fn advance(&self, from: State, to: State) {
        let mut table = self.table.lock();
        if table.state(self.id) == Some(from) {
            table.set(Instant::now(), self.id, to, 0);
        }
    }

    pub(super) fn check_open(&self) -> io::Result<()> {
        self.table.lock().state(self.id).map(drop).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

/// Every response begins with this.
const FIRST_BYTE: &[u8] = b"H";

/// How far the stream is, beside what the HTTP server has written.
#[derive(Clone, Copy, PartialEq)]
enum Output {
    BetweenResponses,
    InResponse,
    /// The [`FIRST_BYTE`] of the next response has been sent already.
    Ahead,
}

/// Tells a client that has hung up from one that has only shut its sending side, and waits for its answer.
pub(super) struct HangUp {
    stream: Arc<TcpStream>,
    output: Arc<Mutex<Output>>,
}

impl HangUp {
    /// Both end their input alike. But if the client has gone, its machine answers any byte with a reset.
    /// The whole request must have been read.
    pub(super) async fn wait(&self) {
        match self.stream.peek(&mut [0]).await {
            Ok(0) => self.send_first_byte(),
            Ok(_) => {}
            Err(_) => return,
        }
        self.stream.ready(Interest::ERROR).await.ok();
    }

    fn send_first_byte(&self) {
        let mut output = self.output.lock();
        if *output == Output::BetweenResponses && self.stream.try_write(FIRST_BYTE).is_ok() {
            *output = Output::Ahead;
        }
    }
}

/// What the HTTP server reads and writes.
pub(super) struct Socket {
    stream: Arc<TcpStream>,
    tracker: Tracker,
    output: Arc<Mutex<Output>>,
}

impl Socket {
    /// Adds `stream` to the table. The receiver wakes when the table closes the connection.
    pub(super) fn open(
        table: SharedTable,
        client: Host,
        stream: TcpStream,
    ) -> (Self, oneshot::Receiver<()>) {
        // Without it a call is only slower.
        stream.set_nodelay(true).ok();
        let stream = Arc::new(stream);
        let (sender, closed) = oneshot::channel();
        let hold = ShutdownOnDrop { stream: stream.clone(), _closed: sender };
        let id = table.lock().open(Instant::now(), client, hold);
        let output = Arc::new(Mutex::new(Output::BetweenResponses));
        (Self { stream, tracker: Tracker { table, id }, output }, closed)
    }

    pub(super) fn hang_up(&self) -> HangUp {
        HangUp { stream: self.stream.clone(), output: self.output.clone() }
    }

    pub(super) fn tracker(&self) -> Tracker {
        self.tracker.clone()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.tracker.table.lock().close(self.tracker.id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.stream.poll_read_ready(cx))?;
            // The kernel still hands out what had arrived before the shutdown.
            self.tracker.check_open()?;
            let room = buf.remaining();
            let mut read = 0;
            // A read that leaves room has emptied the socket. Saying so saves the call that would find that out.
            let outcome = self.stream.try_io(Interest::READABLE, || {
                read = self.stream.try_read_buf(buf)?;
                if (1..room).contains(&read) {
                    Err(io::ErrorKind::WouldBlock.into())
                } else {
                    Ok(())
                }
            });
            match outcome {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                Err(_) if read == 0 => continue,
                _ => {}
            }
            self.tracker.advance(State::Idle, State::Receiving);
            self.tracker.table.lock().receive(self.tracker.id, read);
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if std::mem::replace(&mut *self.output.lock(), Output::InResponse) == Output::Ahead {
            return Poll::Ready(Ok(FIRST_BYTE.len()));
        }
        loop {
            if self.stream.poll_write_ready(cx)?.is_pending() {
                // The kernel wakes us only when a third of its buffer is free, which takes a slow reader long.
                return match SockRef::from(&*self.stream).send_vectored(bufs) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
                    written => Poll::Ready(written),
                };
            }
            match self.stream.try_write_vectored(bufs) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    /// With this, hyper writes a response from its own memory and keeps no copy.
    fn is_write_vectored(&self) -> bool {
        true
    }

    /// hyper flushes once it has written all that it holds, and our responses are never streamed.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.tracker.advance(State::Sending, State::Idle);
        let mut output = self.output.lock();
        if *output == Output::InResponse {
            *output = Output::BetweenResponses;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.stream).shutdown(Shutdown::Write))
    }
}
