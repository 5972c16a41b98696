//! The frames of lark/1: AES-128-GCM, with a key for each direction and a counter for a nonce.
//!
//! `size || data || tag`. The size is in the clear, and the tag covers it.

use aes::Aes128;
use alloy_primitives::{B128, B256, keccak256};
use ctr::Ctr32BE;
use ctr::cipher::{KeyIvInit, StreamCipher};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::breach::Breach;
use super::parts::KeyStream;
use super::secrets::Secrets;

/// The size, big-endian.
pub(super) const HEAD_BYTES: usize = 4;

pub(super) const TAG_BYTES: usize = 16;

/// GCM numbers its blocks of key stream from one, and the first is for the tag.
const FIRST_DATA_BLOCK: u32 = 2;

/// One direction of a connection.
#[derive(Clone)]
pub(super) struct Gcm {
    key: LessSafeKey,
    key_bytes: B128,
    frames: u64,
}

impl Gcm {
    /// `nonce` is the receiver's, from the handshake.
    pub(super) fn new(secrets: Secrets, nonce: B256) -> Self {
        let key = keccak256([b"lark/1", &secrets.aes[..], &nonce[..]].concat());
        let key_bytes = B128::from_slice(&key[..16]);
        let key = UnboundKey::new(&AES_128_GCM, &key_bytes[..]).expect("the key is 16 bytes");
        Self { key: LessSafeKey::new(key), key_bytes, frames: 0 }
    }

    /// Turns `out[start..]`, which is room for the head and then the data, into a frame.
    pub(super) fn seal(&mut self, out: &mut Vec<u8>, start: usize) {
        let (head, data) = out[start..].split_at_mut(HEAD_BYTES);
        let size = (data.len() as u32).to_be_bytes();
        head.copy_from_slice(&size);
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(size), data);
        out.extend_from_slice(tag.expect("a frame is far below GCM's limit").as_ref());
    }

    /// What the next frame's data is encrypted with.
    pub(super) fn next_key_stream(&self) -> KeyStream {
        let mut counter = [0; 16];
        counter[..NONCE_LEN].copy_from_slice(self.clone().next_nonce().as_ref());
        counter[NONCE_LEN..].copy_from_slice(&FIRST_DATA_BLOCK.to_be_bytes());
        let mut stream = Ctr32BE::<Aes128>::new(&self.key_bytes.0.into(), &counter.into());
        Box::new(move |bytes| stream.apply_keystream(bytes))
    }

    /// The size of the data that follows `head`.
    pub(super) fn open_head(head: &[u8]) -> Result<usize, Breach> {
        Ok(u32::from_be_bytes(head.try_into().map_err(|_| Breach::Malformed)?) as usize)
    }

    /// How many bytes carry `size` bytes of data.
    pub(super) fn body_bytes(size: usize) -> usize {
        size + TAG_BYTES
    }

    /// Checks and decrypts, in place, the body of a frame with `size` bytes of data.
    pub(super) fn open_body(&mut self, size: usize, body: &mut [u8]) -> Result<(), Breach> {
        let nonce = self.next_nonce();
        let size = (size as u32).to_be_bytes();
        self.key.open_in_place(nonce, Aad::from(size), body).map(drop).map_err(|_| Breach::Forged)
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[4..].copy_from_slice(&self.frames.to_be_bytes());
        self.frames += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}
