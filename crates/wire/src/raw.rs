//! Messages before they are decoded, and the table of their codes.

use alloy_primitives::Bytes;
use larkspur_chain::rlp::put_list;

use crate::reader::Reader;
use crate::{Malformed, eth};

/// The largest payload of any message, uncompressed. It is the limit of other snap/1 clients.
pub const MAX_MESSAGE_BYTES: usize = 10 << 20;

/// The largest payload of a request or of gossip that every node takes. One that has not synced bans the sender of
/// more, since each bad peer can waste this much of its link. Four of the largest handovers are 90 kB.
pub const MAX_UNASKED_BYTES: usize = 96 << 10;

/// A devp2p capability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Protocol {
    /// Ethereum's own, without which its clients do not keep a snap/1 peer.
    Eth,
    /// snap/1, or snap/2, which has access lists in place of trie nodes.
    Snap,
    /// Our own. Each version has all messages of the one before, under the same codes.
    Lark,
}

impl Protocol {
    /// How many message codes snap/1 has.
    pub const SNAP_MESSAGES: u8 = 8;
    /// How many message codes lark/1 has.
    pub const LARK_MESSAGES: u8 = 15;

    /// Its name in a Hello.
    pub fn name(self) -> &'static str {
        match self {
            Self::Eth => "eth",
            Self::Lark => "lark",
            Self::Snap => "snap",
        }
    }

    /// The versions of it that we speak.
    pub fn versions(self) -> &'static [u64] {
        match self {
            Self::Eth => &eth::VERSIONS,
            Self::Lark => &[1, 2, 3, 4],
            Self::Snap => &[1, 2],
        }
    }

    /// How many ids `version` takes on a connection. That can never change, since the ids of the next
    /// protocol follow them. So lark/2 and later take more than they have messages for.
    pub fn ids(self, version: u64) -> u8 {
        match (self, version) {
            (Self::Eth, _) => eth::messages(version),
            (Self::Lark, 1) => Self::LARK_MESSAGES,
            (Self::Lark, 2) => 40,
            (Self::Lark, 3) => 64,
            (Self::Lark, _) => 72,
            (Self::Snap, 1) => Self::SNAP_MESSAGES,
            (Self::Snap, _) => 10,
        }
    }

    /// Whether `version` has dropped the message that an earlier one has under `code`.
    pub fn has_dropped(self, version: u64, code: u8) -> bool {
        let Some(Code::Request(subject) | Code::Response(subject)) = self.meaning(code) else {
            return false;
        };
        subject == Subject::Nodes && version >= 2
    }

    /// Whether `code` is kept for a later release. Such a message is ignored.
    pub fn is_reserved(self, code: u8) -> bool {
        self == Self::Lark && self.meaning(code).is_none()
    }

    fn messages(self) -> &'static [(u8, Code)] {
        match self {
            Self::Eth => ETH,
            Self::Lark => LARK,
            Self::Snap => SNAP,
        }
    }

    fn meaning(self, code: u8) -> Option<Code> {
        self.messages().iter().find(|it| it.0 == code).map(|it| it.1)
    }
}

/// How ranges, code and access lists travel. Nodes always go by snap/1, and diffs and blocks by lark/1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Encoding {
    /// snap/1 or snap/2.
    Snap,
    /// lark/1: leaves without what the receiver can derive, small storage trees with their accounts,
    /// and code compressed. lark has no message for access lists, which then go by eth/71.
    Packed,
}

/// A message as the network carries it, uncompressed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raw {
    /// The capability that it belongs to.
    pub protocol: Protocol,
    /// Its code, counted from the capability's first.
    pub code: u8,
    /// Its RLP.
    pub payload: Bytes,
}

/// Which decoder a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A [`Request`](crate::Request).
    Request,
    /// A [`Response`](crate::Response), or [`Busy`](Raw::is_busy).
    Response {
        /// The id of the request that it claims to answer.
        id: u64,
    },
    /// [`Gossip`](crate::Gossip).
    Gossip,
    /// Any other message of the eth protocol.
    Eth,
}

