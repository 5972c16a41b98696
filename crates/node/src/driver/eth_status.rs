//! The Status that the eth handshake sends, from the network file or from the root source.

use std::{io, thread};

use alloy_primitives::{B256, FixedBytes, U64};
use crossbeam_channel::{Sender, bounded};
use larkspur_chain::EthChain;
use larkspur_net::NetworkHandle as Net;
use larkspur_wire::eth;
use serde::Deserialize;
use serde_json::json;

use crate::source_client::{SourceClient, SourceError};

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
    from_file: Option<EthChain>,
    net: Net,
) -> io::Result<Sender<()>> {
    let (sender, new_heads) = bounded(1);
    let run = move || {
        let mut chain = from_file;
        let mut network_id = source.chain_id;
        for () in new_heads {
            // What the source does not answer stays as it was.
            if let Ok(told) = ask_chain(&source) {
                chain =
                    Some(EthChain { network_id: from_file.and_then(|it| it.network_id), ..told });
            }
            if let Ok(told) = source.call_unchecked::<U64>("net_version", json!([])) {
                network_id = told.to();
            }
            if let Some(chain) = &chain {
                net.set_eth(of(chain, network_id));
            }
            net.start_dialling();
        }
    };
    thread::Builder::new().name("eth-status".into()).spawn(run)?;
    Ok(sender)
}

fn ask_chain(source: &SourceClient) -> Result<EthChain, SourceError> {
    let forks: Forks = source.call_unchecked("eth_config", json!([]))?;
    // A client that has pruned its old blocks still has their headers.
    let genesis: Genesis = source
        .call("eth_getBlockByNumber", json!(["0x0", false]))
        .or_else(|_| source.call("eth_getHeaderByNumber", json!(["0x0"])))?;
    Ok(EthChain {
        network_id: None,
        genesis: genesis.hash,
        fork_hash: forks.current.fork_id,
        fork_next: forks.next.map_or(0, |fork| fork.activation_time),
        latest: None,
    })
}
