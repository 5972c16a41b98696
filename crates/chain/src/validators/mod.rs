//! Who the validators are, and were: the set in the network file, and each handover since.
//!
//! Each set signs for the next. Validators who have retired have nothing left to lose, and could
//! sign a second chain that branches off while they were in office. So, as in Tendermint's light
//! client, a set is trusted only for the network's trust period after it was last known to be in
//! office. Within that period a second chain is an equivocation, and nothing is trusted again until
//! the operator gives a newer network file.
//!
//! Trust counts from the date of the highest header, so the next header corrects a wrong date. Only a fresh header
//! shortens trust. A header that is dated in the future counts for nothing until then, unless it is a handover.

mod earlier;
mod known;
mod record;
mod verdict;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use alloy_rlp::{RlpDecodable, RlpEncodable};

pub(crate) use self::earlier::Earlier;
use self::known::Known;
pub use self::verdict::Verdict;
use crate::{Epoch, Header, Network, SignedHeader, TrustedHeader, Untrusted};

/// Two headers that the same validators signed, and that cannot both be in one chain.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
pub struct Equivocation {
    /// The one that we saw first.
    pub first: TrustedHeader,
    /// The one that contradicts it.
    pub second: TrustedHeader,
}

/// Why a node can trust no root, whatever its peers send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Distrust {
    /// The trust period of the newest validators that it knows of ended this long ago.
    Expired(Duration),
    /// The validators have handed over, and the network file names no trust period.
    NoTrustPeriod,
    /// One set of validators has signed two conflicting chains.
    Equivocated(Equivocation),
}

/// The sets of validators that a node knows of. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ValidatorHistory {
    network: Arc<Network>,
    known: Known,
    /// The histories that were known under other network files, the most recently used first.
    set_aside: Arc<Vec<Known>>,
    /// The handovers in the network file. They are only passed on.
    earlier: Arc<Earlier>,
}

impl ValidatorHistory {
    /// Knows only the validators in the network file.
    pub fn new(network: Arc<Network>) -> Self {
        let earlier = Arc::new(Earlier::of(&network).unwrap_or_default());
        Self { known: Known::new(&network), network, set_aside: Arc::default(), earlier }
    }

    /// The number of the newest epoch that it knows of.
    pub fn newest_epoch(&self) -> u64 {
        self.known.newest_epoch()
    }

    /// That epoch, and the latest time at which it had not ended.
    pub fn epoch(&self) -> Epoch {
        let known = &self.known;
        let handover = known.handovers.last().map_or(known.first_handover, TrustedHeader::hash);
        let number = known.newest_epoch();
        let file = self.network.epoch();
        let restarted_from = file.restarted_from.filter(|_| number == file.number);
        Epoch { number, handover, timestamp_ms: self.seen_ms(), restarted_from }
    }

    /// The latest time at which the newest set is known to have been in office. What the network
    /// file says of that counts only for as long as it is the file.
    fn seen_ms(&self) -> u64 {
        self.known.seen_ms.max(self.network.epoch().timestamp_ms)
    }

    /// The network file that it began from.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// A network file that names the newest validators, and has the last page of the handovers.
    pub fn current_network(&self) -> Network {
        let epoch = self.epoch();
        let validators = self.known.validators(epoch.number).map(|(_, set)| set.clone());
        let validators = validators.expect("the newest set is always known");
        let handovers = self.handovers_before(epoch.number);
        Network { validators, epoch: Some(epoch), handovers, ..(*self.network).clone() }
    }

