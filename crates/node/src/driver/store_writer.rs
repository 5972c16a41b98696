//! The store's threads: one that opens it and writes, one for checkpoints, and one that reads its
//! files. What each of them does is the [`Supervisor`]'s to say.

use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use larkspur_sync::TICK;
use parking_lot::Mutex;

use super::abort_on_panic::AbortOnPanic;
use super::inbox::{Input, StoreChannels};
use super::shared::Shared;
use crate::supervisor::{Opened, RETRY, Supervisor};

/// The pause of the background scrub after each megabyte or so. It gets through 180 GB in two days.
const SCRUB_PAUSE: Duration = Duration::from_secs(1);

/// The pause between its passes, so that it does not read a small store over and over.
const SCRUB_REST: Duration = Duration::from_secs(30);

/// Keeps the store open until the node stops.
pub(super) fn run(shared: &Shared, mut supervisor: Supervisor) {
    loop {
        if let Some(opened) = supervisor.open(|| !shared.is_stopping()) {
            run_store(shared, &mut supervisor, opened);
            supervisor.close();
        }
        if !shared.is_stopping() {
            thread::sleep(RETRY);
        }
        if shared.is_stopping() {
            return;
        }
    }
}

/// Runs one opening of the store, until the node stops or the store fails.
fn run_store(shared: &Shared, supervisor: &mut Supervisor, Opened { resume, ready }: Opened) {
    let (writes, write_queue) = crossbeam_channel::unbounded();
    let (checkpoints, checkpoint_queue) = crossbeam_channel::unbounded();
    shared.inbox.send(Input::Opened(resume, StoreChannels { writes, checkpoints, ready }));
    thread::scope(|scope| {
        scope.spawn(|| {
            let _abort = AbortOnPanic;
            shared.store.check_files(|| goes_on(shared));
            while pause(shared, SCRUB_REST) {
                shared.store.scrub(|| pause(shared, SCRUB_PAUSE));
            }
        });
        scope.spawn(|| {
            work_off(shared, &shared.checkpointing_since, checkpoint_queue, |checkpoint| {
                if let Some(checkpoint) = checkpoint {
                    shared.store.checkpoint(checkpoint);
                }
                false
            });
        });
        work_off(shared, &shared.writing_since, write_queue, |write| {
            let Some(write) = write else { return supervisor.maintain() };
            supervisor.write(write);
            false
        });
    });
}

fn goes_on(shared: &Shared) -> bool {
    !shared.is_stopping() && shared.store.is_open()
}

/// Runs each job in `queue`, and notes when it began. While there is none, `run` is called without
/// one. It returns whether it has more work of its own, and is then called again at once.
fn work_off<T>(
    shared: &Shared,
    busy_since: &Mutex<Option<Instant>>,
    queue: Receiver<T>,
    mut run: impl FnMut(Option<T>) -> bool,
) {
    let (_abort, mut wait) = (AbortOnPanic, TICK * 2);
    while goes_on(shared) {
        let job = match queue.recv_timeout(wait) {
            Ok(job) => Some(job),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        *busy_since.lock() = Some(Instant::now());
        wait = if run(job) { Duration::ZERO } else { TICK * 2 };
        *busy_since.lock() = None;
    }
}

/// Waits, unless the store is to be closed. Returns whether it stays open.
fn pause(shared: &Shared, time: Duration) -> bool {
    let end = Instant::now() + time;
    while goes_on(shared) && Instant::now() < end {
        thread::sleep(TICK * 2);
    }
    goes_on(shared)
}
