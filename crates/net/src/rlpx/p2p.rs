//! The base protocol: Hello, Disconnect, Ping and Pong, and how capabilities share the other ids.

use std::fmt;

use alloy_primitives::B512;
use alloy_rlp::{Decodable, Header, RlpEncodable};
use larkspur_wire::{Protocol, Raw};
use secp256k1::PublicKey;

use super::breach::Breach;
use super::message::{Frame, Framing, list};
use crate::identity::{key_from_bytes, key_to_bytes};

/// The ids below this belong to the base protocol.
const FIRST_SHARED_ID: u8 = 0x10;

/// The version of the base protocol that we speak, and the first that compresses.
const VERSION: u64 = 5;

/// A client's name is shown to operators, and real ones are shorter than this.
const MAX_CLIENT_CHARS: usize = 80;

/// A protocol that a node offers.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable)]
pub struct Capability {
    /// Such as `snap`.
    pub name: String,
    /// Only equal versions are shared.
    pub version: u64,
}

impl Capability {
    /// Every version of `protocol` that we speak.
    pub fn all(protocol: Protocol) -> Vec<Self> {
        let offer = |&version| Self { name: protocol.name().into(), version };
        protocol.versions().iter().map(offer).collect()
    }

    /// That version of snap.
    pub fn snap(version: u64) -> Self {
        Self { name: Protocol::Snap.name().into(), version }
    }
}

/// The first message of each side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The version of the base protocol.
    pub version: u64,
    /// The name of the sender's software. Once decoded it is short and safe to print.
    pub client: String,
    /// What the sender offers.
    pub capabilities: Vec<Capability>,
    /// The sender's key.
    pub key: PublicKey,
}

impl Hello {
    /// Ours, which offers `protocols`. It leaves out snap/2, since to share that is to lose snap/1's trie nodes.
    pub fn new(key: PublicKey, protocols: &[Protocol]) -> Self {
        let client = concat!("larkspur/v", env!("CARGO_PKG_VERSION")).into();
        let all = protocols.iter().copied().flat_map(Capability::all);
        let capabilities = all.filter(|offer| *offer != Capability::snap(2)).collect();
        Self { version: VERSION, client, capabilities, key }
    }

    /// Its payload.
    pub fn encode(&self) -> Vec<u8> {
        let port = 0u8;
        let key = key_to_bytes(&self.key);
        list(&[&self.version, &self.client, &self.capabilities, &port, &key])
    }

    /// Reads a payload, and ignores fields that a later version has added.
    pub fn decode(mut payload: &[u8]) -> Result<Self, Breach> {
        let fields = &mut Header::decode_bytes(&mut payload, true)?;
        let version = u64::decode(fields)?;
        let client = printable(Header::decode_bytes(fields, false)?);
        let mut offered = Header::decode_bytes(fields, true)?;
        let mut capabilities = Vec::new();
        while !offered.is_empty() {
            let fields = &mut Header::decode_bytes(&mut offered, true)?;
            let name = printable(Header::decode_bytes(fields, false)?);
            capabilities.push(Capability { name, version: u64::decode(fields)? });
        }
        let _port = u64::decode(fields)?;
        Ok(Self { version, client, capabilities, key: key_from_bytes(B512::decode(fields)?)? })
    }
}

fn printable(bytes: &[u8]) -> String {
    let shown = |&byte: &u8| if (b' '..=b'~').contains(&byte) { byte.into() } else { '?' };
    bytes.iter().take(MAX_CLIENT_CHARS).map(shown).collect()
}

/// Why a node closes a connection: the payload of a Disconnect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DisconnectReason(pub u8);