/// What a request and its response are about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    Accounts(Encoding),
    Storage(Encoding),
    Codes(Encoding),
    Nodes,
    Diffs,
    Blocks,
    Chunks,
    Piece,
    Trees,
    NamedNodes,
    NamedDiffs,
    Outlines,
    Handovers,
    Ancestors,
    Tip,
    AccessLists(Encoding),
}

impl Subject {
    /// The encoding, if it is one of those that can be packed.
    fn encoding(self) -> Option<Encoding> {
        match self {
            Self::Accounts(encoding) | Self::Storage(encoding) | Self::Codes(encoding) => {
                Some(encoding)
            }
            Self::Nodes
            | Self::Diffs
            | Self::Blocks
            | Self::Chunks
            | Self::Piece
            | Self::Trees
            | Self::NamedNodes
            | Self::NamedDiffs
            | Self::Outlines
            | Self::Handovers
            | Self::Ancestors
            | Self::Tip
            | Self::AccessLists(_) => None,
        }
    }
}

/// What a message code means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Code {
    Request(Subject),
    Response(Subject),
    Busy,
    Status,
    Headers,
    Holding,
    HaveChunks,
    Have,
    Clock,
    Stored,
    Compress,
}

/// The messages of snap, each with its code. Those from 8 on are snap/2's.
const SNAP: &[(u8, Code)] = &[
    (0, Code::Request(Subject::Accounts(Encoding::Snap))),
    (1, Code::Response(Subject::Accounts(Encoding::Snap))),
    (2, Code::Request(Subject::Storage(Encoding::Snap))),
    (3, Code::Response(Subject::Storage(Encoding::Snap))),
    (4, Code::Request(Subject::Codes(Encoding::Snap))),
    (5, Code::Response(Subject::Codes(Encoding::Snap))),
    (6, Code::Request(Subject::Nodes)),
    (7, Code::Response(Subject::Nodes)),
    (8, Code::Request(Subject::AccessLists(Encoding::Snap))),
    (9, Code::Response(Subject::AccessLists(Encoding::Snap))),
];

/// The messages of lark. Those from 15 on are lark/2's, those from 40 on lark/3's, and those from 64 on lark/4's.
const LARK: &[(u8, Code)] = &[
    (0, Code::Status),
    (1, Code::Headers),
    (2, Code::Holding),
    (3, Code::Request(Subject::Blocks)),
    (4, Code::Response(Subject::Blocks)),
    (5, Code::Request(Subject::Accounts(Encoding::Packed))),
    (6, Code::Response(Subject::Accounts(Encoding::Packed))),
    (7, Code::Request(Subject::Storage(Encoding::Packed))),
    (8, Code::Response(Subject::Storage(Encoding::Packed))),
    (9, Code::Request(Subject::Diffs)),
    (10, Code::Response(Subject::Diffs)),
    (11, Code::Request(Subject::Handovers)),
    (12, Code::Response(Subject::Handovers)),
    (13, Code::Request(Subject::Codes(Encoding::Packed))),
    (14, Code::Response(Subject::Codes(Encoding::Packed))),
    (15, Code::Busy),
    (16, Code::HaveChunks),
    (17, Code::Request(Subject::Chunks)),
    (18, Code::Response(Subject::Chunks)),
    (26, Code::Have),
    (23, Code::Request(Subject::Piece)),
    (24, Code::Request(Subject::Trees)),
    (25, Code::Request(Subject::NamedNodes)),
    (27, Code::Clock),
    (28, Code::Stored),
    (29, Code::Request(Subject::Outlines)),
    (40, Code::Request(Subject::Ancestors)),
    (41, Code::Response(Subject::Ancestors)),
    (42, Code::Request(Subject::NamedDiffs)),
    (48, Code::Compress),
    (64, Code::Request(Subject::Tip)),
    (65, Code::Response(Subject::Tip)),
];

/// The messages of eth that are ours to ask and answer, each with its code.
const ETH: &[(u8, Code)] = &[
    (eth::GET_ACCESS_LISTS, Code::Request(Subject::AccessLists(Encoding::Packed))),
    (eth::ACCESS_LISTS, Code::Response(Subject::AccessLists(Encoding::Packed))),
];

