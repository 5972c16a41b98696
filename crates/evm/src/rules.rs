//! Which fork's rules a block runs under. Where that is in doubt there are no rules, and so no call.

use std::collections::{BTreeMap, BTreeSet};

use alloy_consensus::Header;
use alloy_eips::eip7840::BlobParams;
use alloy_hardforks::{EthereumHardfork, ForkCondition};
use alloy_primitives::Address;
use revm::precompile::{PrecompileSpecId, Precompiles};
use revm::primitives::hardfork::SpecId;
use serde::{Deserialize, Serialize};

/// The system contracts of the forks that we know, as `eth_config` names them.
const SYSTEM_CONTRACTS: [&str; 7] = [
    "BEACON_ROOTS_ADDRESS",
    "BUILDER_DEPOSIT_CONTRACT_ADDRESS",
    "BUILDER_EXIT_CONTRACT_ADDRESS",
    "CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS",
    "DEPOSIT_CONTRACT_ADDRESS",
    "HISTORY_STORAGE_ADDRESS",
    "WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS",
];

/// One of Ethereum's forks since the merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "they are names")]
pub enum Fork {
    Paris,
    Shanghai,
    Cancun,
    Prague,
    Osaka,
    Amsterdam,
}

impl Fork {
    pub(crate) fn spec(self) -> SpecId {
        match self {
            Self::Paris => SpecId::MERGE,
            Self::Shanghai => SpecId::SHANGHAI,
            Self::Cancun => SpecId::CANCUN,
            Self::Prague => SpecId::PRAGUE,
            Self::Osaka => SpecId::OSAKA,
            Self::Amsterdam => SpecId::AMSTERDAM,
        }
    }

    pub(crate) fn precompiles(self) -> &'static Precompiles {
        Precompiles::new(PrecompileSpecId::from_spec_id(self.spec()))
    }

    /// Whether its headers have the fields that `header` has.
    pub fn fits(self, header: &Header) -> bool {
        Self::with_fields_of(header).contains(&self)
    }

    /// The forks whose headers have the fields that `header` has.
    fn with_fields_of(header: &Header) -> &'static [Self] {
        if !header.difficulty.is_zero() || header.base_fee_per_gas.is_none() {
            &[]
        } else if header.block_access_list_hash.is_some() {
            &[Self::Amsterdam]
        } else if header.requests_hash.is_some() {
            &[Self::Prague, Self::Osaka]
        } else if header.excess_blob_gas.is_some() {
            &[Self::Cancun]
        } else if header.withdrawals_root.is_some() {
            &[Self::Shanghai]
        } else {
            &[Self::Paris]
        }
    }
}

/// A fork as a node describes it in `eth_config` (EIP-7910), which does not give its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ForkConfig {
    /// The timestamp from which it holds.
    pub activation_time: u64,
    blob_schedule: Option<BlobSchedule>,
    precompiles: BTreeMap<String, Address>,
    system_contracts: Option<BTreeMap<String, Address>>,
}

impl ForkConfig {
    /// Whether only their times tell the two apart.
    pub fn shows_same_as(&self, other: &Self) -> bool {
        self.blob_schedule == other.blob_schedule
            && self.precompiles == other.precompiles
            && self.system_contracts == other.system_contracts
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct BlobSchedule {
    base_fee_update_fraction: u64,
    target: Option<u64>,
    max: Option<u64>,
}

/// What a call needs to know of a chain's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// The fork.
    pub fork: Fork,
    /// What the price of blob gas is computed with. It also changes between forks.
    pub blob_fraction: u64,
    /// The number of blobs in a block at which that price stays as it is.
    pub blob_target: u64,
    /// The most blobs in a block.
    pub blob_max: u64,
    /// Whether the fork is only the operator's word. The chain may then have precompiles of its own, so a call
    /// to an address where one could be is an error.
    pub is_assumed: bool,
}

impl From<Fork> for Rules {
    /// The rules that mainnet had when `fork` began.
    fn from(fork: Fork) -> Self {
        let blobs = match fork {
            Fork::Paris | Fork::Shanghai | Fork::Cancun => BlobParams::cancun(),
            Fork::Prague | Fork::Osaka => BlobParams::prague(),
            Fork::Amsterdam => BlobParams::bpo2(),
        };
        Self::new(fork, blobs)
    }
}

impl Rules {
    fn new(fork: Fork, blobs: BlobParams) -> Self {
        Self {
            fork,
            blob_fraction: blobs.update_fraction as u64,
            blob_target: blobs.target_blob_count,
            blob_max: blobs.max_blob_count,
            is_assumed: false,
        }
    }