    /// A network file with which a new node can join at `head`. If the newest validators have signed
    /// nothing yet, it names those who handed over to them: the heirs may need a node before they can.
    /// It is dated no later than `now_ms`, even if the clock was once ahead.
    pub fn network_to_join_at(&self, head: &TrustedHeader, now_ms: u64) -> Network {
        let mut before = self.clone();
        let has_handover_since_file =
            self.known.handovers.last().is_some_and(|it| it.epoch >= self.network.epoch().number);
        let heirs_have_signed = head.epoch >= self.newest_epoch() || self.known.latest.is_some();
        if has_handover_since_file && !heirs_have_signed {
            Arc::make_mut(&mut before.known.handovers).pop();
            before.known.seen_ms = Arc::make_mut(&mut before.known.retired_ms).pop().unwrap_or(0);
        }
        before.known.seen_ms = before.known.seen_ms.min(now_ms);
        before.current_network()
    }

    /// The proof of an equivocation, if one has been seen.
    pub fn equivocation(&self) -> Option<&Equivocation> {
        self.known.equivocation.as_ref()
    }

    /// Takes in a `proof` of two chains. It ends all trust, as a second handover does.
    pub fn record_two_chains(&mut self, proof: Equivocation) {
        self.known.equivocation.get_or_insert(proof);
    }

    /// Forgets that proof, also as a conflict, since the operator has given up the node's own side of it.
    pub fn forget_two_chains(&mut self) {
        if self.known.equivocation.take().is_some() {
            self.known.conflict = None;
        }
        self.known.latest = None;
    }

    /// The conflicting headers that [`Self::record_conflict`] has kept, for as long as either is fresh.
    pub fn fresh_conflict(&self, now_ms: u64, drift: Duration) -> Option<&Equivocation> {
        let is_fresh = |header: &Header| is_fresh(header, now_ms, drift);
        self.conflict().filter(|conflict| is_fresh(&conflict.first) || is_fresh(&conflict.second))
    }

    /// The same, however old they are.
    pub fn conflict(&self) -> Option<&Equivocation> {
        self.known.conflict.as_ref()
    }

    /// Takes in two headers for one number, or a header and one that names another parent. If both
    /// are fresh they are a conflict: nobody can tell yet which is the network's.
    pub fn record_conflict(&mut self, pair: &Equivocation, now_ms: u64, drift: Duration) {
        let last_ms = |pair: &Equivocation| pair.first.timestamp_ms.max(pair.second.timestamp_ms);
        let are_fresh =
            is_fresh(&pair.first, now_ms, drift) && is_fresh(&pair.second, now_ms, drift);
        let kept = self.fresh_conflict(now_ms, drift);
        if are_fresh && kept.is_none_or(|kept| last_ms(kept) <= last_ms(pair)) {
            self.known.conflict = Some(pair.clone());
        }
    }

    /// Whether `header`, if it is signed, cannot be in one chain with a handover that is known.
    pub fn conflicts_with_a_handover(&self, header: &Header) -> bool {
        let end = self.known.end_of(header.epoch).filter(|end| ***end != *header);
        end.is_some_and(|end| header.is_handover() || header.number >= end.number)
    }

    /// Whether `header` is dated well after the handover that ended its epoch. Either that handover
    /// is misdated, or its signers had retired.
    pub fn is_after_its_epoch(&self, header: &Header, drift: Duration) -> bool {
        let end = self.known.end_of(header.epoch);
        end.is_some_and(|end| age(end.timestamp_ms, header.timestamp_ms) > drift)
    }

    /// What keeps the node from trusting any root at `now_ms`, if anything does.
    pub fn distrust(&self, now_ms: u64) -> Option<Distrust> {
        if let Some(equivocation) = self.equivocation() {
            return Some(Distrust::Equivocated(equivocation.clone()));
        }
        let Some(period) = self.network.trust_period else {
            let handed_over = self.known.newest_epoch() > self.network.epoch().number;
            return handed_over.then_some(Distrust::NoTrustPeriod);
        };
        age(self.seen_ms(), now_ms).checked_sub(period).map(Distrust::Expired)
    }

    /// The oldest epoch whose validators are trusted at `now_ms`. All later ones' are too.
    pub fn oldest_trusted_epoch(&self, now_ms: u64) -> Option<u64> {
        let retired = self.known.first_epoch + self.expired_handovers(now_ms) as u64;
        self.distrust(now_ms).is_none().then(|| retired.max(self.network.epoch().number))
    }

