//! The engine: it routes each event to the part that owns it, and gathers the parts' actions.

mod chunks;
mod fellows;

use std::fmt::Display;
use std::time::Duration;

use larkspur_chain::{SignedHeader, TrustedHeader, ValidatorHistory};
use larkspur_trie::Forgery;
use larkspur_wire::{Class, Gossip, PeerId, Raw, Reputation};

use crate::chain::{
    Announcer, Chain, ChainReader, ChunkFetcher, Freshness, Handovers, Offer, proof_message,
};
use crate::clock::{Clock, Now, TICK};
use crate::config::{Config, QUIET_ROOTS};
use crate::crowd::Hints;
use crate::event::{Action, Event, Job, Offence};
use crate::jobs::{Verdict, Verified};
use crate::peers::{Connection, Nearest, Peers};
use crate::phase::{Carried, Context, Submissions, Syncer};
use crate::report::{Contents, Recorder, Report};
use crate::requests::{Reply, Scheduler};
use crate::snap::Pardons;
use crate::task::{Assignment, Task};
use crate::writer_load::WriterLoad;

/// The longest between two steps. What is due by the clock alone, such as a lazy announcement or
/// looking for more peers, can be late by this much.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);

/// While only the writer has work, steps take time from it. So few are enough to save waiting blocks in time.
const STEPS_IN_CHECKPOINT_INTERVAL: u32 = 8;

/// Takes a store from wherever it is to the network's newest root, and keeps it there.
#[derive(Debug)]
pub struct Engine {
    config: Config,
    clock: Clock,
    chain: Chain,
    announcer: Announcer,
    chunks: ChunkFetcher,
    peers: Peers,
    nearest: Nearest,
    hints: Hints,
    pardons: Pardons,
    requests: Scheduler,
    /// Present while the store is open.
    syncer: Option<Syncer>,
    /// What waits while it is not, such as blocks that were submitted meanwhile.
    carried: Carried,
    /// How many times the store has been opened.
    openings: u64,
    recorder: Recorder,
    writer_load: WriterLoad,
    /// What the caller was last told of our need for peers.
    needs_peers: Option<bool>,
    /// Whether [`Action::Stale`] has been sent.
    was_stale: bool,
    /// What the current step will return.
    actions: Vec<Action>,
}

impl Engine {
    /// An engine without peers or a store, which knows only the validators in the network file.
    pub fn new(config: Config) -> Self {
        Self::with_validators(ValidatorHistory::new(config.network.clone()), config)
    }

    /// The same, with the `validators` that an earlier run knew of.
    pub fn with_validators(validators: ValidatorHistory, config: Config) -> Self {
        let chain = Chain::new(&config, validators);
        Self {
            clock: Clock::default(),
            announcer: Announcer::new(&config),
            chunks: ChunkFetcher::new(&config),
            peers: Peers::new(config.request_limit_bytes()),
            nearest: Nearest::new(config.network.root_interval),
            hints: Hints::default(),
            pardons: Pardons::default(),
            requests: Scheduler::new(&config, chain.reader().clone()),
            chain,
            syncer: None,
            carried: Carried::default(),
            openings: 0,
            recorder: Recorder::default(),
            writer_load: WriterLoad::default(),
            needs_peers: None,
            was_stale: false,
            actions: Vec::new(),
            config,
        }
    }

    /// What it knows of the chain, for other threads.
    pub fn chain(&self) -> &ChainReader {
        self.chain.reader()
    }

    /// The newest trusted header that it has heard of.
    pub fn head(&self) -> Option<&TrustedHeader> {
        self.chain.heard_head()
    }