impl DisconnectReason {
    /// No reason is given.
    pub const REQUESTED: Self = Self(0x00);
    /// A [`Breach`], or a lie.
    pub const PROTOCOL_BREACH: Self = Self(0x02);
    /// The peer has nothing for us.
    pub const USELESS_PEER: Self = Self(0x03);
    /// We have no room.
    pub const TOO_MANY_PEERS: Self = Self(0x04);
    /// We have another connection to the same node.
    pub const ALREADY_CONNECTED: Self = Self(0x05);
    /// We are stopping.
    pub const QUITTING: Self = Self(0x08);
    /// The peer is ourselves.
    pub const SELF_CONNECTION: Self = Self(0x0a);
    /// The peer has stopped sending, or reading.
    pub const TIMEOUT: Self = Self(0x0b);

    /// Its payload.
    pub fn encode(self) -> Vec<u8> {
        list(&[&self.0])
    }

    /// Clients send the reason in a list, bare, or not at all. Its last byte serves for all three.
    pub fn decode(payload: &[u8]) -> Self {
        payload.last().filter(|&&byte| byte < 0x80).map_or(Self::REQUESTED, |&byte| Self(byte))
    }
}

/// The names that devp2p's specification gives.
impl fmt::Display for DisconnectReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0 {
            0x00 => "disconnect requested",
            0x01 => "network error",
            0x02 => "breach of protocol",
            0x03 => "useless peer",
            0x04 => "too many peers",
            0x05 => "already connected",
            0x06 => "incompatible p2p protocol version",
            0x07 => "invalid node identity",
            0x08 => "client quitting",
            0x09 => "unexpected identity",
            0x0a => "connected to self",
            0x0b => "ping timeout",
            0x10 => "subprotocol error",
            code => return write!(f, "code {code}"),
        })
    }
}

/// What two Hellos agree on: which protocols are spoken, and under which ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    shared: Vec<Shared>,
    framing: Framing,
    missing_eth: Option<MissingEth>,
}

/// Why eth is not spoken with an Ethereum client, which will then drop us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingEth {
    /// We did not offer it, since we have no Status to send.
    NotOffered,
    /// It has none of our versions.
    OtherVersions,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Shared {
    protocol: Protocol,
    version: u64,
    ids: std::ops::Range<u8>,
}

impl Layout {
    /// Gives ids to the highest shared version of each protocol, in alphabetical order.
    pub fn agree(ours: &Hello, theirs: &Hello) -> Self {
        let both_offer = |offer: &Capability| {
            ours.capabilities.contains(offer) && theirs.capabilities.contains(offer)
        };
        let mut shared = Vec::new();
        let mut next = FIRST_SHARED_ID;
        for protocol in [Protocol::Eth, Protocol::Lark, Protocol::Snap] {
            let offers = Capability::all(protocol).into_iter().filter(both_offer);
            let Some(version) = offers.map(|offer| offer.version).max() else { continue };
            let ids = next..next + protocol.ids(version);
            next = ids.end;
            shared.push(Shared { protocol, version, ids });
        }
        let framing = if shared.iter().any(|shared| shared.protocol == Protocol::Lark) {
            Framing::Gcm
        } else if ours.version.min(theirs.version) >= VERSION {
            Framing::Snappy
        } else {
            Framing::Plain
        };
        let offers_eth =
            |hello: &Hello| hello.capabilities.iter().any(|it| it.name == Protocol::Eth.name());
        let is_missing =
            offers_eth(theirs) && shared.iter().all(|it| it.protocol == Protocol::Snap);
        let why = if offers_eth(ours) { MissingEth::OtherVersions } else { MissingEth::NotOffered };
        Self { shared, framing, missing_eth: is_missing.then_some(why) }
    }

    /// Why only snap is spoken with a peer that offers eth, if that is so.
    pub fn missing_eth(&self) -> Option<MissingEth> {
        self.missing_eth
    }

    /// The name and version of each protocol that is spoken, such as `snap/1`.
    pub fn protocols(&self) -> Vec<String> {
        let spell = |shared: &Shared| format!("{}/{}", shared.protocol.name(), shared.version);
        self.shared.iter().map(spell).collect()
    }

    /// How messages travel after the Hellos.
    pub fn framing(&self) -> Framing {
        self.framing
    }

