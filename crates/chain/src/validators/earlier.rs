//! The handovers that a node gives to others: those that it has followed, and those that its network
//! file brought along.
//!
//! A network file is good for a trust period. All of a joiner's peers may have begun with later files
//! by then, and could never have followed the handovers that it lacks. So each file passes them on.
//! They are the file's word, as its validators are, and nobody is trusted for their sake.

use alloy_primitives::{Bytes, keccak256};
use alloy_rlp::{RlpDecodable, RlpEncodable};

use super::{ValidatorHistory, age};
use crate::{Network, SignedHeader, TrustedHeader};

/// How many bytes of them a node encodes for one call, which anybody may make.
const PAGE_BYTES: usize = 256 << 10;

const CHECKSUM_BYTES: usize = 4;

/// One of a network file's `handovers`. No header's hash covers signatures, and a node that passed on
/// a damaged one would be banned as a liar. So in the file its RLP comes after a checksum.
#[derive(RlpEncodable, RlpDecodable)]
struct Carried {
    handover: SignedHeader,
    /// When its signers were last known to be in office. The handover's own time may be wrong.
    retired_ms: u64,
}

impl Carried {
    fn to_bytes(&self) -> Bytes {
        let rlp = alloy_rlp::encode(self);
        [&keccak256(&rlp)[..CHECKSUM_BYTES], &rlp].concat().into()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (checksum, rlp) = bytes.split_at_checked(CHECKSUM_BYTES)?;
        if !keccak256(rlp).starts_with(checksum) {
            return None;
        }
        alloy_rlp::decode_exact(rlp).ok()
    }
}

/// The handovers in a network file, oldest first, and for each the time at which its signers retired.
#[derive(Debug, Default)]
pub(crate) struct Earlier {
    handovers: Vec<TrustedHeader>,
    retired_ms: Vec<u64>,
}

impl Earlier {
    /// Those of `network`, if they are whole and hashes lead through them to its epoch.
    pub(crate) fn of(network: &Network) -> Option<Self> {
        let mut earlier = Self::default();
        let mut expected = network.epoch().handover;
        for bytes in network.handovers.iter().rev() {
            let Carried { handover, retired_ms } = Carried::from_bytes(bytes)?;
            if handover.header.hash() != expected {
                return None;
            }
            expected = handover.header.handover;
            earlier.handovers.push(TrustedHeader::of_network_file(handover));
            earlier.retired_ms.push(retired_ms);
        }
        earlier.handovers.reverse();
        earlier.retired_ms.reverse();
        Some(earlier)
    }

    fn index(&self, epoch: u64) -> Option<usize> {
        self.handovers.binary_search_by_key(&epoch, |handover| handover.epoch).ok()
    }

    fn retired_ms(&self, epoch: u64) -> Option<u64> {
        Some(self.retired_ms[self.index(epoch)?])
    }
}

impl Network {
    /// Completes its `handovers` with what `page_before` gives for an epoch, which is a node's
    /// [`ValidatorHistory::handovers_before`].
    pub fn add_older_handovers<E>(
        &mut self,
        mut page_before: impl FnMut(u64) -> Result<Vec<Bytes>, E>,
    ) -> Result<(), E> {
        loop {
            let oldest = self.epoch().number.saturating_sub(self.handovers.len() as u64);
            let page = if oldest > 0 { page_before(oldest)? } else { Vec::new() };
            if page.is_empty() {
                return Ok(());
            }
            self.handovers.splice(..0, page);
        }
    }
}

impl ValidatorHistory {
    /// The handovers that ended epoch `first` and those after it, for a peer that lacks them. There
    /// may be more from the epoch at which they end.
    pub fn handovers_from(&self, first: u64) -> &[TrustedHeader] {
        if let Some(index) = self.known.index(first) {
            return self.known.handovers.get(index..).unwrap_or_default();
        }
        self.earlier.index(first).map_or(&[], |index| &self.earlier.handovers[index..])
    }

    /// The last page of those that lead to `epoch`, as a network file has them. They go as far back
    /// as a file can still be trusted.
    pub fn handovers_before(&self, epoch: u64) -> Vec<Bytes> {
        let Some(period) = self.network.trust_period else { return Vec::new() };
        let mut page = Vec::new();
        let mut page_bytes = 0;
        for epoch in (0..epoch).rev() {
            let Some(handover) = self.handovers_from(epoch).first() else { break };
            let seen_ms = self.known.retired_ms(epoch).max(self.earlier.retired_ms(epoch));
            let retired_ms = handover.timestamp_ms.max(seen_ms.unwrap_or(0));
            if age(retired_ms, self.seen_ms()) >= period || page_bytes >= PAGE_BYTES {
                break;
            }
            let bytes = Carried { handover: handover.signed().clone(), retired_ms }.to_bytes();
            page_bytes += bytes.len();
            page.push(bytes);
        }
        page.reverse();
        page
    }
}