    /// Takes in all that has happened since the last step, and returns what to do next.
    ///
    /// Call it whenever there are events, and otherwise after [`Self::next_step_in`].
    pub fn step(&mut self, now: Now, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        let passed = self.clock.advance(now);
        self.recorder.on_time_passed(passed, self.syncer.as_ref().map(Syncer::snap));
        let was_applying = self.syncer.as_ref().is_some_and(Syncer::is_applying_blocks);
        self.writer_load.on_time_passed(passed, was_applying);
        self.chain.set_time(&self.clock);
        for event in events {
            self.handle(event);
        }
        self.finish_submissions();
        self.review_claims();
        self.chain.restore_own_headers();
        self.chain.restore_saved_blocks();
        self.chain.review_early_blocks();
        self.review_fellows();
        self.advance_store();
        self.finish_submissions();
        self.review_readiness();
        self.prefer_nearest();
        self.fetch_chunks();
        self.announce();
        if self.has_work() {
            self.run_pipeline();
        }
        self.review_peers();
        self.clock.set_idle_time(self.idle_time());
        std::mem::take(&mut self.actions)
    }

    /// For how long nothing is due by the clock.
    fn idle_time(&self) -> Duration {
        let longest = MAX_IDLE_TIME.min(self.config.network.root_interval / 2);
        if !self.has_work() {
            longest
        } else if self.writer_load.is_the_limit() && self.requests.is_empty() {
            longest.min(self.config.checkpoint_interval / STEPS_IN_CHECKPOINT_INTERVAL)
        } else {
            Duration::ZERO
        }
    }

    /// How long after the last step the next is due, if nothing happens. A node that follows spends
    /// most of its time between roots, when a step would do nothing.
    pub fn next_step_in(&self) -> Duration {
        self.clock.idle_time().max(TICK / 2)
    }

    /// Whether it has anything to ask for, to wait for or to write.
    fn has_work(&self) -> bool {
        let head = self.chain.headers().newest();
        let is_at_head = self.syncer.as_ref().zip(head).is_some_and(|(it, head)| it.is_at(head));
        !is_at_head || !self.requests.is_empty() || self.chain.claims() > 0
    }

    /// The engine as of the last step.
    pub fn report(&self) -> Report {
        let (now, syncer) = (self.clock.now(), self.syncer.as_ref());
        let backlog = syncer.map(|syncer| syncer.backlog().plus(self.requests.verifying_bytes()));
        Report {
            head: self.head().cloned(),
            unknown_validators: self.chain.claims(),
            undurable_bytes: backlog.map_or(0, |backlog| backlog.bytes() as u64),
            ..self.recorder.report(syncer.map(|it| (it.snap(), it.is_complete())), &self.peers, now)
        }
    }

