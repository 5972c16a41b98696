//! Takes trusted roots from an Ethereum JSON-RPC endpoint, in place of signed headers.
//!
//! The operator names the endpoint and so trusts it, for roots only: all state still comes from
//! peers and is verified. Each head is passed on as it is found, so a reorganisation is just another
//! root to heal to. Its header also has the hash of its access list.
//! Nothing is taken from another chain, nor from a source that has only fallen behind
//! what it said before, as one backend of a load balancer does.
//!
//! The engine treats every header that it cannot link to the head as abandoned. So when the head has
//! moved by more than one block, the blocks between are fetched and passed on first. Meanwhile nobody
//! knows whether the chain has left our root, and so nothing is read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{io, thread};

use alloy_primitives::{B256, U64};
use larkspur_chain::{Header, Network, TrustedHeader};
use larkspur_net::NetworkHandle as Net;
use larkspur_sync::{Event, Now};
use serde::Deserialize;
use serde_json::{Value, json};
use tracing::{info, warn};
use ureq::http::Uri;

use super::eth_status;
use super::shared::Shared;
use crate::RpcClient;
use crate::source_client::{SourceClient, SourceError};

/// A new root is then noticed within a tenth of the time that it has until the next.
const POLLS_PER_INTERVAL: u32 = 10;

/// A load balancer's late backend names an ancestor of the head. Such answers in a row are passed over for
/// the time of so many prompt polls, which is under a root interval. After that the chain may really have gone
/// back, and reads stop.
const LATE_POLLS: u32 = 8;

/// Keeps a very short root interval from flooding the endpoint.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Skipped blocks that are asked for at once. One at a time, a source that takes a root interval to
/// answer would never be caught up with.
const BLOCKS_AT_ONCE: usize = 16;

/// Watches the source at `url` until the node stops. Nobody waits for its threads, because a call
/// may hang for longer than a stop may take.
pub(super) fn start(url: Uri, network: &Network, shared: Arc<Shared>, net: Net) -> io::Result<()> {
    let interval = (network.root_interval / POLLS_PER_INTERVAL).max(MIN_POLL_INTERVAL);
    let source = SourceClient::new(RpcClient::new(url), network.id);
    let new_heads = eth_status::keep_current(source.clone(), network.eth, net.clone())?;
    let mut watcher = Watcher {
        source,
        shared: shared.clone(),
        told: VecDeque::new(),
        window: network.retained_roots as usize,
        interval,
        is_on_other_chain: false,
        late_since: None,
    };
    let watch = move || {
        while !shared.is_stopping() {
            let has_moved = watcher.poll();
            *shared.lead_over_source.lock() = Some(watcher.source.clock_lead());
            note_trouble(&shared, has_moved.as_ref().err());
            if matches!(has_moved, Ok(true)) {
                let has_lists = watcher.told.back().is_some_and(TrustedHeader::has_access_list);
                net.set_follows_by_healing(!has_lists);
                new_heads.try_send(()).ok();
            }
            thread::sleep(interval);
        }
    };
    thread::Builder::new().name("root-source".into()).spawn(watch)?;
    Ok(())
}

fn note_trouble(shared: &Shared, failure: Option<&SourceError>) {
    let trouble = failure.map(|failure| format!("it {failure}"));
    let before = std::mem::replace(&mut *shared.source_trouble.lock(), trouble);
    match (before, failure) {
        (None, Some(failure)) => warn!("the root source cannot be used: it {failure}"),
        (Some(_), None) => info!("the root source can be used again"),
        _ => {}
    }
}

struct Watcher {
    source: SourceClient,
    shared: Arc<Shared>,
    /// The headers that the engine has been given, oldest first. Each is the parent of the next, and
    /// the last is its head.
    told: VecDeque<TrustedHeader>,
    window: usize,
    /// The time between polls.
    interval: Duration,
    is_on_other_chain: bool,
    /// Since when every answer has named an ancestor of the head.
    late_since: Option<Instant>,
}

