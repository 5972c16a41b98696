//! What a source says of its chain, for the handshake with Ethereum peers.
//!
//! No client's answer depends on this, and a wrong value only costs peers. So what the network file leaves out is taken
//! from the source, and is asked for again in case another chain's backend gave it.

use alloy_primitives::{B256, FixedBytes, U64};
use larkspur_chain::EthChain;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{SourceError, Upstream};

/// The method by which a Larkspur node gives its [`Description`] to a node whose source it is.
pub const DESCRIPTION_METHOD: &str = "larkspur_describeChain";

/// A source's answers. Each is kept by itself, since a rate limit may never let all through in a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Description {
    /// The answer to `eth_config` (EIP-7910), or null.
    pub config: Value,
    /// The hash of block 0.
    pub genesis: Option<B256>,
    /// The id that peers know the chain by.
    pub network_id: Option<u64>,
}

impl Description {
    /// Asks for the forks. A Larkspur node has no `eth_config`, and gives its whole description instead.
    pub fn ask_forks(upstream: &dyn Upstream) -> Result<Self, SourceError> {
        match upstream.call("eth_config", json!([])) {
            Ok(config) => Ok(Self { config, ..Self::default() }),
            Err(SourceError::NoMethod(..)) => match upstream.ask(DESCRIPTION_METHOD, json!([])) {
                Err(SourceError::NoMethod(..) | SourceError::Malformed(_)) => Ok(Self::default()),
                answer => answer,
            },
            Err(failure) => Err(failure),
        }
    }

    /// Asks for the genesis and the network id, as far as they are missing.
    pub fn complete(&mut self, upstream: &dyn Upstream) -> Result<(), SourceError> {
        if self.genesis.is_none() && !self.config.is_null() {
            let hash = |method, params| {
                let block = upstream.call(method, params)?;
                B256::deserialize(&block["hash"]).map_err(|_| SourceError::Lacks(0))
            };
            // A client that has pruned its old blocks still has their headers.
            let genesis = hash("eth_getBlockByNumber", json!(["0x0", false]))
                .or_else(|_| hash("eth_getHeaderByNumber", json!(["0x0"])));
            self.genesis = Some(genesis?);
        }
        if self.network_id.is_none() {
            self.network_id = Some(upstream.ask::<U64>("net_version", json!([]))?.to());
        }
        Ok(())
    }

    /// The time of the fork that it announces.
    pub fn next_fork(&self) -> Option<u64> {
        self.config["next"]["activationTime"].as_u64()
    }

    /// The handshake's values, if it has them all.
    pub fn chain(&self) -> Option<EthChain> {
        Some(EthChain {
            network_id: self.network_id,
            genesis: self.genesis?,
            fork_hash: FixedBytes::deserialize(&self.config["current"]["forkId"]).ok()?,
            fork_next: self.next_fork().unwrap_or(0),
            latest: None,
        })
    }
}
