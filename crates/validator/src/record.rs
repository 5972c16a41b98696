//! The record of how far a validator's key has signed.
//!
//! No node can always tell that its disk is an old copy, or that another node has confirmed a block. The record needs
//! neither. For each genesis a key only goes forward: to a higher number, in the same epoch or in one that it has not
//! left. All else takes a person's [`Consent`], and no consent makes it sign a rival of a handover, or go past one.
//! journal/no-record-no-signature.md has the reasons.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, keccak256};
use larkspur_chain::Header;
use serde::{Deserialize, Serialize};

/// Beyond so many entries, at 400 bytes each, the oldest epochs that the key has left are forgotten.
const MAX_EPOCHS: usize = 1024;

/// What one key has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    key: Address,
    /// The highest number that the key had signed, on any network, before a person made this record.
    signed_before: u64,
    /// The epoch that was last signed in comes first.
    epochs: Vec<Signed>,
}

/// The last header that a key has signed in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Signed {
    genesis: B256,
    handover: B256,
    /// Records of 0.3.0 lack it.
    #[serde(default)]
    epoch: u64,
    number: u64,
    hash: B256,
    timestamp_ms: u64,
    /// The hashes of the handovers that the key has signed in this epoch.
    #[serde(default)]
    handovers: BTreeSet<B256>,
    /// The highest number that the key has signed in this epoch, if a person has let it go back from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    went_back_from: Option<u64>,
}

impl Signed {
    fn has_epoch_of(&self, header: &Header) -> bool {
        (self.genesis, self.handover) == (header.genesis, header.handover)
    }

    fn highest(&self) -> u64 {
        self.went_back_from.unwrap_or(self.number)
    }

    /// Whether a node would halt that saw `header`, of this epoch, beside something that the key has signed.
    fn halts_beside(&self, header: &Header) -> bool {
        let has_ended_epoch = self.handovers.contains(&self.hash);
        // Release 0.4.0 let a key go past its handover. That key may go on, but never back to the handover's number.
        let may_meet_handover = !self.handovers.is_empty() && header.number < self.number;
        let is_rival_handover = header.is_handover() && header.number <= self.highest();
        header.hash() != self.hash && (has_ended_epoch || may_meet_handover || is_rival_handover)
    }
}

/// A record as it is saved. Without the checksum, one wrong digit could lower a number.
#[derive(Serialize, Deserialize)]
struct Saved {
    record: Record,
    checksum: B256,
}

/// A person's word that blocks which were signed are in no chain. Each hash is of a key's last header, so the word
/// counts for one signature.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consent<'a> {
    /// The key may sign another block with the number and epoch of one of these.
    pub instead_of: &'a [B256],
    /// The key may go back from one of these to a lower number or another epoch.
    pub sign_below: &'a [B256],
}

/// Why the text of a record cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// It is not what was saved.
    #[error("it is damaged")]
    Damaged,
    /// It is that of the key with this address.
    #[error("it belongs to another key, {0}")]
    OtherKey(Address),
    /// It names no key, and is not beside one.
    #[error(
        "it is of release 0.3.0, which did not note whose it is, so it counts only as KEY.signed"
    )]
    Unnamed,
}

/// Why a key must not sign a header. Each case has the number of a block that the key has signed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The header is another one of that number. The key's has this hash.
    #[error(
        "has signed block {0} already, and some node may have taken that block. Submit it (`larkspur block` \
         makes it again from the same changes), or let the node catch up. If you know that no node has \
         taken it, add --instead-of {1}"
    )]
    Second(u64, B256),
    /// The header does not come after that block, which has this hash.
    #[error(
        "has signed block {0}, and this block does not come after it, so it may be made from an old state. \
         Let the node catch up. If the network has been restarted, or you know that no node has taken the \
         blocks that this one replaces, add --sign-below {1}"
    )]
    Below(u64, B256),
    /// The header cannot be in one chain with that block, and one of the two is a handover.
    #[error(
        "has signed block {0}, and this block cannot be in one chain with it. One of the two is a handover, so a \
         node that saw both would halt, and no flag allows it. Submit the first (`larkspur block` makes it again \
         from the same changes), or run `larkspur network restart`"
    )]
    Handover(u64),
}

impl Record {
    /// That of a `key` which has signed no number above `signed_before`. For a new key that is zero.
    pub fn new(key: Address, signed_before: u64) -> Self {
        Self { key, signed_before, epochs: Vec::new() }
    }

