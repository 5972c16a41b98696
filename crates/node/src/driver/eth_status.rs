//! The Status that the eth handshake sends, from the network file or from the root source.

use std::time::Duration;
use std::{io, thread};

use alloy_primitives::{B256, FixedBytes, U64};
use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use larkspur_chain::EthChain;
use larkspur_net::NetworkHandle as Net;
use larkspur_wire::eth;
use serde::Deserialize;
use serde_json::json;

use crate::source_client::{Forks, SourceClient, SourceError};

/// How soon a source that gave no answer is asked again. It is the shortest pause after HTTP 429.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// After so many failures in a row it is asked only at each new head, and peers are dialled without its answer.
const RETRIES: u64 = 4;

/// The answer to `eth_config` (EIP-7910).
#[derive(Deserialize)]
struct Config {
    current: Fork,
    next: Option<Fork>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fork {
    fork_id: FixedBytes<4>,
    activation_time: u64,
}

#[derive(Deserialize)]
struct Genesis {
    hash: B256,
}

/// The Status for `chain`, whose network id is `network_id` unless it names one. A node has no
/// Ethereum block to give, so unless it is told otherwise it announces the genesis as its newest.
pub(super) fn of(chain: &EthChain, network_id: u64) -> eth::Status {
    let EthChain { genesis, fork_hash, fork_next, latest, .. } = *chain;
    let network = chain.network_id.unwrap_or(network_id);
    let (latest, latest_hash) = latest.unwrap_or((0, genesis));
    let fork_hash = fork_hash.0;
    let earliest = latest;
    eth::Status { network, genesis, fork_hash, fork_next, earliest, latest, latest_hash }
}

/// Asks `source` for the Status after each message on the channel that is returned, and lets `net`
/// dial once it has asked. This has a thread of its own, so that its calls delay no head.
pub(super) fn keep_current(
    source: SourceClient,
    forks: Forks,
    from_file: Option<EthChain>,
    net: Net,
) -> io::Result<Sender<()>> {
    let (sender, new_heads) = bounded(1);
    let run = move || {
        let mut told = Told::default();
        while new_heads.recv().is_ok() {
            told.is_config_current = false;
            loop {
                let is_unanswered = matches!(
                    told.ask(&source, &forks),
                    Err(SourceError::Unreachable(_) | SourceError::TimedOut(_))
                );
                let network_id = from_file.and_then(|it| it.network_id);
                let chain = told.chain.map(|it| EthChain { network_id, ..it }).or(from_file);
                if let Some(chain) = &chain {
                    net.set_eth(of(chain, told.network_id.unwrap_or(source.chain_id)));
                }
                told.failures = if is_unanswered { told.failures + 1 } else { 0 };
                let asks_again = (1..=RETRIES).contains(&told.failures);
                if !asks_again {
                    net.start_dialling();
                    break;
                }
                if new_heads.recv_timeout(RETRY_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        }
    };
    thread::Builder::new().name("eth-status".into()).spawn(run)?;
    Ok(sender)
}

/// The source's answers. Each is kept by itself, since a rate limit may never let all through in a row.
#[derive(Default)]
struct Told {
    config: Option<Config>,
    /// Whether that was asked for since the last new head.
    is_config_current: bool,
    chain: Option<EthChain>,
    network_id: Option<u64>,
    /// The rounds in a row in which a call got no answer.
    failures: u64,
}

impl Told {
    fn ask(&mut self, source: &SourceClient, forks: &Forks) -> Result<(), SourceError> {
        let chain = self.ask_chain(source, forks);
        let network_id = self.ask_network_id(source);
        chain.and(network_id)
    }

    fn ask_chain(&mut self, source: &SourceClient, forks: &Forks) -> Result<(), SourceError> {
        if !self.is_config_current {
            if let Ok(config) = Config::deserialize(forks.ask(source)?) {
                self.config = Some(config);
            }
            self.is_config_current = true;
        }
        let Some(Config { current, next }) = &self.config else { return Ok(()) };
        // A fork's id covers the genesis.
        let genesis = match self.chain {
            Some(chain) if chain.fork_hash == current.fork_id => chain.genesis,
            _ => ask_genesis(source)?,
        };
        self.chain = Some(EthChain {
            network_id: None,
            genesis,
            fork_hash: current.fork_id,
            fork_next: next.as_ref().map_or(0, |fork| fork.activation_time),
            latest: None,
        });
        Ok(())
    }

    fn ask_network_id(&mut self, source: &SourceClient) -> Result<(), SourceError> {
        if self.network_id.is_none() {
            let told: U64 = source.call_on_our_chain("net_version", json!([]))?;
            self.network_id = Some(told.to());
        }
        Ok(())
    }
}

fn ask_genesis(source: &SourceClient) -> Result<B256, SourceError> {
    // A client that has pruned its old blocks still has their headers.
    let genesis: Genesis = source
        .call_on_our_chain("eth_getBlockByNumber", json!(["0x0", false]))
        .or_else(|_| source.call_on_our_chain("eth_getHeaderByNumber", json!(["0x0"])))?;
    Ok(genesis.hash)
}
