//! What a running node answers to its operator and to the HTTP interface.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use alloy_primitives::{B64, B256, Bytes};
use larkspur_chain::{Network, Signature, SignedHeader, TrustedHeader};
use larkspur_gateway::{BlockRef, Tag, Upstream};
use larkspur_net::{Contact, NetworkHandle};
use larkspur_store::{Reader, View};
use larkspur_sync::{Event, Now, Rejection, TICK};
use tokio::sync::watch;
use tracing::warn;

use super::{Node, readiness};
use crate::backend::unbroken_from;
use crate::proposals::Proposals;
use crate::{
    Backend, Equivocation, HeadLog, OperatorsWord, Peer, Reason, Status, SubmitError, TagError,
    VERSION, Voting, WordRefused,
};

/// How long a validator's call waits for its block to be applied.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

impl Backend for Node {
    fn status(&self) -> Status {
        let (mut held, synced) = self.held_and_verdict();
        let has_reported_store = self.shared.has_reported_store.load(SeqCst);
        let mut report = self.shared.report.lock().clone();
        // The engine's report may be from before the newest root.
        if let Some(bytes) = held.last().and_then(|newest| self.reader()?.stored_bytes_at(newest)) {
            // What a heal has added to that root shows that it is gaining.
            let is_healing = report.progress.phase != crate::Phase::Follow;
            let with_heal = report.progress.stored_bytes.filter(|_| is_healing);
            report.progress.stored_bytes = with_heal.max(Some(bytes));
        } else if !has_reported_store && self.shared.store.failure().is_none() {
            report.progress.stored_bytes = self.first_stored_bytes;
        }
        let chain = &self.shared.chain;
        let now_ms = Now::unix_ms();
        // The earlier roots are not on the disk without the newest.
        if held.last().is_some_and(|newest| chain.is_abandoned(newest)) {
            held.clear();
        }
        let ancestors =
            held.last().map(|newest| chain.ancestors(newest, held.clone())).unwrap_or_default();
        let head = chain.head_number(synced.as_ref().ok(), now_ms);
        let own_delay = self.shared.own_delay.lock().total;
        let equivocations = chain.equivocations();
        let liars = self.shared.offenders.lock().liars();
        let peers = self.net.peers().into_iter().filter_map(|(id, info)| {
            let seen = report.peers.iter().find(|peer| peer.id == id)?;
            Some(Peer {
                id: info.node,
                addr: info.addr,
                enode: Contact::new(info.key, info.addr).to_string(),
                inbound: info.inbound,
                protocols: info.protocols,
                client: info.client,
                reputation: seen.reputation,
                bytes: self.net.received(id),
                rate: seen.rate.unwrap_or(0.0),
                round_trip_ms: seen.round_trip.map(|time| time.as_secs_f64() * 1e3),
                lies: liars.iter().find(|liar| liar.id == info.node).map_or(0, |liar| liar.lies),
            })
        });
        let age_seconds = |timestamp_ms: u64| (now_ms as f64 - timestamp_ms as f64) / 1e3;
        let validators = chain.validators();
        let trust_period = self.trust.network().trust_period.map(|it| it.as_secs_f64());
        Status {
            reason: match synced {
                Err(reason) => reason,
                Ok(_) if held.is_empty() => Reason::CatchingUp,
                Ok(_) => Reason::Following,
            },
            number: held.last().map(|header| header.number),
            root: held.last().map(|header| header.root),
            root_age_seconds: held.last().map(|header| age_seconds(header.timestamp_ms)),
            root_max_age_seconds: self.shared.freshness.0.as_secs_f64(),
            oldest: ancestors.first().or(held.last()).map(|header| header.number),
            oldest_served: held.first().map(|header| header.number),
            roots_given_up: self.reader().map_or(0, |reader| reader.roots_given_up() as u64),
            roots_skipped_after_absence: self
                .reader()
                .map_or(0, |it| it.roots_skipped_after_absence() as u64),
            roots_without_room: self.reader().map_or(0, |it| it.roots_without_room() as u64),
            unbroken_from: held.last().map(|head| unbroken_from(head, &ancestors)),
            head,
            voting: report.voting,
            root_source: self.root_sources().and_then(|it| Some(it.place_in_use()? as u64 + 1)),
            network: self.network.id,
            epoch: validators.newest_epoch(),
            trust_left_seconds: trust_period
                .map(|period| period - age_seconds(validators.epoch().timestamp_ms)),
            trust_period_seconds: trust_period,
            equivocations: equivocations.count(),
            last_equivocation: equivocations.latest().map(Equivocation::from),
            version: VERSION.to_owned(),
            listen: Some(self.net.local_addr()),
            enode: self.net.enode(),
            enr: self.net.enr(),
            reachable: self.net.is_reachable(),
            peers: peers.collect(),
            liars,
            held_up_by: self.shared.offenders.lock().stallers(Instant::now()),
            is_state_arriving: report.is_state_arriving,
            is_block_arriving: report.is_block_arriving,
            is_outrun: report.is_outrun,
            undurable_bytes: report.undurable_bytes,
            checkpoints: report.checkpoints,
            disk_wait_seconds: (report.held_back + own_delay).as_secs_f64(),
            served_bytes: self.server.served_bytes(),
            to_joiners_bytes: self.server.to_joiners_bytes(),
            lies: report.lies,
            progress: report.progress,
        }
    }

