//! The engine's thread: events in, actions out. It never waits for anything but its next input.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use larkspur_net::{Network, PeerId, Permit};
use larkspur_sync::{
    Action, Checkpoint, Engine, Event, Job, Now, Ready, Reputation, Resume, TICK, Verify, Write,
};
use larkspur_wire::Raw;

use super::shared::Shared;

/// The most inputs taken before the engine is polled, so that a flood cannot put that off.
const MAX_INPUTS: usize = 256;

/// What wakes the pump. The queue is bounded by what feeds it: peers' permits, and our own actions.
pub(super) enum Input {
    Event(Event),
    Message(PeerId, Raw, Permit),
    Opened(Resume, Lines),
}

/// The way to one opening of the store. What is sent after it has failed goes nowhere.
pub(super) struct Lines {
    pub writes: Sender<Write>,
    pub checkpoints: Sender<Checkpoint>,
    pub ready: Arc<OnceLock<Ready>>,
}

/// Runs the engine until the node stops.
pub(super) fn run(shared: &Arc<Shared>, net: &Network, engine: Engine, inputs: &Receiver<Input>) {
    let started = Instant::now();
    let mut pump = Pump { shared, net, engine, lines: None, reported: started, first_head: None };
    while !shared.is_stopping() {
        let first = inputs.recv_timeout(TICK / 2);
        let inputs = first.into_iter().chain(inputs.try_iter().take(MAX_INPUTS));
        let events: Vec<_> = inputs.map(|input| pump.take(input)).collect();
        for action in pump.engine.step(Now::since(started), events) {
            pump.act(action);
        }
        if pump.reported.elapsed() >= TICK {
            pump.report();
        }
    }
}

struct Pump<'a> {
    shared: &'a Arc<Shared>,
    net: &'a Network,
    engine: Engine,
    /// Present while the store is open.
    lines: Option<Lines>,
    reported: Instant,
    /// The number of the first head reported, and when that was.
    first_head: Option<(u64, Instant)>,
}

impl Pump<'_> {
    fn take(&mut self, input: Input) -> Event {
        match input {
            Input::Event(Event::Closed) => {
                self.lines = None;
                Event::Closed
            }
            Input::Event(event) => event,
            Input::Message(peer, raw, _permit) => Event::Message(peer, raw),
            Input::Opened(resume, lines) => {
                self.lines = Some(lines);
                Event::Opened(resume)
            }
        }
    }

    fn report(&mut self) {
        self.reported = Instant::now();
        *self.shared.report.lock() = self.engine.report();
        if let Some(head) = self.engine.head() {
            let (number, at) = *self.first_head.get_or_insert((head.number, self.reported));
            let moves = head.number > number && at.elapsed() > self.shared.root_interval;
            self.shared.chain_moves.store(moves, Relaxed);
        }
    }

    fn act(&self, action: Action) {
        match (action, &self.lines) {
            (Action::Send(peer, raw), _) => self.net.send(peer, raw),
            (Action::Run(Job::Verify(verify)), _) => spawn_verify(verify, self.shared.clone()),
            (Action::NeedPeers(hungry), _) => self.net.set_needs_peers(hungry),
            (Action::ReportPeer(peer, reputation), _) => self.judge(peer, reputation),
            (Action::Run(Job::Write(write)), Some(lines)) => {
                lines.writes.send(write).ok();
            }
            (Action::Run(Job::Checkpoint(checkpoint)), Some(lines)) => {
                lines.checkpoints.send(checkpoint).ok();
            }
            (Action::Ready(ready), Some(lines)) => {
                // The first report that says synced must have the final figures.
                *self.shared.report.lock() = self.engine.report();
                lines.ready.set(ready).ok();
            }
            (Action::Run(_) | Action::Ready(_), None) => {}
        }
    }

    fn judge(&self, peer: PeerId, reputation: Reputation) {
        if reputation == Reputation::Liar
            && let Some((_, info)) = self.net.peers().iter().find(|(id, _)| *id == peer)
        {
            self.shared.liars.lock().caught(info);
        }
        self.net.report_peer(peer, reputation);
    }
}

fn spawn_verify(verify: Verify, shared: Arc<Shared>) {
    rayon::spawn_fifo(move || {
        let Some(reader) = shared.reader() else { return };
        match verify.run(&reader) {
            Ok(verified) => shared.tell(Event::Verified(verified)),
            Err(error) => shared.fail(error),
        }
    });
}
