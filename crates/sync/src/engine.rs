//! The engine: it routes each event to the part that owns it, and gathers the parts' actions.

mod by_hash;
mod chunks;
mod connections;
mod fellows;
mod headers;
mod pipeline;
mod replies;

use std::time::Duration;

use larkspur_chain::{Header, TrustedHeader, ValidatorHistory};

use crate::chain::{Announcer, CatchUp, Chain, ChainReader, ChunkFetcher, OldNews};
use crate::clock::{Clock, Now, TICK};
use crate::config::Config;
use crate::crowd::Hints;
use crate::event::{Action, Event};
use crate::jobs::Sketches;
use crate::peers::{CutLists, Nearest, Peers};
use crate::phase::{Carried, Submissions, Syncer};
use crate::rebuilder::Rebuilder;
use crate::report::{Recorder, Report};
use crate::requests::Scheduler;
use crate::snap::Pardons;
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
    cut_lists: CutLists,
    nearest: Nearest,
    hints: Hints,
    heal_hints: Hints,
    pardons: Pardons,
    requests: Scheduler,
    rebuilder: Rebuilder,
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
            cut_lists: CutLists::default(),
            peers: Peers::new(config.request_limit_bytes()),
            nearest: Nearest::new(config.network.root_interval),
            hints: Hints::default(),
            heal_hints: Hints::of_a_heal(),
            pardons: Pardons::default(),
            rebuilder: Rebuilder::new(&config),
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

    /// How the store stands to the validators, while it is open. A block may be made from it only if it has caught up.
    pub fn catch_up(&self) -> Option<CatchUp> {
        self.syncer.is_some().then(|| self.chain.catch_up())
    }

    /// The header of its newest block, if it has confirmed that, some peer could apply it, and none says that it has it.
    pub fn unshared_block(&self) -> Option<Header> {
        // The store may have closed already.
        let base = self.chain.base()?;
        (self.chain.is_last_confirmed(base) && self.announcer.do_all_lack(base.number))
            .then_some(**base)
    }

    /// Takes in all that has happened since the last step, and returns what to do next.
    ///
    /// Call it whenever there are events, and otherwise after [`Self::next_step_in`].
    pub fn step(&mut self, now: Now, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        let passed = self.clock.advance(now);
        let was_applying = self.syncer.as_ref().is_some_and(Syncer::is_applying_blocks);
        self.writer_load.on_time_passed(passed, was_applying);
        let blocks_waited = (was_applying && self.writer_load.is_the_limit()) || self.is_outrun();
        self.recorder.on_time_passed(passed, blocks_waited, self.syncer.as_ref().map(Syncer::snap));
        self.chain.set_time(&self.clock);
        if self.clock.gap().is_some() {
            // If a peer has dropped us unnoticed meanwhile, its system answers with a reset.
            self.announcer.repeat_headers();
        }
        for event in events {
            self.handle(event);
        }
        self.peers.forget_departed(|peer| self.requests.has_reply_from(peer), self.clock.now());
        self.finish_submissions();
        self.review_claims();
        self.chain.restore_own_headers();
        self.chain.restore_saved_blocks();
        self.chain.review_hearing();
        self.chain.review_anchor();
        self.review_fellows();
        self.share_heal();
        self.rebuild_nodes();
        self.advance_store();
        self.finish_submissions();
        self.consult_witnesses();
        self.review_readiness();
        self.fetch_links();
        self.prefer_nearest();
        self.fetch_chunks();
        self.announce();
        self.announce_stored();
        let can_follow = self.syncer.as_ref().is_some_and(Syncer::is_complete)
            && self.peers.all().any(|peer| peer.holdings().newest_root().is_some());
        let notes = self.chain.due_notes(can_follow, &self.config, self.clock.now());
        if self.has_work() || notes.is_some() {
            self.run_pipeline(notes);
        }
        self.review_peers();
        self.chain.end_step(self.syncer.as_ref().map(Syncer::is_at_base));
        self.clock.set_idle_time(self.idle_time());
        std::mem::take(&mut self.actions)
    }

    fn is_outrun(&self) -> bool {
        self.syncer.as_ref().is_some_and(|syncer| syncer.is_outrun(self.clock.now()))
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

    /// The gossip that can wait until that step, if any can.
    pub fn old_news(&self) -> Option<OldNews> {
        let head = self.chain.headers().newest()?;
        let syncer = self.syncer.as_ref().filter(|it| it.served_roots().is_some())?;
        let is_one_behind =
            syncer.is_complete() && syncer.base().is_some_and(|base| base.hash() == head.parent);
        let is_block_coming = self.chain.blocks().contains(head.number)
            || self.chunks.has_asked_for_all(head.number)
            || !self.requests.is_empty();
        (syncer.is_at(head) || (is_one_behind && is_block_coming)).then(|| OldNews::up_to(head))
    }

    /// Whether it has anything to ask for, to wait for or to write.
    fn has_work(&self) -> bool {
        let head = self.chain.headers().newest();
        let is_at_head = self.syncer.as_ref().zip(head).is_some_and(|(it, head)| it.is_at(head));
        !is_at_head
            || !self.requests.is_empty()
            || self.chain.claims() > 0
            || self.chain.is_fetching_links()
    }

    /// The engine as of the last step.
    pub fn report(&self) -> Report {
        let now = self.clock.now();
        let syncer = self.syncer.as_ref();
        let backlog = syncer.map(|syncer| syncer.backlog().plus(self.requests.verifying_bytes()));
        let senders = || self.peers.iter().filter(|(_, peer)| peer.arrival().is_advancing(now));
        Report {
            head: self.head().cloned(),
            unlinked_anchor: self.chain.unlinked_anchor(),
            unknown_validators: self.chain.claims(),
            is_alone: !self.chain.witnesses().are_needed(),
            voting: syncer.map(|_| self.chain.voting()).unwrap_or_default(),
            is_state_arriving: senders().any(|(id, _)| self.requests.awaits_state_from(id)),
            is_block_arriving: self.recorder.are_chunks_coming(now)
                || senders().any(|(id, _)| !self.requests.awaits_state_from(id)),
            is_outrun: self.is_outrun(),
            undurable_bytes: backlog.map_or(0, |backlog| backlog.bytes() as u64),
            ..self.recorder.report(
                syncer.map(|it| (it.snap(), it.goes_by_blocks())),
                &self.peers,
                now,
            )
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
                self.heal_hints = Hints::of_a_heal();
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
            (Event::SpeaksLark3(peer), _) => {
                self.chain.on_lark_3(peer);
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.set_speaks_lark_3();
                }
            }
            (Event::HandshakeTime(peer, time), _) => {
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.set_handshake_time(time);
                }
            }
            (Event::Witness { peer, node, speaks_lark_4 }, _) => {
                self.chain.witnesses_mut().add(peer, node, speaks_lark_4);
            }
            (Event::GoOn(number, answer), _) => {
                answer.send(self.chain.go_on_from(number)).ok();
            }
            (Event::Disconnected(peer), _) => self.on_disconnected(peer),
            (Event::Breach(peer, how), _) => self.on_lie(peer, &how),
            (Event::Message(peer, raw), _) => self.on_message(peer, raw),
            (Event::Arriving(peer, bytes), _) => self.on_arriving(peer, bytes),
            (Event::NotReading(peer), _) => {
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.arrival_mut().on_paused(now);
                }
            }
            (Event::Header(header), _) => self.handle(Event::Branch(vec![header])),
            (Event::Branch(headers), _) => self.on_branch(headers),
            (Event::Submitted(submission), _) => self.submissions().push(submission, now),
            (Event::Links(headers), _) => self.chain.note_links(&headers),
            (Event::HeadersLogged(logged), _) => self.chain.on_logged_headers(logged, now),
            (Event::FilesChecked, Some(syncer)) => syncer.on_files_checked(),
            (Event::Verified(verified), Some(_)) => self.on_verified(verified),
            (Event::Sketched(sketches), _) if sketches.opening != self.openings => {}
            (Event::Sketched(Sketches { outlines: Some((id, outlines)), .. }), _) => {
                self.rebuilder.on_outlines(id, outlines);
            }
            (Event::Sketched(sketches), Some(syncer)) => syncer.on_sketched(sketches),
            (Event::ReadAhead(read), Some(syncer)) => syncer.on_read_ahead(read, now),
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
                | Event::ReadAhead(_)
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
            let given_up = self.cut_lists.given_up().filter(|it| self.chain.headers().contains(it));
            self.peers.assume_lists(&lists, given_up.map_or(0, |it| it.number.saturating_add(1)));
        }
        if let Some(syncer) = &mut self.syncer {
            syncer.reconsider_pivot();
        }
    }
}
