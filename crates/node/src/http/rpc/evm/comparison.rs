//! Checking a block's rules against the root source's EVM, before any call runs there.
//!
//! Both sides run the [probe](larkspur_evm::probe) at the block. The source can stop calls in this way, but changes no result.
//! Each comparison has a thread of its own and belongs to no caller. A call waits for it on no thread of the EVM, and is then
//! run again. If the comparison fails, so does the call.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_evm::{Call, Header, Request, Rules, probe};
use larkspur_gateway::{NoRules, SourceError};
use larkspur_wire::Host;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use tracing::warn;

use super::pool::{catch_panic, mark_as_evm_thread};
use super::state::HeldState;
use super::{Evm, TIMEOUT};
use crate::http::listener::{Caller, Turn, Turns};
use crate::http::rpc::error::Error;
use crate::http::rpc::params::BlockId;
use crate::root_sources::is_refusal;

/// More than any usual window has.
const KEPT_BLOCKS: usize = 4_096;

/// How many blocks before the latest are compared at once.
const OLDER_AT_ONCE: usize = 16;

/// A source that fails sooner than this after a new block may leave that block uncompared.
const HEAD_POLL: Duration = Duration::from_millis(50);

/// The most heads that go uncompared after one pause.
const LONGEST_REST: u64 = 1_024;

/// The heads at which only a client's call causes a probe, because a pause has failed one. A source may limit `eth_call`
/// alone, and each pause stops the following too.
#[derive(Default)]
struct Rest {
    heads: u64,
    /// The number of the first head after it.
    end: u64,
}

impl Rest {
    /// Begins one, unless it has begun. It is four times as long as the last, if no probe has run since.
    fn on_pause(&mut self, number: u64) {
        if number >= self.end {
            self.heads = (self.heads * 4).clamp(4, LONGEST_REST);
            self.end = number.saturating_add(self.heads + 1);
        }
    }
}

/// It ends with the reason why there is no verdict, if there is none.
type Comparison = watch::Receiver<Option<Result<(), String>>>;

#[derive(Clone, Copy)]
enum Verdict {
    Agrees(bool),
    /// The source runs no probes, or lacks the state of so old a block. So calls run unless a difference has been seen.
    NotOffered,
}

pub(super) struct Comparisons {
    /// The verdict at each recent block, and the rules that it is about.
    verdicts: Cache<B256, (Rules, Verdict)>,
    running: Mutex<HashMap<B256, Comparison>>,
    /// The last block whose comparison was begun while it was the head, or the latest.
    last_head: Mutex<B256>,
    /// The time and the number of the newest block at which both sides have run the probe. Forks go by time, and a
    /// reorganisation may lower the number.
    newest: Mutex<(u64, u64)>,
    rest: Mutex<Rest>,
    turns: Turns,
}

impl Comparisons {
    pub(super) fn new() -> Self {
        Self {
            verdicts: Cache::new(KEPT_BLOCKS),
            running: Mutex::default(),
            last_head: Mutex::default(),
            newest: Mutex::default(),
            rest: Mutex::default(),
            turns: Turns::with_count(OLDER_AT_ONCE),
        }
    }

    fn verdict(&self, block: B256, rules: Rules) -> Option<Verdict> {
        self.verdicts.get(&block).filter(|(about, _)| *about == rules).map(|(_, verdict)| verdict)
    }
}

impl Evm {
    /// Fails if the chain has other rules at `header` than these, or if the call must first [wait](Self::wait_for_comparison).
    pub(super) fn ensure_source_agrees(
        &self,
        block: B256,
        header: &Header,
        rules: Rules,
    ) -> Result<(), Error> {
        let agrees = match self.comparisons.verdict(block, rules) {
            Some(Verdict::Agrees(agrees)) => agrees,
            _ if self.forks.list.lock().agrees_at(header, rules) => true,
            None if self.hot.source.gateway().has_source() => return Err(Error::Unprobed(block)),
            _ => !self.forks.list.lock().may_have_other_evm_at(header.timestamp),
        };
        if agrees { Ok(()) } else { Err(Error::NoRules(NoRules::OtherEvm(header.number))) }
    }

    /// Returns when a call at `block` is worth running again.
    pub(in crate::http::rpc) async fn wait_for_comparison(
        self: &Arc<Self>,
        block: B256,
        caller: &Caller,
    ) -> Result<(), Error> {
        caller.end_turn();
        let running = self.comparisons.running.lock().get(&block).cloned();
        let mut comparison = match running {
            Some(comparison) => comparison,
            None if self.latest() == Some(block) => self.begin_comparison(block, None),
            None => {
                let turn = self.comparisons.turns.take(caller.client).await;
                self.begin_comparison(block, Some(turn))
            }
        };
        let outcome = comparison.wait_for(Option::is_some).await.map_err(|_| Error::Interrupted)?;
        match outcome.clone() {
            // After a reorganisation the call has another block, or a better error.
            Some(Err(why)) if self.hot.open(BlockId::Hash(block)).is_ok() => {
                Err(Error::Uncompared(why))
            }
            _ => Ok(()),
        }
    }

