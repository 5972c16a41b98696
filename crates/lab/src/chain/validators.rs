//! The lab's validators. Their keys come from the seed, so every machine knows the network.

use alloy_primitives::{B256, keccak256};
use larkspur_chain::{Block, Header, Network, SecretKey, SignedHeader, TrustedHeader, address_of};

use crate::scenario;
use crate::state::{Dice, Topic};

/// The id of every lab network: LARK on a telephone's keys.
pub const NETWORK_ID: u64 = 5275;

/// The fewest validators of which one can be absent.
const VALIDATORS: u32 = 4;

/// Those who sign the lab's headers.
#[derive(Clone, Debug)]
pub struct Validators {
    keys: Vec<SecretKey>,
    network: Network,
}

impl Validators {
    /// The validators that `seed` gives.
    pub fn new(seed: u64, chain: &scenario::Chain) -> Self {
        let key = |index| Dice::new(seed, Topic::Validator, index, 0).key();
        let keys: Vec<_> = (0..VALIDATORS).map(key).collect();
        let network = Network {
            id: NETWORK_ID,
            root_interval: chain.root_interval,
            retained_roots: chain.retained_roots,
            validators: keys.iter().map(address_of).collect(),
            bootnodes: Vec::new(),
            static_peers: Vec::new(),
            eth: None,
        };
        Self { keys, network }
    }

    /// Their network, without bootnodes.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Their keys. A forger that borrows two of them still has too few.
    pub fn keys(&self) -> &[SecretKey] {
        &self.keys
    }

    /// Header zero, of the first state. Its timestamp is zero, so that it depends on nothing but
    /// the seed and the state, and is never fresh.
    pub fn first(&self, root: B256) -> TrustedHeader {
        let block_hash = keccak256(Block::default().encode());
        self.sign(Header { network: NETWORK_ID, root, block_hash, ..Header::default() })
    }

    /// The header after `parent`, for an encoded `block` that leads to `root`.
    pub fn next(
        &self,
        parent: &TrustedHeader,
        timestamp_ms: u64,
        root: B256,
        block: &[u8],
    ) -> TrustedHeader {
        self.sign(Header {
            network: NETWORK_ID,
            number: parent.number + 1,
            parent: parent.hash(),
            timestamp_ms,
            root,
            block_hash: keccak256(block),
        })
    }

    /// A different validator is absent each time, which leaves just enough.
    pub(super) fn sign(&self, header: Header) -> TrustedHeader {
        let mut signers = self.keys.clone();
        signers.remove((header.number % u64::from(VALIDATORS)) as usize);
        let signed = SignedHeader::sign(header, &signers);
        self.network.trust(signed).expect("three of four validators are enough")
    }
}
