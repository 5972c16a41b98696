//! The lab's validators. Their keys come from the seed, so every machine knows the network.
//!
//! The validators of an epoch are a run of consecutive keys, and a handover moves that run on by a
//! third of its length.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, keccak256};
use larkspur_chain::{
    Block, ChunkList, Epoch, Genesis, Header, Network, SecretKey, SignedHeader, TrustedHeader,
    Untrusted, address_of,
};
use parking_lot::Mutex;

use crate::spec;
use crate::{SplitMix, Topic};

/// The id of every lab network: LARK on a telephone's keys.
pub const NETWORK_ID: u64 = 5275;

/// The lab's network file dates from 1970, like its header 0, and must not have expired.
const TRUST_PERIOD: Duration = Duration::from_secs(200 * 365 * 24 * 60 * 60);

/// Those who sign the lab's headers.
#[derive(Clone, Debug)]
pub struct Validators {
    seed: u64,
    count: u64,
    handover_every: Option<u64>,
    signs_chunks: bool,
    network: Network,
    /// By the index of the key. Working one out costs as much as a signature.
    addresses: Arc<Mutex<BTreeMap<u64, Address>>>,
}

impl Validators {
    /// The validators that `seed` gives.
    pub fn new(seed: u64, chain: &spec::Chain) -> Self {
        let network = Network {
            id: NETWORK_ID,
            root_interval: chain.root_interval,
            retained_roots: chain.retained_roots,
            validators: Vec::new(),
            trust_period: chain.handover_every.map(|_| TRUST_PERIOD),
            bootnodes: Vec::new(),
            static_peers: Vec::new(),
            forks: Vec::new(),
            handovers: Vec::new(),
            eth: None,
            // The seed stands for the first state, which not every machine of a run makes.
            genesis: Some(Genesis::new(NETWORK_ID, 0, keccak256(seed.to_be_bytes()))),
            epoch: None,
        };
        let (count, handover_every) =
            (chain.validators.into(), chain.handover_every.map(u64::from));
        let mut validators = Self {
            seed,
            count,
            handover_every,
            signs_chunks: chain.sign_chunks,
            network,
            addresses: Arc::default(),
        };
        validators.network.validators = validators.addresses(0);
        validators
    }

    /// Their network, without bootnodes. It names only the first validators.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Whether they ever hand over.
    pub fn change(&self) -> bool {
        self.handover_every.is_some()
    }

    /// The number of the handover that began the epoch of header `number`, unless that is the first.
    pub fn handover_before(&self, number: u64) -> Option<u64> {
        let every = self.handover_every?;
        Some(number.saturating_sub(1) / every * every).filter(|handover| *handover > 0)
    }

    /// The keys of `epoch` that the forger has: as many as can be while under a third of every set.
    pub fn stolen(&self, epoch: u64) -> Vec<SecretKey> {
        let is_stolen = |index: &u64| index % self.count < (self.count - 1) / 3;
        self.indexes(epoch).filter(is_stolen).map(|index| self.key(index)).collect()
    }

    /// Header zero, of the first state. Its timestamp is zero, so that it depends on nothing but
    /// the seed and the state, and is never fresh.
    pub fn first(&self, root: B256) -> TrustedHeader {
        let genesis = self.network.genesis_hash();
        let header = Header { network: NETWORK_ID, genesis, root, ..Header::default() };
        self.sign(header.with_block(&Block::default().encode()))
    }

    /// The header after `parent`, for an encoded `block` that leads to `root`.
    pub fn next(
        &self,
        parent: &TrustedHeader,
        timestamp_ms: u64,
        root: B256,
        block: &[u8],
    ) -> TrustedHeader {
        self.sign(parent.child(timestamp_ms, root, block))
    }

    /// Signs with just enough validators, and different ones each time. The header's number decides
    /// its epoch, and whether it is a handover.
    pub fn sign(&self, header: Header) -> TrustedHeader {
        let every = self.handover_every.unwrap_or(u64::MAX);
        let epoch = header.number.saturating_sub(1) / every;
        let hands_over = header.number > 0 && header.number.is_multiple_of(every);
        self.sign_in_epoch(Header { epoch, ..header }, hands_over)
    }

    /// Signs by the validators of the epoch that `header` names, whatever its number.
    pub fn sign_in_epoch(&self, header: Header, hands_over: bool) -> TrustedHeader {
        let epoch = header.epoch;
        let next = if hands_over { self.addresses(epoch + 1) } else { Vec::new() };
        let signed = SignedHeader::unsigned(header, next).signed_by(&self.quorum(&header));
        self.trust(signed).expect("more than two thirds have signed")
    }

    /// The signed list of the chunks of the encoded `block` that `header` names, if they sign those.
    pub fn sign_chunks(&self, header: &Header, block: &[u8]) -> Option<ChunkList> {
        self.signs_chunks.then(|| ChunkList::sign(header, block, &self.quorum(header)))
    }

    /// The keys that sign `header`.
    fn quorum(&self, header: &Header) -> Vec<SecretKey> {
        let signers =
            self.indexes(header.epoch).cycle().skip((header.number % self.count) as usize);
        signers.take(self.count as usize * 2 / 3 + 1).map(|index| self.key(index)).collect()
    }

    /// Checks a header of any epoch. The lab needs no handovers for that, as it knows every set.
    pub fn trust(&self, signed: SignedHeader) -> Result<TrustedHeader, Untrusted> {
        let Header { epoch: number, handover, .. } = signed.header;
        if number == 0 || !self.change() {
            return self.network.trust(signed);
        }
        let epoch = Some(Epoch { number, handover, timestamp_ms: 0, restarted_from: None });
        Network { validators: self.addresses(number), epoch, ..self.network.clone() }.trust(signed)
    }

    fn indexes(&self, epoch: u64) -> Range<u64> {
        // A forged header may name any epoch.
        let first = epoch.min(u32::MAX.into()) * ((self.count + 1) / 3).max(1);
        first..first + self.count
    }

    fn key(&self, index: u64) -> SecretKey {
        SplitMix::new(self.seed, Topic::Validator, index as u32, 0).key()
    }

    fn addresses(&self, epoch: u64) -> Vec<Address> {
        let mut known = self.addresses.lock();
        let address = |index| *known.entry(index).or_insert_with(|| address_of(&self.key(index)));
        self.indexes(epoch).map(address).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_replaces_a_third_and_the_forger_has_just_under_a_third_of_every_set() {
        for (count, replaced, stolen) in
            [(1, 1, 0), (3, 1, 0), (4, 1, 1), (12, 4, 3), (100, 33, 33)]
        {
            let chain = spec::Chain { validators: count, ..spec::Chain::default() };
            let validators = Validators::new(1, &chain);
            for epoch in 0..5 {
                let [old, new] = [epoch, epoch + 1].map(|epoch| validators.addresses(epoch));
                assert_eq!(new.iter().filter(|address| !old.contains(address)).count(), replaced);
                assert_eq!(validators.stolen(epoch).len(), stolen);
                assert!(validators.stolen(epoch).iter().all(|key| old.contains(&address_of(key))));
            }
        }
    }
}
