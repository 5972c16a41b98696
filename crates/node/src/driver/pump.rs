//! The engine's thread: events in, actions out. It never waits for anything but its next input.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use larkspur_net::{Network, PeerId, Permit};
use larkspur_sync::{Action, CatchUp, Check, Engine, Event, Resume, Standing, TICK, Write};
use larkspur_wire::Raw;

use super::shared::Shared;

/// The most inputs taken before the engine is polled, so that a flood cannot put that off.
const MOST_INPUTS: usize = 256;

/// What wakes the pump. The queue is bounded by what feeds it: peers' permits, and our own actions.
pub(super) enum Input {
    Event(Event),
    Message(PeerId, Raw, Permit),
    Opened(Resume, Lines),
}

/// The way to one opening of the store. What is sent after it has failed goes nowhere.
pub(super) struct Lines {
    pub writes: Sender<Write>,
    pub checkpoints: Sender<()>,
}

pub(super) fn run(
    shared: &Arc<Shared>,
    net: &Network,
    mut engine: Engine,
    inputs: &Receiver<Input>,
) {
    let started = Instant::now();
    let (mut lines, mut catch_up, mut serving) = (None, CatchUp::default(), false);
    let (mut reported, mut first_head) = (started, None);
    while !shared.is_stopping() {
        let first = inputs.recv_timeout(TICK / 2);
        for input in first.into_iter().chain(inputs.try_iter().take(MOST_INPUTS)) {
            let event = match input {
                Input::Event(Event::Closed) => {
                    lines = None;
                    Event::Closed
                }
                Input::Event(event) => event,
                Input::Message(peer, raw, _permit) => Event::Message(peer, raw),
                Input::Opened(resume, new) => {
                    (lines, catch_up) = (Some(new), CatchUp::default());
                    Event::Opened(resume)
                }
            };
            engine.handle(started.elapsed(), event);
        }
        if lines.is_some() {
            note_catching_up(shared, &engine, &mut catch_up);
        }
        if serving != shared.serving().is_some() {
            serving = !serving;
            engine.handle(started.elapsed(), Event::Serving(serving));
        }
        for action in engine.poll(started.elapsed()) {
            act(action, shared, net, lines.as_ref());
        }
        if reported.elapsed() >= TICK {
            reported = Instant::now();
            *shared.report.lock() = engine.report();
            if let Some(head) = engine.head() {
                let (number, at) = *first_head.get_or_insert((head.number, reported));
                shared
                    .chain_moves
                    .store(head.number > number && at.elapsed() > shared.root_interval, Relaxed);
            }
        }
    }
}

fn note_catching_up(shared: &Shared, engine: &Engine, catch_up: &mut CatchUp) {
    if shared.disk.read().caught_up {
        return;
    }
    let held = shared.reader().and_then(|reader| reader.latest()).map(|(header, _)| *header);
    let [heard, held] = [engine.head().map(|head| **head), held]
        .map(|header| header.filter(|header| shared.is_fresh(header)));
    if catch_up.update(heard.as_ref(), held.as_ref()) && held.is_some() {
        // The first report that says synced must have the final figures.
        *shared.report.lock() = engine.report();
        shared.disk.write().caught_up = true;
    }
}

fn act(action: Action, shared: &Arc<Shared>, net: &Network, lines: Option<&Lines>) {
    match action {
        Action::Send(peer, raw) => net.send(peer, raw),
        Action::Check(check) => spawn_check(check, shared.clone()),
        Action::Write(write) => drop(lines.map(|lines| lines.writes.send(write).ok())),
        Action::Checkpoint => drop(lines.map(|lines| lines.checkpoints.send(()))),
        Action::Hungry(hungry) => net.set_hungry(hungry),
        Action::Judge(peer, standing) => judge(peer, standing, shared, net),
    }
}

fn judge(peer: PeerId, standing: Standing, shared: &Shared, net: &Network) {
    if standing == Standing::Liar
        && let Some((_, info)) = net.peers().iter().find(|(id, _)| *id == peer)
    {
        shared.liars.lock().caught(info);
    }
    net.judge(peer, standing);
}

fn spawn_check(check: Check, shared: Arc<Shared>) {
    rayon::spawn_fifo(move || {
        let Some(reader) = shared.reader() else { return };
        match check.run(&reader) {
            Ok(checked) => shared.tell(Event::Checked(checked)),
            Err(error) => shared.fail(error),
        }
    });
}