    /// Checks that a header is signed by the validators of its epoch, and that they are trusted.
    pub fn verify(&self, signed: SignedHeader, now_ms: u64) -> Result<TrustedHeader, Untrusted> {
        let header = &signed.header;
        let validators = self.signers(&signed.header, now_ms)?;
        match self.known.end_of(header.epoch).filter(|end| ***end == *header) {
            Some(known) => Ok(known.clone()),
            None => TrustedHeader::verify(signed, validators),
        }
    }

    /// The validators who must have signed `header`, if they are trusted.
    pub fn signers(&self, header: &Header, now_ms: u64) -> Result<&[Address], Untrusted> {
        self.network.check_chain(header)?;
        let epoch = header.epoch;
        let oldest = self.oldest_trusted_epoch(now_ms).filter(|oldest| *oldest <= epoch);
        match (oldest, self.known.validators(epoch)) {
            (Some(_), Some((handover, validators))) if handover == header.handover => {
                Ok(validators)
            }
            // A set that we trust may have signed the handover that this header names.
            (Some(oldest), _) if oldest < epoch => Err(Untrusted::UnknownValidators(epoch)),
            _ => Err(Untrusted::ExpiredValidators(epoch)),
        }
    }

    /// Whether `header` is by validators that follow from the network file. A header on our disk
    /// may not be: after an equivocation, the operator's new file may choose the other chain.
    pub fn follows_from_file(&self, header: &Header) -> bool {
        let appointed_by = self.known.validators(header.epoch).map(|(handover, _)| handover);
        header.epoch >= self.network.epoch().number && appointed_by == Some(header.handover)
    }

    /// Whether `header` is of the epoch that a child of `parent` must be of, under this network file.
    pub fn is_by_successors(&self, header: &Header, parent: &Header) -> bool {
        let child = self.network.child(parent, header.timestamp_ms, header.root, &[]);
        (header.epoch, header.handover) == (child.epoch, child.handover)
    }

    /// Takes in a header that [`Self::verify`] has passed. A handover appoints the next validators,
    /// and any header shows that its signers were in office at its time.
    ///
    /// Clocks may differ by `drift`. Returns whether the header is still trusted: trust may have ended
    /// since it was verified, or end because of it.
    pub fn record(&mut self, header: &TrustedHeader, now_ms: u64, drift: Duration) -> bool {
        if self.signers(header, now_ms).is_err() {
            return false;
        }
        self.known.allow_for(drift);
        if header.epoch < self.newest_epoch() {
            return self.record_of_retired(header, now_ms, drift);
        }
        let is_trusted = self.record_of_newest(header, now_ms, drift);
        if is_trusted && header.is_handover() {
            self.take_up_set_aside(now_ms, drift);
            self.forget_expired(now_ms);
        }
        is_trusted
    }

    /// Takes in the header that is on our own disk. It shows that its signers were in office at its
    /// time, even if the last run crashed before it had saved that.
    pub fn recall(&mut self, header: &TrustedHeader, now_ms: u64) {
        if header.epoch == self.newest_epoch()
            && header.timestamp_ms <= now_ms
            && self.verdict(header) == Verdict::Vouched
        {
            self.note_in_office(header, now_ms, Duration::ZERO);
        }
    }

