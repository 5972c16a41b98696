//! Where the rules for a call come from: the operator, the root source, or a public network's schedule.

use std::ops::Range;

use larkspur_chain::TrustedHeader;
use larkspur_evm::{Fork, ForkConfig, Header, Rules};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;

use crate::http::rpc::error::Error;
use crate::http::rpc::source::StateSource;
use crate::source_client::{SourceClient, SourceError};

/// The rules of a chain of our own, which executes nothing and so has no forks. A later release must
/// keep them, or the same call would give another result after an upgrade.
const OWN_FORK: Fork = Fork::Osaka;

/// For how long after a block the source's word on forks holds. Forks are set weeks ahead, but the source
/// learns of one only when it is upgraded.
const TRUSTED_SECONDS: u64 = 60;

/// The codes with which nodes and providers say that they lack a method. Any other refusal may pass.
const NO_SUCH_METHOD: [i64; 3] = [-32601, -32600, -32004];

/// The answer to `eth_config`.
#[derive(Deserialize)]
struct Forks {
    current: ForkConfig,
    next: Option<ForkConfig>,
}

/// A fork that the root source has described.
#[derive(Clone)]
struct Described {
    config: ForkConfig,
    /// When the next begins, as far as the source knew.
    end: u64,
}

impl Described {
    fn times(&self) -> Range<u64> {
        self.config.activation_time..self.end
    }
}

/// What the root source has said of its forks.
#[derive(Default)]
pub(super) struct ForkSchedule(Mutex<Answers>);

#[derive(Default)]
struct Answers {
    /// Oldest first. Those that have ended stay, for the roots that are held.
    forks: Vec<Described>,
    /// For a block from this time on, the source is asked again.
    until: u64,
}

impl ForkSchedule {
    /// The rules at `header`. A call that is to see another `time` must have the same ones then.
    pub(super) fn rules(
        &self,
        source: &dyn StateSource,
        trusted: &TrustedHeader,
        header: &Header,
        time: Option<u64>,
    ) -> Result<Rules, Error> {
        let chosen = source.evm_fork();
        if !trusted.is_from_root_source() {
            return Ok(chosen.unwrap_or(OWN_FORK).into());
        }
        let found = self.find(source, trusted, header, time.unwrap_or(header.timestamp));
        match (chosen, found) {
            (None, found) => found,
            (Some(fork), Ok(rules)) => Ok(Rules { fork, ..rules }),
            (Some(fork), Err(_)) => Ok(fork.into()),
        }
    }

    fn find(
        &self,
        source: &dyn StateSource,
        trusted: &TrustedHeader,
        header: &Header,
        time: u64,
    ) -> Result<Rules, Error> {
        let chain_id = source.network();
        let (rules, is_in_fork) = match self.described(source.root_source(), header.timestamp)? {
            Some(fork) => {
                (Rules::from_config(chain_id, &fork.config, header), fork.times().contains(&time))
            }
            // The header has a field that we do not know.
            None if header.hash_slow() != trusted.hash() => (None, false),
            None => {
                let rules = Rules::from_schedule(chain_id, header);
                let moved = Header { timestamp: time, ..header.clone() };
                (rules, rules == Rules::from_schedule(chain_id, &moved))
            }
        };
        let rules = rules.ok_or(Error::UnknownFork(header.number))?;
        if !is_in_fork {
            return Err(Error::Params("the block override's time is in another fork".into()));
        }
        Ok(rules)
    }

    /// The fork at `timestamp`, if the root source describes it or has done so.
    fn described(
        &self,
        root_source: Option<SourceClient>,
        timestamp: u64,
    ) -> Result<Option<Described>, SourceError> {
        if let Some(root_source) = root_source.filter(|_| timestamp >= self.0.lock().until) {
            let forks = match root_source.call("eth_config", json!([])) {
                Err(SourceError::Refused(_, Some(code))) if NO_SUCH_METHOD.contains(&code) => None,
                answer => answer?,
            };
            let mut answers = self.0.lock();
            answers.until = timestamp.saturating_add(TRUSTED_SECONDS);
            if let Some(Forks { current, next }) = forks {
                let end = next.map_or(u64::MAX, |next| next.activation_time);
                answers.until = answers.until.min(end);
                answers.forks.retain(|earlier| earlier.end <= current.activation_time);
                answers.forks.push(Described { config: current, end });
            }
        }
        Ok(self.0.lock().forks.iter().rfind(|fork| fork.times().contains(&timestamp)).cloned())
    }
}
