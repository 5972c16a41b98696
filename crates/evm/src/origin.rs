//! A transaction's sender and nonce, by which a state shows whether it can still be mined.

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Transaction, TxEnvelope, TxType};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, U64};
use serde::Deserialize;

/// Only Ethereum's own types of transaction have one. Another chain's may count nonces in another way.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Origin {
    /// The sender.
    pub from: Address,
    /// How many transactions it sent before this one.
    pub nonce: U64,
    #[serde(rename = "type")]
    _type: Option<TxType>,
}

impl Origin {
    /// That of a transaction as `eth_sendRawTransaction` takes it.
    pub fn of_signed(bytes: &[u8]) -> Option<Self> {
        let signed = TxEnvelope::decode_2718_exact(bytes).ok()?;
        let from = signed.recover_signer().ok()?;
        Some(Self { from, nonce: U64::from(signed.nonce()), _type: Some(signed.tx_type()) })
    }
}