    /// Compares each head as the source names it, until this is dropped. So calls go on while the source is down, even if it
    /// fails during the heal to that head, and a backup has the verdict.
    pub(in crate::http::rpc) fn keep_comparing(self: &Arc<Self>) {
        if !self.hot.source.gateway().has_source() || self.hot.source.evm_fork().is_some() {
            return;
        }
        let weak = Arc::downgrade(self);
        let compare_heads = move || {
            while let Some(this) = Weak::upgrade(&weak) {
                let head = this.forks.head.lock().as_ref().map(|head| (head.hash(), head.number));
                if let Some((block, number)) =
                    this.latest().map(|latest| head.unwrap_or((latest, 0)))
                    && number >= this.comparisons.rest.lock().end
                    && block != *this.comparisons.last_head.lock()
                {
                    this.begin_comparison(block, None);
                }
                drop(this);
                thread::sleep(HEAD_POLL);
            }
        };
        if let Err(error) = thread::Builder::new().name("new-blocks".into()).spawn(compare_heads) {
            warn!("only calls will have the EVM compared with the root source's: {error}");
        }
    }

    fn latest(&self) -> Option<B256> {
        let (head, _) = self.hot.source.open(BlockId::Latest).ok()?;
        head.is_from_root_source().then(|| head.hash())
    }

    /// Joins the comparison at `block`, or begins one. Any block but the head or the latest needs a `turn`.
    fn begin_comparison(self: &Arc<Self>, block: B256, turn: Option<Turn>) -> Comparison {
        let is_new_head = turn.is_none()
            && std::mem::replace(&mut *self.comparisons.last_head.lock(), block) != block;
        let mut running = self.comparisons.running.lock();
        if let Some(comparison) = running.get(&block) {
            return comparison.clone();
        }
        let (sender, comparison) = watch::channel(None);
        let this = self.clone();
        let compare = move || {
            mark_as_evm_thread();
            let outcome = catch_panic(|| this.compare(block, is_new_head));
            if let Err(Error::Store(error)) = &outcome {
                this.hot.source.read_failed(error);
            }
            this.comparisons.running.lock().remove(&block);
            drop(turn);
            sender.send_replace(Some(outcome.map_err(|error| match error {
                Error::RootSource(failure) => format!("the source {failure}"),
                error => error.to_string(),
            })));
            this.forks.save_unless_queued();
        };
        if thread::Builder::new().name("comparison".into()).spawn(compare).is_ok() {
            running.insert(block, comparison.clone());
        }
        comparison
    }

    /// Leaves a verdict for `block`, or fails. The first attempt at a new head is a part of following. All others together
    /// have the share of one client in the source's rate.
    fn compare(&self, block: B256, is_new_head: bool) -> Result<(), Error> {
        let (source, comparisons) = (&*self.hot.source, &self.comparisons);
        let head = self.forks.head.lock().clone().filter(|head| head.hash() == block);
        let trusted = match head {
            Some(head) => head,
            None => TrustedHeader::clone(&self.hot.open(BlockId::Hash(block))?.header),
        };
        let (header, rules) = &*self.block(&trusted, None)?;
        if comparisons.verdict(block, *rules).is_some() {
            return Ok(());
        }
        let client = Host::of(Ipv4Addr::UNSPECIFIED.into());
        let age = (header.timestamp, header.number);
        let is_old = || age < *comparisons.newest.lock();
        let payer = (!is_new_head).then_some(client);
        let theirs = source.gateway().probe(block, *rules, payer, !is_new_head && is_old());
        let is_past = source.is_pinned() || is_old();
        let verdict = match theirs {
            Ok(Some(theirs)) => {
                *comparisons.rest.lock() = Rest::default();
                let deadline = Instant::now() + TIMEOUT;
                // The probe reads only accounts that nobody uses, so another block's state will do.
                let state = self.hot.open(BlockId::Hash(block));
                let state = state.or_else(|_| self.hot.open(BlockId::Latest))?;
                let state = HeldState::new(source, state, deadline, client, false);
                let request = Request { transaction: probe(*rules), ..Request::default() };
                let call = Call::new(request, state, header, source.network(), *rules, deadline)?;
                let agrees = theirs == call.output()?;
                self.forks.note_comparison(header, *rules, agrees);
                let mut newest = comparisons.newest.lock();
                *newest = age.max(*newest);
                Verdict::Agrees(agrees)
            }
            Ok(None) => Verdict::NotOffered,
            Err(failure) if is_past && is_refusal(&failure) => Verdict::NotOffered,
            Err(failure) => {
                if matches!(failure, SourceError::Paused) {
                    comparisons.rest.lock().on_pause(header.number);
                }
                return Err(failure.into());
            }
        };
        comparisons.verdicts.insert(block, (*rules, verdict));
        Ok(())
    }
}
