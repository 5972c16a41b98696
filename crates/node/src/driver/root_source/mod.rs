//! Takes trusted roots from an Ethereum JSON-RPC endpoint, in place of signed headers.
//!
//! The operator names the endpoint and so trusts it, for roots only: all state still comes from
//! peers and is verified. Each head is passed on as it is found, so a reorganisation is just another
//! root to heal to. Its header also has the hash of its access list.
//! Nothing is taken from another chain, nor from a backend that is late. `seen` and `dispute` tell which heads those are.
//!
//! The engine treats every header that it cannot link to the head as abandoned. So when the head has
//! moved by more than one block, the blocks between are fetched and passed on first. Meanwhile nobody
//! knows whether the chain has left our root, and so nothing is read.

mod dispute;
mod lag;
mod saved_head;
mod seen;
mod throttle;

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

use self::dispute::Dispute;
pub(super) use self::lag::Lag;
use self::saved_head::SavedHead;
pub(super) use self::saved_head::{HeadToSave, save_head};
use self::seen::{Seen, Sort};
use self::throttle::Throttle;
use super::eth_status;
use super::shared::Shared;
use crate::RootSources;
use crate::source_client::{ATTEMPTS, SourceClient, SourceError};

/// A new root is then noticed within a tenth of the time that it has until the next.
const POLLS_PER_INTERVAL: u32 = 10;

/// A load balancer's late backend names a block that the chain has left. Such answers in a row are passed over for
/// the time of so many prompt polls, which is under a root interval. After that the chain may really have gone
/// back, and reads stop.
const LATE_POLLS: u32 = 8;

/// The next block shows what an unlinked head was. A source that has none after so many polls is behind.
const UNLINKED_POLLS: u32 = 4 * POLLS_PER_INTERVAL;

/// Keeps a very short root interval from flooding the endpoint.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Watches the source at `url` until the node stops. Nobody waits for its threads, because a call
/// may hang for longer than a stop may take.
pub(super) fn start(
    sources: RootSources,
    network: &Network,
    shared: Arc<Shared>,
    net: Net,
) -> io::Result<()> {
    let interval = (network.root_interval / POLLS_PER_INTERVAL).max(MIN_POLL_INTERVAL);
    let source = SourceClient::new(sources, network.id, ());
    let new_heads =
        eth_status::keep_current(source.clone(), shared.forks.clone(), network.eth, net.clone())?;
    let window = network.retained_roots as usize;
    let saved_head = SavedHead::start(shared.clone())?;
    let watch = move || {
        let Some((seen, unchecked)) = seen_by_store(&shared, window) else { return };
        let mut watcher = Watcher {
            source,
            shared: shared.clone(),
            seen,
            told_from: None,
            window,
            interval,
            is_on_other_chain: false,
            late_since: None,
            left_since: None,
            new_branch: unchecked.clone(),
            unchecked,
            unreached_from: None,
            saved_head,
            dispute: None,
            void_above: None,
            throttle: Throttle::OPEN,
        };
        let mut last = None;
        while !shared.is_stopping() {
            let before = watcher.head_number();
            let polled = watcher.poll();
            let rest = watcher.rest_after_poll(before, polled.is_ok());
            watcher.save_notes();
            *shared.lead_over_source.lock() = Some(watcher.source.clock_lead());
            note_trouble(&shared, polled.as_ref().err());
            if let Some(head) = watcher.seen.head().filter(|head| Some(head.hash()) != last) {
                last = Some(head.hash());
                net.set_follows_by_healing(!head.has_access_list());
                new_heads.try_send(()).ok();
            }
            thread::sleep(rest);
        }
    };
    thread::Builder::new().name("root-source".into()).spawn(watch)?;
    Ok(())
}

