//! The engine's thread: events in, actions out. It never waits for anything but its next input.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::Thread;
use std::time::Instant;

use alloy_rlp::Encodable;
use larkspur_net::{NetworkHandle, PeerId};
use larkspur_sync::{Action, Engine, Event, Job, Now, Offence, TICK};
use larkspur_wire::Gossip;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::head_watch::HeadWatch;
use super::inbox::{Input, StoreChannels};
use super::own_delay::SLOW;
use super::shared::Shared;
use crate::allocator::keep_memory_between_roots;
use crate::machine::{store_cpu_wait, store_reads};
use crate::supervisor::Trust;

/// Any number of replies can be verified at once, but only one write is made at a time. So when the
/// processor is full, verifying yields to the writer and to the engine. Serving yields to all three.
const CHECKER_NICENESS: i32 = 7;

/// Runs the engine until the node stops. It wakes the `saver` of `trust` whenever a save is due.
pub(super) fn run(
    shared: &Shared,
    net: &NetworkHandle,
    engine: Engine,
    trust: &Trust,
    saver: &Thread,
) {
    let checkers = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
    let checkers = checkers.thread_name(|_| "checker".into());
    // On Linux this applies to the calling thread alone.
    #[cfg(target_os = "linux")]
    let checkers = checkers.start_handler(|_| _ = rustix::process::nice(CHECKER_NICENESS));
    let checkers = checkers.build().expect("threads can start");
    let reader = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "read-ahead".into());
    let reader = reader.build().expect("threads can start");
    let mut sync_loop = SyncLoop {
        shared,
        net,
        engine,
        checkers,
        reader,
        sketching: Arc::default(),
        delivered: Vec::new(),
        store: None,
    };
    let mut head_watch = HeadWatch::default();
    let mut was_idle = false;
    while !shared.is_stopping() {
        let batch =
            shared.inbox.batch(sync_loop.engine.next_step_in(), sync_loop.engine.old_news());
        let events = batch.map(|input| to_event(input, &mut sync_loop.store));
        let events = events.inspect(|event| exchange_clocks(shared, net, event));
        let had_head = sync_loop.engine.head().is_some();
        let actions = sync_loop.engine.step(shared.now(), events);
        if trust.is_save_due(&shared.chain) {
            saver.unpark();
        }
        if sync_loop.engine.needs_witness() {
            net.invite_bootnodes();
        }
        head_watch.look(shared, sync_loop.engine.head());
        for action in actions {
            sync_loop.act(action);
        }
        let is_idle = sync_loop.engine.next_step_in() > TICK;
        let became_idle = is_idle && !was_idle;
        was_idle = is_idle;
        let has_first_head = !had_head && sync_loop.engine.head().is_some();
        if became_idle || has_first_head || shared.reported_at.lock().elapsed() >= TICK {
            sync_loop.report();
        }
    }
    let unshared = sync_loop.engine.unshared_block();
    // The store closes meanwhile.
    drop(sync_loop);
    if let Some(header) = unshared {
        shared.last_block.wait_until_sent(&header);
    }
}

struct SyncLoop<'a> {
    shared: &'a Shared,
    net: &'a NetworkHandle,
    engine: Engine,
    /// The store's writer has rayon's own threads. If it shared these, each step of a write would wait
    /// for the replies that were queued before it.
    checkers: ThreadPool,
    /// One thread, for the jobs that only wait for the disk. A machine with one core has no checker to spare.
    reader: ThreadPool,
    /// Each job that reads the store for a heal has a clone.
    sketching: Arc<()>,
    /// The bytes that each peer has delivered, as the network was last told, by peer.
    delivered: Vec<(PeerId, u64)>,
    /// Present while the store is open.
    store: Option<StoreChannels>,
}

/// The engine's event for `input`. Notes on the way whether the store is open.
fn to_event(input: Input, store: &mut Option<StoreChannels>) -> Event {
    match input {
        Input::Event(Event::Closed) => {
            *store = None;
            Event::Closed
        }
        Input::Event(event) => event,
        Input::Opened(resume, opened) => {
            *store = Some(opened);
            Event::Opened(resume)
        }
    }
}

/// The engine has no use for other nodes' clocks, and so knows nothing of them.
fn exchange_clocks(shared: &Shared, net: &NetworkHandle, event: &Event) {
    if let Event::Connected(peer, _) = event {
        net.send(*peer, Gossip::Clock { unix_ms: Now::unix_ms() }.encode());
    }
    shared.peer_clocks.lock().observe(event);
}

