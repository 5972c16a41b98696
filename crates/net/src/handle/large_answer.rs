//! An answer that cannot be cut to fit, and of which only [a part](crate::limits::SendBuffer) may be in memory.
//!
//! When that part has been written, the network's owner makes the answer again. It is sealed from the same state of
//! the cipher, and so gives the same frame. A frame that ends in another MAC is another answer's. None of it is
//! sent, since that would use the key stream twice, and the connection ends.

use std::io;
use std::sync::Arc;

use larkspur_queue::Class;
use larkspur_wire::{Answer, Encoding, Outgoing};
use tokio::sync::oneshot;

use crate::limits::SendBuffer;
use crate::rlpx::{Sealer, Unsealed};
use crate::uplink::Sink;

/// Asks the network's owner to make an answer again.
pub(crate) type AskAgain = Box<dyn Fn(Refill) + Send + Sync>;

/// What makes an answer a message of one connection.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub(super) message_id: u8,
    pub(super) request_id: u64,
    pub(super) encoding: Encoding,
}

/// What tells one frame from another.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Sealed {
    bytes: usize,
    mac: [u8; 16],
}

pub(crate) struct LargeAnswer {
    envelope: Envelope,
    payload_bytes: usize,
    buffer: Arc<SendBuffer>,
    ask_again: AskAgain,
}

impl LargeAnswer {
    pub(super) fn new(
        envelope: Envelope,
        message: Unsealed,
        buffer: SendBuffer,
        ask_again: AskAgain,
    ) -> Self {
        let payload_bytes = message.payload().len();
        buffer.keep_unsealed(message);
        Self { envelope, payload_bytes, buffer: Arc::new(buffer), ask_again }
    }

    pub(super) fn payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    /// Writes its frame. If this fails or is cancelled, nothing more may be written.
    pub(crate) async fn write(
        self,
        class: Class,
        sealer: &mut Sealer,
        sink: &mut Sink,
    ) -> io::Result<()> {
        let mut begun = None;
        let mut written = 0;
        loop {
            let (done, filled) = oneshot::channel();
            let refill = Refill {
                envelope: self.envelope,
                buffer: self.buffer.clone(),
                sealer: sealer.fork(),
                begun,
                written,
                done,
            };
            match self.buffer.take_unsealed() {
                Some(message) => refill.seal(message),
                None => (self.ask_again)(refill),
            }
            let gone = |_| io::Error::other("the rest of a large answer is no longer held");
            let (sealed, sealer_after) = filled.await.map_err(gone)?;
            begun = Some(sealed);
            while let Some(slice) = self.buffer.next_slice() {
                sink.write(class, &slice).await?;
                written += slice.len();
                self.buffer.on_written();
            }
            if written == sealed.bytes {
                *sealer = sealer_after;
                return Ok(());
            }
        }
    }
}

/// A connection's need for the rest of a large answer. It sends nothing meanwhile, and ends if this is dropped.
pub struct Refill {
    envelope: Envelope,
    buffer: Arc<SendBuffer>,
    /// As it was before the frame.
    sealer: Sealer,
    /// The frame, once some of it has been `written`.
    begun: Option<Sealed>,
    written: usize,
    done: oneshot::Sender<(Sealed, Sealer)>,
}

impl Refill {
    /// Lets the connection go on, if `answer` is the same as before. It takes milliseconds, on the caller's thread.
    pub fn fill(self, answer: Answer) {
        let Envelope { message_id, request_id, encoding } = self.envelope;
        let Outgoing { buffer, start, .. } = answer.into_outgoing(request_id, encoding);
        self.seal(Unsealed::new(message_id, buffer, start));
    }

    fn seal(mut self, message: Unsealed) {
        let (buffer, start) = self.sealer.seal_in_place(message);
        let frame = &buffer[start..];
        let mac = *frame.last_chunk().expect("every frame ends in a MAC");
        let sealed = Sealed { bytes: frame.len(), mac };
        if self.begun.is_none_or(|begun| begun == sealed) {
            self.buffer.fill(&frame[self.written..]);
            self.done.send((sealed, self.sealer)).ok();
        }
    }
}
