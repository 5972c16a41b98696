//! Which fork's rules a call runs under.
//!
//! The forks come from the network file, or else from a public network's schedule. A source's `eth_config` (EIP-7910)
//! names no block, so it may be the answer of a backend that has missed a fork or its postponement. Therefore it can only
//! contradict the list, which is an error. Without a list it counts only where the block's own fields leave no choice.
//!
//! No answer takes back an earlier one: a backend that does not describe a fork may have missed it, or may know that it
//! is put off. So what was described is [kept](ForkList::to_record) over restarts, until the operator corrects the list.

use alloy_consensus::Header;
use alloy_primitives::{B256, U64};
use larkspur_chain::EthFork;
use larkspur_evm::{Fork, ForkConfig, Rules};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// No chain has had so many forks in the life of one folder.
const MAX_DESCRIBED: usize = 256;

/// The name of the file in a data folder that has the [record](ForkList::to_record).
pub const FORKS_FILE: &str = "forks.larkspur-seen";

/// Why there are no rules for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its case means")]
pub enum NoRules {
    #[error("the rules of the block's fork are not known")]
    Unknown,
    #[error(
        "the network file does not say which fork block {0} is of, and the block does not show it: \
         list the chain's forks there (`larkspur network from-source` writes them), or give --evm-fork"
    )]
    Unlisted(u64),
    #[error(
        "the root source has block {0} in another fork than this node has: upgrade the node, or \
         correct the forks in the network file (`larkspur network from-source` writes them). If a fork \
         was called off, stop the node and delete {FORKS_FILE} in its data folder"
    )]
    Contradicted(u64),
    #[error(
        "the root source's EVM has other rules at block {0} than this node has for its fork: upgrade the node, or \
         correct the forks in the network file. --evm-fork runs calls under one of Ethereum's forks all the same"
    )]
    OtherEvm(u64),
    #[error("the block override's time is in another fork")]
    TimeInOtherFork,
}

/// The first and the last block at which a source's EVM has agreed with this node's under one fork, each as its time and
/// number. A fork is not undone, so the blocks between them agree too.
#[derive(Clone, Serialize, Deserialize)]
struct Agreement {
    fork: Fork,
    /// The probe tries fewer precompiles under such rules.
    is_assumed: bool,
    first: (u64, u64),
    last: (u64, u64),
}

impl Agreement {
    fn is_about(&self, rules: Rules) -> bool {
        self.fork == rules.fork && self.is_assumed == rules.is_assumed
    }
}

/// The forks of a chain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ForkList {
    listed: Vec<EthFork>,
    /// Each fork that a source has described, in order of time. Backends may describe one time in several ways.
    described: Vec<ForkConfig>,
    /// The fork that the operator has chosen for the node's calls, which a backup goes by too.
    #[serde(default)]
    pub chosen: Option<Fork>,
    /// The times of each two forks that a source has described as its current one and its next.
    #[serde(default)]
    successions: Vec<(u64, u64)>,
    /// The time of the earliest block at which a source has run the [probe](larkspur_evm::probe) with another result.
    #[serde(default)]
    other_evm_from: Option<u64>,
    /// At most two for each fork.
    #[serde(default)]
    agreements: Vec<Agreement>,
    /// Whether a source has answered, if only to say that it lacks the method.
    #[serde(skip)]
    has_answer: bool,
}

impl ForkList {
    /// That of a network file which lists these forks, in order.
    pub fn new(listed: Vec<EthFork>) -> Self {
        Self { listed, ..Self::default() }
    }

