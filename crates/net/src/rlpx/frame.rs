//! Messages to frames and back. A frame is a head, which says how long it is, and a body.

use alloy_primitives::B256;
use alloy_rlp::{Decodable, Encodable};
use bytes::Bytes;
use larkspur_wire::MAX_MESSAGE_BYTES;
use twox_hash::XxHash3_64;

use super::breach::Breach;
use super::gcm::{self, Gcm};
use super::handshake::MAX_PACKET_BYTES;
use super::keccak_mac::{self, KeccakMac};
use super::message::{DISCONNECT, Frame, Framing, Unsealed};
use super::parts::{FrameInParts, carried};
use super::secrets::Secrets;
use super::snappy;

/// The most data that carries a message of `message_bytes`: its id, and what snappy can add to it.
const fn max_data_bytes(message_bytes: usize) -> usize {
    message_bytes + message_bytes / 6 + 64
}

/// More than any frame adds to a message that is not compressed.
const OVERHEAD_BYTES: usize = 96;

/// One direction of a connection, as both its ends see it.
#[derive(Clone)]
struct Direction {
    framing: Framing,
    keccak: KeccakMac,
    gcm: Gcm,
}

impl Direction {
    fn new(secrets: Secrets, nonce: B256, packet: &[u8]) -> Box<Self> {
        let keccak = KeccakMac::new(secrets, nonce, packet);
        Box::new(Self { framing: Framing::Plain, keccak, gcm: Gcm::new(secrets, nonce) })
    }

    fn head_bytes(&self) -> usize {
        if self.framing == Framing::Gcm { gcm::HEAD_BYTES } else { keccak_mac::HEAD_BYTES }
    }
}

/// Makes the frames that we send. They must be sent whole and in order.
pub struct Sealer(Box<Direction>);

impl Sealer {
    pub(super) fn new(secrets: Secrets, remote_nonce: B256, sent: &[u8]) -> Self {
        Self(Direction::new(secrets, remote_nonce, sent))
    }

    /// A sealer in the same state. Only one of the two may seal anything more.
    pub(crate) fn fork(&self) -> Self {
        Self(self.0.clone())
    }

    /// Changes the framing, after our Hello.
    pub fn switch(&mut self, framing: Framing) {
        self.0.framing = framing;
    }

    /// Appends the frame of a message to `out`.
    pub fn seal(&mut self, id: u8, payload: &[u8], out: &mut Vec<u8>) {
        let compress = self.0.framing == Framing::Snappy;
        out.reserve(payload.len() + OVERHEAD_BYTES);
        self.frame(out, |out| {
            id.encode(out);
            if compress { snappy::compress(payload, out) } else { out.extend_from_slice(payload) }
        });
    }

    /// A buffer that ends with the frame of a message, and where that starts. It is the message's own buffer if
    /// nobody else has that. A payload without room for the head is moved along in there, which costs a fraction
    /// of copying it to memory that is in no cache.
    pub fn seal_in_place(&mut self, message: Unsealed) -> (Vec<u8>, usize) {
        let mut out = Vec::new();
        if self.0.framing != Framing::Gcm || !message.buffer.is_unique() {
            self.seal(message.id, message.payload(), &mut out);
            return (out, 0);
        }
        out.resize(gcm::HEAD_BYTES, 0);
        message.id.encode(&mut out);
        let mut buffer = Vec::from(message.buffer);
        buffer.reserve_exact(out.len().saturating_sub(message.start) + gcm::TAG_BYTES);
        let start = message.start.saturating_sub(out.len());
        buffer.splice(start..message.start, out);
        self.0.gcm.seal(&mut buffer, start);
        (buffer, start)
    }

    /// Seals a message, and keeps only the ends of its frame. `keep` is called with the bytes that the
    /// [parts](FrameInParts::seal) are to be cut from.
    pub(crate) fn seal_in_parts(
        &mut self,
        message: Unsealed,
        keep: impl FnOnce(&[u8]),
    ) -> FrameInParts {
        let framing = self.0.framing;
        let mut key_stream = match framing {
            Framing::Gcm => self.0.gcm.next_key_stream(),
            Framing::Plain | Framing::Snappy => self.0.keccak.next_key_stream(),
        };
        let mut id = alloy_rlp::encode(message.id);
        key_stream(&mut id);
        let payload = carried(framing, message.payload());
        let digest = XxHash3_64::oneshot(&payload);
        let unsent_bytes = payload.len();
        keep(&payload);
        drop(payload);

        let (buffer, start) = self.seal_in_place(message);
        let (before, rest) = buffer[start..].split_at(self.0.head_bytes() + id.len());
        let after = rest[unsent_bytes..].to_vec();
        FrameInParts { framing, before: before.to_vec(), after, key_stream, digest, unsent_bytes }
    }

