//! Where the rules for a call come from: the operator, the root source, or a public network's schedule.

use larkspur_chain::TrustedHeader;
use larkspur_evm::{Fork, Header, Rules};

use crate::Forks;
use crate::http::rpc::error::Error;
use crate::http::rpc::params::BlockId;
use crate::http::rpc::source::StateSource;
use crate::source_client::SourceError;

/// The rules of a chain of our own, which executes nothing and so has no forks. A later release must
/// keep them, or the same call would give another result after an upgrade.
const OWN_FORK: Fork = Fork::Osaka;

/// The rules at `header`. Unless the operator has chosen the fork, a call that is to see another `time` must
/// have the same ones then.
pub(super) fn at(
    forks: &Forks,
    source: &dyn StateSource,
    trusted: &TrustedHeader,
    header: &Header,
    time: Option<u64>,
) -> Result<Rules, Error> {
    let chosen = source.evm_fork();
    if !trusted.is_from_root_source() {
        return Ok(chosen.unwrap_or(OWN_FORK).into());
    }
    let (head, _) = source.open(BlockId::Latest)?;
    forks.await_answer(trusted, &head);
    let mut failure = None;
    if let Some(root_source) = source.root_source()
        && (forks.wants_probe() || forks.disagree_at(header.timestamp))
    {
        failure = forks.ask_with_probe(&root_source, &head).err();
    }
    let described = forks.at(header.timestamp);
    // What a source has said holds while it is down, but not once it has proved to be behind.
    match (&described, &failure) {
        (Some(_), Some(SourceError::Lacks(number))) => {
            return Err(SourceError::Lacks(*number).into());
        }
        (None, _) if forks.disagree_at(header.timestamp) => {
            return Err(failure.unwrap_or(SourceError::TwoForks(header.number)).into());
        }
        _ => {}
    }
    let chain_id = source.network();
    let time = time.unwrap_or(header.timestamp);
    let (rules, is_in_fork) = match described {
        Some((config, times)) => {
            let rules = Rules::from_config(chain_id, &config, header);
            let chosen = chosen.map(|fork| Rules::chosen(fork, rules).with_blobs_of(&config));
            (chosen.or(rules), times.contains(&time))
        }
        // The header has a field that we do not know.
        None if header.hash_slow() != trusted.hash() => (None, false),
        None => {
            let rules = Rules::from_schedule(chain_id, header);
            let moved = Header { timestamp: time, ..header.clone() };
            (rules, rules == Rules::from_schedule(chain_id, &moved))
        }
    };
    match (rules, chosen, failure) {
        (Some(rules), Some(fork), _) => Ok(Rules { fork, ..rules }),
        (Some(rules), None, _) if is_in_fork => Ok(rules),
        (Some(_), None, _) => {
            Err(Error::Params("the block override's time is in another fork".into()))
        }
        // Without excess blob gas, its price is the least under any settings.
        (None, Some(fork), _) if header.excess_blob_gas.unwrap_or(0) == 0 => {
            Ok(Rules::chosen(fork, None))
        }
        (None, _, Some(failure)) => Err(failure.into()),
        (None, Some(fork), None) => Ok(Rules::chosen(fork, None)),
        (None, None, None) => Err(Error::UnknownFork(header.number)),
    }
}