    /// Keeps a source's answer to `eth_config`, unless that is of another chain. It is null if the source lacks the method.
    pub fn describe(&mut self, config: &Value, chain_id: u64) -> bool {
        if U64::deserialize(&config["current"]["chainId"]).is_ok_and(|id| id != U64::from(chain_id))
        {
            return false;
        }
        self.has_answer = true;
        let time_of = |name: &str| config[name]["activationTime"].as_u64();
        if let Some(times) = time_of("current").zip(time_of("next"))
            && self.successions.len() < MAX_DESCRIBED
            && !self.successions.contains(&times)
        {
            self.successions.push(times);
        }
        for fork in ["current", "next"].map(|it| ForkConfig::deserialize(&config[it])) {
            if let Ok(fork) = fork
                && self.described.len() < MAX_DESCRIBED
                && !self.described.contains(&fork)
            {
                self.described.insert(self.begun_at(fork.activation_time).len(), fork);
            }
        }
        true
    }

    /// What to keep on the disk for a chain with this id. A pinned backup has no network file, so the listed forks count too.
    pub fn to_record(&self, chain_id: u64) -> Option<Vec<u8>> {
        let record = serde_json::to_vec(&(chain_id, self)).expect("every field has a JSON form");
        let is_empty =
            self.listed.is_empty() && self.described.is_empty() && self.agreements.is_empty();
        if is_empty && self.other_evm_from.is_none() && self.chosen.is_none() {
            None
        } else {
            Some(record)
        }
    }

    /// The list that has left `record`, unless that is of another chain.
    pub fn from_record(record: &[u8], chain_id: u64) -> Option<Self> {
        let (id, list): (u64, Self) = serde_json::from_slice(record).ok()?;
        (id == chain_id).then_some(list)
    }

    /// The same under a network file that lists these forks. A described fork is dropped if the operator has changed
    /// the list from that fork's time on, or the entry that was in force then.
    #[must_use]
    pub fn under(mut self, listed: Vec<EthFork>) -> Self {
        let from = |list: &[EthFork], time| {
            list[list.partition_point(|it| it.time <= time).saturating_sub(1)..].to_vec()
        };
        self.described.retain(|it| {
            from(&self.listed, it.activation_time) == from(&listed, it.activation_time)
        });
        self.successions.retain(|(time, _)| from(&self.listed, *time) == from(&listed, *time));
        self.other_evm_from.take_if(|_| self.listed != listed);
        Self { listed, ..self }
    }

    /// Notes whether a source's result of the probe `agrees` with this node's at a block of this `time`.
    pub fn note_comparison(&mut self, time: u64, agrees: bool) {
        if self.has_other_evm_at(time) == agrees {
            // No agreement may grow across a block that has differed.
            if let Some(from) = self.other_evm_from.filter(|_| agrees) {
                self.agreements.retain(|it| it.first.0 > from);
            }
            self.other_evm_from = (!agrees).then_some(time);
        }
    }

    /// Notes that the results have agreed at `header` under these `rules`. It follows [`Self::note_comparison`].
    pub fn note_agreement(&mut self, header: &Header, rules: Rules) {
        let block = (header.timestamp, header.number);
        match self.agreements.iter_mut().find(|it| it.is_about(rules)) {
            Some(it) => {
                it.first = it.first.min(block);
                it.last = it.last.max(block);
            }
            None => self.agreements.push(Agreement {
                fork: rules.fork,
                is_assumed: rules.is_assumed,
                first: block,
                last: block,
            }),
        }
    }

    /// Whether the chain's EVM is known to be this node's under `rules` at `header`.
    pub fn agrees_at(&self, header: &Header, rules: Rules) -> bool {
        let block = (header.timestamp, header.number);
        self.agreements.iter().any(|it| it.is_about(rules) && (it.first..=it.last).contains(&block))
    }

    /// Whether a difference that was seen may hold at this `time`. It may have begun at any time after the last agreement.
    pub fn may_have_other_evm_at(&self, time: u64) -> bool {
        let agrees_before =
            |from| self.agreements.iter().any(|it| (time..from).contains(&it.last.0));
        self.other_evm_from.is_some_and(|from| !agrees_before(from))
    }

    /// Whether the chain's EVM was seen to differ at this `time` or earlier, and has not been seen to agree since.
    pub fn has_other_evm_at(&self, time: u64) -> bool {
        self.other_evm_from.is_some_and(|from| from <= time)
    }