    fn engine_silence(&self) -> Duration {
        if self.shared.is_stopping() {
            return Duration::ZERO;
        }
        self.shared.reported_at.lock().elapsed()
    }

    fn reader(&self) -> Option<Reader> {
        self.shared.store.reader()
    }

    fn readable(&self) -> Result<(TrustedHeader, View), Reason> {
        self.shared.readable().ok_or_else(|| {
            if self.shared.store.synced(Now::unix_ms()).is_none() {
                return self.why_not_synced();
            }
            self.shared
                .source_state
                .lock()
                .reason(self.shared.uptime())
                .unwrap_or(Reason::CatchingUp)
        })
    }

    fn note_heads_in(&self, log: Arc<HeadLog>) {
        self.shared.head_log.get_or_init(|| log);
    }

    fn head_moves(&self) -> Option<watch::Receiver<()>> {
        Some(self.shared.head_moves.subscribe())
    }

    fn ancestors(&self, head: &TrustedHeader) -> Vec<TrustedHeader> {
        let held = self.reader().map(|reader| reader.held()).unwrap_or_default();
        self.shared.chain.ancestors(head, held)
    }

    fn headers_down_from(&self, block: larkspur_chain::BlockRef) -> Vec<TrustedHeader> {
        self.shared.chain.headers_down_from(block)
    }

    fn window_start(&self) -> u64 {
        self.shared.chain.window_start()
    }