impl Raw {
    /// Sorts the message by its code and, for a reply, its id. The rest is not looked at.
    pub fn class(&self) -> Result<Class, Malformed> {
        if self.protocol == Protocol::Eth && self.protocol.meaning(self.code).is_none() {
            return Ok(Class::Eth);
        }
        Ok(match self.open()? {
            (Code::Request(_), _) => Class::Request,
            (Code::Response(_) | Code::Busy, mut fields) => Class::Response { id: fields.item()? },
            (
                Code::Status
                | Code::Headers
                | Code::Holding
                | Code::HaveChunks
                | Code::Have
                | Code::Clock
                | Code::Stored
                | Code::Compress,
                _,
            ) => Class::Gossip,
        })
    }

    /// What it takes once it is decoded: its length, or the size that a packed answer states if that
    /// is more. Such an answer decodes only if the size is true.
    pub fn unpacked_bytes(&self) -> usize {
        let stated = || match self.open()? {
            (Code::Response(subject), mut fields)
                if subject.encoding() == Some(Encoding::Packed) =>
            {
                fields.item::<u64>()?;
                fields.size()
            }
            _ => Ok(0),
        };
        self.payload.len().max(stated().unwrap_or(0))
    }

    /// Whether it is a request for blocks, chunks, access lists, handovers or the tip, which are not read from the store.
    pub fn asks_for_blocks(&self) -> bool {
        matches!(
            self.open(),
            Ok((
                Code::Request(
                    Subject::Blocks
                        | Subject::Chunks
                        | Subject::AccessLists(_)
                        | Subject::Handovers
                        | Subject::Tip
                ),
                _
            ))
        )
    }

    /// Whether it is one of lark's requests that name no root, which a node may answer before it has synced.
    pub fn may_ask_a_joiner(&self) -> bool {
        use Subject::{
            Ancestors, Blocks, Chunks, Codes, NamedDiffs, NamedNodes, Outlines, Piece, Tip, Trees,
        };
        let Ok((Code::Request(subject), _)) = self.open() else { return false };
        matches!(
            subject,
            Piece
                | Trees
                | NamedNodes
                | NamedDiffs
                | Outlines
                | Codes(Encoding::Packed)
                | Blocks
                | Chunks
                | Ancestors
                | Tip
        )
    }

    /// Whether it is a request that is answered by a packed range.
    pub fn asks_for_packed_range(&self) -> bool {
        use Subject::{Accounts, Piece, Storage, Trees};
        let Ok((Code::Request(subject), _)) = self.open() else { return false };
        matches!(subject, Accounts(Encoding::Packed) | Storage(Encoding::Packed) | Piece | Trees)
    }

    /// Whether it announces headers.
    pub fn announces_headers(&self) -> bool {
        matches!(self.open(), Ok((Code::Headers, _)))
    }

    /// Whether it is lark/2's gossip of the pieces or chunks that its sender has.
    pub fn is_hint(&self) -> bool {
        self.protocol == Protocol::Lark
            && self.code >= Protocol::LARK_MESSAGES
            && self.class() == Ok(Class::Gossip)
    }

    /// A message that is the list of what `fields` appends, in about `bytes`.
    pub(crate) fn build(code: Code, bytes: usize, fields: impl FnOnce(&mut Vec<u8>)) -> Self {
        let find = |protocol: Protocol| {
            protocol.messages().iter().find(|it| it.1 == code).map(|it| (protocol, it.0))
        };
        let (protocol, code) = [Protocol::Snap, Protocol::Lark, Protocol::Eth]
            .into_iter()
            .find_map(find)
            .expect("every code is in one of the tables");
        let mut payload = Vec::with_capacity(bytes);
        put_list(&mut payload, fields);
        Self { protocol, code, payload: payload.into() }
    }

    /// What its code means, and its fields.
    pub(crate) fn open(&self) -> Result<(Code, Reader<'_>), Malformed> {
        let code = self.protocol.meaning(self.code).ok_or(Malformed)?;
        if self.payload.len() > MAX_MESSAGE_BYTES {
            return Err(Malformed);
        }
        let mut payload = Reader::new(&self.payload);
        let fields = payload.list()?;
        payload.finish((code, fields))
    }
}
