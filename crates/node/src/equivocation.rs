//! A proof of two chains, as operators are shown it.

use std::fmt;

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

/// Two headers that the validators signed, and that cannot both be in one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    /// Their numbers. These differ if one is a handover, and its signers went on to sign the other.
    pub numbers: [u64; 2],
    /// Their hashes.
    pub hashes: [B256; 2],
}

impl From<&larkspur_chain::Equivocation> for Equivocation {
    fn from(proof: &larkspur_chain::Equivocation) -> Self {
        let larkspur_chain::Equivocation { first, second } = proof;
        Self { numbers: [first.number, second.number], hashes: [first.hash(), second.hash()] }
    }
}

impl fmt::Display for Equivocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { numbers: [first, second], hashes: [first_hash, second_hash] } = self;
        write!(f, "header {first} ({first_hash}) and header {second} ({second_hash})")
    }
}
