//! As much of the eth protocol as makes an Ethereum client keep us as a snap/1 peer: a [`Status`],
//! a few [`Headers`], and an empty answer to every request for what we never hold. Access lists are asked
//! for and sent as any other [`Request`](crate::Request) and [`Response`](crate::Response).

mod headers;

use alloy_primitives::{B128, B256};
use alloy_rlp::{EMPTY_LIST_CODE, Encodable};
use larkspur_chain::rlp::put_list;

pub use self::headers::{Header, Headers};
use crate::reader::Reader;
use crate::{Malformed, Protocol, Raw};

/// The versions that we speak. They share one Status.
pub const VERSIONS: [u64; 4] = [69, 70, 71, 72];

/// The first version that carries access lists (EIP-8159).
pub const ACCESS_LISTS_VERSION: u64 = 71;

const STATUS: u8 = 0x00;
const GET_HEADERS: u8 = 0x03;
const GET_BODIES: u8 = 0x05;
const GET_TRANSACTIONS: u8 = 0x09;
/// Only BNB Smart Chain has this. It follows the Status, and each side sends one.
const UPGRADE_STATUS: u8 = 0x0b;
const GET_RECEIPTS: u8 = 0x0f;
pub(crate) const GET_ACCESS_LISTS: u8 = 0x12;
pub(crate) const ACCESS_LISTS: u8 = 0x13;
const GET_CELLS: u8 = 0x14;

/// How many message codes `version` has.
pub fn messages(version: u64) -> u8 {
    match version {
        ..=70 => 18,
        71 => 20,
        72.. => 22,
    }
}

/// The first eth message of each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The network's id.
    pub network: u64,
    /// The hash of its first block.
    pub genesis: B256,
    /// The checksum of its past forks, by EIP-2124.
    pub fork_hash: [u8; 4],
    /// The block or time of its next fork, or zero.
    pub fork_next: u64,
    /// The oldest block that the sender has.
    pub earliest: u64,
    /// The newest.
    pub latest: u64,
    /// The hash of the newest.
    pub latest_hash: B256,
}

impl Status {
    /// Encodes it for a connection that speaks `version`.
    pub fn encode(&self, version: u64) -> Raw {
        self.encode_as(version, false)
    }

    /// The same, in the form of the peer's own Status. BNB Smart Chain's has a total difficulty too.
    pub fn encode_like(&self, version: u64, theirs: &Raw) -> Raw {
        self.encode_as(version, Self::read(theirs).is_ok_and(|(_, has_difficulty)| has_difficulty))
    }

    fn encode_as(&self, version: u64, has_difficulty: bool) -> Raw {
        build(STATUS, |out| {
            version.encode(out);
            self.network.encode(out);
            if has_difficulty {
                // So that nobody tries to fetch blocks from us.
                0u8.encode(out);
            }
            self.genesis.encode(out);
            put_list(out, |out| {
                self.fork_hash.encode(out);
                self.fork_next.encode(out);
            });
            self.earliest.encode(out);
            self.latest.encode(out);
            self.latest_hash.encode(out);
        })
    }

    /// Decodes it, and ignores fields that a later version has added.
    pub fn decode(raw: &Raw) -> Result<Self, Malformed> {
        Self::read(raw).map(|(status, _)| status)
    }

    /// The Status, and whether it has a total difficulty. That comes before the genesis, and is shorter than a hash.
    fn read(raw: &Raw) -> Result<(Self, bool), Malformed> {
        if (raw.protocol, raw.code) != (Protocol::Eth, STATUS) {
            return Err(Malformed);
        }
        let mut fields = Reader::new(&raw.payload).list()?;
        let _version: u64 = fields.item()?;
        let network = fields.item()?;
        let (genesis, has_difficulty) = match B256::try_from(fields.string()?) {
            Ok(genesis) => (genesis, false),
            Err(_) => (fields.item()?, true),
        };
        let mut fork = fields.list()?;
        let status = Self {
            network,
            genesis,
            fork_hash: fork.item()?,
            fork_next: fork.item()?,
            earliest: fields.item()?,
            latest: fields.item()?,
            latest_hash: fields.item()?,
        };
        Ok((status, has_difficulty))
    }
}

