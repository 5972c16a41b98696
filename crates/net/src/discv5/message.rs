//! The messages: a byte for the type, and an RLP list that begins with the id of the request.
//!
//! Decoding is cheap. Records stay bytes, so that only those which we asked for are ever checked.

use std::net::{IpAddr, SocketAddr};

use alloy_rlp::{Decodable, Header, PayloadView, encode};
use bytes::Bytes;

/// What is left of a packet for a list of records.
pub const MAX_RECORDS_BYTES: usize = 1150;

const MAX_ID_BYTES: usize = 8;

/// Chosen by whoever asks, and repeated in the response. It has at most eight bytes.
pub type RequestId = Bytes;

/// What a packet says, once it is opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// It wants one response.
    Request(RequestId, Request),
    /// It counts only if we have sent its request.
    Response(RequestId, Response),
}

/// The three requests. Those for topics are not known here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// PING, with the sequence number of the sender's record.
    Ping(u64),
    /// FINDNODE, with distances from the receiver. Distance 0 is its own record.
    FindNode(Vec<u64>),
    /// TALKREQ.
    Talk {
        /// Says what the body is.
        protocol: Bytes,
        /// Anything.
        body: Bytes,
    },
}

/// Their responses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// PONG.
    Pong {
        /// That of the sender's record.
        sequence: u64,
        /// Where the ping came from.
        seen: SocketAddr,
    },
    /// NODES, with records in RLP. We send one such packet, and read only the first of several.
    Nodes(Vec<Bytes>),
    /// TALKRESP. It is empty if the protocol is unknown.
    Talk(Bytes),
}

impl Response {
    pub(super) fn answers(&self, request: &Request) -> bool {
        matches!(
            (request, self),
            (Request::Ping(_), Self::Pong { .. })
                | (Request::FindNode(_), Self::Nodes(_))
                | (Request::Talk { .. }, Self::Talk(_))
        )
    }
}

impl Message {
    /// Its bytes, before they are sealed.
    pub fn encode(&self) -> Vec<u8> {
        let (kind, fields) = match self {
            Self::Request(id, Request::Ping(sequence)) => (1, vec![encode(id), encode(sequence)]),
            Self::Response(id, Response::Pong { sequence, seen }) => {
                (2, vec![encode(id), encode(sequence), encode(seen.ip()), encode(seen.port())])
            }
            Self::Request(id, Request::FindNode(distances)) => {
                (3, vec![encode(id), encode(distances)])
            }
            Self::Response(id, Response::Nodes(records)) => {
                let packets = 1_u8;
                (4, vec![encode(id), encode(packets), list(&records.concat())])
            }
            Self::Request(id, Request::Talk { protocol, body }) => {
                (5, vec![encode(id), encode(protocol), encode(body)])
            }
            Self::Response(id, Response::Talk(body)) => (6, vec![encode(id), encode(body)]),
        };
        [vec![kind], list(&fields.concat())].concat()
    }

    /// Fields after those that we know are passed over.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (kind, mut rest) = bytes.split_first()?;
        let fields = &mut Header::decode_bytes(&mut rest, true).ok()?;
        let id: RequestId = next(fields)?;
        if id.len() > MAX_ID_BYTES {
            return None;
        }
        Some(match kind {
            1 => Self::Request(id, Request::Ping(next(fields)?)),
            2 => {
                let sequence = next(fields)?;
                let ip: IpAddr = next(fields)?;
                let seen = SocketAddr::new(ip, next(fields)?);
                Self::Response(id, Response::Pong { sequence, seen })
            }
            3 => Self::Request(id, Request::FindNode(next(fields)?)),
            4 => {
                let _packets: u64 = next(fields)?;
                let PayloadView::List(records) = Header::decode_raw(fields).ok()? else {
                    return None;
                };
                let records = records.into_iter().map(Bytes::copy_from_slice).collect();
                Self::Response(id, Response::Nodes(records))
            }
            5 => Self::Request(id, Request::Talk { protocol: next(fields)?, body: next(fields)? }),
            6 => Self::Response(id, Response::Talk(next(fields)?)),
            _ => return None,
        })
    }
}

fn next<T: Decodable>(fields: &mut &[u8]) -> Option<T> {
    T::decode(fields).ok()
}

/// The RLP list of `items`, which are encoded already.
pub(crate) fn list(items: &[u8]) -> Vec<u8> {
    let mut list = Vec::new();
    Header { list: true, payload_length: items.len() }.encode(&mut list);
    list.extend_from_slice(items);
    list
}