    fn possible_ancestor(&self, hash: B256, head: &TrustedHeader) -> Option<TrustedHeader> {
        let header = self.reader()?.held().into_iter().find(|header| header.hash() == hash)?;
        let is_possible = header.number < head.number
            && self.hash_at(header.number, head).is_none_or(|own| own == hash)
            && !self.shared.chain.is_abandoned(&header);
        is_possible.then_some(header)
    }

    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        self.shared.chain.hash_at(number, head)
    }

    fn number_of(&self, hash: B256) -> Option<u64> {
        self.shared.chain.number_of(hash)
    }

    fn heard_head(&self) -> Option<TrustedHeader> {
        self.shared.chain.header(self.shared.chain.head_hash()?)
    }

    fn header(&self, hash: B256) -> Option<TrustedHeader> {
        let held = || self.reader()?.held().into_iter().find(|header| header.hash() == hash);
        self.shared.chain.header(hash).or_else(held)
    }

    fn forks(&self) -> crate::Forks {
        self.shared.forks.clone()
    }

    fn tagged_block(
        &self,
        tag: Tag,
        upstream: &dyn Upstream,
    ) -> Result<Option<BlockRef>, TagError> {
        super::root_source::tagged_block(&self.shared, tag, upstream)
    }

    fn is_linking_head(&self) -> bool {
        self.shared.source_limit().is_none()
            && self.shared.source_state.lock().trouble.is_none()
            && self.shared.store.synced(Now::unix_ms()).is_some()
    }

    fn submit(&self, header: SignedHeader, block: Bytes) -> Result<(), SubmitError> {
        self.submit_with_chunk_signatures(header, block, Vec::new())
    }

    fn submit_with_chunk_signatures(
        &self,
        header: SignedHeader,
        block: Bytes,
        signatures: Vec<Signature>,
    ) -> Result<(), SubmitError> {
        let chain = &self.shared.chain;
        let named = header.header;
        if chain.validators().equivocation().is_some() {
            return Err(SubmitError::Undecided(Rejection::Halted.to_string()));
        }
        let passed = || chain.passed(&named);
        let is_out_of_reach =
            || chain.validators().signers(&named, Now::unix_ms()).is_err_and(|why| !why.is_lie());
        if is_out_of_reach() {
            // The store may have the handover that this header needs, or the very block.
            self.wait_for_store()?;
            if let Some(number) = passed().filter(|_| is_out_of_reach()) {
                return Err(SubmitError::Unchecked(Rejection::Passed(number).to_string()));
            }
        }
        let submission = self.trust.submission(chain, header, block, signatures, Now::unix_ms());
        let (submission, answer) = submission.map_err(SubmitError::Refused)?;
        // After a crash there may be no peer to fetch a handover from again. The store keeps one only
        // while it is the newest block, so it is saved before the next is applied.
        self.wait_for_handovers()?;
        self.shared.tell(Event::Submitted(submission));
        match self.wait_for(&answer)? {
            Ok(()) => self.wait_for_handovers(),
            // This very block may be among those that wait.
            Err(open @ (Rejection::Busy | Rejection::Halted)) => {
                Err(SubmitError::Undecided(open.to_string()))
            }
            Err(open @ (Rejection::Behind(_) | Rejection::NotHeard(_))) => {
                warn!("block {} is not confirmed: {open}", named.number);
                Err(SubmitError::Undecided(open.to_string()))
            }
            // It may have been confirmed before damage set the store back.
            Err(open @ (Rejection::NoState | Rejection::MissingParent(_) | Rejection::NoRoom))
                if passed().is_some() =>
            {
                Err(SubmitError::Undecided(open.to_string()))
            }
            Err(open @ (Rejection::Unchecked(_) | Rejection::Passed(_))) => {
                Err(SubmitError::Unchecked(open.to_string()))
            }
            Err(rejection) => {
                if matches!(rejection, Rejection::Equivocation(_) | Rejection::OutOfOffice) {
                    // The thread that saves the validators reports a failure, and tries again.
                    self.wait_for_validators().ok();
                }
                Err(SubmitError::Refused(rejection.to_string()))
            }
        }
    }

    fn submit_headers(&self, headers: Vec<SignedHeader>) {
        // The store may have the handovers that they need.
        self.wait_for_store().ok();
        let validators = self.shared.chain.validators();
        let trusted = headers.into_iter().flat_map(|it| validators.verify(it, Now::unix_ms()));
        self.shared.tell(Event::Links(trusted.map(|header| *header).collect()));
    }

    fn proposals(&self) -> Option<Arc<Proposals>> {
        (!self.network.validators.is_empty()).then(|| self.proposer().clone())
    }

    fn net_for_operator(&self, token: B256) -> Option<&NetworkHandle> {
        self.tickets.is_admin_token(token).then_some(&self.net)
    }

    fn admin_token(&self) -> Option<B256> {
        Some(self.tickets.token)
    }

    fn go_on_ticket(&self) -> Option<B64> {
        Some(self.tickets.current())
    }

    fn go_on(&self, word: &OperatorsWord) -> Result<Voting, WordRefused> {
        self.tickets.redeem(word)?;
        self.wait_for_store().map_err(|_| WordRefused::NoState)?;
        let (sender, answer) = sync_channel(1);
        self.shared.tell(Event::GoOn(word.from, sender));
        let voting = self.wait_for(&answer).map_err(|_| WordRefused::NoState)?;
        let voting =
            voting.map_err(|at| at.map_or(WordRefused::NoState, WordRefused::OtherBlock))?;
        warn!("the operator vouches that the chain has not gone past block {}", word.from);
        Ok(voting)
    }

    fn network_file(&self, head: &TrustedHeader) -> Option<Network> {
        let network = self.shared.chain.validators().network_to_join_at(head, Now::unix_ms());
        (!network.validators.is_empty()).then_some(network)
    }

    fn handovers_before(&self, epoch: u64) -> Vec<Bytes> {
        self.shared.chain.validators().handovers_before(epoch)
    }

    fn set_peer_quota(&self, quota_bytes: Option<u64>) {
        self.net.set_peer_quota(quota_bytes);
    }

    fn set_has_spare_cpu(&self, has_spare_cpu: bool) {
        self.net.set_has_spare_cpu(has_spare_cpu);
    }

    fn read_failed(&self, error: &larkspur_store::Error) {
        self.shared.store.read_failed(error);
    }
}

