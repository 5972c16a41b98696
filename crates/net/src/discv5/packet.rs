//! A packet is `iv || header || sealed message`. The header is masked with the receiver's id, which
//! hides nothing from those who know that id, and proves nothing.

use aes::Aes128;
use ctr::Ctr128BE;
use ctr::cipher::{KeyIvInit, StreamCipher};
use enr::NodeId;

/// The smallest packet that every IPv6 link carries.
pub const MAX_PACKET_BYTES: usize = 1280;

/// The protocol's name and version.
const MAGIC: [u8; 8] = *b"discv5\x00\x01";

const IV_BYTES: usize = 16;

/// The magic, the kind, the nonce, and the size of the rest of the header.
const FIXED_BYTES: usize = 23;

/// Those of secp256k1, the only kind of key that the protocol has.
const SIGNATURE_BYTES: usize = 64;
const KEY_BYTES: usize = 33;

/// All of a packet but its message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// For the mask.
    pub iv: [u8; IV_BYTES],
    /// For the message. A challenge has that of the packet which it answers.
    pub nonce: [u8; 12],
    /// The rest.
    pub kind: Kind,
}

/// The three kinds of packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A message under the keys of a session.
    Message {
        /// Who claims to have sent it.
        sender: NodeId,
    },
    /// WHOAREYOU: the answer to a message that could not be opened.
    Challenge {
        /// What makes it one of a kind.
        salt: [u8; 16],
        /// That of the record which the challenger has of the other node, or zero.
        sequence: u64,
    },
    /// The answer to a challenge, with a message under the new keys.
    Handshake {
        /// Who claims to have sent it.
        sender: NodeId,
        /// Of the challenge, by the sender's key.
        signature: [u8; SIGNATURE_BYTES],
        /// The public key from which the session's keys come.
        ephemeral: [u8; KEY_BYTES],
        /// The sender's record, unchecked, or nothing.
        record: Vec<u8>,
    },
}

impl Header {
    /// With a fresh IV and nonce.
    pub fn new(kind: Kind) -> Self {
        Self { iv: rand::random(), nonce: rand::random(), kind }
    }

    /// Splits a packet that was sent to `receiver` into its header and its sealed message.
    pub fn decode<'a>(receiver: &NodeId, packet: &'a [u8]) -> Option<(Self, &'a [u8])> {
        if packet.len() > MAX_PACKET_BYTES {
            return None;
        }
        let mut rest = packet;
        let iv = take(&mut rest)?;
        let mut mask = mask(receiver, &iv);
        let mut fixed: [u8; FIXED_BYTES] = take(&mut rest)?;
        mask.apply_keystream(&mut fixed);

        let fixed = &mut &fixed[..];
        if take(fixed)? != MAGIC {
            return None;
        }
        let [flag] = take(fixed)?;
        let nonce = take(fixed)?;
        let (fields, sealed) = rest.split_at_checked(u16::from_be_bytes(take(fixed)?).into())?;
        let mut fields = fields.to_vec();
        mask.apply_keystream(&mut fields);
        Some((Self { iv, nonce, kind: Kind::decode(flag, &fields)? }, sealed))
    }

    /// The IV and the header without its mask, which is what tags and signatures cover. A header
    /// has only one encoding, so these are the bytes that it was decoded from.
    pub fn plain(&self) -> Vec<u8> {
        let (flag, fields) = self.kind.encode();
        let size = (fields.len() as u16).to_be_bytes();
        [&self.iv[..], &MAGIC, &[flag], &self.nonce, &size, &fields].concat()
    }

    /// The packet for `receiver` that has this header.
    pub fn packet(&self, receiver: &NodeId, sealed: &[u8]) -> Vec<u8> {
        let mut packet = self.plain();
        mask(receiver, &self.iv).apply_keystream(&mut packet[IV_BYTES..]);
        packet.extend_from_slice(sealed);
        packet
    }
}

impl Kind {
    fn encode(&self) -> (u8, Vec<u8>) {
        match self {
            Self::Message { sender } => (0, sender.raw().to_vec()),
            Self::Challenge { salt, sequence } => {
                (1, [&salt[..], &sequence.to_be_bytes()].concat())
            }
            Self::Handshake { sender, signature, ephemeral, record } => {
                let sizes = [SIGNATURE_BYTES as u8, KEY_BYTES as u8];
                (2, [&sender.raw()[..], &sizes, signature, ephemeral, record].concat())
            }
        }
    }

    fn decode(flag: u8, mut fields: &[u8]) -> Option<Self> {
        let fields = &mut fields;
        let kind = match flag {
            0 => Self::Message { sender: NodeId::new(&take(fields)?) },
            1 => {
                Self::Challenge { salt: take(fields)?, sequence: u64::from_be_bytes(take(fields)?) }
            }
            2 => {
                let sender = NodeId::new(&take(fields)?);
                if take(fields)?.map(usize::from) != [SIGNATURE_BYTES, KEY_BYTES] {
                    return None;
                }
                let signature = take(fields)?;
                let ephemeral = take(fields)?;
                let record = std::mem::take(fields).to_vec();
                Self::Handshake { sender, signature, ephemeral, record }
            }
            _ => return None,
        };
        fields.is_empty().then_some(kind)
    }
}

fn mask(receiver: &NodeId, iv: &[u8; IV_BYTES]) -> Ctr128BE<Aes128> {
    Ctr128BE::new_from_slices(&receiver.raw()[..16], iv).expect("both are 16 bytes")
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}
