//! What Ethereum peers are told: the Status of the eth handshake, from the network file and, for what that leaves out, the
//! root source; and the headers that they may ask for.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{io, thread};

use alloy_primitives::U64;
use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use larkspur_chain::{EthChain, Network, TrustedHeader};
use larkspur_gateway::{Description, SourceError, encoded_header};
use larkspur_net::NetworkHandle as Net;
use larkspur_wire::eth;
use serde::Deserialize;
use serde_json::Value;

use crate::{Forks, RootSources};

/// How soon a source that gave no answer is asked again. It is the shortest pause after HTTP 429.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// After so many failures in a row it is asked only at each new head, and peers are dialled without its answer.
const RETRIES: u64 = 4;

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

/// Has `net` serve the new headers of `branch`, and lets peers push their blocks.
pub(super) fn announce(net: &Net, branch: &[TrustedHeader]) {
    for header in branch {
        let block = header.source_json().and_then(|json| serde_json::from_slice(&json).ok());
        let block: Value = block.unwrap_or_default();
        // Blobs travel with a pushed block, and cost one gas for each byte.
        for field in ["size", "blobGasUsed"] {
            net.report_eth_block(U64::deserialize(&block[field]).unwrap_or_default().to());
        }
        if let Some(rlp) = encoded_header(&block) {
            let served = eth::Header { number: header.number, hash: header.hash(), rlp };
            net.change_eth_headers(|held| held.push(served, header.parent));
        }
    }
}

/// Asks the source in use for the Status after each head's time on the channel that is returned, and lets `net`
/// dial once it has asked. This has a thread of its own, so that its calls delay no head.
pub(super) fn keep_current(
    sources: RootSources,
    forks: Forks,
    network: &Network,
    net: Net,
) -> io::Result<Sender<u64>> {
    let (sender, new_heads) = bounded(1);
    let (network, chain_id) = (network.clone(), network.id);
    let fixed = Description::of(&network);
    let mut told = Told {
        sources,
        forks,
        chain_id,
        description: fixed.clone(),
        fixed,
        has_asked_for_header: false,
    };
    let run = move || {
        let mut failures = 0;
        while let Ok(time) = new_heads.recv() {
            let mut is_due = true;
            let is_doubted = net.peers().is_empty();
            loop {
                let mut asked = told.ask(&mut is_due, is_doubted);
                told.forks.was_asked.store(true, SeqCst);
                if let Some(chain) = told.description.chain_at(&network, time) {
                    let status = of(&chain, chain_id);
                    net.set_eth(status);
                    asked = asked.and(told.serve_header(&status, is_doubted, &net));
                }
                let is_unanswered =
                    matches!(asked, Err(SourceError::Unreachable(_) | SourceError::TimedOut(_)));
                failures = if is_unanswered { failures + 1 } else { 0 };
                if !(1..=RETRIES).contains(&failures) {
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

struct Told {
    sources: RootSources,
    forks: Forks,
    chain_id: u64,
    /// What no source can change.
    fixed: Description,
    description: Description,
    /// Whether the source has said if it has the header that the Status names.
    has_asked_for_header: bool,
}

impl Told {
    /// Asks for the forks if they are due, and for what is missing. While no peer takes our Status it is doubted, and
    /// all that the source has said is asked for again: a backend of another chain may have said it.
    fn ask(&mut self, are_forks_due: &mut bool, is_doubted: bool) -> Result<(), SourceError> {
        let source = self.sources.in_use();
        let known = &mut self.description;
        let mut next = known.clone();
        if *are_forks_due {
            let new = Description::ask_forks(source)?;
            *are_forks_due = false;
            if self.forks.describe(&new.config, self.chain_id) {
                if !new.config.is_null() {
                    next.config = new.config;
                }
                next.header = new.header.or(next.header);
                let is_kept = !is_doubted || known.chain().is_none();
                next.genesis = new.genesis.or(known.genesis.filter(|_| is_kept));
                next.network_id = new.network_id.or(known.network_id.filter(|_| is_kept));
            }
        }
        next.genesis = self.fixed.genesis.or(next.genesis);
        next.network_id = self.fixed.network_id.or(next.network_id);
        let completed = next.complete(source);
        next.genesis = next.genesis.or(known.genesis);
        next.network_id = next.network_id.or(known.network_id);
        *self.forks.description.lock() = Some(next.clone());
        *known = next;
        completed
    }

    /// Has `net` serve the header that `status` names. A source that lacks it is asked again only while the Status is doubted.
    fn serve_header(
        &mut self,
        status: &eth::Status,
        is_doubted: bool,
        net: &Net,
    ) -> Result<(), SourceError> {
        use SourceError::{Paused, TimedOut, Unreachable};
        let (number, hash) = (status.latest, status.latest_hash);
        if self.description.header_of(hash).is_none() && (is_doubted || !self.has_asked_for_header)
        {
            let asked = self.description.ask_header(self.sources.in_use(), number);
            if let Err(failure @ (Unreachable(_) | TimedOut(_) | Paused)) = asked {
                return Err(failure);
            }
            self.has_asked_for_header = true;
            *self.forks.description.lock() = Some(self.description.clone());
        }
        if let Some(rlp) = self.description.header_of(hash) {
            net.change_eth_headers(|held| held.set_named(eth::Header { number, hash, rlp }));
        }
        Ok(())
    }
}