/// The answer to the eth message `raw`, if that is a request. Only the `held` headers make one that is not empty.
pub fn answer(raw: &Raw, version: u64, held: &Headers) -> Result<Option<Raw>, Malformed> {
    let fields: &[u8] = match raw.code {
        // Since version 70 a flag comes first: is the last block incomplete?
        GET_RECEIPTS if version >= 70 => &[alloy_rlp::EMPTY_STRING_CODE, EMPTY_LIST_CODE],
        GET_HEADERS => &[],
        GET_BODIES | GET_TRANSACTIONS | GET_RECEIPTS => &[EMPTY_LIST_CODE],
        GET_CELLS => &[EMPTY_LIST_CODE; 2],
        // Its one flag asks the peer to send us no transactions.
        UPGRADE_STATUS => {
            return Ok(Some(build(UPGRADE_STATUS, |out| put_list(out, |out| true.encode(out)))));
        }
        _ => return Ok(None),
    };
    let mut request = Reader::new(&raw.payload).list()?;
    let id: u64 = request.item()?;
    Ok(Some(build(raw.code + 1, |out| {
        id.encode(out);
        out.extend_from_slice(fields);
        if raw.code == GET_HEADERS {
            // A query that we cannot read names no header that we hold.
            let found = held.find(&mut request).unwrap_or_default();
            put_list(out, |out| found.iter().for_each(|it| out.extend_from_slice(&it.rlp)));
        }
        if raw.code == GET_CELLS {
            // The mask of the cells that are sent.
            B128::ZERO.encode(out);
        }
    })))
}

fn build(code: u8, fields: impl FnOnce(&mut Vec<u8>)) -> Raw {
    let mut payload = Vec::new();
    put_list(&mut payload, fields);
    Raw { protocol: Protocol::Eth, code, payload: payload.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(code: u8, version: u64) -> Option<(u8, Vec<u8>)> {
        let request = build(code, |out| 9u8.encode(out));
        let answer = super::answer(&request, version, &Headers::default());
        answer.unwrap().map(|raw| (raw.code, raw.payload.to_vec()))
    }

    #[test]
    fn a_status_reads_back() {
        let status = Status {
            network: 1337,
            genesis: B256::repeat_byte(1),
            fork_hash: [0, 2, 3, 4],
            fork_next: 0,
            earliest: 5,
            latest: 600,
            latest_hash: B256::repeat_byte(7),
        };
        assert_eq!(Status::decode(&status.encode(72)), Ok(status));
        for theirs in [status.encode(70), status.encode_as(70, true)] {
            assert_eq!(Status::decode(&theirs), Ok(status));
            assert_eq!(status.encode_like(70, &theirs), theirs);
        }
    }

    #[test]
    fn a_request_is_answered_under_its_id_in_the_form_of_its_version() {
        assert_eq!(answer(GET_HEADERS, 72), Some((0x04, vec![0xc2, 9, 0xc0])));
        assert_eq!(answer(GET_RECEIPTS, 69), Some((0x10, vec![0xc2, 9, 0xc0])));
        assert_eq!(answer(GET_RECEIPTS, 70), Some((0x10, vec![0xc3, 9, 0x80, 0xc0])));
    }

    #[test]
    fn bnb_smart_chain_is_asked_to_send_no_transactions() {
        assert_eq!(answer(UPGRADE_STATUS, 70), Some((UPGRADE_STATUS, vec![0xc2, 0xc1, 1])));
    }

    #[test]
    fn an_announcement_is_not_answered() {
        assert_eq!(answer(0x11, 72), None);
    }
}