    fn handle(&mut self, event: Event) {
        let now = self.clock.now();
        match (event, &mut self.syncer) {
            (Event::Opened(resume), _) => {
                self.openings += 1;
                self.chain.on_opened(&resume);
                let carried = std::mem::take(&mut self.carried);
                let nodes = self.requests.nodes().clone();
                self.syncer = Some(Syncer::new(resume, carried, &self.config, &self.chain, nodes));
                self.hints = Hints::default();
                self.greet(Vec::from_iter(self.peers.iter().map(|(id, _)| id)));
            }
            (Event::Closed, _) => self.on_closed(),
            (Event::Connected(peer, connection), _) => self.on_connected(peer, connection),
            (Event::ConnectedBySnap2(peer, connection), _) => {
                self.on_connected(peer, connection);
                self.peers[peer].set_speaks_snap_2();
                self.handle(Event::ServesAccessLists(peer));
            }
            (Event::ServesAccessLists(peer), _) => {
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.set_serves_lists();
                }
                self.on_offers_changed();
            }
            (Event::HandshakeTime(peer, time), _) => {
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.set_handshake_time(time);
                }
            }
            (Event::Disconnected(peer), _) => self.on_disconnected(peer),
            (Event::Message(peer, raw), _) => self.on_message(peer, raw),
            (Event::Header(header), _) => self.handle(Event::Branch(vec![header])),
            (Event::Branch(headers), _) => self.on_branch(headers),
            (Event::Submitted(submission), _) => self.submissions().push(submission, now),
            (Event::FilesChecked, Some(syncer)) => syncer.on_files_checked(),
            (Event::Verified(verified), Some(_)) => self.on_verified(verified),
            (Event::Sketched(sketches), _) if sketches.opening != self.openings => {}
            (Event::Sketched(sketches), Some(syncer)) => syncer.on_sketched(sketches),
            (Event::Written(written), Some(syncer)) => {
                syncer.on_written(written, now);
                if let Some(base) = syncer.base() {
                    self.chain.on_declared(base);
                }
            }
            (Event::Checkpointed, Some(syncer)) => {
                syncer.on_checkpointed();
                self.recorder.on_checkpoint();
            }
            (
                Event::FilesChecked
                | Event::Verified(_)
                | Event::Sketched(_)
                | Event::Written(_)
                | Event::Checkpointed,
                None,
            ) => {}
        }
    }

    /// Drops the writes that were not made. They build on earlier ones, which the store may have
    /// lost.
    fn on_closed(&mut self) {
        self.finish_submissions();
        if let Some(syncer) = self.syncer.take() {
            self.requests.on_closed();
            self.recorder.on_closed(syncer.snap());
            self.carried = syncer.close();
        }
    }

    fn on_connected(&mut self, peer: PeerId, connection: Connection) {
        self.peers.add(peer, connection, self.clock.now());
        if connection.lark {
            self.announcer.add_peer(peer);
            // Before any other header, or it could answer from one of the two chains meanwhile.
            for proof in self.chain.proofs() {
                self.actions.push(Action::Send(peer, proof_message(proof)));
            }
            self.greet([peer]);
        }
        self.on_offers_changed();
    }

    fn on_disconnected(&mut self, peer: PeerId) {
        self.requests.on_disconnected(peer);
        self.peers.remove(peer, self.clock.now());
        self.announcer.remove_peer(peer);
        self.chunks.remove_peer(peer);
        self.chain.remove_peer(peer);
        self.on_offers_changed();
    }

    fn on_message(&mut self, from: PeerId, raw: Raw) {
        let now = self.clock.now();
        match (raw.class(), self.peers.get_mut(from)) {
            (Ok(Class::Response { id }), Some(peer)) if self.chunks.awaits(from, id) => {
                let (number, received) =
                    self.chunks.on_reply((from, peer), id, &raw, &self.chain, now);
                self.on_chunks(number, received);
            }
            (Ok(Class::Response { id }), Some(peer)) => {
                if let Err(lie) = self.requests.on_reply((from, peer), id, raw, now) {
                    self.on_lie(from, &lie);
                }
            }
            (Ok(Class::Gossip), Some(peer)) => match Gossip::decode(&raw) {
                Ok(Gossip::Holding { roots, blocks, state_bytes }) => {
                    peer.announced(roots.clone(), blocks.clone(), state_bytes);
                    self.announcer.on_offer(from, Offer { roots, blocks, state_bytes });
                    self.on_offers_changed();
                }
                Ok(Gossip::Headers(headers)) => self.on_gossiped_headers(from, headers),
                Ok(Gossip::HaveChunks(chunks)) => self.on_have_chunks(from, chunks),
                Ok(Gossip::Have(have)) => self.on_have(from, have),
                Ok(Gossip::Status { .. }) => {}
                Err(_) => self.on_lie(from, &"malformed gossip"),
            },
            (Ok(_), _) => {}
            (Err(malformed), _) => self.on_lie(from, &malformed),
        }
    }

    fn on_branch(&mut self, headers: Vec<TrustedHeader>) {
        for header in headers {
            let known = self.chain.headers().get(header.number);
            if header.has_access_list() && known.is_some_and(|it| it.hash() != header.hash()) {
                for (_, peer) in self.peers.iter_mut() {
                    peer.holdings_mut().on_reorganised(header.number);
                }
            }
            self.chain.insert(header);
        }
        self.on_offers_changed();
    }

    fn on_gossiped_headers(&mut self, from: PeerId, mut headers: Vec<SignedHeader>) {
        // Without validators our roots come from the operator, and nobody's signature counts.
        if self.config.network.validators.is_empty() {
            return;
        }
        // A handover must be taken in before the headers that its validators sign.
        headers.sort_by_key(|signed| signed.header.number);
        let newest = headers.last().map(|signed| signed.header.number);
        let taken =
            headers.into_iter().try_for_each(|signed| self.chain.on_announced(from, signed));
        if let Err(untrusted) = taken {
            self.recorder.on_rejected_header(untrusted);
            self.on_lie(from, &untrusted);
        }
        self.announcer.on_header(from, newest, self.chain.headers());
        self.on_offers_changed();
    }

    /// Checks the headers that waited for a handover, and notes whom to ask for more.
    fn review_claims(&mut self) {
        let claims = self.chain.claims();
        if claims == 0 {
            return;
        }
        for (liar, untrusted) in self.chain.review_claims() {
            self.on_lie(liar, &untrusted);
        }
        if self.chain.claims() < claims {
            self.on_offers_changed();
        }
        for (id, peer) in self.peers.iter_mut() {
            peer.set_handovers_from(self.chain.handovers_wanted(id));
        }
    }

    fn submissions(&mut self) -> &mut Submissions {
        self.syncer.as_mut().map_or(&mut self.carried.submissions, Syncer::submissions)
    }

    /// Answers the validators whose blocks have been applied or rejected.
    fn finish_submissions(&mut self) {
        for (submission, outcome) in self.submissions().take_finished() {
            submission.finish(outcome, &mut self.chain);
            self.on_offers_changed();
        }
    }

    /// Notes a change in which roots exist, or in who offers them.
    fn on_offers_changed(&mut self) {
        if let Some(window) = self.chain.headers().numbers() {
            self.peers.assume_window(&window);
        }
        if let Some(lists) = self.chain.headers().numbers_with_lists() {
            self.peers.assume_lists(&lists);
        }
        if let Some(syncer) = &mut self.syncer {
            syncer.reconsider_pivot();
        }
    }

    fn on_verified(&mut self, Verified { id, verdict, proof }: Verified) {
        self.requests.remember_proof(proof);
        let now = self.clock.now();
        let Some(reply) = self.requests.on_verified(id, &verdict, &mut self.peers, now) else {
            return;
        };
        if verdict.bytes() > 0 {
            self.recorder.on_served(now);
            if matches!(verdict, Verdict::Proven(_) | Verdict::Healed(_))
                && self
                    .peers
                    .get_mut(reply.peer())
                    .is_some_and(|it| it.holdings().roots().is_none())
            {
                self.recorder.on_served_by_joiner(verdict.bytes());
            }
            for peer in self.pardons.on_answered(reply.assignment()) {
                tracing::warn!("a peer was blamed for a hash that was wrong in our own memory");
                self.actions.push(Action::Pardon(peer));
            }
        }
        self.learn_holdings(&reply, &verdict);
        self.accept(&reply, verdict);
    }

    /// Notes what a reply shows of the roots that its peer holds. Code is asked for without a root.
    fn learn_holdings(&mut self, reply: &Reply, verdict: &Verdict) {
        let Assignment { task, pivot, lists, pieces, .. } = reply.assignment();
        let Some(peer) = self.peers.get_mut(reply.peer()) else { return };
        match (verdict, task) {
            // It need not have the lists of an abandoned branch.
            (Verdict::Refusal, Task::Blocks(numbers))
                if lists.last().is_some_and(|last| self.chain.headers().contains(last)) =>
            {
                peer.on_lists_refused(numbers.clone());
            }
            (Verdict::AccessLists(lists), _) => {
                if let Some((newest, _)) = lists.last() {
                    peer.on_list_served(newest.number);
                }
            }
            (_, Task::ByteCodes(_) | Task::Blocks(_) | Task::Handovers(_)) => {}
            // A fellow's answer is about pieces, and not about a root.
            _ if !pieces.is_empty() && !peer.holdings().has_root(pivot.number) => {}
            // An answer is empty also if the first prefetch was of an account that has gone.
            (_, Task::Prefetch { .. }) => {}
            (Verdict::Refusal, _) => {
                let waited_ms = (self.clock.now() - reply.asked_at()).as_millis() as u64;
                let asked_ms = self.clock.unix_ms().saturating_sub(waited_ms);
                let header = self.chain.headers().get(pivot.number);
                let freshness = Freshness(self.config.max_age());
                let was_fresh = header.is_some_and(|header| freshness.admits(header, asked_ms));
                peer.on_root_refused(pivot.number, was_fresh);
            }
            (Verdict::Proven(_) | Verdict::Healed(_), _) => peer.on_root_served(pivot.number),
            _ => {}
        }
    }

    /// Passes on what a reply has proven.
    fn accept(&mut self, reply: &Reply, verdict: Verdict) {
        let (Some(syncer), assignment) = (&mut self.syncer, reply.assignment()) else { return };
        match (verdict, &assignment.task) {
            (Verdict::OwnFault, _) => {
                tracing::warn!("a hash was damaged in our own memory; healing again from the root");
                syncer.start_afresh();
            }
            (Verdict::Lie(_), _) if self.pardons.was_mistaken(assignment) => {}
            (Verdict::Lie(forgery), task) => {
                let subnet = self.peers.get_mut(reply.peer()).map(|peer| peer.connection().subnet);
                let connected = self.peers.all().map(|peer| peer.connection().subnet).collect();
                if subnet.is_some_and(|subnet| syncer.on_forgery(task, subnet, &connected)) {
                    tracing::warn!(
                        "peers keep contradicting a trie node that we hold; healing again from the root"
                    );
                } else if !self.is_excused(reply, &forgery) {
                    self.pardons.on_blamed(reply.peer(), assignment);
                    self.on_lie(reply.peer(), &forgery);
                }
            }
            (Verdict::Refusal, Task::Handovers(first)) => {
                self.chain.on_handovers(reply.peer(), *first, &Handovers::Verified(Vec::new()))
            }
            (Verdict::Handovers(answer), Task::Handovers(first)) => {
                self.chain.on_handovers(reply.peer(), *first, &answer);
                self.on_offers_changed();
            }
            (Verdict::Refusal, Task::Prefetch { pass, places }) => {
                syncer.accept_prefetched(*pass, places, Vec::new(), reply.peer(), self.clock.now());
                syncer.reconsider_pivot();
            }
            // That a fellow lacks a code does not show the code to be large.
            (Verdict::Refusal, _)
                if self.peers.get(reply.peer()).is_some_and(|it| it.is_joining()) => {}
            (Verdict::Refusal, task) => syncer.on_refused(task, self.peers.all().count()),
            (Verdict::Proven(proven), _) => {
                let contents = Contents::of(&proven);
                if syncer.accept(assignment, proven, self.clock.now()) {
                    self.recorder.on_accepted(reply, contents, syncer.snap());
                }
            }
            (Verdict::Healed(healed), Task::Heal { pass, .. }) => {
                let liars = syncer.accept_healed(*pass, healed, reply.peer(), self.clock.now());
                self.recorder.on_healed(reply.bytes());
                for liar in liars {
                    self.on_lie(liar, &"the true nodes refute its diff");
                }
            }
            (Verdict::Prefetched(nodes), Task::Prefetch { pass, places }) => {
                syncer.accept_prefetched(*pass, places, nodes, reply.peer(), self.clock.now());
                self.recorder.on_healed(reply.bytes());
            }
            (
                verdict @ (Verdict::Healed(_) | Verdict::Prefetched(_) | Verdict::Handovers(_)),
                task,
            ) => {
                unreachable!("{verdict:?} was verified for {task:?}")
            }
            (Verdict::Blocks(blocks), _) => {
                for (header, block) in blocks {
                    syncer.on_block(&header, self.clock.now());
                    self.chain.insert_block(header, block);
                }
                self.on_offers_changed();
            }
            (Verdict::AccessLists(lists), _) => {
                for (header, list) in lists {
                    syncer.on_list(&header, list.len(), self.clock.now());
                    self.chain.insert_list(header, list);
                }
                self.on_offers_changed();
            }
        }
    }

    /// Whether a reply that does not verify counts only as a failure. go-ethereum cuts true storage
    /// short without a proof if it imports a block while it answers.
    fn is_excused(&mut self, reply: &Reply, forgery: &Forgery) -> bool {
        let Some(peer) = self.peers.get_mut(reply.peer()) else { return false };
        matches!(reply.assignment().task, Task::StorageRanges { .. })
            && matches!(forgery, Forgery::Mismatch)
            && !peer.connection().lark
            && peer.conduct_mut().excuse_mismatch(reply.asked_at(), self.clock.now())
    }

    fn on_lie(&mut self, liar: PeerId, lie: &dyn Display) {
        self.recorder.on_lie();
        if let Some(peer) = self.peers.get_mut(liar) {
            peer.on_lie(self.clock.now());
            self.actions.push(Action::Blame(liar, Offence::Lie(lie.to_string())));
            self.actions.push(Action::ReportPeer(liar, Reputation::Liar));
        }
    }

    /// Takes the store as far as it can go without another reply.
    fn advance_store(&mut self) {
        let (Some(syncer), now) = (&mut self.syncer, self.clock.now()) else { return };
        let prefetches = syncer.take_prefetch_results();
        for (id, peer) in self.peers.iter_mut() {
            if let Some(bytes) = prefetches.used_bytes.get(&id) {
                peer.on_prefetch_used(*bytes, now);
            }
            if prefetches.missed.contains(&id) {
                peer.on_prefetch_missed(now);
            }
        }
        self.peers.review_allowances(now);
        self.requests.expire(&mut self.peers, now);
        let (chain, peers, requests) = (&self.chain, &self.peers, &self.requests);
        let context = Context { chain, peers, requests, now, unix_ms: self.clock.unix_ms() };
        syncer.advance(context);
        if let Some(pivot) = syncer.take_pivot_to_share(context) {
            self.actions.push(Action::Share { pivot, nodes: self.requests.nodes().clone() });
        }
        let sketches = std::iter::from_fn(|| syncer.next_to_sketch());
        let sketches = sketches.map(|job| job.for_opening(self.openings));
        self.actions.extend(sketches.map(Job::Sketch).map(Action::Run));
        let writes = syncer.take_writes(self.requests.verifying_bytes() > 0, now);
        self.actions.extend(writes.into_iter().map(Job::Write).map(Action::Run));
        for (_, peer) in self.peers.iter_mut() {
            peer.set_spared(syncer.spares(peer));
        }
    }

    /// This comes after all else that a step can hear a header from, since the next step may be a second away.
    fn review_readiness(&mut self) {
        let (Some(syncer), now) = (&mut self.syncer, self.clock.now()) else { return };
        if let Some(ready) = syncer.update_readiness(Context {
            chain: &self.chain,
            peers: &self.peers,
            requests: &self.requests,
            now,
            unix_ms: self.clock.unix_ms(),
        }) {
            self.actions.push(Action::Ready(ready));
        }
    }

    fn announce(&mut self) {
        let roots = self.syncer.as_ref().and_then(Syncer::served_roots);
        let state_bytes = self.syncer.as_ref().and_then(Syncer::state_bytes);
        let blocks = self.offered_blocks().map(|it| self.chain.blocks().with_old(it));
        let offer = Offer { roots, blocks, state_bytes };
        let (headers, now) = (self.chain.headers(), self.clock.now());
        let mut messages = self.announcer.announce(headers, &offer, &self.offered_chunks(), now);
        for equivocation in self.chain.take_equivocations() {
            messages.extend(self.announcer.announce_equivocation(&equivocation));
        }
        self.actions.extend(messages.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
    }

    /// Fills the room in the backlog, first with replies that wait and then with new requests, and
    /// begins a checkpoint if one is due.
    fn run_pipeline(&mut self) {
        let (Some(syncer), now) = (&mut self.syncer, self.clock.now()) else { return };
        let backlog = syncer.backlog();
        while !syncer.is_writer_late(now)
            && let Some(verify) = self.requests.next_to_verify(backlog)
        {
            self.actions.push(Action::Run(Job::Verify(verify)));
        }
        self.requests.set_blocks_are_slow(self.writer_load.is_the_limit());
        let dispatched = self.requests.dispatch(&mut self.peers, syncer, backlog, now);
        self.actions
            .extend(dispatched.requests.into_iter().map(|(peer, raw)| Action::Send(peer, raw)));
        let stalls = dispatched.stalls.into_iter();
        self.actions.extend(stalls.map(|(peer, held)| Action::Blame(peer, Offence::Stall(held))));

        let replies_wait = self.requests.replies_wait();
        let behind = backlog.plus_queued(self.requests.verifying_bytes()).is_behind();
        self.recorder.set_held_back(replies_wait || (dispatched.out_of_room && behind));
        if let Some(checkpoint) = syncer.begin_checkpoint(self.chain.headers(), now, replies_wait) {
            self.actions.push(Action::Run(Job::Checkpoint(checkpoint)));
        }
    }

    /// Tells the caller whether we need peers, and which of them are worth their place.
    fn review_peers(&mut self) {
        let (Some(syncer), now) = (&self.syncer, self.clock.now()) else { return };
        let waited = syncer.behind_for(now).max(self.chain.head_age());
        let complete = syncer.is_complete();
        // A node that has been away is complete and soon has a fresh header, but needs peers all
        // the same.
        let oldest_fresh_ms =
            self.clock.unix_ms().saturating_sub(self.config.max_age().as_millis() as u64);
        let is_stale = syncer.base().is_some_and(|base| base.timestamp_ms < oldest_fresh_ms);
        let quiet = self.config.network.root_interval * QUIET_ROOTS;
        let is_behind = is_stale || waited > quiet;
        let (chain, peers, requests) = (&self.chain, &self.peers, &self.requests);
        let context = Context { chain, peers, requests, now, unix_ms: self.clock.unix_ms() };
        let is_catching_up = || chain.head_age() <= quiet && syncer.is_catching_up(context);
        let needs_peers =
            (!complete || (is_behind && !self.writer_load.is_the_limit())) && !is_catching_up();
        if self.needs_peers.replace(needs_peers) != Some(needs_peers) {
            self.actions.push(Action::NeedPeers(needs_peers));
        }
        if is_stale && !self.was_stale {
            self.was_stale = true;
            self.actions.push(Action::Stale);
        }
        let oldest = self.chain.headers().numbers().map(|window| *window.start());
        let is_recent = |newest| oldest.is_some() && newest >= oldest;
        let patience = self.peers.patience();
        for (id, peer) in self.peers.iter_mut() {
            let holdings = peer.holdings();
            let has_something = is_recent(holdings.newest_root())
                || peer.is_trading(now)
                || (complete && is_recent(holdings.newest_block()));
            if let Some(reputation) = peer.review(has_something || !needs_peers, patience, now) {
                self.actions.push(Action::ReportPeer(id, reputation));
            }
        }
    }
}
