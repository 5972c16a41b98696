//! The one durable record of where a node stands in its chain.
//!
//! Its invariants, which [`Anchor::may_become`] checks before each save:
//!
//! 1. `declared` only rises. It stays when damage sets the store back.
//! 2. `confirmed` is never above `declared`, and only rises. Only the save of a checked submission writes it.
//! 3. `has_confirmed` is never cleared.
//! 4. `declared` falls, and `confirmed` is cleared, only when `declared` is [given up](Anchor::given_up_for). A signed
//!    header that was given up is named, and counted in `chains_left`.
//!
//! The engine decides by parent hashes which header comes next, and whether a person or a root source has given one up.

use alloy_rlp::{BufMut, Decodable, Encodable, RlpDecodable, RlpEncodable};
use larkspur_chain::TrustedHeader;

/// The headers behind which a node must not go back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Anchor {
    /// The highest that the store has been complete at. It differs from the base only after damage.
    pub declared: Option<TrustedHeader>,
    /// The newest of the present chain that is known to have been confirmed to a validator.
    pub confirmed: Option<TrustedHeader>,
    /// Whether the node has ever confirmed a block, even in a chain that it has left.
    pub has_confirmed: bool,
    /// The end of the chain that a person last had the node leave. Damage can set the store back to that chain.
    pub given_up: Option<TrustedHeader>,
    /// How many chains a person has had the node leave. Block numbers fall at each, so only this orders two anchors,
    /// or an anchor and a base.
    pub chains_left: u64,
    /// Whether a format before 14 wrote it, whose commits do not say which chain their base is on.
    pub is_inherited: bool,
}

impl Anchor {
    /// Whether `next` keeps the invariants.
    pub(super) fn may_become(&self, next: &Self) -> bool {
        let has_risen = |old: &Option<TrustedHeader>, new: &Option<TrustedHeader>| {
            number(old) < number(new) || hash(old) == hash(new)
        };
        let is_given_up = self.declared.as_ref().is_some_and(|old| !old.is_signed())
            || next.chains_left > self.chains_left;
        let has_advanced = has_risen(&self.declared, &next.declared)
            && has_risen(&self.confirmed, &next.confirmed);
        number(&next.confirmed) <= number(&next.declared)
            && (next.has_confirmed || !self.has_confirmed)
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
        self.has_confirmed = true;
        self.raised_to(header)
    }

    /// The anchor of a store that leaves its chain for that of `header`.
    pub(crate) fn given_up_for(self, header: &TrustedHeader) -> Self {
        let given_up = self.declared.filter(TrustedHeader::is_signed);
        Self {
            declared: Some(header.clone()),
            confirmed: None,
            has_confirmed: self.has_confirmed,
            chains_left: self.chains_left + u64::from(given_up.is_some()),
            given_up,
            is_inherited: false,
        }
    }

    /// The anchor of a store whose log is at `base`, which was declared after the node had left so many chains.
    /// A crash or damage may have cost either record its last save.
    pub(crate) fn at_base(self, base: &TrustedHeader, chains_left: u64) -> Self {
        if chains_left > self.chains_left {
            return Self { chains_left, ..self.given_up_for(base) };
        }
        let is_on_chain = chains_left == self.chains_left
            || (self.is_inherited && self.is_on_inherited_chain(base));
        let anchor = Self { is_inherited: false, ..self };
        if is_on_chain { anchor.raised_to(base) } else { anchor }
    }

    /// Whether the headers themselves show that `base` is not of the chain that was given up.
    fn is_on_inherited_chain(&self, base: &TrustedHeader) -> bool {
        let Some((declared, end)) = self.declared.as_ref().zip(self.given_up.as_ref()) else {
            return true;
        };
        let has_other_signers = base.handover == declared.handover && base.handover != end.handover;
        let is_past_the_end = base.number > end.number || base.epoch > end.epoch;
        base.parent == declared.hash() || has_other_signers || is_past_the_end
    }