    /// Reads a record that was found beside `key`. Those of release 0.3.0 do not name their key, and count only there.
    pub fn parse_beside(text: &[u8], key: Address) -> Result<Self, BadRecord> {
        let Some(mut epochs) = unnamed(text) else { return Self::parse(text, key) };
        // That release let a key go back in another epoch.
        epochs.sort_by_key(|it| Reverse(it.number));
        Ok(Self { epochs, ..Self::new(key, 0) })
    }

    /// Reads the saved record of `key`.
    pub fn parse(text: &[u8], key: Address) -> Result<Self, BadRecord> {
        if unnamed(text).is_some() {
            return Err(BadRecord::Unnamed);
        }
        let Saved { record, checksum } =
            serde_json::from_slice(text).map_err(|_| BadRecord::Damaged)?;
        if record.checksum() != checksum {
            return Err(BadRecord::Damaged);
        }
        if record.key != key {
            return Err(BadRecord::OtherKey(record.key));
        }
        Ok(record)
    }

    /// The text to save.
    pub fn to_text(&self) -> String {
        let saved = Saved { record: self.clone(), checksum: self.checksum() };
        serde_json::to_string_pretty(&saved).expect("a record is plain data") + "\n"
    }

    fn checksum(&self) -> B256 {
        keccak256(serde_json::to_vec(self).expect("a record is plain data"))
    }

    /// The hash and date of the last header that the key has signed in the epoch of `header`.
    pub fn last_in_epoch_of(&self, header: &Header) -> Option<(B256, u64)> {
        self.entry_for(header).map(|it| (it.hash, it.timestamp_ms))
    }

    fn entry_for(&self, header: &Header) -> Option<&Signed> {
        self.epochs.iter().find(|it| it.has_epoch_of(header))
    }

    /// Notes that the key signs `header`, unless it must not. The signature may be made once the record is durable.
    pub fn add(&mut self, header: &Header, consent: Consent<'_>) -> Result<(), Refusal> {
        self.check(header, consent)?;
        let hash = header.hash();
        let own = self.entry_for(header).cloned().unwrap_or_default();
        let went_back_from = Some(own.highest()).filter(|highest| *highest > header.number);
        let mut handovers = own.handovers;
        if header.is_handover() {
            handovers.insert(hash);
        }
        let Header { genesis, handover, epoch, number, timestamp_ms, .. } = *header;
        let signed = Signed {
            genesis,
            handover,
            epoch,
            number,
            hash,
            timestamp_ms,
            handovers,
            went_back_from,
        };
        self.epochs.retain(|it| !it.has_epoch_of(header));
        self.epochs.insert(0, signed);
        let mut networks = BTreeSet::new();
        let mut count = 0;
        self.epochs.retain(|it| {
            count += 1;
            networks.insert(it.genesis) || count <= MAX_EPOCHS
        });
        Ok(())
    }

    fn check(&self, header: &Header, consent: Consent<'_>) -> Result<(), Refusal> {
        let Some(last) = self.epochs.iter().find(|it| it.genesis == header.genesis) else {
            // Nothing is known of those blocks but their number, so a name for them stands in for a hash.
            let name = keccak256([self.key.as_slice(), header.genesis.as_slice()].concat());
            let is_below = self.signed_before > 0 && header.number <= self.signed_before;
            if is_below && !consent.sign_below.contains(&name) {
                return Err(Refusal::Below(self.signed_before, name));
            }
            return Ok(());
        };
        let own = self.entry_for(header);
        if let Some(own) = own.filter(|own| own.halts_beside(header)) {
            return Err(Refusal::Handover(own.highest()));
        }
        let is_same_epoch = last.has_epoch_of(header);
        let is_later_epoch = own.is_none() && header.epoch >= last.epoch;
        if header.hash() == last.hash
            || (header.number > last.number && (is_same_epoch || is_later_epoch))
        {
            return Ok(());
        }
        let (given_up, refusal) = if is_same_epoch && header.number == last.number {
            (consent.instead_of, Refusal::Second(last.number, last.hash))
        } else {
            (consent.sign_below, Refusal::Below(last.number, last.hash))
        };
        if given_up.contains(&last.hash) { Ok(()) } else { Err(refusal) }
    }
}

/// The entries of a record of release 0.3.0, which saved only a list, and never an empty one.
fn unnamed(text: &[u8]) -> Option<Vec<Signed>> {
    serde_json::from_slice(text).ok().filter(|epochs: &Vec<Signed>| !epochs.is_empty())
}
