//! The cryptography of a session.
//!
//! The node that was challenged makes a throwaway key, and both sides get the session's keys from
//! that and the challenger's own. So only the challenger can read what follows. The other proves who
//! it is by signing the challenge.

use enr::NodeId;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use ring::hkdf::{HKDF_SHA256, Salt};
use secp256k1::ecdsa::{self, Signature};
use secp256k1::{PublicKey, SecretKey};

use super::packet::{Header, Kind};
use crate::identity::node_id;

/// One side's keys for a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keys {
    pub(super) seal: [u8; 16],
    pub(super) open: [u8; 16],
}

impl Keys {
    /// The packet for `receiver` with this header and message.
    pub fn packet(&self, receiver: &NodeId, header: &Header, message: &[u8]) -> Vec<u8> {
        let nonce = Nonce::assume_unique_for_key(header.nonce);
        let mut sealed = message.to_vec();
        cipher(self.seal)
            .seal_in_place_append_tag(nonce, Aad::from(header.plain()), &mut sealed)
            .expect("a packet is far below GCM's limit");
        header.packet(receiver, &sealed)
    }

    /// The message of a packet, if the other side has sealed it with this very header.
    pub fn open(&self, header: &Header, sealed: &[u8]) -> Option<Vec<u8>> {
        let nonce = Nonce::assume_unique_for_key(header.nonce);
        let mut sealed = sealed.to_vec();
        let opened = cipher(self.open).open_in_place(nonce, Aad::from(header.plain()), &mut sealed);
        Some(opened.ok()?.to_vec())
    }

    /// The keys of the node that has `key` and sent `challenge`, for a handshake from `sender`.
    pub(super) fn of_challenger(
        challenge: &Header,
        (local, key): (&NodeId, &SecretKey),
        (sender, ephemeral): (&NodeId, &PublicKey),
    ) -> Self {
        let theirs = derive(challenge, key, ephemeral, [sender, local]);
        Self { seal: theirs.open, open: theirs.seal }
    }
}

/// Answers the `challenge` of the node with the key `challenger`, as node `sender`, which has `key`
/// if it is honest. `ephemeral` must be a fresh key.
pub fn handshake(
    challenge: &Header,
    challenger: &PublicKey,
    (sender, key): (NodeId, &SecretKey),
    ephemeral: &SecretKey,
    record: Vec<u8>,
) -> (Keys, Kind) {
    let receiver = id_of(challenger);
    let keys = derive(challenge, ephemeral, challenger, [&sender, &receiver]);
    let ephemeral = ephemeral.public_key().serialize();
    let signature = ecdsa::sign(proof(challenge, &ephemeral, &receiver), key).serialize_compact();
    (keys, Kind::Handshake { sender, signature, ephemeral, record })
}

/// Whether the owner of `key` has signed this handshake with `challenger`.
pub(super) fn is_signed(
    challenge: &Header,
    challenger: &NodeId,
    ephemeral: &[u8],
    signature: &[u8],
    key: &PublicKey,
) -> bool {
    let signed = proof(challenge, ephemeral, challenger);
    Signature::from_compact(signature).is_ok_and(|it| ecdsa::verify(&it, signed, key).is_ok())
}

pub(super) fn id_of(key: &PublicKey) -> NodeId {
    NodeId::new(&node_id(key))
}

fn proof(challenge: &Header, ephemeral: &[u8], challenger: &NodeId) -> secp256k1::Message {
    let text =
        [b"discovery v5 identity proof", &challenge.plain()[..], ephemeral, &challenger.raw()];
    let hash = digest(&SHA256, &text.concat());
    secp256k1::Message::from_digest(hash.as_ref().try_into().expect("it has 32 bytes"))
}

/// The keys of the node that sends the handshake. Its id is the first of `ids`.
fn derive(challenge: &Header, ours: &SecretKey, theirs: &PublicKey, ids: [&NodeId; 2]) -> Keys {
    // The shared secret is the compressed point: the parity of y, and then x.
    let point = secp256k1::ecdh::shared_secret_point(theirs, ours);
    let secret = [&[2 | (point[63] & 1)], &point[..32]].concat();
    let info = [&b"discovery v5 key agreement"[..], &ids[0].raw(), &ids[1].raw()];
    let mut both = [[0; 16]; 2];
    Salt::new(HKDF_SHA256, &challenge.plain())
        .extract(&secret)
        .expand(&info, HKDF_SHA256)
        .and_then(|material| material.fill(both.as_flattened_mut()))
        .expect("two keys are as long as one hash");
    Keys { seal: both[0], open: both[1] }
}

fn cipher(key: [u8; 16]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).expect("the key is 16 bytes"))
}
