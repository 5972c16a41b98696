//! Takes trusted roots from an Ethereum JSON-RPC endpoint, in place of signed headers.
//!
//! The operator names the endpoint and so trusts it, for roots only: all state still comes from
//! peers and is verified. Each head is passed on as it is found, whatever its number, so a
//! reorganisation is just another root to heal to. Nothing is taken from another chain.
//!
//! The engine treats every header that it cannot link to the head as abandoned. So when the head has
//! moved by more than one block, the blocks between are fetched and passed on first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use alloy_primitives::{B256, FixedBytes, U64};
use larkspur_chain::{EthChain, Header, Network, TrustedHeader};
use larkspur_net::NetworkHandle as Net;
use larkspur_sync::Event;
use larkspur_wire::eth;
use serde::Deserialize;
use serde_json::{Value, json};
use tracing::{info, warn};
use ureq::http::Uri;

use super::shared::Shared;
use crate::{CallError, RpcClient};

/// A new root is then noticed within a tenth of the time that it has until the next.
const POLLS_PER_INTERVAL: u32 = 10;

/// Keeps a very short root interval from flooding the endpoint.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Why the source gave no head. The texts leave out its URL, which may hold a secret.
#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("it {0}")]
    Call(#[from] CallError),
    #[error("it is on chain {theirs}, and the network file is for chain {ours}")]
    OtherChain { theirs: u64, ours: u64 },
}

/// Watches the source at `url` until the node stops. Nobody waits for this thread, because a call
/// may hang for longer than a stop may take.
pub(super) fn start(url: Uri, network: &Network, shared: Arc<Shared>, net: Net) -> io::Result<()> {
    let interval = (network.root_interval / POLLS_PER_INTERVAL).max(MIN_POLL_INTERVAL);
    let endpoint = Endpoint::new(url, network);
    let (root_interval, window) = (network.root_interval, network.retained_roots as usize);
    let watch = move || {
        let mut told = VecDeque::new();
        while !shared.is_stopping() {
            let news = endpoint.head_other_than(told.back().map(TrustedHeader::hash));
            note_trouble(&shared, news.as_ref().err());
            if let Ok(Some(header)) = news {
                for header in endpoint.branch(header, &told, Instant::now() + root_interval) {
                    told.retain(|earlier| earlier.number < header.number);
                    told.push_back(header.clone());
                    shared.tell(Event::Header(header));
                }
                told.drain(..told.len().saturating_sub(window));
                // An endpoint without `eth_config` leaves the network file's table in force.
                if let Ok(chain) = endpoint.eth_chain() {
                    net.set_eth(eth_status(endpoint.network, &chain));
                }
                net.start_dialling();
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
    client: RpcClient,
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
        Self { client: RpcClient::new(url), network: network.id }
    }

    fn head_other_than(&self, known: Option<B256>) -> Result<Option<TrustedHeader>, Failure> {
        let head = self.header("eth_getBlockByNumber", json!("latest"))?;
        if Some(head.hash()) == known {
            return Ok(None);
        }
        // Asked each time, because what stands behind a URL can change without a failed call.
        let theirs = self.client.call::<U64>("eth_chainId", json!([]))?.to();
        if theirs != self.network {
            return Err(Failure::OtherChain { theirs, ours: self.network });
        }
        Ok(Some(head))
    }

    /// `head` and its ancestors back to a header in `told`, which the engine already has, oldest
    /// first. If they cannot all be fetched by `deadline` the oldest are left out, which costs only
    /// a new pivot.
    fn branch(
        &self,
        head: TrustedHeader,
        told: &VecDeque<TrustedHeader>,
        deadline: Instant,
    ) -> Vec<TrustedHeader> {
        let parent = |child: &TrustedHeader| {
            let is_linked = told.iter().any(|header| header.hash() == child.parent);
            if is_linked || told.front()?.number >= child.number || Instant::now() > deadline {
                return None;
            }
            let parent = self.header("eth_getBlockByHash", json!(child.parent)).ok()?;
            Some(parent).filter(|it| it.hash() == child.parent && it.number < child.number)
        };
        let mut branch: Vec<_> = std::iter::successors(Some(head), parent).collect();
        branch.reverse();
        branch
    }

    fn eth_chain(&self) -> Result<EthChain, Failure> {
        let forks: Forks = self.client.call("eth_config", json!([]))?;
        Ok(EthChain {
            genesis: self.header("eth_getBlockByNumber", json!("0x0"))?.hash(),
            fork_hash: forks.current.fork_id,
            fork_next: forks.next.map_or(0, |fork| fork.activation_time),
            latest: None,
        })
    }

    /// The header of a block, with all of the source's answer.
    fn header(&self, method: &'static str, block: Value) -> Result<TrustedHeader, CallError> {
        let json: Value = self.client.call(method, json!([block, false]))?;
        let block = Block::deserialize(&json).map_err(|why| CallError::Malformed(method, why))?;
        let header = Header {
            network: self.network,
            number: block.number.to(),
            parent: block.parent_hash,
            timestamp_ms: block.timestamp.to::<u64>().saturating_mul(1_000),
            root: block.state_root,
            ..Header::default()
        };
        let json = json.to_string().into_bytes().into();
        Ok(TrustedHeader::vouched_with(header, block.hash, Some(json)))
    }
}
