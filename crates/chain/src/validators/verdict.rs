//! What the network file, and the handovers since, say of the header that is on a node's own disk.
//!
//! That header was trusted once, but perhaps under another file. The clock and the trust period play
//! no part in the verdict: being old contradicts nothing.

use super::{ValidatorHistory, is_past};
use crate::{Genesis, Header, TrustedHeader};

/// Whether a header on our disk belongs to the chain that the network file names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The file names it, or validators who descend from the file have signed it.
    Vouched,
    /// It cannot be in that chain.
    Contradicted,
    /// Nothing that is known so far decides it.
    Unknown,
}

impl ValidatorHistory {
    /// Whether the network file restarts the chain, and `header`, which is on our disk, is known to be from before that
    /// restart. The file says nothing of a later block, since its author had not seen that. A file that a node has
    /// renewed does not say when the restart was, and so gives up no block.
    pub fn is_before_restart(&self, header: &TrustedHeader) -> bool {
        let file = self.network.epoch();
        file.restart_ms().is_some_and(|restart_ms| header.timestamp_ms <= restart_ms)
            && file.restarted_from != Some(header.hash())
            && header.handover != file.handover
            && (header.epoch == 0 || self.began_before_restart(header))
            && (header.epoch <= file.number || self.is_of_another_line(header))
    }

    /// Whether any block of a `line`, newest first, is dated after the network file's restart and would be given up by it.
    /// The blocks on top of that one were made after the restart too, whatever their dates say.
    pub fn goes_on_after_restart<'a>(&self, line: impl Iterator<Item = &'a Header>) -> bool {
        let file = self.network.epoch();
        let Some(restart_ms) = file.restart_ms() else { return false };
        line.take_while(|header| Some(header.hash()) != file.restarted_from)
            .any(|header| header.timestamp_ms > restart_ms)
    }

    /// Whether the network file is dated a whole trust period after `header`, which is on our disk.
    pub fn had_expired_before_file(&self, header: &TrustedHeader) -> bool {
        let age = super::age(header.timestamp_ms, self.network.epoch().timestamp_ms);
        self.network.trust_period.is_some_and(|period| age >= period)
    }

    /// Judges a header that is on our disk. Its signatures are checked again, which takes up to a
    /// few milliseconds.
    pub fn verdict(&self, header: &TrustedHeader) -> Verdict {
        if self.network.validators.is_empty() || header.is_from_root_source() {
            return Verdict::Unknown;
        }
        if self.network.check_chain(header).is_err() {
            return Verdict::Contradicted;
        }
        let file = self.network.epoch();
        if header.signed().header.hash() == file.parent() {
            return Verdict::Vouched;
        }
        if header.epoch < file.number {
            return Verdict::Unknown;
        }
        if !header.is_signed() {
            let genesis = Genesis::new(header.network, header.timestamp_ms, header.root);
            let is_first = header.number == 0 && genesis.hash == header.genesis;
            return if is_first { Verdict::Vouched } else { Verdict::Unknown };
        }
        if self.is_of_another_line(header) {
            return Verdict::Contradicted;
        }
        let Some((handover, validators)) = self.known.validators(header.epoch) else {
            return Verdict::Unknown;
        };
        let is_past_the_end =
            self.known.end_of(header.epoch).is_some_and(|end| is_past(end, header));
        if handover != header.handover
            || is_past_the_end
            || TrustedHeader::verify(header.signed().clone(), validators).is_err()
        {
            return Verdict::Contradicted;
        }
        Verdict::Vouched
    }
}