    /// The described forks that hold from `time` or earlier.
    fn begun_at(&self, time: u64) -> &[ForkConfig] {
        &self.described[..self.described.partition_point(|it| it.activation_time <= time)]
    }

    /// All descriptions of the last of those.
    fn in_force_at(&self, time: u64) -> &[ForkConfig] {
        let begun = self.begun_at(time);
        let start = begun.last().map_or(0, |it| it.activation_time);
        &begun[begun.partition_point(|it| it.activation_time < start)..]
    }

    /// Whether a source has said what it knows.
    pub fn has_answer(&self) -> bool {
        self.has_answer
    }

    /// A number that changes whenever a source's answer may change some block's rules.
    pub fn revision(&self) -> usize {
        self.described.len() + self.successions.len() + usize::from(self.has_answer)
    }

    /// The rules for a call at the block with this `header` and `hash`, which is to see this `time`. The operator may have
    /// `chosen` the fork. The price of blob gas is then still the list's.
    pub fn rules(
        &self,
        chain_id: u64,
        (header, hash): (&Header, B256),
        time: u64,
        chosen: Option<Fork>,
    ) -> Result<Rules, NoRules> {
        // A header that does not hash has a field that we do not know, and so may be of a fork that we do not know.
        let is_hashed = header.hash_slow() == hash;
        let counts = is_hashed || (chosen.is_some() && !self.listed.is_empty());
        let listed_at = |timestamp| self.listed_at(chain_id, header, timestamp).filter(|_| counts);
        let listed = listed_at(header.timestamp);
        let mut begun = self.begun_at(header.timestamp).iter();
        let in_force = self.in_force_at(header.timestamp);
        let is_described =
            begun.clone().any(|it| Rules::from_config(chain_id, it, header).is_some());
        let rules = match (listed, chosen) {
            (Some(rules), Some(fork)) => Rules::chosen(fork, Some(rules)),
            (Some(rules), None) => rules,
            (None, Some(fork)) => fork.into(),
            (None, None) => {
                let rules = self.evident(chain_id, header, in_force)?;
                let is_same = self.in_force_at(time) == in_force;
                return if is_same { Ok(rules) } else { Err(NoRules::TimeInOtherFork) };
            }
        };
        // Without excess blob gas, its price is the least under any settings.
        let is_price_open = header.excess_blob_gas.is_some_and(|excess| excess > 0);
        let entry_at = |time| self.listed.iter().rfind(|it| it.time <= time).map(|it| it.time);
        let entry = entry_at(header.timestamp);
        let agrees = |config: &ForkConfig| match chosen {
            Some(_) => !is_price_open || rules.with_blobs_of(config) == rules,
            // A fork may change the EVM and nothing that `eth_config` shows, so its time must be known too.
            None => {
                Rules::from_config(chain_id, config, header) == Some(rules)
                    && entry.is_none_or(|time| time == config.activation_time)
            }
        };
        let is_contradicted = match listed {
            // A backend that still describes an earlier fork of the list is only late.
            Some(_) => begun.any(|it| {
                let time = it.activation_time;
                entry_at(time) == entry && listed_at(time) == listed && !agrees(it)
            }),
            None if is_price_open && !self.has_answer => {
                return Err(NoRules::Unlisted(header.number));
            }
            None => !in_force.iter().all(agrees),
        };
        // The list has a fork where a source has none between two others, so that fork has been put off.
        let is_put_off = |(current, next): &(u64, u64)| {
            (*current..*next).contains(&header.timestamp)
                && listed_at(*current).is_some_and(|before| Some(before) != listed)
        };
        if is_contradicted || (chosen.is_none() && self.successions.iter().any(is_put_off)) {
            return Err(NoRules::Contradicted(header.number));
        }
        if chosen.is_none() && (listed_at(time) != listed || self.in_force_at(time) != in_force) {
            return Err(NoRules::TimeInOtherFork);
        }
        // An operator's word does not show that the chain has no precompiles of its own.
        let is_public = listed.is_some() && self.listed.is_empty();
        Ok(Rules { is_assumed: !is_public && !is_described, ..rules })
    }