/// The blocks of the source that the store holds, unless the node stops before that is open. Without
/// them, the first answer after a start could take the node back. With them comes [`Watcher::unchecked`].
fn seen_by_store(shared: &Shared, window: usize) -> Option<(Seen, Option<TrustedHeader>)> {
    while !shared.is_stopping() {
        if let Some(reader) =
            shared.store.reader().filter(|_| shared.has_reported_store.load(SeqCst))
        {
            let mut held = reader.held();
            held.retain(TrustedHeader::is_from_root_source);
            let mut chain = Vec::new();
            if let Some(newest) = held.last() {
                chain = shared.chain.ancestors(newest, held.clone());
                chain.push(newest.clone());
            }
            let mut seen = Seen::new(chain, &held, &reader.source_notes().abandoned, window);
            if let Some(head) = reader.chain_notes().new_branch
                && !matches!(seen.sort(&head), Sort::Same | Sort::Late)
            {
                seen.follow(head);
            }
            let is_ahead = |it: &_| matches!(seen.sort(it), Sort::New | Sort::OlderBranch);
            let unchecked = reader.source_notes().unchecked.filter(is_ahead);
            return Some((seen, unchecked));
        }
        thread::sleep(MIN_POLL_INTERVAL);
    }
    None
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
    seen: Seen,
    /// The number from which the engine has been given our chain, once it has been given any.
    told_from: Option<u64>,
    window: usize,
    /// The time between polls.
    interval: Duration,
    is_on_other_chain: bool,
    /// Since when no answer has named our head or a new one.
    late_since: Option<Instant>,
    /// Since when every answer has said that the source has left our head for an older branch.
    left_since: Option<Instant>,
    /// A newer head that may be of another branch, if the source failed before that was checked, or disputes it.
    unchecked: Option<TrustedHeader>,
    /// The head after the last reorganisation, which the store may not show. It is `unchecked` after a restart.
    new_branch: Option<TrustedHeader>,
    /// The number at which that began, until the store is there. Meanwhile it moves on with the head.
    unreached_from: Option<u64>,
    saved_head: SavedHead,
    dispute: Option<Dispute>,
    /// The number that the chain has gone back to, until no saved tag is above it.
    void_above: Option<u64>,
    throttle: Throttle,
}

impl Watcher {
    /// Passes on the source's head if that is new.
    fn poll(&mut self) -> Result<(), SourceError> {
        // Each of another chain's heads would stop the reads for a moment.
        if self.is_on_other_chain {
            self.source.check_chain()?;
        }
        let taken = self.latest_noting_lag().and_then(|head| self.take(head));
        self.is_on_other_chain = matches!(taken, Err(SourceError::OtherChain { .. }));
        taken
    }

    fn head_number(&self) -> u64 {
        self.seen.head().map_or(0, |head| head.number)
    }

    /// The time until the next poll, after one that began with the head at number `before`.
    fn rest_after_poll(&mut self, before: u64, has_succeeded: bool) -> Duration {
        let mut polls = 1;
        if !self.source.pause_left().is_zero() {
            self.throttle = Throttle::AFTER_A_PAUSE;
        } else if has_succeeded {
            polls += self.throttle.note_poll(self.head_number().saturating_sub(before));
        }
        self.interval * polls
    }

    fn take(&mut self, head: TrustedHeader) -> Result<(), SourceError> {
        // No real block would ever be dated after one from the future.
        let is_misdated =
            |ours: &TrustedHeader| self.shared.freshness.is_from_future(ours, Now::unix_ms());
        let sort = self.seen.sort(&head);
        let is_before = |newer: &TrustedHeader| {
            !is_misdated(newer) && (sort == Sort::Same || head.timestamp_ms < newer.timestamp_ms)
        };
        if let Some(newer) = &self.unchecked
            && head.hash() != newer.hash()
            && (is_before(newer) || self.seen.is_abandoned(head.hash()))
        {
            return Err(SourceError::Behind { now: head.number, before: newer.number });
        }
        let is_current = self.seen.is_only_outdated_by(is_misdated, &head)
            || matches!(sort, Sort::Same | Sort::New);
        let ours = match self.seen.head() {
            Some(ours) if !is_current => ours.clone(),
            _ => return self.follow(head),
        };
        let has_left = sort == Sort::OlderBranch && self.has_source_left(&ours);
        // Backends that take turns could give such answers in every poll.
        if has_left && let Some(current) = self.ask_other_backends() {
            return self.follow(current);
        }
        self.left_since = has_left.then(|| self.left_since.unwrap_or_else(Instant::now));
        let late_for = self.late_since.get_or_insert_with(Instant::now).elapsed();
        let patience = self.interval * LATE_POLLS;
        if self.left_since.is_some_and(|since| since.elapsed() >= patience) {
            return self.follow(head);
        }
        let is_in_doubt =
            has_left || (sort == Sort::Unlinked && late_for < self.interval * UNLINKED_POLLS);
        if !is_in_doubt && late_for < patience {
            return Ok(());
        }
        self.source.check_chain()?;
        *self.shared.awaited_head.lock() = Some(head.hash());
        if is_in_doubt {
            return Ok(());
        }
        Err(SourceError::Behind { now: head.number, before: ours.number })
    }