    /// Appends a frame with `data` as it is: a message's id, then its payload as it travels.
    pub fn seal_frame(&mut self, data: &[u8], out: &mut Vec<u8>) {
        self.frame(out, |out| out.extend_from_slice(data));
    }

    fn frame(&mut self, out: &mut Vec<u8>, append_data: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.resize(start + self.0.head_bytes(), 0);
        append_data(out);
        match self.0.framing {
            Framing::Gcm => self.0.gcm.seal(out, start),
            Framing::Plain | Framing::Snappy => self.0.keccak.seal(out, start),
        }
    }
}

/// Reads the frames that we receive. It says how many bytes it wants next, so that a body can be
/// read straight into the buffer in which it is decrypted and handed on.
pub struct Opener {
    direction: Box<Direction>,
    has_hello: bool,
    max_message_bytes: usize,
    /// The size of the data whose head has been read.
    awaited: Option<usize>,
}

impl Opener {
    pub(super) fn new(secrets: Secrets, our_nonce: B256, received: &[u8]) -> Self {
        let direction = Direction::new(secrets, our_nonce, received);
        Self { direction, has_hello: false, max_message_bytes: MAX_MESSAGE_BYTES, awaited: None }
    }

    /// Changes the framing, after their Hello, and lets messages of full size in.
    pub fn switch(&mut self, framing: Framing) {
        self.direction.framing = framing;
        self.has_hello = true;
    }

    /// Sets the size of the largest message, uncompressed, that is let in from now on.
    pub fn limit(&mut self, max_message_bytes: usize) {
        self.max_message_bytes = max_message_bytes.min(MAX_MESSAGE_BYTES);
    }

    /// How many bytes the next call of [`feed`](Self::feed) must bring.
    pub fn wants(&self) -> usize {
        match (self.awaited, self.direction.framing) {
            (None, _) => self.direction.head_bytes(),
            (Some(size), Framing::Gcm) => Gcm::body_bytes(size),
            (Some(size), Framing::Plain | Framing::Snappy) => KeccakMac::body_bytes(size),
        }
    }

    /// Takes the next bytes of the connection. Every second call yields a message.
    pub fn feed(&mut self, bytes: Vec<u8>) -> Result<Option<Frame>, Breach> {
        if bytes.len() != self.wants() {
            return Err(Breach::Malformed);
        }
        match self.awaited.take() {
            None => self.open_head(&bytes).map(|()| None),
            Some(size) => self.open_body(size, bytes).map(Some),
        }
    }

