//! Who the validators are, and were: the set in the network file, and each handover since.
//!
//! Each set signs for the next. Validators who have retired have nothing left to lose, and could
//! sign a second chain that branches off while they were in office. So, as in Tendermint's light
//! client, a set is trusted only for the network's trust period after it was last known to be in
//! office. Within that period a second chain is an equivocation, and nothing is trusted again until
//! the operator gives a newer network file.
//!
//! Validators' clocks can be wrong, and anybody can replay what they once signed. So a header's time
//! counts only if it is not in the future, and never takes back what is already known.

mod verdict;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use alloy_rlp::{RlpDecodable, RlpEncodable};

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
}

/// The part that a node keeps on its disk.
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
struct Known {
    genesis: B256,
    /// The oldest set: its epoch, the hash of the handover that appointed it, and its members.
    first_epoch: u64,
    first_handover: B256,
    first_validators: Arc<Vec<Address>>,
    /// A time by which that set had taken office.
    first_since_ms: u64,
    /// The handover that ended each epoch from the first on.
    handovers: Arc<Vec<TrustedHeader>>,
    /// For each of those, the latest time at which its signers are known to have been in office.
    retired_ms: Arc<Vec<u64>>,
    /// The latest time at which the newest set is known to have been in office.
    seen_ms: u64,
    /// The latest header that the newest set has signed, by its time.
    latest: Option<TrustedHeader>,
    equivocation: Option<Equivocation>,
}

impl ValidatorHistory {
    /// Knows only the validators in the network file.
    pub fn new(network: Arc<Network>) -> Self {
        let epoch = network.epoch();
        let known = Known {
            genesis: network.genesis_hash(),
            first_epoch: epoch.number,
            first_handover: epoch.handover,
            first_validators: Arc::new(network.validators.clone()),
            first_since_ms: epoch.timestamp_ms,
            handovers: Arc::default(),
            retired_ms: Arc::default(),
            seen_ms: epoch.timestamp_ms,
            latest: None,
            equivocation: None,
        };
        Self { network, known }
    }

    /// What to keep on our own disk, for [`Self::restore`].
    pub fn to_record(&self) -> Vec<u8> {
        alloy_rlp::encode(&self.known)
    }

    /// Goes on from a record of an earlier run. The network file takes precedence, so a record that
    /// contradicts it or ends before it is discarded.
    pub fn restore(network: Arc<Network>, record: &[u8]) -> alloy_rlp::Result<Self> {
        let (file, mut known) = (network.epoch(), alloy_rlp::decode_exact::<Known>(record)?);
        let in_office = known.validators(file.number) == Some((file.handover, &network.validators))
            && known.retired_ms(file.number).is_none_or(|retired| retired >= file.timestamp_ms);
        let is_older = file.number < known.first_epoch && file.timestamp_ms <= known.first_since_ms;
        let agrees = !network.validators.is_empty() && (in_office || is_older);
        if !agrees || known.genesis != network.genesis_hash() {
            return Ok(Self::new(network));
        }
        known.seen_ms = known.seen_ms.max(file.timestamp_ms);
        known.equivocation.take_if(|equivocation| equivocation.first.epoch < file.number);
        Ok(Self { network, known })
    }

    /// The number of the newest epoch that it knows of.
    pub fn newest_epoch(&self) -> u64 {
        self.known.newest_epoch()
    }

    /// That epoch, and the latest time at which it had not ended.
    pub fn epoch(&self) -> Epoch {
        let known = &self.known;
        let handover = known.handovers.last().map_or(known.first_handover, TrustedHeader::hash);
        Epoch { number: known.newest_epoch(), handover, timestamp_ms: known.seen_ms }
    }

    /// A network file that names the newest validators.
    pub fn current_network(&self) -> Network {
        let epoch = self.epoch();
        let validators = self.known.validators(epoch.number).map(|(_, set)| set.clone());
        let validators = validators.expect("the newest set is always known");
        Network { validators, epoch: Some(epoch), ..(*self.network).clone() }
    }

    /// The handovers that ended epoch `first` and those after it, for a peer that lacks them.
    pub fn handovers_from(&self, first: u64) -> &[TrustedHeader] {
        let index = self.known.index(first);
        index.and_then(|index| self.known.handovers.get(index..)).unwrap_or_default()
    }

    /// The proof of an equivocation, if one has been seen.
    pub fn equivocation(&self) -> Option<&Equivocation> {
        self.known.equivocation.as_ref()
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
        age(self.known.seen_ms, now_ms).checked_sub(period).map(Distrust::Expired)
    }