    /// Whether the source has had `ours`, and no longer has it on its chain. A late backend has never had it.
    /// Other backends may answer these calls, so one such finding proves nothing.
    fn has_source_left(&self, ours: &TrustedHeader) -> bool {
        let gives_ours = |method, block: Value| {
            let block = self.source.call_unchecked::<Option<Block>>(method, json!([block, false]));
            block.ok().map(|block| block.is_some_and(|block| block.hash == ours.hash()))
        };
        gives_ours("eth_getBlockByHash", json!(ours.hash())) == Some(true)
            && gives_ours("eth_getBlockByNumber", json!(U64::from(ours.number))) == Some(false)
    }

    /// Our head or a newer one, if the source names that when it is asked again.
    fn ask_other_backends(&self) -> Option<TrustedHeader> {
        (0..ATTEMPTS)
            .filter_map(|_| self.latest().ok())
            .find(|head| matches!(self.seen.sort(head), Sort::Same | Sort::New))
    }

    fn latest(&self) -> Result<TrustedHeader, SourceError> {
        header(&self.source, "eth_getBlockByNumber", json!("latest"))
    }

    fn latest_noting_lag(&self) -> Result<TrustedHeader, SourceError> {
        const METHOD: &str = "eth_getBlockByNumber";
        let Some(ours) = self.seen.head() else { return self.latest() };
        let lag = &self.shared.source_lag;
        let mut probed = None;
        if lag.lock().wants_probe(Instant::now()) {
            let probe = (METHOD, json!([U64::from(ours.number), false]));
            let question = (METHOD, json!(["latest", false]));
            if let Ok(outcome) = self.source.call_with_probe::<Option<Block>, _>(probe, question) {
                lag.lock().refuses_batches = outcome.is_none();
                probed = outcome;
            }
        }
        let (head, probe) = match probed {
            Some(it) => (header_in(it.answer?, &self.source, METHOD)?, it.probe),
            None => (self.latest()?, None),
        };
        let has_passed = probe.is_some_and(|block| block.hash == ours.hash());
        lag.lock().note_poll(ours.number.saturating_sub(head.number), has_passed, Instant::now());
        Ok(head)
    }

    /// Makes `head` the engine's head.
    fn follow(&mut self, head: TrustedHeader) -> Result<(), SourceError> {
        self.late_since = None;
        self.left_since = None;
        let last = self.last_told().map(TrustedHeader::hash);
        let is_next = last == Some(head.parent) && last == self.shared.chain.head_hash();
        // Reads wait for a head that is being linked, but not while the source is in trouble.
        if !is_next && self.shared.source_limit().is_some() {
            note_trouble(&self.shared, None);
        }
        let awaited = if is_next { None } else { Some(head.hash()) };
        let awaited_before = std::mem::replace(&mut *self.shared.awaited_head.lock(), awaited);
        if last == Some(head.hash()) {
            return Ok(());
        }

        // A head that turns out to be another chain's changes nothing, without a wait for the rest of its branch.
        let source = self.source.clone();
        let shared = self.shared.clone();
        let saved_head = self.saved_head.clone();
        let saved_before = self.head_to_save().cloned();
        let note_check = |checked| {
            if let Err(SourceError::OtherChain { .. }) = checked {
                *shared.awaited_head.lock() = awaited_before;
                saved_head.set(saved_before.as_ref());
            }
            checked
        };
        let check_chain = || note_check(source.check_chain());
        *self.shared.linking_since.lock() = Some(Instant::now());
        let newer = Some(head.clone()).filter(|it| !is_next && self.seen.sort(it) != Sort::Same);
        // Linking can take long, and a stop meanwhile must not make the node forget this head.
        if newer.is_some() {
            saved_head.set(newer.as_ref());
        }
        let (mut checked, branch) = thread::scope(|scope| {
            let checked = scope.spawn(check_chain);
            let branch = self.branch(head);
            (checked.join().expect("a call does not panic"), branch)
        });
        // The check may have met the limit too, which must not cost the whole branch.
        if self.throttle.is_slowing() && matches!(checked, Err(SourceError::Unreachable(_))) {
            checked = check_chain();
        }
        if checked.is_ok() {
            checked = note_check(self.ensure_is_of_our_chain(&branch));
        }
        *self.shared.linking_since.lock() = None;
        match checked {
            Ok(()) => self.unchecked = None,
            Err(SourceError::OtherChain { .. }) => {}
            Err(_) => self.unchecked = newer,
        }
        checked?;
        self.ensure_is_undisputed(&branch)?;
        self.tell(branch);
        Ok(())
    }