impl SyncLoop<'_> {
    fn report(&mut self) {
        let step = mem::replace(&mut *self.shared.reported_at.lock(), Instant::now()).elapsed();
        self.shared.writing.advance(step, store_cpu_wait);
        self.shared.writing.watch_reads(store_reads);
        self.shared.checkpointing.advance(step, store_cpu_wait);
        let report = self.engine.report();
        let waits_for_store =
            self.shared.writing.elapsed() > SLOW || Arc::strong_count(&self.sketching) > 1;
        self.shared.own_delay.lock().observe(&report, waits_for_store);
        let delivered = Vec::from_iter(report.peers.iter().map(|it| (it.id, it.delivered_bytes)));
        let is_new = |total: &(PeerId, u64)| self.delivered.binary_search(total).is_err();
        self.net.report_delivered(delivered.iter().copied().filter(is_new));
        self.delivered = delivered;
        report.peers.iter().for_each(|peer| self.tell_what_is_arriving(peer.id));
        *self.shared.report.lock() = report;
        if self.store.is_some() {
            self.shared.has_reported_store.store(true, SeqCst);
        }
        if let Some(head) = self.engine.head() {
            self.net.report_head(head.number, head.signed().length());
            self.shared.clock.lock().observe(self.shared.now(), head.timestamp_ms);
        }
    }

    fn tell_what_is_arriving(&self, peer: PeerId) {
        let Some(bytes) = self.net.arriving_bytes(peer) else { return };
        self.shared.tell(Event::Arriving(peer, bytes));
        if self.net.is_paused(peer) {
            self.shared.tell(Event::NotReading(peer));
        }
    }

    fn act(&self, action: Action) {
        match (action, &self.store) {
            (Action::Send(peer, raw), _) => self.net.send(peer, raw),
            (Action::Run(Job::Verify(verify)), _) if verify.is_quick() => {
                self.shared.store.verify(verify);
            }
            (Action::Run(Job::Verify(verify)), _) => {
                let access = self.shared.store.clone();
                self.checkers.spawn_fifo(move || access.verify(verify));
            }
            (Action::Run(Job::Sketch(sketch)), _) => {
                let access = self.shared.store.clone();
                let sketching = self.sketching.clone();
                self.checkers.spawn_fifo(move || {
                    access.sketch(sketch);
                    drop(sketching);
                });
            }
            (Action::Run(Job::ReadAhead(job)), _) => {
                let access = self.shared.store.clone();
                self.reader.spawn(move || access.read_ahead(job));
            }
            (Action::Run(Job::HeaderLog(job)), _) => {
                let access = self.shared.store.clone();
                let sketching = self.sketching.clone();
                self.checkers.spawn_fifo(move || {
                    access.use_header_log(job);
                    drop(sketching);
                });
            }
            (Action::NeedPeers(needed), _) => self.net.set_needs_peers(needed),
            (Action::Stale, _) => self.net.on_stale(),
            (Action::ReportPeer(peer, reputation), _) => self.net.report_peer(peer, reputation),
            (Action::Pardon(peer), _) => self.net.pardon(peer),
            (Action::Blame(peer, offence), _) => self.blame(peer, offence),
            (Action::Run(Job::Write(write)), Some(store)) => {
                if write.is_declaration() {
                    // A status that names the new root must have the figures of the heal that led there.
                    *self.shared.report.lock() = self.engine.report();
                }
                store.writes.send(write).ok();
            }
            (Action::Run(Job::Checkpoint(checkpoint)), Some(store)) => {
                store.checkpoints.send(checkpoint).ok();
            }
            (Action::Ready(ready), Some(store)) => {
                // The first report that says synced must have the final figures.
                *self.shared.report.lock() = self.engine.report();
                store.ready.set(ready).ok();
                self.net.on_serving();
                keep_memory_between_roots();
            }
            (Action::Share { pivot, nodes }, Some(_)) => self.shared.store.share(pivot, nodes),
            (Action::Run(_) | Action::Ready(_) | Action::Share { .. }, None) => {}
        }
    }

    fn blame(&self, peer: PeerId, offence: Offence) {
        if let Some(info) = self.net.peer_info(peer) {
            self.shared.offenders.lock().record(&info, offence, Instant::now());
        }
    }
}