    /// The version of `protocol` that is spoken, if any is.
    pub fn version(&self, protocol: Protocol) -> Option<u64> {
        self.find(protocol).map(|shared| shared.version)
    }

    /// The id of `raw` on this connection, if its protocol is spoken and has that code.
    pub fn id(&self, raw: &Raw) -> Option<u8> {
        let Shared { protocol, version, ids } = self.find(raw.protocol)?;
        ids.clone().nth(raw.code.into()).filter(|_| !protocol.has_dropped(*version, raw.code))
    }

    /// The message in `frame`, or `None` if it belongs to the base protocol or to a later release.
    pub fn raw(&self, frame: Frame) -> Result<Option<Raw>, Breach> {
        if frame.id < FIRST_SHARED_ID {
            return Ok(None);
        }
        let owner = self.shared.iter().find(|shared| shared.ids.contains(&frame.id));
        let Shared { protocol, version, ids } = owner.ok_or(Breach::Unexpected)?;
        let code = frame.id - ids.start;
        if protocol.has_dropped(*version, code) {
            return Err(Breach::Unexpected);
        }
        if protocol.is_reserved(code) {
            return Ok(None);
        }
        Ok(Some(Raw { protocol: *protocol, code, payload: frame.payload.into() }))
    }

    fn find(&self, protocol: Protocol) -> Option<&Shared> {
        self.shared.iter().find(|shared| shared.protocol == protocol)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_key;

    fn ours() -> Hello {
        Hello::new(random_key().public_key(), &[Protocol::Snap, Protocol::Lark, Protocol::Eth])
    }

    fn with(offers: &[(&str, u64)]) -> Layout {
        let offer = |&(name, version): &(&str, u64)| Capability { name: name.into(), version };
        Layout::agree(
            &ours(),
            &Hello { capabilities: offers.iter().map(offer).collect(), ..ours() },
        )
    }

    fn first_id(layout: &Layout, protocol: Protocol) -> Option<u8> {
        layout.id(&Raw { protocol, code: 0, payload: Default::default() })
    }

    #[test]
    fn a_hello_with_later_fields_and_a_hostile_name_is_read() {
        let (key, hello) = (key_to_bytes(&ours().key), ours());
        assert_eq!(Hello::decode(&hello.encode()), Ok(hello.clone()));
        let name = "\x1b[2J".repeat(100);
        let later = list(&[&55u8, &name, &hello.capabilities, &9999u16, &key, &"more"]);
        assert_eq!(Hello::decode(&later).unwrap().client, "?[2J".repeat(20));
    }

    #[test]
    fn snap_follows_the_highest_shared_version_of_eth() {
        let newest = with(&[("snap", 2), ("snap", 1), ("eth", 69), ("eth", 72), ("les", 4)]);
        assert_eq!(first_id(&newest, Protocol::Snap), Some(0x26));
        assert_eq!(first_id(&newest, Protocol::Lark), None);
        assert_eq!(first_id(&with(&[("eth", 69), ("snap", 1)]), Protocol::Snap), Some(0x22));
        assert_eq!(first_id(&with(&[("eth", 68), ("snap", 1)]), Protocol::Snap), Some(0x10));
    }

    #[test]
    fn a_node_that_has_only_lark_1_keeps_its_ids() {
        let released = with(&[("lark", 1), ("snap", 1)]);
        assert_eq!(released.protocols(), ["lark/1", "snap/1"]);
        assert_eq!(first_id(&released, Protocol::Snap), Some(0x1f));
        let newer = with(&[("lark", 1), ("lark", 2), ("snap", 1)]);
        assert_eq!(newer.protocols(), ["lark/2", "snap/1"]);
        assert_eq!(first_id(&newer, Protocol::Snap), Some(0x38));
    }

    #[test]
    fn a_message_of_lark_3_is_not_sent_to_a_peer_that_has_only_lark_2() {
        let request = Raw { protocol: Protocol::Lark, code: 40, payload: Default::default() };
        assert_eq!(with(&[("lark", 2), ("snap", 1)]).id(&request), None);
        let newest = with(&[("lark", 2), ("lark", 3), ("snap", 1)]);
        assert_eq!(newest.id(&request), Some(0x38));
        assert_eq!(first_id(&newest, Protocol::Snap), Some(0x50));
    }

    #[test]
    fn a_peer_without_lark_3_is_not_asked_to_compress_and_cannot_ask_us() {
        let notice = larkspur_wire::Gossip::Compress(true).encode();
        let released = with(&[("lark", 2), ("snap", 1)]);
        assert_eq!(released.id(&notice), None);
        for id in 0..=u8::MAX {
            let received = released.raw(Frame { id, payload: notice.payload.0.clone() });
            assert_ne!(received, Ok(Some(notice.clone())));
        }
    }

    #[test]
    fn a_message_that_lark_1_lacks_is_not_sent_to_a_peer_that_has_only_that() {
        let later = Raw { protocol: Protocol::Lark, code: 15, payload: Default::default() };
        assert_eq!(with(&[("lark", 1), ("snap", 1)]).id(&later), None);
        assert_eq!(with(&[("lark", 2), ("snap", 1)]).id(&later), Some(0x1f));
    }

    #[test]
    fn only_two_nodes_that_speak_lark_leave_the_standard_frames() {
        assert_eq!(with(&[("lark", 1), ("snap", 1)]).framing(), Framing::Gcm);
        assert_eq!(with(&[("lark", 2), ("snap", 1)]).framing(), Framing::Gcm);
        assert_eq!(with(&[("lark", 3), ("snap", 1)]).framing(), Framing::Gcm);
        assert_eq!(with(&[("lark", 4), ("snap", 1)]).framing(), Framing::Gcm);
        assert_eq!(with(&[("lark", 5), ("snap", 1)]).framing(), Framing::Snappy);
        let old = Hello { version: 4, capabilities: Capability::all(Protocol::Snap), ..ours() };
        assert_eq!(Layout::agree(&ours(), &old).framing(), Framing::Plain);
    }

    #[test]
    fn an_id_past_the_last_protocol_is_a_breach() {
        let frame = |id| Frame { id, payload: Default::default() };
        assert_eq!(with(&[("snap", 1)]).raw(frame(0x17)).unwrap().unwrap().code, 7);
        assert_eq!(with(&[("snap", 1)]).raw(frame(0x18)), Err(Breach::Unexpected));
    }

    #[test]
    fn snap_2_has_access_lists_and_no_trie_nodes() {
        let mut both = ours();
        both.capabilities.push(Capability::snap(2));
        let only_2 = Hello { capabilities: vec![Capability::snap(2)], ..ours() };
        assert_eq!(Layout::agree(&ours(), &both).version(Protocol::Snap), Some(1));
        let layout = Layout::agree(&both, &only_2);
        for code in 0..=10 {
            let raw = Raw { protocol: Protocol::Snap, code, payload: Default::default() };
            let received = layout.raw(Frame { id: 0x10 + code, payload: Default::default() });
            let is_spoken = ![6, 7, 10].contains(&code);
            assert_eq!([layout.id(&raw).is_some(), received.is_ok()], [is_spoken; 2], "{code}");
        }
    }

    #[test]
    fn eth_is_missing_if_only_the_peer_offers_it_or_no_version_is_shared() {
        let offering = |protocols: &[Protocol]| Hello::new(random_key().public_key(), protocols);
        let (only_snap, both) =
            (offering(&[Protocol::Snap]), offering(&[Protocol::Snap, Protocol::Eth]));
        let mut old = only_snap.clone();
        old.capabilities.push(Capability { name: "eth".into(), version: 68 });
        let missing = |ours, theirs| Layout::agree(ours, theirs).missing_eth();
        assert_eq!(missing(&both, &old), Some(MissingEth::OtherVersions));
        assert_eq!(missing(&only_snap, &both), Some(MissingEth::NotOffered));
        assert_eq!([missing(&both, &both), missing(&both, &only_snap)], [None; 2]);
    }
}