    /// The oldest epoch whose validators are trusted at `now_ms`. All later ones' are too.
    pub fn oldest_trusted_epoch(&self, now_ms: u64) -> Option<u64> {
        let retired = self.known.first_epoch + self.expired_handovers(now_ms) as u64;
        self.distrust(now_ms).is_none().then(|| retired.max(self.network.epoch().number))
    }

    /// Checks that a header is signed by the validators of its epoch, and that they are trusted.
    pub fn verify(&self, signed: SignedHeader, now_ms: u64) -> Result<TrustedHeader, Untrusted> {
        let (header, validators) = (&signed.header, self.signers(&signed.header, now_ms)?);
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

    /// Takes in a header that [`Self::verify`] has passed. A handover appoints the next validators,
    /// and any header shows that its signers were in office at its time.
    ///
    /// Clocks may differ by `drift`. Returns whether the header is still trusted: trust may have ended
    /// since it was verified, or end because of it.
    pub fn record(&mut self, header: &TrustedHeader, now_ms: u64, drift: Duration) -> bool {
        if self.signers(header, now_ms).is_err() {
            return false;
        }
        let is_early = age(now_ms, header.timestamp_ms) > drift;
        if header.epoch < self.newest_epoch() {
            return self.record_of_retired(header, is_early, drift);
        }
        let known = &mut self.known;
        if !is_early {
            known.seen_ms = known.seen_ms.max(header.timestamp_ms.min(now_ms));
        }
        if !header.is_handover() {
            let order = |header: &Header| (header.timestamp_ms, header.number);
            if !is_early && known.latest.as_ref().is_none_or(|last| order(last) < order(header)) {
                known.latest = Some(header.clone());
            }
            return true;
        }
        if let Some(last) = known.latest.take()
            && is_past(header, &last)
            && age(last.timestamp_ms, known.seen_ms) <= drift
        {
            known.equivocation = Some(Equivocation { first: last, second: header.clone() });
            return false;
        }
        // A handover counts whatever its time, or a chain that has one could never be followed.
        Arc::make_mut(&mut known.handovers).push(header.clone());
        Arc::make_mut(&mut known.retired_ms).push(known.seen_ms);
        self.forget_expired(now_ms);
        true
    }

    /// Takes in a header of an epoch that has ended.
    fn record_of_retired(
        &mut self,
        header: &TrustedHeader,
        is_early: bool,
        drift: Duration,
    ) -> bool {
        let known = &mut self.known;
        let (Some(end), Some(retired_ms)) =
            (known.end_of(header.epoch), known.retired_ms(header.epoch))
        else {
            return false;
        };
        if !is_past(end, header) && !is_past(header, end) {
            return true;
        }
        // A header with an impossible timestamp is put down to a wrong clock, and is no
        // equivocation.
        let is_misdated = is_early || age(header.timestamp_ms, retired_ms) > drift;
        if header.is_handover() || !is_misdated {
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
        let (count, known) = (self.expired_handovers(now_ms), &mut self.known);
        if let Some(last) = Arc::make_mut(&mut known.handovers).drain(..count).next_back() {
            known.first_epoch += count as u64;
            known.first_handover = last.hash();
            known.first_since_ms = known.retired_ms[count - 1];
            Arc::make_mut(&mut known.retired_ms).drain(..count);
            known.first_validators = Arc::new(last.signed().next_validators.clone());
        }
    }
}

impl Known {
    fn newest_epoch(&self) -> u64 {
        self.first_epoch + self.handovers.len() as u64
    }

    fn index(&self, epoch: u64) -> Option<usize> {
        epoch.checked_sub(self.first_epoch)?.try_into().ok()
    }

    /// The handover that ended `epoch`.
    fn end_of(&self, epoch: u64) -> Option<&TrustedHeader> {
        self.handovers.get(self.index(epoch)?)
    }

    /// The latest time at which the validators of `epoch` were in office, if they have retired.
    fn retired_ms(&self, epoch: u64) -> Option<u64> {
        self.retired_ms.get(self.index(epoch)?).copied()
    }

    /// The hash of the handover that began `epoch`, and the validators that it appointed.
    fn validators(&self, epoch: u64) -> Option<(B256, &Vec<Address>)> {
        if epoch == self.first_epoch {
            return Some((self.first_handover, &self.first_validators));
        }
        let handover = self.end_of(epoch.checked_sub(1)?)?;
        Some((handover.hash(), &handover.signed().next_validators))
    }
}

/// Whether `end` is a handover, and `header`, of the same epoch, comes after it or in its place.
fn is_past(end: &TrustedHeader, header: &TrustedHeader) -> bool {
    end.is_handover() && header.number >= end.number && header.hash() != end.hash()
}

fn age(timestamp_ms: u64, now_ms: u64) -> Duration {
    Duration::from_millis(now_ms.saturating_sub(timestamp_ms))
}
