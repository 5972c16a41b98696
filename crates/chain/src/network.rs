//! The network file: all that a node must be told before it can join.

use std::collections::HashSet;
use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, FixedBytes, keccak256};
use serde::{Deserialize, Serialize};

use crate::validators::Earlier;
use crate::{Header, MAX_VALIDATORS};

/// What every node of one network agrees on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// Tells this network from others. Clients see it as the chain id.
    pub id: u64,
    /// The time from one root to the next.
    #[serde(with = "humantime_serde")]
    pub root_interval: Duration,
    /// How many of the newest roots and blocks a node keeps.
    pub retained_roots: u32,
    /// Who signs the headers of [`Self::epoch`]. With none, no header from a peer is ever trusted.
    #[serde(default)]
    pub validators: Vec<Address>,
    /// For how long a set of validators is trusted after it was last known to be in office. Without
    /// it, `validators` are trusted for ever, and nobody whom they hand over to is.
    #[serde(default, with = "humantime_serde")]
    pub trust_period: Option<Duration>,
    /// Nodes (`enode://…` or `enr:…`) from which discovery starts.
    #[serde(default)]
    pub bootnodes: Vec<String>,
    /// Nodes, in the same forms, to stay connected to.
    #[serde(default)]
    pub static_peers: Vec<String>,
    /// What to say to Ethereum clients, if any are to be our peers.
    #[serde(default)]
    pub eth: Option<EthChain>,
    /// The forks of an Ethereum chain, in order, for contract calls. A public network needs none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forks: Vec<EthFork>,
    /// Where the chain began. `larkspur init` adds it to the file.
    #[serde(default)]
    pub genesis: Option<Genesis>,
    /// When `validators` were in office. Without it they are the first set, as of the genesis.
    #[serde(default)]
    pub epoch: Option<Epoch>,
    /// The signed handovers that led to that epoch, oldest first, for peers that have an older file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Bytes>,
}

/// The start of a chain. Every header names its hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The keccak256 of the network's id, this timestamp and the first state's root.
    pub hash: B256,
    /// The time of header 0, in milliseconds since 1970.
    pub timestamp_ms: u64,
}

impl Genesis {
    /// The genesis of the network `id` that starts from the state `root`.
    pub fn new(id: u64, timestamp_ms: u64, root: B256) -> Self {
        let bytes = [&id.to_be_bytes()[..], &timestamp_ms.to_be_bytes(), &root[..]].concat();
        Self { hash: keccak256(bytes), timestamp_ms }
    }
}

/// The term of office of a network file's validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// How many handovers came before it.
    pub number: u64,
    /// The hash of the last of them, or zero if there was none. After a restart of the network, a hash
    /// that no other restart has, not even one from the same block with the same validators.
    pub handover: B256,
    /// A time within it, in milliseconds since 1970. The trust period counts from here.
    pub timestamp_ms: u64,
    /// The hash of the header that the network went on from, if a restart began this epoch.
    #[serde(default)]
    pub restarted_from: Option<B256>,
}

impl Epoch {
    /// The hash of the parent of its first header.
    pub fn parent(&self) -> B256 {
        self.restarted_from.unwrap_or(self.handover)
    }

    /// The time of the restart that began it. A file that a node has renewed since does not say.
    pub(crate) fn restart_ms(&self) -> Option<u64> {
        let is_original = restart_hash(self.restarted_from?, self.timestamp_ms) == self.handover;
        is_original.then_some(self.timestamp_ms)
    }
}

/// What stands for the handover after a restart from the block with the hash `last`.
fn restart_hash(last: B256, unix_ms: u64) -> B256 {
    keccak256([&last[..], &unix_ms.to_be_bytes()].concat())
}

/// A chain as the eth protocol's handshake describes it. Ethereum clients drop a peer that cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EthChain {
    /// The id that its peers know it by. If left out, it is the root source's, or else the chain id.
    #[serde(default)]
    pub network_id: Option<u64>,
    /// The hash of block 0.
    pub genesis: B256,
    /// The checksum of the genesis and the forks that have passed (EIP-2124).
    pub fork_hash: FixedBytes<4>,
    /// The block number or time of the next fork, or 0 if none is planned.
    #[serde(default)]
    pub fork_next: u64,
    /// The number and hash of the block to announce as our newest; the genesis if left out.
    #[serde(default)]
    pub latest: Option<(u64, B256)>,
}

/// A fork of an Ethereum chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EthFork {
    /// The name of its rules, as `--evm-fork` takes them. No call runs under one that this release does not know.
    pub name: String,
    /// The timestamp from which it holds, in seconds since 1970.
    pub time: u64,
    /// The `baseFeeUpdateFraction` of blob gas. If left out, it is what mainnet had when that fork began.
    #[serde(default)]
    pub blob_fraction: Option<u64>,
    /// The `target` number of blobs in a block, with the same default.
    #[serde(default)]
    pub blob_target: Option<u64>,
    /// The `max` number of blobs in a block, with the same default.
    #[serde(default)]
    pub blob_max: Option<u64>,
}

