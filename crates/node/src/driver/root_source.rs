//! Takes trusted roots from an Ethereum JSON-RPC endpoint, in place of signed headers.
//!
//! The operator names the endpoint and so trusts it, for roots only: all state still comes from
//! peers and is verified. Each head is passed on as it is found, whatever its number, so a
//! reorganisation is just another root to heal to. Nothing is taken from another chain.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use alloy_primitives::{B256, FixedBytes, U64};
use larkspur_chain::{EthChain, Header, Network, TrustedHeader};
use larkspur_net::Network as Net;
use larkspur_sync::Event;
use larkspur_wire::eth;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tracing::{info, warn};
use ureq::Agent;
use ureq::http::Uri;

use super::shared::Shared;

/// A new root is then noticed within a tenth of the time that it has until the next.
const POLLS_PER_INTERVAL: u32 = 10;

/// Keeps a very short root interval from flooding the endpoint.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A header takes milliseconds to look up, so an endpoint that needs this long is down.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Why the source gave no head. The texts leave out its URL, which may hold a secret.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("it does not answer: {0}")]
    Down(#[from] ureq::Error),
    #[error("it refuses {0}: {1}")]
    Refused(&'static str, String),
    #[error("its answer to {0} is not as expected: {1}")]
    Malformed(&'static str, serde_json::Error),
    #[error("it is on chain {theirs}, and the network file is for chain {ours}")]
    OtherChain { theirs: u64, ours: u64 },
}

/// Watches the source at `url` until the node stops. Nobody waits for this thread, because a call
/// may hang for longer than a stop may take.
pub(super) fn start(url: Uri, network: &Network, shared: Arc<Shared>, net: Net) -> io::Result<()> {
    let interval = (network.root_interval / POLLS_PER_INTERVAL).max(MIN_POLL_INTERVAL);
    let endpoint = Endpoint::new(url, network);
    let watch = move || {
        let mut known = None;
        while !shared.is_stopping() {
            let news = endpoint.head_other_than(known);
            note_trouble(&shared, news.as_ref().err());
            if let Ok(Some(header)) = news {
                known = Some(header.hash());
                shared.tell(Event::Header(header, None));
                // An endpoint without `eth_config` leaves the network file's table in force.
                if let Ok(chain) = endpoint.eth_chain() {
                    net.set_eth(eth_status(endpoint.network, &chain));
                }
            }
            thread::sleep(interval);
        }
    };
    thread::Builder::new().name("root-source".into()).spawn(watch)?;
    Ok(())
}

/// The Status that the eth handshake sends. A node has no Ethereum block to give, so unless it is
/// told otherwise it announces the genesis as its newest.
pub(super) fn eth_status(network: u64, chain: &EthChain) -> eth::Status {
    let EthChain { genesis, fork_hash, fork_next, latest } = *chain;
    let (latest, latest_hash) = latest.unwrap_or((0, genesis));
    let (fork_hash, earliest) = (fork_hash.0, latest);
    eth::Status { network, genesis, fork_hash, fork_next, earliest, latest, latest_hash }
}

fn note_trouble(shared: &Shared, failure: Option<&Failure>) {
    let trouble = failure.map(Failure::to_string);
    let before = std::mem::replace(&mut *shared.source_trouble.lock(), trouble);
    match (before, failure) {
        (None, Some(failure)) => warn!("the root source cannot be used: {failure}"),
        (Some(_), None) => info!("the root source can be used again"),
        _ => {}
    }
}

struct Endpoint {
    agent: Agent,
    url: Uri,
    network: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Block {
    number: U64,
    hash: B256,
    parent_hash: B256,
    state_root: B256,
    timestamp: U64,
}

/// The answer to `eth_config` (EIP-7910).
#[derive(Deserialize)]
struct Forks {
    current: Fork,
    next: Option<Fork>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fork {
    fork_id: FixedBytes<4>,
    activation_time: u64,
}

impl Endpoint {
    fn new(url: Uri, network: &Network) -> Self {
        let config = Agent::config_builder().timeout_global(Some(CALL_TIMEOUT)).proxy(None);
        Self { agent: config.build().into(), url, network: network.id }
    }

    fn head_other_than(&self, known: Option<B256>) -> Result<Option<TrustedHeader>, Failure> {
        let block = self.block("latest")?;
        if Some(block.hash) == known {
            return Ok(None);
        }
        // Asked each time, because what stands behind a URL can change without a failed call.
        let theirs = self.call::<U64>("eth_chainId", json!([]))?.to();
        if theirs != self.network {
            return Err(Failure::OtherChain { theirs, ours: self.network });
        }
        let header = Header {
            network: self.network,
            number: block.number.to(),
            parent: block.parent_hash,
            timestamp_ms: block.timestamp.to::<u64>().saturating_mul(1_000),
            root: block.state_root,
            block_hash: B256::ZERO,
        };
        Ok(Some(TrustedHeader::vouched(header, block.hash)))
    }

    fn eth_chain(&self) -> Result<EthChain, Failure> {
        let forks: Forks = self.call("eth_config", json!([]))?;
        Ok(EthChain {
            genesis: self.block("0x0")?.hash,
            fork_hash: forks.current.fork_id,
            fork_next: forks.next.map_or(0, |fork| fork.activation_time),
            latest: None,
        })
    }

    fn block(&self, number: &str) -> Result<Block, Failure> {
        self.call("eth_getBlockByNumber", json!([number, false]))
    }

    fn call<T: DeserializeOwned>(&self, method: &'static str, params: Value) -> Result<T, Failure> {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let reply: Value = self.agent.post(&self.url).send_json(call)?.body_mut().read_json()?;
        match reply["error"]["message"].as_str() {
            Some(message) => Err(Failure::Refused(method, message.into())),
            None => T::deserialize(&reply["result"]).map_err(|why| Failure::Malformed(method, why)),
        }
    }
}
