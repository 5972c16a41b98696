//! One line of validators: a first set, which some network file named, and the handovers since.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, keccak256};
use alloy_rlp::{RlpDecodable, RlpEncodable};

use crate::{Equivocation, Network, TrustedHeader, validators_hash};

/// The most network files that a history remembers having been used under.
const MAX_FILES: usize = 64;

/// The most sets that it remembers from before its oldest. That is a daily handover for over ten years.
const MAX_FOREBEARS: usize = 4096;

/// By how many root intervals clocks are taken to differ, unless the node has allowed more. It is as long
/// as a root stays fresh by default.
const SKEW_INTERVALS: u32 = 8;

/// What a node knows of one line of validators, and keeps on its disk.
#[derive(Clone, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(super) struct Known {
    pub genesis: B256,
    /// The network files that it was used under. That shows its descent from such a file when the
    /// handovers in between have been forgotten.
    files: Arc<Vec<File>>,
    /// The oldest set: its epoch, the hash of the handover that appointed it, and its members.
    pub first_epoch: u64,
    pub first_handover: B256,
    pub first_validators: Arc<Vec<Address>>,
    /// A time by which that set had taken office, and whether a restart of the network appointed it.
    pub first_since_ms: u64,
    pub began_with_restart: bool,
    /// By how much its times may differ from those of another clock. A slow clock dates all that it sees.
    skew_ms: u64,
    /// The handover that ended each epoch from the first on.
    pub handovers: Arc<Vec<TrustedHeader>>,
    /// For each of those, the latest time at which its signers are known to have been in office.
    pub retired_ms: Arc<Vec<u64>>,
    /// The time at which the highest header shows the newest set to have been in office.
    pub seen_ms: u64,
    /// The highest header that the newest set has signed, unless it was dated in the future.
    pub latest: Option<TrustedHeader>,
    /// The proof of two chains.
    pub equivocation: Option<Equivocation>,
    /// The latest two headers that contradict each other and were both fresh.
    pub conflict: Option<Equivocation>,
    /// The [fingerprint] of each set whose handover has been forgotten, oldest first.
    forebears: Option<Arc<Vec<B256>>>,
}

impl Known {
    /// Only the validators in the network file.
    pub(super) fn new(network: &Network) -> Self {
        let epoch = network.epoch();
        Self {
            genesis: network.genesis_hash(),
            files: Arc::new(vec![File::of(network)]),
            first_epoch: epoch.number,
            first_handover: epoch.handover,
            first_validators: Arc::new(network.validators.clone()),
            first_since_ms: epoch.timestamp_ms,
            began_with_restart: epoch.restarted_from.is_some(),
            skew_ms: (network.root_interval * SKEW_INTERVALS).as_millis() as u64,
            handovers: Arc::default(),
            retired_ms: Arc::default(),
            seen_ms: 0,
            latest: None,
            equivocation: None,
            conflict: None,
            forebears: None,
        }
    }

    /// Whether it counts under this network file: it is proven to descend from the file, and the file
    /// does not show validators in office whom it has as retired.
    pub(super) fn follows_from(&self, network: &Network) -> bool {
        let file = network.epoch();
        let trusts = File::of(network).trusts;
        let has_trusted_it = self.files.iter().any(|used| used.trusts == trusts)
            || self.forebears.iter().any(|sets| sets.contains(&trusts));
        let (descends, retired_ms) = match self.validators(file.number) {
            Some((handover, validators)) => {
                let is_same =
                    handover == file.handover && sorted(validators) == sorted(&network.validators);
                (is_same, self.retired_by_ms(file.number))
            }
            None => (has_trusted_it, Some(self.began_by_ms())),
        };
        let is_overruled = retired_ms.is_some_and(|retired_ms| retired_ms < file.timestamp_ms);
        // Only a file from a later epoch ends a proof. One from the same epoch may be from the false
        // chain.
        let has_proof = self.proves_equivocation_since(file.number);
        self.genesis == network.genesis_hash() && descends && (has_proof || !is_overruled)
    }

    /// Whether both have the same validators for `epoch`, appointed by the same handover.
    pub(super) fn agrees_on(&self, epoch: u64, other: &Self) -> bool {
        let set = |known: &Self| known.validators(epoch).map(|(by, set)| (by, sorted(set)));
        set(self) == set(other)
    }

    pub(super) fn was_used_under(&self, network: &Network) -> bool {
        self.files.contains(&File::of(network))
    }

