//! The handshake, in the encoding of EIP-8: `auth` from the dialler, `ack` in return.
//!
//! An `auth` can be replayed, and any signature recovers to some key. So the other side has proved
//! who it is only once its first frame has opened.

use alloy_primitives::{B256, B512, FixedBytes};
use alloy_rlp::{Decodable, Encodable, Header};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};

use super::breach::Breach;
use super::ecies;
use super::frame::{Opener, Sealer};
use super::message::list;
use super::secrets::Secrets;
use crate::identity::{key_from_bytes, key_to_bytes, random_key};

/// The size that leads a handshake packet.
pub const PREFIX_BYTES: usize = 2;

/// The most that is read from a sender that has not proved its key: a handshake packet, and then its
/// Hello. Real ones are under 600 bytes, and go-ethereum draws the line at the same place.
pub(super) const MAX_PACKET_BYTES: usize = 2048;

/// EIP-8 asks for this much padding, which makes a packet longer than those of the old encoding.
const PADDING_BYTES: usize = 100;

/// What we send as `auth-vsn` and `ack-vsn`. What we receive is ignored, as EIP-8 demands.
const VERSION: u8 = 4;

/// The length of the packet that begins with `prefix`, the prefix included.
pub fn packet_bytes(prefix: [u8; PREFIX_BYTES]) -> Result<usize, Breach> {
    let bytes = PREFIX_BYTES + usize::from(u16::from_be_bytes(prefix));
    if bytes <= MAX_PACKET_BYTES { Ok(bytes) } else { Err(Breach::Oversized) }
}

/// The dialler's side of a handshake.
pub struct Initiator {
    key: SecretKey,
    ephemeral: SecretKey,
    nonce: B256,
    auth: Vec<u8>,
}

impl Initiator {
    /// Begins a handshake with `remote`.
    pub fn new(key: &SecretKey, remote: &PublicKey) -> Self {
        let ephemeral = random_key();
        let nonce = B256::new(rand::random());
        let token = Message::from_digest((ecies::agree(key, remote) ^ nonce).0);
        let (recovery, compact) =
            RecoverableSignature::sign_ecdsa_recoverable(token, &ephemeral).serialize_compact();
        let signature: FixedBytes<65> =
            B512::new(compact).concat_const(FixedBytes([recovery.to_u8()]));
        let auth = seal(remote, &[&signature, &key_to_bytes(&key.public_key()), &nonce, &VERSION]);
        Self { key: *key, ephemeral, nonce, auth }
    }

    /// The packet to send.
    pub fn auth(&self) -> &[u8] {
        &self.auth
    }

    /// Ends the handshake with the whole packet that came back.
    pub fn finish(self, ack: &[u8]) -> Result<(Sealer, Opener), Breach> {
        let body = open(&self.key, ack)?;
        let fields = &mut Header::decode_bytes(&mut &body[..], true)?;
        let remote_ephemeral = key_from_bytes(B512::decode(fields)?)?;
        let remote_nonce = B256::decode(fields)?;
        if remote_nonce == self.nonce {
            // The nonces tell the directions apart, and lark/1 must not use one key for both.
            return Err(Breach::Malformed);
        }
        let shared = ecies::agree(&self.ephemeral, &remote_ephemeral);
        let secrets = Secrets::derive(shared, self.nonce, remote_nonce);
        Ok((Sealer::new(secrets, remote_nonce, &self.auth), Opener::new(secrets, self.nonce, ack)))
    }
}

/// The listener's side of a handshake.
pub struct Accepted {
    /// Who the dialler claims to be.
    pub remote: PublicKey,
    /// The packet to send back, before any frame.
    pub ack: Vec<u8>,
    /// For what we send.
    pub sealer: Sealer,
    /// For what we receive.
    pub opener: Opener,
}

/// Answers a whole `auth` packet.
pub fn accept(key: &SecretKey, auth: &[u8]) -> Result<Accepted, Breach> {
    let (remote, remote_ephemeral, remote_nonce) = read_auth(key, auth)?;
    let ephemeral = random_key();
    let nonce = B256::new(rand::random());
    let ack = seal(&remote, &[&key_to_bytes(&ephemeral.public_key()), &nonce, &VERSION]);
    let secrets = Secrets::derive(ecies::agree(&ephemeral, &remote_ephemeral), remote_nonce, nonce);
    let sealer = Sealer::new(secrets, remote_nonce, &ack);
    Ok(Accepted { remote, ack, sealer, opener: Opener::new(secrets, nonce, auth) })
}

/// The dialler's key, ephemeral key and nonce.
fn read_auth(key: &SecretKey, auth: &[u8]) -> Result<(PublicKey, PublicKey, B256), Breach> {
    let body = open(key, auth)?;
    let fields = &mut Header::decode_bytes(&mut &body[..], true)?;
    let [compact @ .., recovery] = <[u8; 65]>::decode(fields)?;
    let remote = key_from_bytes(B512::decode(fields)?)?;
    let nonce = B256::decode(fields)?;
    let recovery = RecoveryId::try_from(i32::from(recovery))?;
    let token = Message::from_digest((ecies::agree(key, &remote) ^ nonce).0);
    let ephemeral = RecoverableSignature::from_compact(&compact, recovery)?.recover(token)?;
    Ok((remote, ephemeral, nonce))
}