impl Watcher {
    /// Passes on the source's head if that has moved, and returns whether it has.
    fn poll(&mut self) -> Result<bool, SourceError> {
        // Each of another chain's heads would stop the reads for a moment.
        if self.is_on_other_chain {
            self.source.check_chain()?;
            self.is_on_other_chain = false;
        }
        let head = header(&self.source, "eth_getBlockByNumber", json!("latest"))?;
        let last = self.told.back().map(TrustedHeader::hash);
        let is_late = last != Some(head.hash()) && self.is_told(head.hash());
        self.late_since = is_late.then(|| self.late_since.unwrap_or_else(Instant::now));
        if self.late_since.is_some_and(|since| since.elapsed() < self.interval * LATE_POLLS) {
            return Ok(false);
        }
        let is_next = last == Some(head.parent) && last == self.shared.chain.head_hash();
        // Reads wait for a head that is being linked, but not while the source is in trouble.
        if !is_late && !is_next && self.shared.source_limit().is_some() {
            note_trouble(&self.shared, None);
        }
        let awaited = if is_next { None } else { Some(head.hash()) };
        let awaited_before = std::mem::replace(&mut *self.shared.awaited_head.lock(), awaited);
        if last == Some(head.hash()) {
            return Ok(false);
        }

        // Reads do not wait for the rest of a branch that turns out to be another chain's.
        let check_chain = || {
            let checked = self.source.check_chain();
            if let Err(SourceError::OtherChain { .. }) = checked {
                *self.shared.awaited_head.lock() = awaited_before;
            }
            checked
        };
        let (checked, branch) = thread::scope(|scope| {
            let checked = scope.spawn(check_chain);
            let branch = self.ensure_is_not_behind(&head).map(|()| self.branch(head));
            (checked.join().expect("a call does not panic"), branch)
        });
        self.is_on_other_chain = matches!(checked, Err(SourceError::OtherChain { .. }));
        checked?;
        self.tell(branch?);
        Ok(true)
    }

    fn is_told(&self, hash: B256) -> bool {
        self.told.iter().any(|header| header.hash() == hash)
    }

    /// Fails if `head` is below the last one, and nothing shows that it is on another branch.
    fn ensure_is_not_behind(&self, head: &TrustedHeader) -> Result<(), SourceError> {
        if let Some(last) = self.told.back()
            && head.number < last.number
            && head.timestamp_ms <= last.timestamp_ms
            && !self.shared.freshness.is_from_future(last, Now::unix_ms())
            && !self.told.iter().any(|told| told.contradicts(head))
        {
            return Err(SourceError::Behind { now: head.number, before: last.number });
        }
        Ok(())
    }

    /// `head` and its ancestors back to a header that the engine has, oldest first. It ends sooner
    /// at the edge of the window, and at a block that the source keeps failing to give. A reorganisation
    /// may reach below all that the engine has heard of since a restart, and then it goes on to a held root.
    fn branch(&self, head: TrustedHeader) -> Vec<TrustedHeader> {
        let edge = head.number.saturating_sub(self.window as u64 - 1);
        let lowest = match self.told.front() {
            Some(oldest) => oldest.number.max(edge),
            None if head.has_access_list() => self.store_resumes_from(edge).unwrap_or(head.number),
            None => head.number,
        };
        let held = if head.has_access_list() { self.held_from(edge) } else { Vec::new() };
        let first_new = self.told.back().map_or(0, |newest| newest.number.saturating_add(1));
        let mut branch = vec![head];
        let mut fetched = Vec::<TrustedHeader>::new();
        while let Some(child) = branch.last()
            && (child.number > lowest || may_descend_from_any(child, &held))
            && !self.is_told(child.parent)
        {
            if parent_among(&fetched, child).is_none() {
                fetched = self.fetch_before(child, lowest.max(first_new));
            }
            let parent = parent_among(&fetched, child).cloned();
            let Some(parent) = parent.or_else(|| self.retry_parent(child)) else { break };
            branch.push(parent);
        }
        branch.reverse();
        branch
    }

    /// The headers of the store's roots from number `least` on, oldest first.
    fn held_from(&self, least: u64) -> Vec<TrustedHeader> {
        let mut held = self.shared.store.reader().map(|reader| reader.held()).unwrap_or_default();
        held.retain(|header| header.number >= least);
        held
    }