    /// Another backend may have given the chain's id. So if no parent hash links `branch` to our blocks, one request
    /// must show both that id and its head.
    fn ensure_is_of_our_chain(&self, branch: &[TrustedHeader]) -> Result<(), SourceError> {
        let is_ours = |hash| self.seen.get(hash).is_some();
        let is_linked = branch.iter().any(|it| is_ours(it.parent) || is_ours(it.hash()));
        let Some(head) = branch.last().filter(|_| !is_linked) else { return Ok(()) };
        for _ in 0..ATTEMPTS {
            // A pause must not cost the whole branch.
            thread::sleep(self.source.pause_left());
            let params = json!([head.hash(), false]);
            match self.source.call_on_our_chain::<Option<Block>>("eth_getBlockByHash", params) {
                Ok(Some(_)) | Err(SourceError::NoMethod(..)) => return Ok(()),
                Err(failure) if self.source.pause_left().is_zero() => return Err(failure),
                Err(failure) => note_trouble(&self.shared, Some(&failure)),
                Ok(None) => {}
            }
        }
        Err(SourceError::Lacks(head.number))
    }

    fn ensure_is_undisputed(&mut self, branch: &[TrustedHeader]) -> Result<(), SourceError> {
        let open = self.dispute.take();
        if let Some((ours, rival)) = self.seen.head().zip(branch.last())
            && self.seen.sort(rival) == Sort::New
            && branch.iter().any(|header| header.contradicts(ours) || header.number < ours.number)
            && branch.iter().all(|header| header.parent != ours.hash())
        {
            let patience = self.interval * LATE_POLLS;
            let mut dispute = open.unwrap_or_else(|| Dispute::over(rival));
            if let Err(failure) = dispute.settle(&self.source, ours, rival, patience) {
                self.dispute = Some(dispute);
                self.unchecked = Some(rival.clone());
                return Err(failure);
            }
        }
        Ok(())
    }

    fn last_told(&self) -> Option<&TrustedHeader> {
        self.told_from.and(self.seen.head())
    }

    fn is_told(&self, hash: B256) -> bool {
        self.seen.get(hash).zip(self.told_from).is_some_and(|(it, first)| it.number >= first)
    }