fn seal(to: &PublicKey, fields: &[&dyn Encodable]) -> Vec<u8> {
    let mut body = list(fields);
    body.resize(body.len() + PADDING_BYTES, 0);
    packet(to, &body)
}

/// The handshake packet that carries `body` as it is.
pub fn packet(to: &PublicKey, body: &[u8]) -> Vec<u8> {
    let prefix = ((body.len() + ecies::OVERHEAD_BYTES) as u16).to_be_bytes();
    [&prefix[..], &ecies::encrypt(to, body, &prefix)].concat()
}

fn open(key: &SecretKey, packet: &[u8]) -> Result<Vec<u8>, Breach> {
    let (prefix, sealed) = packet.split_at_checked(PREFIX_BYTES).ok_or(Breach::Malformed)?;
    ecies::decrypt(key, sealed, prefix)
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{b256, hex};
    use proptest::prelude::*;

    use super::super::keccak_mac::KeccakMac;
    use super::*;

    const KEY_A: B256 = b256!("49a7b37aa6f6645917e7b807e9d1c00d4fa71f18343b0d4122a4d2df64dd6fee");
    const KEY_B: B256 = b256!("b71c71a67e1177ad4e901695e1b4b9ee17ae16c6668d313eac2f96dbcda3f291");
    const ONCE_A: B256 = b256!("869d6ecf5211f1cc60418a13b9d870b22959d0c16f02bec714c960dd2298a32d");
    const ONCE_B: B256 = b256!("e238eb8e04fee6511ab04c6dd3c89ce097b11f25d584863ac2b6d5b35b1847e4");
    const NONCE_A: B256 = b256!("7e968bba13b6c50e2c4cd7f241cc0d64d1ac25c7f5952df231ac6a2bda8ee5d6");
    const NONCE_B: B256 = b256!("559aead08264d5795d3909718cdd05abd49572e84fe55590eef31a88a08fdffd");

    fn key(bytes: B256) -> SecretKey {
        SecretKey::from_secret_bytes(bytes.0).unwrap()
    }

    fn vectors() -> [Vec<u8>; 4] {
        let packets = include_str!("eip8.txt").split("\n\n").skip(1);
        let packets = packets.map(|packet| hex::decode(packet.replace('\n', "")).unwrap());
        packets.collect::<Vec<_>>().try_into().unwrap()
    }

    fn secrets() -> Secrets {
        Secrets::derive(ecies::agree(&key(ONCE_B), &key(ONCE_A).public_key()), NONCE_A, NONCE_B)
    }

    #[test]
    fn the_auth_packets_of_eip_8_are_read_whatever_their_version_and_extra_fields() {
        for auth in &vectors()[..2] {
            assert_eq!(packet_bytes([auth[0], auth[1]]), Ok(auth.len()));
            let expected = (key(KEY_A).public_key(), key(ONCE_A).public_key(), NONCE_A);
            assert_eq!(read_auth(&key(KEY_B), auth), Ok(expected));
        }
    }

    #[test]
    fn the_ack_packets_of_eip_8_give_the_dialler_the_secrets_of_the_listener() {
        let [auth, _, acks @ ..] = vectors();
        for ack in acks {
            let (key, ephemeral, auth) = (key(KEY_A), key(ONCE_A), auth.clone());
            let mut listener = Opener::new(secrets(), NONCE_B, &auth);
            let (mut sealer, _) =
                Initiator { key, ephemeral, nonce: NONCE_A, auth }.finish(&ack).unwrap();
            let mut bytes = Vec::new();
            sealer.seal(7, b"hello", &mut bytes);
            assert_eq!(listener.open(&mut &bytes[..]).unwrap().unwrap().payload, b"hello"[..]);
        }
    }

    #[test]
    fn the_secrets_and_the_mac_are_those_of_eip_8() {
        let Secrets { aes, mac } = secrets();
        assert_eq!(aes, b256!("80e8632c05fed6fc2a13b0f8d31a3cf645366239170ea067065aba8e28bac487"));
        assert_eq!(mac, b256!("2ea74ec5dae199227dff1af715362700e989d889d7a493cb0639691efb8e5f98"));
        let absorbed = [&vectors()[0][..], b"foo"].concat();
        let ingress = KeccakMac::new(secrets(), NONCE_B, &absorbed);
        assert_eq!(ingress.digest(), hex!("0c7ec6340062cc46f5e9f1e3cf86f8c8"));
    }

    #[test]
    fn an_auth_packet_that_is_altered_cut_short_or_for_another_node_is_refused() {
        let [auth, ..] = vectors();
        assert!(accept(&key(KEY_A), &auth).is_err());
        for at in 0..auth.len() {
            let mut altered = auth.clone();
            altered[at] ^= 0x10;
            assert!(accept(&key(KEY_B), &altered).is_err());
            assert!(accept(&key(KEY_B), &auth[..at]).is_err());
        }
    }

    proptest! {
        #[test]
        fn well_encrypted_nonsense_is_refused(fields: Vec<Vec<u8>>) {
            let fields: Vec<&[u8]> = fields.iter().map(Vec::as_slice).collect();
            let fields: Vec<&dyn Encodable> = fields.iter().map(|field| field as _).collect();
            let (ours, theirs) = (key(KEY_A), key(KEY_B).public_key());
            let packet = seal(&ours.public_key(), &fields);
            prop_assert!(accept(&ours, &packet).is_err());
            prop_assert!(Initiator::new(&ours, &theirs).finish(&packet).is_err());
        }
    }
}
