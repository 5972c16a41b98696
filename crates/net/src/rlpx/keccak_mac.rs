//! The frames of the RLPx specification: AES-256 in counter mode under a running keccak MAC.
//!
//! `header || mac || data, padded to a block || mac`

use aes::Aes256;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use alloy_primitives::{B128, B256};
use ctr::Ctr64BE;
use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use sha3::{Digest, Keccak256};

use super::breach::Breach;
use super::parts::KeyStream;
use super::secrets::Secrets;

/// The size of an AES block, of a frame's header and of a MAC.
const BLOCK: usize = 16;

/// The header and its MAC.
pub(super) const HEAD_BYTES: usize = 2 * BLOCK;

/// Two header fields that no client uses, as the RLP list `[0, 0]`.
const UNUSED_FIELDS: [u8; 3] = [0xc2, 0x80, 0x80];

/// One direction of a connection.
pub(super) struct KeccakMac {
    /// The counter starts at zero, so its upper half never moves and 64 bits are enough.
    stream: Ctr64BE<Aes256>,
    stream_key: B256,
    sponge: Keccak256,
    whitener: Aes256,
}

fn key_stream(key: B256) -> Ctr64BE<Aes256> {
    Ctr64BE::new(&key.0.into(), &[0; BLOCK].into())
}

impl Clone for KeccakMac {
    fn clone(&self) -> Self {
        let mut stream = key_stream(self.stream_key);
        stream.seek(self.stream.current_pos::<u64>());
        Self {
            stream,
            stream_key: self.stream_key,
            sponge: self.sponge.clone(),
            whitener: self.whitener.clone(),
        }
    }
}

impl KeccakMac {
    /// `nonce` is the receiver's, and `packet` is what the sender sent in the handshake.
    pub(super) fn new(secrets: Secrets, nonce: B256, packet: &[u8]) -> Self {
        Self {
            stream: key_stream(secrets.aes),
            stream_key: secrets.aes,
            sponge: Keccak256::new().chain_update(secrets.mac ^ nonce).chain_update(packet),
            whitener: Aes256::new(&secrets.mac.0.into()),
        }
    }

    /// Turns `out[start..]`, which is room for the head and then the data, into a frame.
    pub(super) fn seal(&mut self, out: &mut Vec<u8>, start: usize) {
        let size = out.len() - start - HEAD_BYTES;
        let mut header = B128::ZERO;
        header[..3].copy_from_slice(&(size as u32).to_be_bytes()[1..]);
        header[3..6].copy_from_slice(&UNUSED_FIELDS);
        self.stream.apply_keystream(header.as_mut_slice());
        let head: B256 = header.concat_const(self.mix(header));
        out[start..][..HEAD_BYTES].copy_from_slice(head.as_slice());

        out.resize(start + HEAD_BYTES + size.next_multiple_of(BLOCK), 0);
        let data = &mut out[start + HEAD_BYTES..];
        self.stream.apply_keystream(data);
        let mac = self.data_mac(data);
        out.extend(mac);
    }

    /// What the next frame's data is encrypted with. It follows the header's.
    pub(super) fn next_key_stream(&self) -> KeyStream {
        let mut stream = self.clone().stream;
        stream.apply_keystream(&mut [0; BLOCK]);
        Box::new(move |bytes| stream.apply_keystream(bytes))
    }

    /// The size of the data that follows `head`.
    pub(super) fn open_head(&mut self, head: &[u8]) -> Result<usize, Breach> {
        let head = B256::try_from(head).map_err(|_| Breach::Malformed)?;
        let mut header = B128::from_slice(&head[..BLOCK]);
        verify(self.mix(header), &head[BLOCK..])?;
        self.stream.apply_keystream(header.as_mut_slice());
        Ok(u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize)
    }

    /// How many bytes carry `size` bytes of data.
    pub(super) fn body_bytes(size: usize) -> usize {
        size.next_multiple_of(BLOCK) + BLOCK
    }

    /// Checks and decrypts, in place, a body of the right length.
    pub(super) fn open_body(&mut self, body: &mut [u8]) -> Result<(), Breach> {
        let (data, mac) = body.split_last_chunk_mut::<BLOCK>().ok_or(Breach::Malformed)?;
        verify(self.data_mac(data), mac)?;
        self.stream.apply_keystream(data);
        Ok(())
    }

    pub(super) fn digest(&self) -> B128 {
        B128::from_slice(&self.sponge.clone().finalize()[..BLOCK])
    }

    fn data_mac(&mut self, ciphertext: &[u8]) -> B128 {
        self.sponge.update(ciphertext);
        self.mix(self.digest())
    }

    fn mix(&mut self, seed: B128) -> B128 {
        let mut block = self.digest().0.into();
        self.whitener.encrypt_block(&mut block);
        self.sponge.update(B128::new(block.into()) ^ seed);
        self.digest()
    }
}

/// A wrong MAC ends the connection, so the time that this takes teaches a forger nothing of use.
fn verify(ours: B128, theirs: &[u8]) -> Result<(), Breach> {
    if ours.as_slice() == theirs { Ok(()) } else { Err(Breach::Forged) }
}