    /// Whether a block above `number` may have been confirmed. Damage may have cost the record of which was.
    pub(crate) fn may_have_confirmed_after(&self, number: u64) -> bool {
        self.confirmed.as_ref().map_or(self.has_confirmed, |last| last.number > number)
    }
}

/// An anchor on the disk. Formats 11 and 12 have the first three fields. Their third is never above the first, and so
/// has no effect. Format 13 has four.
#[derive(RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Fields {
    declared: Option<TrustedHeader>,
    confirmed: Option<TrustedHeader>,
    given_up: Option<TrustedHeader>,
    chains_left: Option<u64>,
    /// [`FOLLOWER`] or [`CONFIRMER`]. A zero would read as a missing field.
    role: Option<u8>,
}

const FOLLOWER: u8 = 1;
const CONFIRMER: u8 = 2;

impl Fields {
    fn of(anchor: &Anchor) -> Self {
        Self {
            declared: anchor.declared.clone(),
            confirmed: anchor.confirmed.clone(),
            given_up: anchor.given_up.clone(),
            chains_left: Some(anchor.chains_left),
            role: Some(if anchor.has_confirmed { CONFIRMER } else { FOLLOWER }),
        }
    }
}

impl Encodable for Anchor {
    fn encode(&self, out: &mut dyn BufMut) {
        Fields::of(self).encode(out);
    }

    fn length(&self) -> usize {
        Fields::of(self).length()
    }
}

impl Decodable for Anchor {
    fn decode(input: &mut &[u8]) -> alloy_rlp::Result<Self> {
        let Fields { declared, confirmed, given_up, chains_left, role } = Fields::decode(input)?;
        Ok(Self {
            has_confirmed: role == Some(CONFIRMER) || confirmed.is_some(),
            declared,
            confirmed,
            given_up,
            chains_left: chains_left.unwrap_or(0),
            is_inherited: role.is_none(),
        })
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
        assert!(!anchor.may_become(&Anchor { has_confirmed: false, ..anchor.clone() }));
    }

    #[test]
    fn a_node_that_gives_up_its_chain_has_still_confirmed_a_block_but_none_of_the_new_chain() {
        let anchor = Anchor::default().with_confirmed(&header(2, 0)).given_up_for(&header(4, 1));
        assert!(anchor.has_confirmed && anchor.confirmed.is_none());
        assert_eq!(alloy_rlp::decode_exact(alloy_rlp::encode(&anchor)), Ok(anchor));
    }

    #[test]
    fn a_base_raises_the_anchor_unless_it_is_of_a_chain_that_was_given_up() {
        let anchor = Anchor::default().raised_to(&header(9, 0)).given_up_for(&header(4, 1));
        assert_eq!(anchor.clone().at_base(&header(8, 0), 0), anchor);
        assert_eq!(anchor.clone().at_base(&header(8, 1), 1).declared, Some(header(8, 1)));
        let of_a_later_chain = anchor.at_base(&header(2, 2), 2);
        assert_eq!(of_a_later_chain.declared, Some(header(2, 2)));
        assert_eq!(of_a_later_chain.chains_left, 2);
    }

    #[test]
    fn an_anchor_of_format_13_keeps_what_it_had_confirmed_and_rises_to_a_base_past_the_old_chain() {
        let own = Some(header(4, 1));
        let released = Fields {
            declared: own.clone(),
            confirmed: own.clone(),
            given_up: Some(header(9, 0)),
            chains_left: Some(1),
            role: None,
        };
        let anchor: Anchor = alloy_rlp::decode_exact(alloy_rlp::encode(released)).unwrap();
        assert!(anchor.has_confirmed && anchor.confirmed == own);
        assert_eq!(anchor.clone().at_base(&header(9, 0), 0).declared, own);
        assert_eq!(anchor.at_base(&header(10, 1), 0).declared, Some(header(10, 1)));
    }
}
