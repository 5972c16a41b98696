//! The frames of lark/1: AES-128-GCM, with a key for each direction and a counter for a nonce.
//!
//! `size || data || tag`. The size is in the clear, and the tag covers it.

use alloy_primitives::{B256, keccak256};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::breach::Breach;
use super::secrets::Secrets;

/// The size, big-endian.
pub(super) const HEAD_BYTES: usize = 4;

pub(super) const TAG_BYTES: usize = 16;

/// One direction of a connection.
#[derive(Clone)]
pub(super) struct Gcm {
    key: LessSafeKey,
    frames: u64,
}

impl Gcm {
    /// `nonce` is the receiver's, from the handshake.
    pub(super) fn new(secrets: Secrets, nonce: B256) -> Self {
        let key = keccak256([b"lark/1", &secrets.aes[..], &nonce[..]].concat());
        let key = UnboundKey::new(&AES_128_GCM, &key[..16]).expect("the key is 16 bytes");
        Self { key: LessSafeKey::new(key), frames: 0 }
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