    /// The listed rules at `timestamp`, if they fit the fields of `header`.
    fn listed_at(&self, chain_id: u64, header: &Header, timestamp: u64) -> Option<Rules> {
        if self.listed.is_empty() {
            return Rules::from_schedule(chain_id, &Header { timestamp, ..header.clone() });
        }
        let listed = self.listed.iter().rfind(|it| it.time <= timestamp)?;
        let name = IntoDeserializer::<serde::de::value::Error>::into_deserializer(&*listed.name);
        let fork = Fork::deserialize(name).ok().filter(|fork| fork.fits(header))?;
        let usual = Rules::from(fork);
        Some(Rules {
            blob_fraction: listed.blob_fraction.unwrap_or(usual.blob_fraction),
            blob_target: listed.blob_target.unwrap_or(usual.blob_target),
            blob_max: listed.blob_max.unwrap_or(usual.blob_max),
            ..usual
        })
    }

    /// The `described` rules, if no fork that the source's backend may have missed or seen put off could change them.
    fn evident(
        &self,
        chain_id: u64,
        header: &Header,
        described: &[ForkConfig],
    ) -> Result<Rules, NoRules> {
        let unlisted = NoRules::Unlisted(header.number);
        if !self.listed.is_empty() {
            return Err(NoRules::Unknown);
        }
        let config = described.first().ok_or(NoRules::Unknown)?;
        let rules = Rules::from_config(chain_id, config, header);
        if described.iter().any(|it| Rules::from_config(chain_id, it, header) != rules) {
            return Err(NoRules::Contradicted(header.number));
        }
        let rules = rules.ok_or(NoRules::Unknown)?;
        // Prague and Osaka have the same fields. A fork that the chain began with was never put off.
        let is_fork_open = match rules.fork {
            Fork::Prague => true,
            Fork::Osaka => config.activation_time > 0,
            _ => false,
        };
        let is_price_open = header.excess_blob_gas.is_some_and(|excess| excess > 0);
        // A fork that shows no difference from the one before has changed something else.
        let mut earlier =
            self.described.iter().filter(|it| it.activation_time < config.activation_time);
        if earlier.any(|it| it.shows_same_as(config)) {
            return Err(NoRules::Unknown);
        }
        if is_fork_open || is_price_open { Err(unlisted) } else { Ok(rules) }
    }
}

/// The network file's entries for the forks in a source's answer to `eth_config`, whose `head` this is. A fork that this
/// release does not know is named "unknown", and no call runs under it.
pub fn forks_to_list(config: &Value, chain_id: u64, head: &Header) -> Vec<EthFork> {
    let entry = |json: &Value| {
        let fork = ForkConfig::deserialize(json).ok()?;
        // The system contracts of a fork that is still to come show which fields its headers will have.
        let field = |contract: &str| json["systemContracts"].get(contract).map(|_| B256::ZERO);
        let header = Header {
            requests_hash: head.requests_hash.or(field("HISTORY_STORAGE_ADDRESS")),
            block_access_list_hash: head
                .block_access_list_hash
                .or(field("BUILDER_DEPOSIT_CONTRACT_ADDRESS")),
            ..head.clone()
        };
        let rules = Rules::from_config(chain_id, &fork, &header);
        Some(EthFork {
            name: rules.map_or("unknown".into(), |it| format!("{:?}", it.fork).to_lowercase()),
            time: fork.activation_time,
            blob_fraction: rules.map(|it| it.blob_fraction),
            blob_target: rules.map(|it| it.blob_target),
            blob_max: rules.map(|it| it.blob_max),
        })
    };
    ["current", "next"].into_iter().filter_map(|it| entry(&config[it])).collect()
}