    /// Feeds itself from the front of `bytes`, until it has a message or too few are left.
    pub fn open(&mut self, bytes: &mut &[u8]) -> Result<Option<Frame>, Breach> {
        while let Some(next) = bytes.split_off(..self.wants()) {
            if let Some(frame) = self.feed(next.to_vec())? {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }

    fn open_head(&mut self, head: &[u8]) -> Result<(), Breach> {
        let size = match self.direction.framing {
            Framing::Gcm => Gcm::open_head(head)?,
            Framing::Plain | Framing::Snappy => self.direction.keccak.open_head(head)?,
        };
        let max =
            if self.has_hello { max_data_bytes(self.max_message_bytes) } else { MAX_PACKET_BYTES };
        if size > max {
            return Err(Breach::Oversized);
        }
        self.awaited = Some(size);
        Ok(())
    }

    fn open_body(&mut self, size: usize, mut body: Vec<u8>) -> Result<Frame, Breach> {
        let framing = self.direction.framing;
        let max_bytes = self.max_message_bytes;
        match framing {
            Framing::Gcm => self.direction.gcm.open_body(size, &mut body)?,
            Framing::Plain | Framing::Snappy => self.direction.keccak.open_body(&mut body)?,
        }
        let body = Bytes::from(body);
        let mut data = &body[..size];
        let id = u8::decode(&mut data)?;
        let carried = body.slice_ref(data);
        let payload = match framing {
            // A peer that turns us away may do so before it has begun to compress.
            Framing::Snappy if id == DISCONNECT => {
                snappy::decompress(&carried, max_bytes).unwrap_or(carried)
            }
            Framing::Snappy => snappy::decompress(&carried, max_bytes)?,
            Framing::Plain | Framing::Gcm => carried,
        };
        if payload.len() > max_bytes {
            return Err(Breach::Oversized);
        }
        Ok(Frame { id, payload })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::{Initiator, accept};
    use super::*;
    use crate::random_key;

    const FRAMINGS: [Framing; 3] = [Framing::Plain, Framing::Snappy, Framing::Gcm];

    /// Both ends of one direction, the same at every call.
    fn ends(framing: Framing) -> (Sealer, Opener) {
        let secrets = Secrets { aes: B256::repeat_byte(1), mac: B256::repeat_byte(2) };
        let mut sealer = Sealer::new(secrets, B256::ZERO, b"auth");
        let mut opener = Opener::new(secrets, B256::ZERO, b"auth");
        sealer.switch(framing);
        opener.switch(framing);
        (sealer, opener)
    }

    fn sealed(sealer: &mut Sealer, payload: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        sealer.seal(0x10, payload, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn messages_arrive_as_they_were_sent(messages: Vec<(u8, Vec<u8>)>) {
            for (mut sealer, mut opener) in FRAMINGS.map(ends) {
                let mut bytes = Vec::new();
                messages.iter().for_each(|(id, payload)| sealer.seal(*id, payload, &mut bytes));
                let rest = &mut &bytes[..];
                for (id, payload) in messages.clone() {
                    prop_assert_eq!(opener.open(rest), Ok(Some(Frame { id, payload: payload.into() })));
                }
                prop_assert!(rest.is_empty());
            }
        }

        #[test]
        fn a_frame_is_the_same_if_it_is_sealed_in_place(id: u8, payload: Vec<u8>) {
            for framing in FRAMINGS {
                let mut bytes = Vec::new();
                ends(framing).0.seal(id, &payload, &mut bytes);
                let frame = Frame { id, payload: payload.clone().into() };
                let after = |room| Unsealed::new(id, [&vec![0; room][..], &payload].concat(), room);
                for message in [frame.clone().into(), frame.into(), after(3), after(20)] {
                    let (buffer, start) = ends(framing).0.seal_in_place(message);
                    prop_assert_eq!(&buffer[start..], &bytes);
                }
            }
        }

        #[test]
        fn frames_are_the_same_if_they_are_sealed_in_parts(
            messages in prop::collection::vec((any::<u8>(), prop::collection::vec(any::<u8>(), 1..100)), 3),
            part_bytes in 1..40usize,
        ) {
            for framing in FRAMINGS {
                let [mut whole, mut in_parts] = [(); 2].map(|()| ends(framing).0);
                for (id, payload) in messages.clone() {
                    let (mut bytes, mut kept) = (Vec::new(), Vec::new());
                    whole.seal(id, &payload, &mut bytes);
                    let message = Unsealed::new(id, payload, 0);
                    let mut frame = in_parts.seal_in_parts(message, |it| kept = it.to_vec());
                    let parts = kept.chunks(part_bytes).flat_map(|it| frame.seal(it.to_vec()));
                    prop_assert_eq!(Vec::from_iter(parts), bytes);
                }
            }
        }

        #[test]
        fn a_frame_of_any_data_yields_a_message_or_a_breach(data: Vec<u8>) {
            for (mut sealer, mut opener) in FRAMINGS.map(ends) {
                let mut bytes = Vec::new();
                sealer.seal_frame(&data, &mut bytes);
                prop_assert_ne!(opener.open(&mut &bytes[..]), Ok(None));
            }
        }
    }

    #[test]
    fn a_frame_with_any_byte_altered_yields_no_message() {
        for framing in FRAMINGS {
            let bytes = sealed(&mut ends(framing).0, b"some payload");
            for at in 0..bytes.len() {
                let mut altered = bytes.clone();
                altered[at] ^= 1;
                assert!(!matches!(ends(framing).1.open(&mut &altered[..]), Ok(Some(_))));
            }
        }
    }

    #[test]
    fn a_replayed_frame_is_refused() {
        for (mut sealer, mut opener) in FRAMINGS.map(ends) {
            let bytes = sealed(&mut sealer, b"once");
            assert!(opener.open(&mut &bytes[..]).is_ok());
            assert_eq!(opener.open(&mut &bytes[..]), Err(Breach::Forged));
        }
    }

    #[test]
    fn a_frame_sent_back_to_its_sender_is_refused() {
        for framing in FRAMINGS {
            let key = random_key();
            let dialler = Initiator::new(&random_key(), &key.public_key());
            let mut listener = accept(&key, dialler.auth()).unwrap();
            listener.sealer.switch(framing);
            listener.opener.switch(framing);
            let bytes = sealed(&mut listener.sealer, b"mirror");
            assert_eq!(listener.opener.open(&mut &bytes[..]), Err(Breach::Forged));
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_head() {
        for (mut sealer, mut opener) in [Framing::Plain, Framing::Gcm].map(ends) {
            let bytes = sealed(&mut sealer, &vec![0; max_data_bytes(MAX_MESSAGE_BYTES)]);
            assert_eq!(opener.open(&mut &bytes[..64]), Err(Breach::Oversized));
        }
    }
}
