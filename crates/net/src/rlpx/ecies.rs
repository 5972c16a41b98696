//! Encryption to a public key, as the handshake uses it: `point || iv || ciphertext || tag`.

use aes::Aes128;
use alloy_primitives::B256;
use ctr::Ctr128BE;
use ctr::cipher::{KeyIvInit, StreamCipher};
use ring::digest::{SHA256, digest};
use ring::hmac;
use secp256k1::{PublicKey, SecretKey};

use super::breach::Breach;
use crate::identity::random_key;

const POINT_BYTES: usize = 65;
const IV_BYTES: usize = 16;
const TAG_BYTES: usize = 32;

/// The first byte of a point. The curve library also takes 6 and 7 there, and the tag does not cover it.
const UNCOMPRESSED: u8 = 4;

/// How much longer a message is once encrypted.
pub(super) const OVERHEAD_BYTES: usize = POINT_BYTES + IV_BYTES + TAG_BYTES;

/// Diffie-Hellman: the x coordinate of the shared point, unhashed.
pub(super) fn agree(ours: &SecretKey, theirs: &PublicKey) -> B256 {
    B256::from_slice(&secp256k1::ecdh::shared_secret_point(theirs, ours)[..32])
}

/// Encrypts `message` so that only `to` can read it. The tag also covers `context`.
pub(super) fn encrypt(to: &PublicKey, message: &[u8], context: &[u8]) -> Vec<u8> {
    let ephemeral = random_key();
    let iv = rand::random();
    let (mut cipher, mac_key) = derive(agree(&ephemeral, to), iv);
    let mut body = message.to_vec();
    cipher.apply_keystream(&mut body);
    let tag = hmac::sign(&mac_key, &[&iv, &body[..], context].concat());
    [&ephemeral.public_key().serialize_uncompressed()[..], &iv, &body, tag.as_ref()].concat()
}

/// Undoes [`encrypt`].
pub(super) fn decrypt(key: &SecretKey, sealed: &[u8], context: &[u8]) -> Result<Vec<u8>, Breach> {
    let (point, rest) = sealed.split_first_chunk::<POINT_BYTES>().ok_or(Breach::Malformed)?;
    if point[0] != UNCOMPRESSED {
        return Err(Breach::Malformed);
    }
    let (iv, rest) = rest.split_first_chunk::<IV_BYTES>().ok_or(Breach::Malformed)?;
    let (body, tag) = rest.split_last_chunk::<TAG_BYTES>().ok_or(Breach::Malformed)?;
    let (mut cipher, mac_key) = derive(agree(key, &PublicKey::from_slice(point)?), *iv);
    hmac::verify(&mac_key, &[iv, body, context].concat(), tag).map_err(|_| Breach::Forged)?;
    let mut message = body.to_vec();
    cipher.apply_keystream(&mut message);
    Ok(message)
}

/// The concatenation KDF of NIST SP 800-56A. Its first round gives all 32 bytes that are needed.
fn derive(shared: B256, iv: [u8; IV_BYTES]) -> (Ctr128BE<Aes128>, hmac::Key) {
    let material = digest(&SHA256, &[&1u32.to_be_bytes(), shared.as_slice()].concat());
    let (cipher_key, mac_seed) = material.as_ref().split_at(16);
    let cipher = Ctr128BE::new_from_slices(cipher_key, &iv).expect("both are 16 bytes");
    (cipher, hmac::Key::new(hmac::HMAC_SHA256, digest(&SHA256, mac_seed).as_ref()))
}
