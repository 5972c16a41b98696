//! What a node keeps of the validators from one run to the next, under whatever network files.
//!
//! A saved history counts only if it is proven to descend from the present file. Any other is set
//! aside, and not thrown away: the present file may be the wrong one, and no peer may have those
//! handovers.

use std::sync::Arc;
use std::time::Duration;

use super::{Known, ValidatorHistory};
use crate::{Header, Network};

/// The most histories that are set aside. It takes another network file to make one more.
const MAX_SET_ASIDE: usize = 8;

impl ValidatorHistory {
    /// What to keep on our own disk, for [`Self::restore`].
    pub fn to_record(&self) -> Vec<u8> {
        let histories = std::iter::once(&self.known).chain(&*self.set_aside);
        alloy_rlp::encode(Vec::from_iter(histories.cloned()))
    }

    /// Whether the run that has left this `record` had a proof of two chains.
    pub fn is_halted_in(record: &[u8]) -> alloy_rlp::Result<bool> {
        let histories = alloy_rlp::decode_exact::<Vec<Known>>(record)?;
        Ok(histories.first().is_some_and(|known| known.equivocation.is_some()))
    }

    /// Goes on from a record of an earlier run, with the history in it that follows from the network
    /// file. Also returns whether that run's own history has been set aside.
    pub fn restore(network: Arc<Network>, record: &[u8]) -> alloy_rlp::Result<(Self, bool)> {
        let mut histories = alloy_rlp::decode_exact::<Vec<Known>>(record)?;
        let usable = (0..histories.len()).filter(|at| histories[*at].follows_from(&network));
        // Of equals the last is chosen, so the most recently used must come last.
        let chosen = usable.rev().max_by_key(|at| {
            let known = &histories[*at];
            let has_proof = known.proves_equivocation_since(network.epoch().number);
            (has_proof, known.was_used_under(&network), known.newest_epoch())
        });
        let mut known = match chosen {
            Some(at) => histories.remove(at),
            None => Known::new(&network),
        };
        known.put_under(&network);
        if histories.len() > MAX_SET_ASIDE {
            let is_bare =
                |known: &Known| known.handovers.is_empty() && known.equivocation.is_none();
            histories.remove(histories.iter().rposition(is_bare).unwrap_or(MAX_SET_ASIDE));
        }
        Ok((
            Self { known, set_aside: Arc::new(histories), ..Self::new(network) },
            chosen != Some(0),
        ))
    }

    /// Whether only a history that is set aside has the epoch of `header`, and that history
    /// cannot be ours. Being set aside is not enough: it may be from a later file of the same chain.
    pub(super) fn is_of_another_line(&self, header: &Header) -> bool {
        !self.follows_from_file(header)
            && self.set_aside_with(header).any(|other| self.rules_out(other))
    }

    /// Whether the saved histories show that the line of `header` began before the network file's restart.
    pub(super) fn began_before_restart(&self, header: &Header) -> bool {
        let file = self.network.epoch();
        let Some(restart_ms) = file.restart_ms() else { return false };
        let is_later = |other: &Known| {
            other.first_since_ms > restart_ms
                || (other.began_with_restart && other.first_epoch > file.number)
        };
        self.set_aside_with(header).next().is_some() && !self.set_aside_with(header).any(is_later)
    }

    /// The histories that are set aside, and have the epoch of `header`.
    fn set_aside_with(&self, header: &Header) -> impl Iterator<Item = &Known> {
        self.set_aside.iter().filter(|known| {
            known.validators(header.epoch).is_some_and(|(handover, _)| handover == header.handover)
        })
    }

    /// Whether `other`, which goes further, has other validators for our newest epoch, or has them
    /// retired at a time when they were still in office.
    fn rules_out(&self, other: &Known) -> bool {
        let epoch = self.newest_epoch();
        match other.retired_by_ms(epoch) {
            Some(retired_ms) => !other.agrees_on(epoch, &self.known) || retired_ms < self.seen_ms(),
            None => other.began_by_ms() < self.seen_ms(),
        }
    }

    /// Takes what the histories that are set aside know of the set that was just appointed, and of
    /// its heirs. That handover has proven their descent.
    pub(super) fn take_up_set_aside(&mut self, now_ms: u64, drift: Duration) {
        for other in &*self.set_aside.clone() {
            for epoch in self.newest_epoch()..=other.newest_epoch() {
                if other.validators(epoch) != self.known.validators(epoch) {
                    break;
                }
                if other.equivocation.as_ref().is_some_and(|proof| proof.first.epoch == epoch) {
                    self.known.equivocation = other.equivocation.clone();
                    return;
                }
                if let Some(handover) = other.end_of(epoch) {
                    self.record_of_newest(handover, now_ms, drift);
                }
            }
        }
    }
}