impl Node {
    pub(crate) fn proposer(&self) -> &Arc<Proposals> {
        &self.shared.proposals
    }

    /// See [`HostedNode::wait_for_block`](crate::HostedNode::wait_for_block).
    pub(crate) fn wait_for_block(
        &self,
        number: u64,
        timeout: Duration,
    ) -> Result<TrustedHeader, Reason> {
        let started = Instant::now();
        loop {
            let seen = self.shared.head_moves.count();
            let reason = match self.readable() {
                Ok((head, _)) if head.number >= number => return Ok(head),
                Ok(_) => Reason::Following,
                Err(reason) => reason,
            };
            let Some(left) = timeout.checked_sub(started.elapsed()) else { return Err(reason) };
            // A root can also become fresh between the engine's steps.
            self.shared.head_moves.wait_for_more(seen, left.min(TICK));
        }
    }

    fn why_not_synced(&self) -> Reason {
        match readiness::not_synced(&self.shared, &self.net) {
            // Once a node has said `equivocation`, no crash may take that back.
            Reason::Equivocation(_) if !self.trust.wait_for_proofs(&self.shared.chain) => {
                Reason::DiskStalled
            }
            reason => reason,
        }
    }

    /// The held headers, and whether the node is synced at the newest of those. A block may be applied between
    /// the two questions, and the verdict on one root must not be given as that on another.
    fn held_and_verdict(&self) -> (Vec<TrustedHeader>, Result<TrustedHeader, Reason>) {
        let held = || self.reader().map(|reader| reader.held()).unwrap_or_default();
        let newest = |held: &[TrustedHeader]| held.last().map(TrustedHeader::hash);
        loop {
            let before = newest(&held());
            let verdict = self.readable().map(|(header, _)| header);
            let after = held();
            if newest(&after) == before {
                return (after, verdict);
            }
        }
    }

    /// The engine's answer to a submitted block. Until that comes, the block may still be applied.
    fn wait_for<T>(&self, answer: &Receiver<T>) -> Result<T, SubmitError> {
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
        let why = loop {
            match answer.recv_timeout(TICK) {
                Ok(outcome) => return Ok(outcome),
                Err(_) if self.shared.is_stopping() => break "this node is stopping or restarting",
                Err(RecvTimeoutError::Timeout) if Instant::now() < deadline => {}
                Err(_) => break "this node's disk has not taken it yet",
            }
        };
        Err(SubmitError::Undecided(why.into()))
    }

    fn wait_for_store(&self) -> Result<(), SubmitError> {
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
        while !self.shared.has_reported_store.load(SeqCst) {
            if self.shared.is_stopping() || Instant::now() >= deadline {
                return Err(SubmitError::Undecided("this node is opening its store".into()));
            }
            std::thread::sleep(TICK);
        }
        Ok(())
    }

    fn wait_for_handovers(&self) -> Result<(), SubmitError> {
        if self.trust.has_handovers(&self.shared.chain) {
            self.wait_for_validators()
        } else {
            Ok(())
        }
    }

    /// Waits until their history is saved. A failure is no refusal: this call or an earlier one may have applied the block.
    fn wait_for_validators(&self) -> Result<(), SubmitError> {
        let saved = self.trust.wait_for_save(&self.shared.chain, Instant::now() + SUBMIT_TIMEOUT);
        saved.map_err(|why| {
            SubmitError::Undecided(format!("this node cannot save its validators: {why}"))
        })
    }
}