    /// Whether it has a proof against the validators of `epoch` or of a later one.
    pub(super) fn proves_equivocation_since(&self, epoch: u64) -> bool {
        self.equivocation.as_ref().is_some_and(|proof| proof.first.epoch >= epoch)
    }

    /// Goes on under a network file that it follows from.
    pub(super) fn put_under(&mut self, network: &Network) {
        let file = File::of(network);
        let files = Arc::make_mut(&mut self.files);
        if !files.contains(&file) {
            files.push(file);
        }
        // The first stays, as the likeliest to be put back.
        if files.len() > MAX_FILES {
            files.remove(1);
        }
        let is_before_file = |pair: &mut Equivocation| {
            pair.first.epoch.min(pair.second.epoch) < network.epoch().number
        };
        self.equivocation.take_if(is_before_file);
        self.conflict.take_if(is_before_file);
    }

    /// Drops the oldest `count` handovers, and keeps only enough to know a network file of their signers.
    pub(super) fn forget(&mut self, count: usize) {
        for last in Arc::make_mut(&mut self.handovers).drain(..count) {
            let forebears = Arc::make_mut(self.forebears.get_or_insert_default());
            forebears.push(fingerprint(
                self.first_epoch,
                self.first_handover,
                &self.first_validators,
            ));
            forebears.drain(..forebears.len().saturating_sub(MAX_FOREBEARS));
            self.first_epoch += 1;
            self.first_handover = last.hash();
            self.first_validators = Arc::new(last.signed().next_validators.clone());
            self.began_with_restart = false;
        }
        if let Some(since_ms) = Arc::make_mut(&mut self.retired_ms).drain(..count).next_back() {
            self.first_since_ms = since_ms;
        }
    }

    pub(super) fn newest_epoch(&self) -> u64 {
        self.first_epoch + self.handovers.len() as u64
    }

    pub(super) fn index(&self, epoch: u64) -> Option<usize> {
        epoch.checked_sub(self.first_epoch)?.try_into().ok()
    }

    /// The handover that ended `epoch`.
    pub(super) fn end_of(&self, epoch: u64) -> Option<&TrustedHeader> {
        self.handovers.get(self.index(epoch)?)
    }

    /// The latest time at which the validators of `epoch` were in office, if they have retired.
    pub(super) fn retired_ms(&self, epoch: u64) -> Option<u64> {
        self.retired_ms.get(self.index(epoch)?).copied()
    }

    /// The same at the latest, by any clock.
    pub(super) fn retired_by_ms(&self, epoch: u64) -> Option<u64> {
        Some(self.retired_ms(epoch)?.saturating_add(self.skew_ms))
    }

    /// A time by which the oldest set had taken office, by any clock. A restart needs no margin, since
    /// a real one comes after a halt.
    pub(super) fn began_by_ms(&self) -> u64 {
        let margin_ms = if self.began_with_restart { 0 } else { self.skew_ms };
        self.first_since_ms.saturating_add(margin_ms)
    }

    /// Notes that the node takes in headers whose times differ from its own by up to `drift`.
    pub(super) fn allow_for(&mut self, drift: Duration) {
        self.skew_ms = self.skew_ms.max(drift.as_millis().try_into().unwrap_or(u64::MAX));
    }

    /// The hash of the handover that began `epoch`, and the validators that it appointed.
    pub(super) fn validators(&self, epoch: u64) -> Option<(B256, &Vec<Address>)> {
        if epoch == self.first_epoch {
            return Some((self.first_handover, &self.first_validators));
        }
        let handover = self.end_of(epoch.checked_sub(1)?)?;
        Some((handover.hash(), &handover.signed().next_validators))
    }
}

/// What tells one network file from another.
#[derive(Clone, Debug, PartialEq, Eq, RlpEncodable, RlpDecodable)]
struct File {
    /// The [fingerprint] of its validators.
    trusts: B256,
    timestamp_ms: u64,
}

impl File {
    fn of(network: &Network) -> Self {
        let epoch = network.epoch();
        let trusts = fingerprint(epoch.number, epoch.handover, &network.validators);
        Self { trusts, timestamp_ms: epoch.timestamp_ms }
    }
}

/// The hash of a set's epoch, of the handover that appointed it, and of its members.
fn fingerprint(epoch: u64, handover: B256, validators: &[Address]) -> B256 {
    let validators = validators_hash(&sorted(validators));
    keccak256([&epoch.to_be_bytes()[..], &handover[..], &validators[..]].concat())
}

/// The order in which a file lists its validators means nothing.
fn sorted(validators: &[Address]) -> Vec<Address> {
    let mut sorted = validators.to_vec();
    sorted.sort();
    sorted
}