    /// Where the store can go on by access lists after a restart, if that is from number `least` on. It gets a
    /// root interval to open, and otherwise heals.
    fn store_resumes_from(&self, least: u64) -> Option<u64> {
        let deadline = Instant::now() + self.interval * POLLS_PER_INTERVAL;
        while !self.shared.has_reported_store.load(SeqCst) && Instant::now() < deadline {
            thread::sleep(MIN_POLL_INTERVAL);
        }
        self.shared.chain.resumes_from(least)
    }

    /// The parent of `child`, and some blocks before it from number `first` on, as far as the source
    /// gives them. Those are asked for by number, and so may be of another branch.
    fn fetch_before(&self, child: &TrustedHeader, first: u64) -> Vec<TrustedHeader> {
        let numbers = (first..child.number - 1).rev().take(BLOCKS_AT_ONCE - 1);
        let mut calls = vec![("eth_getBlockByHash", json!(child.parent))];
        calls.extend(numbers.map(|number| ("eth_getBlockByNumber", json!(U64::from(number)))));
        thread::scope(|scope| {
            let start = |(method, block)| scope.spawn(move || header(&self.source, method, block));
            let threads: Vec<_> = calls.into_iter().map(start).collect();
            threads.into_iter().filter_map(|thread| thread.join().ok()?.ok()).collect()
        })
    }

    /// Asks for the parent of `child` again, for a root interval and at least once. A gap would cost
    /// every held root, or a join's pivot, and a rate limit or a backend that lags soon passes.
    fn retry_parent(&self, child: &TrustedHeader) -> Option<TrustedHeader> {
        let deadline = Instant::now() + self.interval * POLLS_PER_INTERVAL;
        while Instant::now() < deadline && !self.shared.is_stopping() {
            thread::sleep(self.interval);
            let fetched = header(&self.source, "eth_getBlockByHash", json!(child.parent));
            if let Some(parent) = parent_among(fetched.ok().as_slice(), child) {
                return Some(parent.clone());
            }
        }
        None
    }

    fn tell(&mut self, branch: Vec<TrustedHeader>) {
        for header in &branch {
            self.told.retain(|earlier| earlier.number < header.number);
            if self.told.back().is_some_and(|last| last.hash() != header.parent) {
                self.told.clear();
            }
            self.told.push_back(header.clone());
        }
        self.shared.tell(Event::Branch(branch));
        self.told.drain(..self.told.len().saturating_sub(self.window));
    }
}

/// Whether `header` is none of `held`, and comes after one of them.
fn may_descend_from_any(header: &TrustedHeader, held: &[TrustedHeader]) -> bool {
    held.first().is_some_and(|oldest| oldest.number < header.number)
        && held.iter().all(|own| own.hash() != header.hash())
}

fn parent_among<'a>(
    headers: &'a [TrustedHeader],
    child: &TrustedHeader,
) -> Option<&'a TrustedHeader> {
    headers.iter().find(|it| it.hash() == child.parent && it.number < child.number)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Block {
    number: U64,
    hash: B256,
    parent_hash: B256,
    state_root: B256,
    timestamp: U64,
    /// Since the Amsterdam fork.
    block_access_list_hash: Option<B256>,
}

/// The header of a block, with all of the source's answer. The caller checks the source's chain.
fn header(
    source: &SourceClient,
    method: &'static str,
    block: Value,
) -> Result<TrustedHeader, SourceError> {
    let json: Value = source.call_unchecked(method, json!([block, false]))?;
    let block = Block::deserialize(&json).map_err(|_| SourceError::Malformed(method))?;
    let header = Header {
        network: source.chain_id,
        number: block.number.to(),
        parent: block.parent_hash,
        timestamp_ms: block.timestamp.to::<u64>().saturating_mul(1_000),
        root: block.state_root,
        block_hash: block.block_access_list_hash.unwrap_or_default(),
        ..Header::default()
    };
    let json = json.to_string().into_bytes().into();
    Ok(TrustedHeader::vouched_with(header, block.hash, Some(json)))
}
