//! What a source says of its chain, for the handshake with Ethereum peers.
//!
//! No client's answer depends on this, and a wrong value only costs peers. So what the network file leaves out is taken
//! from the source, and is asked for again in case another chain's backend gave it. The fork id (EIP-2124) is worked out
//! from the file or the public schedule, unless the source describes a fork that those lack.

use std::collections::BTreeSet;

use alloy_consensus::constants::{HOODI_GENESIS_HASH, MAINNET_GENESIS_HASH, SEPOLIA_GENESIS_HASH};
use alloy_hardforks::{ForkCondition, ForkHash};
use alloy_primitives::{B256, Bytes, FixedBytes, U64, keccak256};
use larkspur_chain::{EthChain, Network};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{SourceError, Upstream, encoded_header};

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
    /// The encoded header of the block that the handshake names.
    pub header: Option<Bytes>,
}

impl Description {
    /// What the operator's file says, or else what is known of a public network. No source can change that.
    pub fn of(network: &Network) -> Self {
        let public = public_genesis(network.id);
        let genesis = network.eth.map(|it| it.genesis).or(public);
        let usual_id = (public.is_some() && genesis == public).then_some(network.id);
        let network_id = network.eth.and_then(|it| it.network_id).or(usual_id);
        Self { genesis, network_id, ..Self::default() }
    }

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
            self.genesis = Some(self.ask_header(upstream, 0)?);
        }
        if self.network_id.is_none() {
            self.network_id = Some(upstream.ask::<U64>("net_version", json!([]))?.to());
        }
        Ok(())
    }

    /// Asks for the header of block `number`, and returns the hash that the source gives it.
    pub fn ask_header(
        &mut self,
        upstream: &dyn Upstream,
        number: u64,
    ) -> Result<B256, SourceError> {
        let mut ask = |method, params| {
            let block = upstream.call(method, params)?;
            let hash = B256::deserialize(&block["hash"]).map_err(|_| SourceError::Lacks(number))?;
            self.header = encoded_header(&block);
            Ok(hash)
        };
        // A client that has pruned its old blocks still has their headers.
        ask("eth_getBlockByNumber", json!([U64::from(number), false]))
            .or_else(|_: SourceError| ask("eth_getHeaderByNumber", json!([U64::from(number)])))
    }

    /// Its header, if that has this `hash`.
    pub fn header_of(&self, hash: B256) -> Option<Bytes> {
        self.header.clone().filter(|rlp| keccak256(rlp) == hash)
    }

    /// The handshake's values at a head of this `time`.
    pub fn chain_at(&self, network: &Network, time: u64) -> Option<EthChain> {
        let Some((mut chain, times)) = scheduled(network) else { return self.chain() };
        // A backend that describes a fork from before the first of those is only late.
        let is_new =
            |time: u64| !times.contains(&time) && times.first().is_none_or(|it| time > *it);
        let described = ["current", "next"].map(|it| self.config[it]["activationTime"].as_u64());
        if described.into_iter().flatten().any(is_new) && self.chain().is_some() {
            return self.chain();
        }
        while (1..=time).contains(&chain.fork_next) && times.contains(&chain.fork_next) {
            chain.fork_hash = (ForkHash(chain.fork_hash.0) + chain.fork_next).0.into();
            chain.fork_next = times.iter().copied().find(|it| *it > chain.fork_next).unwrap_or(0);
        }
        Some(EthChain { network_id: self.network_id, ..chain })
    }

    /// The same by the source's word alone, if it has said all.
    pub fn chain(&self) -> Option<EthChain> {
        Some(EthChain {
            network_id: self.network_id,
            genesis: self.genesis?,
            fork_hash: FixedBytes::deserialize(&self.config["current"]["forkId"]).ok()?,
            fork_next: self.config["next"]["activationTime"].as_u64().unwrap_or(0),
            latest: None,
        })
    }
}

fn public_genesis(chain_id: u64) -> Option<B256> {
    match chain_id {
        1 => Some(MAINNET_GENESIS_HASH),
        560_048 => Some(HOODI_GENESIS_HASH),
        11_155_111 => Some(SEPOLIA_GENESIS_HASH),
        _ => None,
    }
}

/// The chain as the file has it, or a public one before its first fork by time. With it come the times of its forks.
fn scheduled(network: &Network) -> Option<(EthChain, Vec<u64>)> {
    if let Some(chain) = network.eth {
        return Some((chain, network.forks.iter().map(|it| it.time).collect()));
    }
    let genesis = public_genesis(network.id)?;
    let (mut numbers, mut times) = (BTreeSet::new(), Vec::new());
    for (_, condition) in larkspur_evm::schedule(network.id) {
        match condition {
            ForkCondition::Block(number) | ForkCondition::TTD { fork_block: Some(number), .. } => {
                numbers.insert(number);
            }
            ForkCondition::Timestamp(time) => times.push(time),
            _ => {}
        }
    }
    let fork_hash =
        numbers.range(1..).fold(ForkHash::from(genesis), |hash, it| hash + *it).0.into();
    let fork_next = times.iter().copied().find(|it| *it > 0).unwrap_or(0);
    Some((EthChain { network_id: None, genesis, fork_hash, fork_next, latest: None }, times))
}
