//! The engine's thread: events in, actions out. It never waits for anything but its next input.

use std::sync::Arc;
use std::time::Instant;

use alloy_rlp::Encodable;
use larkspur_net::{Network, PeerId};
use larkspur_store::{Reader, Result};
use larkspur_sync::{Action, Engine, Event, Job, Offence, TICK};

use super::inbox::{Input, Lines};
use super::shared::Shared;

/// Runs the engine until the node stops.
pub(super) fn run(shared: &Arc<Shared>, net: &Network, engine: Engine) {
    let mut sync_loop = SyncLoop { shared, net, engine, lines: None };
    while !shared.is_stopping() {
        let events =
            shared.inbox.batch(TICK / 2).map(|input| to_event(input, &mut sync_loop.lines));
        for action in sync_loop.engine.step(shared.now(), events) {
            sync_loop.act(action);
        }
        if shared.reported_at.lock().elapsed() >= TICK {
            sync_loop.report();
        }
    }
}

struct SyncLoop<'a> {
    shared: &'a Arc<Shared>,
    net: &'a Network,
    engine: Engine,
    /// Present while the store is open.
    lines: Option<Lines>,
}

/// The engine's event for `input`. Notes on the way whether the store is open.
fn to_event(input: Input, lines: &mut Option<Lines>) -> Event {
    match input {
        Input::Event(Event::Closed) => {
            *lines = None;
            Event::Closed
        }
        Input::Event(event) => event,
        Input::Opened(resume, opened) => {
            *lines = Some(opened);
            Event::Opened(resume)
        }
    }
}

impl SyncLoop<'_> {
    fn report(&mut self) {
        *self.shared.reported_at.lock() = Instant::now();
        let report = self.engine.report();
        self.net.report_delivered(report.peers.iter().map(|it| (it.id, it.delivered_bytes)));
        *self.shared.report.lock() = report;
        if let Some(head) = self.engine.head() {
            self.net.report_head(head.number, head.signed().length());
            self.shared.clock.lock().observe(self.shared.now(), head.timestamp_ms);
        }
    }

    fn act(&self, action: Action) {
        match (action, &self.lines) {
            (Action::Send(peer, raw), _) => self.net.send(peer, raw),
            (Action::Run(Job::Verify(verify)), _) => {
                spawn_job(self.shared.clone(), |_| Ok(Event::Verified(verify.run())));
            }
            (Action::Run(Job::Sketch(sketch)), _) => {
                spawn_job(self.shared.clone(), |reader| sketch.run(reader).map(Event::Sketched));
            }
            (Action::NeedPeers(needed), _) => self.net.set_needs_peers(needed),
            (Action::ReportPeer(peer, reputation), _) => self.net.report_peer(peer, reputation),
            (Action::Blame(peer, offence), _) => self.blame(peer, offence),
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

    fn blame(&self, peer: PeerId, offence: Offence) {
        if let Some((_, info)) = self.net.peers().iter().find(|(id, _)| *id == peer) {
            self.shared.offenders.lock().record(info, offence, Instant::now());
        }
    }
}

/// Runs a job on any thread, unless the store has been closed by then.
fn spawn_job(shared: Arc<Shared>, job: impl FnOnce(&Reader) -> Result<Event> + Send + 'static) {
    rayon::spawn_fifo(move || {
        let Some(reader) = shared.reader() else { return };
        match job(&reader) {
            Ok(event) => shared.tell(event),
            Err(error) => shared.fail(error),
        }
    });
}