    /// How blob gas is priced, in a block and in the next.
    pub fn blob_params(&self) -> BlobParams {
        BlobParams {
            update_fraction: self.blob_fraction.into(),
            target_blob_count: self.blob_target,
            max_blob_count: self.blob_max,
            ..if self.fork >= Fork::Osaka { BlobParams::osaka() } else { BlobParams::cancun() }
        }
    }

    /// The rules of the `fork` that the operator has chosen, on a chain whose own rules are `known`, if they are.
    pub fn chosen(fork: Fork, known: Option<Self>) -> Self {
        match known {
            Some(known) => Self { fork, ..known },
            None => Self { is_assumed: true, ..fork.into() },
        }
    }

    /// The rules for `header`, if `config`, under which it was made, is of a fork that we know.
    pub fn from_config(chain_id: u64, config: &ForkConfig, header: &Header) -> Option<Self> {
        let mut contracts = config.system_contracts.iter().flatten();
        let has_unknown_contract = contracts.any(|(name, _)| !SYSTEM_CONTRACTS.contains(&&**name));
        // A fork may change the EVM and nothing that `eth_config` shows.
        let last_known = schedule(chain_id).iter().filter_map(|(_, at)| at.as_timestamp()).max();
        if has_unknown_contract || last_known.is_some_and(|last| config.activation_time > last) {
            return None;
        }
        let precompiles = BTreeSet::from_iter(config.precompiles.values());
        let has_them = |fork: &&Fork| precompiles == fork.precompiles().addresses().collect();
        Some(Self::from(*Fork::with_fields_of(header).iter().find(has_them)?).with_blobs_of(config))
    }

    /// The same, with the price of blob gas that `config` gives.
    #[must_use]
    pub fn with_blobs_of(mut self, config: &ForkConfig) -> Self {
        if let Some(blobs) = config.blob_schedule {
            self.blob_fraction = blobs.base_fee_update_fraction;
            self.blob_target = blobs.target.unwrap_or(self.blob_target);
            self.blob_max = blobs.max.unwrap_or(self.blob_max);
        }
        self
    }

    /// The rules for `header` by the schedule of one of Ethereum's public networks.
    pub fn from_schedule(chain_id: u64, header: &Header) -> Option<Self> {
        let has_begun = |at: &ForkCondition| at.active_at_timestamp(header.timestamp);
        let rules = match schedule(chain_id).iter().rfind(|(_, at)| has_begun(at))?.0 {
            EthereumHardfork::Shanghai => Fork::Shanghai.into(),
            EthereumHardfork::Cancun => Fork::Cancun.into(),
            EthereumHardfork::Prague => Fork::Prague.into(),
            EthereumHardfork::Osaka => Fork::Osaka.into(),
            EthereumHardfork::Bpo1 => Self::new(Fork::Osaka, BlobParams::bpo1()),
            EthereumHardfork::Bpo2 => Self::new(Fork::Osaka, BlobParams::bpo2()),
            EthereumHardfork::Amsterdam => Fork::Amsterdam.into(),
            _ => return None,
        };
        Fork::with_fields_of(header).contains(&rules.fork).then_some(rules)
    }
}

/// The forks of a public network, in order.
pub fn schedule(chain_id: u64) -> Vec<(EthereumHardfork, ForkCondition)> {
    match chain_id {
        1 => EthereumHardfork::mainnet().into(),
        560_048 => EthereumHardfork::hoodi().into(),
        11_155_111 => EthereumHardfork::sepolia().into(),
        _ => Vec::new(),
    }
}