/// Why a network file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// It is not TOML, or a key is missing, unknown or of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A key has an impossible value.
    #[error("`{key}` {must}")]
    Value {
        /// The key.
        key: &'static str,
        /// The rule that it breaks.
        must: &'static str,
    },
}

impl Network {
    /// Reads the text of a network file.
    pub fn parse(text: &str) -> Result<Self, NetworkError> {
        let network: Self = toml::from_str(text)?;
        network.check()?;
        Ok(network)
    }

    /// The text of its network file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("every field has a TOML form")
    }

    /// The same network for a node that takes its roots from a root source: no signature counts,
    /// and there is no trust to expire.
    pub fn without_validators(self) -> Self {
        Self {
            validators: Vec::new(),
            trust_period: None,
            epoch: None,
            handovers: Vec::new(),
            ..self
        }
    }

    /// The file of this network after a halt: `validators` take over from the header `last`, at
    /// `now_ms`. No handover is signed: the operator's new file replaces it. An epoch number is
    /// skipped and the time goes into the epoch's hash, so that no header is valid under two files.
    pub fn restarted(self, last: &Header, validators: Vec<Address>, now_ms: u64) -> Self {
        let number = last.next_epoch().max(self.epoch().number).saturating_add(1);
        let handover = restart_hash(last.hash(), now_ms);
        let epoch =
            Epoch { number, handover, timestamp_ms: now_ms, restarted_from: Some(last.hash()) };
        Self { validators, epoch: Some(epoch), handovers: Vec::new(), ..self }
    }

    /// Like [`Header::child`], but in this file's epoch if the network was restarted at `parent`.
    pub fn child(&self, parent: &Header, timestamp_ms: u64, root: B256, block: &[u8]) -> Header {
        let child = parent.child(timestamp_ms, root, block);
        let epoch = self.epoch();
        if epoch.parent() == child.parent {
            return Header { epoch: epoch.number, handover: epoch.handover, ..child };
        }
        child
    }

    /// The hash that its headers name as their genesis.
    pub fn genesis_hash(&self) -> B256 {
        self.genesis.unwrap_or_default().hash
    }

    /// The genesis that the headers on a node's disk must name. Without validators that is zero, for any.
    pub fn signed_genesis(&self) -> B256 {
        if self.validators.is_empty() { B256::ZERO } else { self.genesis_hash() }
    }

    /// The term of office of its validators.
    pub fn epoch(&self) -> Epoch {
        let timestamp_ms = self.genesis.unwrap_or_default().timestamp_ms;
        self.epoch.unwrap_or(Epoch { timestamp_ms, ..Epoch::default() })
    }

    /// Checks the rules of a network file, for a network that a program has made or changed.
    pub fn check(&self) -> Result<(), NetworkError> {
        let rule = |holds: bool, key, must| {
            if holds { Ok(()) } else { Err(NetworkError::Value { key, must }) }
        };
        // The node parses them in full. This crate knows nothing of discovery.
        let is_node = |url: &String| url.starts_with("enr:") || url.starts_with("enode://");
        let node_rule = "must each start with `enode://` or `enr:`";
        // Timestamps count milliseconds, and no sum of intervals may come near an overflow.
        let intervals = Duration::from_millis(1)..=Duration::from_secs(24 * 60 * 60);
        let distinct = self.validators.iter().collect::<HashSet<_>>().len();

        rule(intervals.contains(&self.root_interval), "root_interval", "must be from 1ms to 24h")?;
        rule(self.retained_roots > 0, "retained_roots", "must be at least 1")?;
        rule(distinct == self.validators.len(), "validators", "must not name an address twice")?;
        rule(distinct <= MAX_VALIDATORS, "validators", "must have at most 256 addresses")?;
        let outlasts_a_root = self.trust_period.is_none_or(|period| period > self.root_interval);
        rule(outlasts_a_root, "trust_period", "must be longer than `root_interval`")?;
        let are_in_order = self.forks.is_sorted_by(|fork, next| fork.time < next.time);
        rule(are_in_order, "forks", "must each have a later `time` than the one before")?;
        let has_zero = self.forks.iter().any(|fork| fork.blob_fraction == Some(0));
        rule(!has_zero, "forks", "must not have a `blob_fraction` of 0")?;
        let Epoch { number, handover, .. } = self.epoch();
        rule(
            (number == 0) == handover.is_zero(),
            "epoch",
            "has a `handover` unless it is epoch 0",
        )?;
        let handovers_rule =
            "must be undamaged and lead to the `handover` of [epoch], or be left out";
        rule(Earlier::of(self).is_some(), "handovers", handovers_rule)?;
        rule(self.bootnodes.iter().all(is_node), "bootnodes", node_rule)?;
        rule(self.static_peers.iter().all(is_node), "static_peers", node_rule)
    }
}