    /// Counts trust from the date of `header`, if that is the highest of the newest epoch.
    fn note_in_office(&mut self, header: &TrustedHeader, now_ms: u64, drift: Duration) {
        let known = &mut self.known;
        let order = |header: &Header| (header.number, header.timestamp_ms);
        let higher = known.latest.as_ref().filter(|last| order(last) > order(header));
        // A higher header whose date was too early to count must not keep trust from being renewed.
        if higher.is_some_and(|it| it.timestamp_ms >= known.seen_ms) {
            return;
        }
        let seen_ms = header.timestamp_ms.min(now_ms);
        known.seen_ms = known.seen_ms.max(seen_ms);
        if higher.is_some() || header.is_handover() || !header.is_signed() {
            return;
        }
        known.latest = Some(header.clone());
        // Our clock vouches for a fresh header's date, so a later date came from a clock that was ahead.
        if is_fresh(header, now_ms, drift) {
            known.seen_ms = seen_ms;
        }
        // No set retired after its heirs were in office.
        if known.retired_ms.last().is_some_and(|last| *last > known.seen_ms) {
            for retired_ms in Arc::make_mut(&mut known.retired_ms) {
                *retired_ms = known.seen_ms.min(*retired_ms);
            }
        }
    }

    /// Takes in a header of the epoch that has not ended.
    fn record_of_newest(&mut self, header: &TrustedHeader, now_ms: u64, drift: Duration) -> bool {
        if let Some(last) = self.known.latest.clone().filter(|last| is_past(header, last)) {
            self.known.equivocation = Some(Equivocation { first: last, second: header.clone() });
            return false;
        }
        if age(now_ms, header.timestamp_ms) <= drift {
            self.note_in_office(header, now_ms, drift);
        }
        // A handover counts whatever its time, or a chain that has one could never be followed.
        if header.is_handover() {
            let seen_ms = self.seen_ms();
            let known = &mut self.known;
            Arc::make_mut(&mut known.handovers).push(header.clone());
            Arc::make_mut(&mut known.retired_ms).push(seen_ms);
            known.seen_ms = seen_ms;
            known.latest = None;
        }
        true
    }

    /// Takes in a header of an epoch that has ended.
    fn record_of_retired(&mut self, header: &TrustedHeader, now_ms: u64, drift: Duration) -> bool {
        let known = &mut self.known;
        let (Some(end), Some(retired_ms)) =
            (known.end_of(header.epoch), known.retired_ms(header.epoch))
        else {
            return false;
        };
        if header.hash() == end.hash() {
            return true;
        }
        if !is_past(end, header) && !is_past(header, end) {
            // A set that retired before any fresh header was made has signed none. This is no proof
            // against it, since anybody can replay an honest header that was dated ahead.
            let has_just_retired = age(retired_ms, now_ms) <= drift;
            // A node can be synced at it, so it renews trust, which misdated handovers have not.
            if has_just_retired && is_fresh(header, now_ms, drift) && known.latest.is_none() {
                known.seen_ms = known.seen_ms.max(header.timestamp_ms.min(now_ms));
            }
            return has_just_retired || age(header.timestamp_ms, now_ms) > drift;
        }
        if header.is_handover() || age(now_ms, header.timestamp_ms) <= drift {
            known.equivocation = Some(Equivocation { first: end.clone(), second: header.clone() });
        }
        false
    }

    /// How many of the oldest handovers were signed by sets whose trust period has ended.
    fn expired_handovers(&self, now_ms: u64) -> usize {
        let Some(period) = self.network.trust_period else { return 0 };
        self.known.retired_ms.partition_point(|retired| age(*retired, now_ms) >= period)
    }

    /// Drops the handovers that nobody can use: a network file from before them has expired too.
    fn forget_expired(&mut self, now_ms: u64) {
        // Our clock may be ahead, so the validators' must agree.
        let count = self.expired_handovers(now_ms.min(self.seen_ms()));
        self.known.forget(count);
    }
}

/// Whether `end` is a handover, and `header`, of the same epoch, comes after it or in its place.
fn is_past(end: &TrustedHeader, header: &TrustedHeader) -> bool {
    end.is_handover() && header.number >= end.number && header.hash() != end.hash()
}

fn is_fresh(header: &Header, now_ms: u64, drift: Duration) -> bool {
    Duration::from_millis(now_ms.abs_diff(header.timestamp_ms)) <= drift
}

fn age(timestamp_ms: u64, now_ms: u64) -> Duration {
    Duration::from_millis(now_ms.saturating_sub(timestamp_ms))
}
