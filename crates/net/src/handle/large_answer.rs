//! An answer that cannot be cut to fit, and of which only [a part](crate::limits::SendBuffer) may be in memory.
//!
//! When that part has been written, the network's owner makes the answer again. If it is not the same as before, none
//! of it is sent, and the connection ends.

use std::io;
use std::sync::Arc;

use larkspur_queue::Class;
use larkspur_wire::{Answer, Encoding, Outgoing};
use tokio::sync::oneshot;

use crate::limits::SendBuffer;
use crate::rlpx::{FrameInParts, Sealer, Unsealed};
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
        let mut stage = Stage::Unsealed(sealer.fork());
        loop {
            let (done, filled) = oneshot::channel();
            let refill =
                Refill { envelope: self.envelope, buffer: self.buffer.clone(), stage, done };
            match self.buffer.take_unsealed() {
                Some(message) => refill.fill_from(message),
                None => (self.ask_again)(refill),
            }
            let gone = |_| io::Error::other("the rest of a large answer is no longer held");
            let mut sealed = filled.await.map_err(gone)?;
            while let Some(slice) = self.buffer.take_slice() {
                sink.write(class, &sealed.frame.seal(slice)).await?;
            }
            if sealed.frame.is_sent() {
                *sealer = sealed.sealer_after;
                return Ok(());
            }
            stage = Stage::Sealed(sealed);
        }
    }
}

enum Stage {
    Unsealed(Sealer),
    Sealed(Box<Sealed>),
}

struct Sealed {
    frame: FrameInParts,
    sealer_after: Sealer,
}

/// A connection's need for the rest of a large answer. It sends nothing meanwhile, and ends if this is dropped.
pub struct Refill {
    envelope: Envelope,
    buffer: Arc<SendBuffer>,
    stage: Stage,
    done: oneshot::Sender<Box<Sealed>>,
}

impl Refill {
    /// Lets the connection go on, if `answer` is the same as before. It takes milliseconds, on the caller's thread.
    pub fn fill(self, answer: Answer) {
        let Envelope { message_id, request_id, encoding } = self.envelope;
        let Outgoing { buffer, start, .. } = answer.into_outgoing(request_id, encoding);
        self.fill_from(Unsealed::new(message_id, buffer, start));
    }

    fn fill_from(self, message: Unsealed) {
        let keep = |unsent: &[u8]| self.buffer.fill(unsent);
        let sealed = match self.stage {
            Stage::Unsealed(mut sealer) => {
                let frame = sealer.seal_in_parts(message, keep);
                Some(Box::new(Sealed { frame, sealer_after: sealer }))
            }
            Stage::Sealed(sealed) => {
                sealed.frame.with_unsent(message.payload(), keep).and(Some(sealed))
            }
        };
        if let Some(sealed) = sealed {
            self.done.send(sealed).ok();
        }
    }
}
