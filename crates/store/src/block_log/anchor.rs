//! The one durable record of where a node stands in its chain.
//!
//! Its invariants, which [`Anchor::may_become`] checks before each save:
//!
//! 1. `declared` only rises. It stays when damage sets the store back.
//! 2. `confirmed` is never above `declared`, only rises, and is never cleared.
//! 3. Both fall only when `declared` is [given up](Anchor::given_up_for), and a signed header that was given up is named.
//!
//! The engine decides by parent hashes which header comes next, and whether a person or a root source has given one up.
//! Formats 11 and 12 have the first three fields. Their third is never above the first, and so has no effect.

use alloy_rlp::{RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

/// The headers behind which a node must not go back.
#[derive(Clone, Debug, Default, PartialEq, Eq, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(crate) struct Anchor {
    /// The highest that the store has been complete at. It differs from the base only after damage.
    pub declared: Option<TrustedHeader>,
    /// The newest that has been confirmed to a validator, or that has taken the place of such a header.
    pub confirmed: Option<TrustedHeader>,
    /// The end of the chain that a person last had the node leave. Damage can set the store back to that chain.
    pub given_up: Option<TrustedHeader>,
    /// How many chains a person has had the node leave, if any. Numbers fall at each, so only this orders two anchors.
    pub chains_left: Option<u64>,
}

impl Anchor {
    /// Whether `next` keeps the invariants.
    pub(super) fn may_become(&self, next: &Self) -> bool {
        let has_risen = |old: &Option<TrustedHeader>, new: &Option<TrustedHeader>| {
            number(old) < number(new) || hash(old) == hash(new)
        };
        let is_given_up = self.declared.as_ref().is_some_and(|old| !old.is_signed())
            || (next.given_up.is_some() && next.given_up == self.declared);
        let has_advanced = has_risen(&self.declared, &next.declared)
            && has_risen(&self.confirmed, &next.confirmed);
        number(&next.confirmed) <= number(&next.declared)
            && (self.confirmed.is_none() || next.confirmed.is_some())
            && (has_advanced || is_given_up)
    }

    /// The anchor of a store that has got to `header`.
    pub(crate) fn raised_to(mut self, header: &TrustedHeader) -> Self {
        if number(&self.declared) < Some(header.number) {
            self.declared = Some(header.clone());
        }
        self
    }

    /// The anchor of a store that has confirmed the block of `header`.
    pub(crate) fn with_confirmed(mut self, header: &TrustedHeader) -> Self {
        if number(&self.confirmed) < Some(header.number) {
            self.confirmed = Some(header.clone());
        }
        self.raised_to(header)
    }

    /// The anchor of a store that leaves its chain for that of `header`.
    pub(crate) fn given_up_for(self, header: &TrustedHeader) -> Self {
        let given_up = self.declared.filter(TrustedHeader::is_signed);
        let one_more = given_up.as_ref().map(|_| self.chains_left.unwrap_or(0) + 1);
        Self {
            declared: Some(header.clone()),
            confirmed: self.confirmed.map(|_| header.clone()),
            given_up,
            chains_left: one_more.or(self.chains_left),
        }
    }

    /// The anchor after an opening that has found the store at `base`. A crash may have come before the last save.
    pub(crate) fn opened_at(self, base: &TrustedHeader) -> Self {
        let Some((declared, end)) = self.declared.as_ref().zip(self.given_up.as_ref()) else {
            return self.raised_to(base);
        };
        let has_other_signers = base.handover == declared.handover && base.handover != end.handover;
        let is_past_the_end = base.number > end.number || base.epoch > end.epoch;
        if base.parent == declared.hash() || has_other_signers || is_past_the_end {
            return self.raised_to(base);
        }
        self
    }
}

fn number(header: &Option<TrustedHeader>) -> Option<u64> {
    header.as_ref().map(|header| header.number)
}

fn hash(header: &Option<TrustedHeader>) -> Option<alloy_primitives::B256> {
    header.as_ref().map(TrustedHeader::hash)
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Header, SecretKey, SignedHeader};

    use super::*;

    fn header(number: u64, timestamp_ms: u64) -> TrustedHeader {
        let header = Header { number, timestamp_ms, ..Header::default() };
        let key = SecretKey::from_secret_bytes([1; 32]).unwrap();
        TrustedHeader::of_own_disk(SignedHeader::sign(header, &[key]), header.hash())
    }

    #[test]
    fn an_anchor_falls_only_by_naming_the_header_that_is_given_up() {
        let anchor = Anchor::default().with_confirmed(&header(5, 0));
        assert!(anchor.may_become(&anchor.clone().raised_to(&header(6, 0))));
        for other in [header(4, 0), header(5, 1)] {
            assert!(!anchor.may_become(&Anchor::default().with_confirmed(&other)));
            assert!(anchor.may_become(&anchor.clone().given_up_for(&other)));
        }
        assert!(!anchor.may_become(&Anchor { confirmed: None, ..anchor.clone() }));
    }

    #[test]
    fn a_node_that_gives_up_its_chain_has_still_confirmed_a_block() {
        let anchor = Anchor::default().with_confirmed(&header(2, 0)).raised_to(&header(5, 0));
        assert_eq!(anchor.given_up_for(&header(4, 1)).confirmed, Some(header(4, 1)));
    }

    #[test]
    fn a_base_on_the_chain_that_was_given_up_does_not_raise_the_anchor() {
        let anchor = Anchor::default().raised_to(&header(9, 0)).given_up_for(&header(4, 1));
        assert_eq!(anchor.clone().opened_at(&header(8, 0)), anchor);
    }
}
