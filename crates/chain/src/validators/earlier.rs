//! The handovers that a node gives to others: those that it has followed, and those that its network
//! file brought along.
//!
//! A network file is good for a trust period. All of a joiner's peers may have begun with later files
//! by then, and could never have followed the handovers that it lacks. So each file passes them on.

use alloy_primitives::Bytes;

use super::{ValidatorHistory, age};
use crate::TrustedHeader;

/// In hex that is half of the mebibyte which Kubernetes allows a file of settings.
const MAX_CARRIED_BYTES: usize = 256 << 10;

impl ValidatorHistory {
    /// The handovers that ended epoch `first` and those after it, for a peer that lacks them. There
    /// may be more from the epoch at which they end.
    pub fn handovers_from(&self, first: u64) -> &[TrustedHeader] {
        if let Some(index) = self.known.index(first) {
            return self.known.handovers.get(index..).unwrap_or_default();
        }
        let index = self.earlier.iter().position(|handover| handover.epoch == first);
        index.map_or(&[], |index| &self.earlier[index..])
    }

    /// Those that lead to the newest epoch, encoded and oldest first, as far back as a network file
    /// can still be trusted.
    pub(super) fn handovers_to_carry(&self) -> Vec<Bytes> {
        let Some(period) = self.network.trust_period else { return Vec::new() };
        let (mut carried, mut bytes) = (Vec::new(), 0);
        for epoch in (0..self.newest_epoch()).rev() {
            let Some(handover) = self.handovers_from(epoch).first() else { break };
            let retired_ms = handover.timestamp_ms.max(self.known.retired_ms(epoch).unwrap_or(0));
            let encoded = alloy_rlp::encode(handover.signed());
            bytes += encoded.len();
            if age(retired_ms, self.seen_ms()) >= period || bytes > MAX_CARRIED_BYTES {
                break;
            }
            carried.push(encoded.into());
        }
        carried.reverse();
        carried
    }
}