    /// `head` and its ancestors back to a header that the engine has, oldest first. It ends sooner
    /// at the edge of the window, and at a block that the source keeps failing to give. A reorganisation
    /// may reach below all that the engine has heard of since a restart, and then it goes on to a held root.
    fn branch(&mut self, head: TrustedHeader) -> Vec<TrustedHeader> {
        let edge = head.number.saturating_sub(self.window as u64 - 1);
        let lowest = match self.told_from {
            Some(first) => first.max(edge),
            None => self.shared.chain.resumes_from(edge).unwrap_or(head.number),
        };
        let held = self.held_from(edge);
        let first_new = self.last_told().map_or(0, |newest| newest.number.saturating_add(1));
        let mut branch = vec![head];
        let mut fetched = Vec::<TrustedHeader>::new();
        while let Some(child) = branch.last()
            && (child.number > lowest || may_descend_from_any(child, &held))
            && !self.is_told(child.parent)
        {
            if parent_among(&fetched, child).is_none() {
                let start = Instant::now();
                fetched = self.fetch_before(child, lowest.max(first_new));
                let root_interval = self.interval * POLLS_PER_INTERVAL;
                self.throttle.note_round(start.elapsed().div_duration_f64(root_interval));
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
        held.retain(|header| header.number >= least && header.is_from_root_source());
        held
    }

    /// The parent of `child`, and some blocks before it from number `first` on, as far as the source
    /// gives them. Those are asked for by number, and so may be of another branch.
    fn fetch_before(&self, child: &TrustedHeader, first: u64) -> Vec<TrustedHeader> {
        if self.throttle.is_slowing() {
            thread::sleep(self.interval);
        }
        let numbers = (first..child.number - 1).rev().take(self.throttle.width - 1);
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
    fn retry_parent(&mut self, child: &TrustedHeader) -> Option<TrustedHeader> {
        let mut deadline = Instant::now() + self.interval * POLLS_PER_INTERVAL;
        let mut pauses = 0;
        while Instant::now() < deadline && !self.shared.is_stopping() {
            thread::sleep(self.interval);
            let fetched = header(&self.source, "eth_getBlockByHash", json!(child.parent));
            if let Some(parent) = parent_among(fetched.as_ref().ok().cloned().as_slice(), child) {
                note_trouble(&self.shared, None);
                return Some(parent.clone());
            }
            // Time in which the source may not be asked does not count.
            let pause = self.source.pause_left();
            if !pause.is_zero() && pauses < ATTEMPTS {
                pauses += 1;
                self.throttle = Throttle::AFTER_A_PAUSE;
                note_trouble(&self.shared, fetched.as_ref().err());
                thread::sleep(pause);
                deadline = Instant::now() + self.interval * POLLS_PER_INTERVAL;
            }
        }
        None
    }

    fn tell(&mut self, mut branch: Vec<TrustedHeader>) {
        let from_disk = if self.told_from.is_none() { self.held_from(0).pop() } else { None };
        if let Some((ours, head)) = self.seen.head().zip(branch.last())
            && head.number < ours.number
        {
            self.void_above = Some(head.number);
        }
        let before = self.seen.head().map(TrustedHeader::hash);
        let replaces_saved = self.told_from.is_none() && self.new_branch.is_some();
        for header in &branch {
            let is_linked = self.seen.follow(header.clone());
            let first = self.told_from.filter(|_| is_linked).unwrap_or(header.number);
            self.told_from = Some(first.min(header.number));
        }
        if replaces_saved || before.is_some_and(|hash| self.seen.is_abandoned(hash)) {
            self.new_branch = branch.last().cloned();
            self.saved_head.set(self.head_to_save());
            self.saved_head.flush();
            self.unreached_from = Some(self.head_number());
        } else if let Some(first) = self.unreached_from {
            if self.held_from(first).pop().is_some_and(|it| self.seen.get(it.hash()).is_some()) {
                self.unreached_from = None;
            } else {
                self.new_branch = branch.last().cloned();
            }
        }
        // The engine goes below its store's block only if it has seen the source leave that.
        if let Some(left) = from_disk
            && self.seen.head().is_some_and(|head| head.number < left.number)
        {
            branch.insert(0, left);
        }
        self.save_notes();
        self.shared.tell(Event::Branch(branch));
    }

    fn head_to_save(&self) -> Option<&TrustedHeader> {
        self.unchecked.as_ref().or(self.new_branch.as_ref())
    }

    /// Saves what a reorganisation has changed. A store that cannot take that takes no block either, and is tried
    /// again after each poll.
    fn save_notes(&mut self) {
        self.saved_head.set(self.head_to_save());
        let Some(reader) = self.shared.store.reader() else { return };
        let abandoned = self.seen.to_save(self.new_branch.as_ref());
        let saved = reader.change_source_notes(|notes| {
            notes.abandoned.clone_from(&abandoned);
            for tag in [&mut notes.safe, &mut notes.finalized] {
                tag.take_if(|tag| self.void_above.is_some_and(|last| tag.number > last));
            }
        });
        if saved.is_ok() {
            self.void_above = None;
        }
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
    header_in(source.call_unchecked(method, json!([block, false]))?, source, method)
}

fn header_in(
    json: Value,
    source: &SourceClient,
    method: &'static str,
) -> Result<TrustedHeader, SourceError> {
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
