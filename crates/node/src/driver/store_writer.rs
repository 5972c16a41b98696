//! The store's thread: it opens the store, makes the engine's writes, and opens it again if it
//! fails.
//!
//! Every failure of the disk has the same remedy as a crash: close, reopen, and resume from the
//! last checkpoint. On a full disk the store is cleaned, and reopened when there is room. A damaged
//! one is repaired first.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use larkspur_store::{Error, Reader, Result, Store};
use larkspur_sync::{Event, Resume, TICK};
use tracing::{info, warn};

use super::abort_on_panic::AbortOnPanic;
use super::folder::Folder;
use super::inbox::{Input, Lines};
use super::shared::{DiskState, Job, Shared};

/// How often a disk that has failed is tried again.
const RETRY: Duration = Duration::from_millis(500);

/// The pause of the background scrub after each megabyte or so. It gets through 180 GB in two days.
const SCRUB_PAUSE: Duration = Duration::from_secs(1);

/// The pause between its passes, so that it does not read a small store over and over.
const SCRUB_REST: Duration = Duration::from_secs(30);

/// Keeps the store, starting from its first opening, until the node stops.
pub(super) fn run(shared: &Shared, folder: &Folder, mut opened: Result<Store>) {
    let (mut damaged, mut last_failure) = (false, None);
    loop {
        let Err(failure) = opened.and_then(|store| keep(shared, folder, store)) else { return };
        damaged |= matches!(failure, Error::Damaged(_));
        let full = failure == Error::Full;
        // Reads that were under way keep the files locked for a moment.
        if failure != Error::Locked {
            if last_failure.replace(failure.clone()).as_ref() != Some(&failure) {
                let remedy = if damaged { "repaired" } else { "reopened at its last checkpoint" };
                warn!("{failure}; the store will be {remedy}");
            }
            shared.disk.write().failure = Some(failure);
        }
        thread::sleep(RETRY);
        if full {
            make_room(shared, folder);
        }
        if shared.is_stopping() {
            return;
        }
        let repaired = if damaged { repair(shared, folder) } else { Ok(()) };
        damaged &= repaired.is_err();
        opened = repaired.and_then(|()| folder.open());
    }
}

/// Cleans the store once, and waits until the disk has room.
fn make_room(shared: &Shared, folder: &Folder) {
    let mut is_cleaned = false;
    while !folder.has_room() && !shared.is_stopping() {
        if !is_cleaned {
            is_cleaned = folder.reclaim() != Err(Error::Locked);
        }
        thread::sleep(RETRY);
    }
}

fn repair(shared: &Shared, folder: &Folder) -> Result<()> {
    shared.disk.write().failure = Some(Error::Damaged("it is being repaired".into()));
    folder.repair(|| !shared.is_stopping())
}

/// Runs one opening of the store, until the node stops or the store fails.
fn keep(shared: &Shared, folder: &Folder, mut store: Store) -> Result<()> {
    let (checked, reader) = (folder.mark_running()?, store.reader());
    let (writes, write_queue) = crossbeam_channel::unbounded();
    let (checkpoints, checkpoint_queue) = crossbeam_channel::unbounded();
    let ready = Arc::default();
    *shared.disk.write() = DiskState {
        reader: Some(reader.clone()),
        checked,
        ready: Arc::clone(&ready),
        ..DiskState::default()
    };
    shared.inbox.send(Input::Opened(Resume::of(&store), Lines { writes, checkpoints, ready }));
    thread::scope(|scope| {
        if checked {
            shared.tell(Event::FilesChecked);
        }
        scope.spawn(|| {
            let _abort = AbortOnPanic;
            check_files(shared, &reader, checked).unwrap_or_else(|error| shared.fail(error));
        });
        scope.spawn(|| {
            work_off(shared, Job::Checkpoint, checkpoint_queue, |checkpoint| {
                let Some(checkpoint) = checkpoint else { return Ok(false) };
                checkpoint.run(&reader).map(|()| shared.tell(Event::Checkpointed))?;
                Ok(false)
            })
        });
        work_off(shared, Job::Write, write_queue, |write| {
            let Some(write) = write else { return store.maintain() };
            shared.tell(Event::Written(write.run(&mut store)?));
            Ok(false)
        });
    });
    shared.tell(Event::Closed);

    let DiskState { failure, checked, .. } = std::mem::take(&mut *shared.disk.write());
    if let Some(failure) = failure {
        shared.disk.write().failure = Some(failure.clone());
        return Err(failure);
    }
    drop(reader);
    store.close()?;
    if checked { folder.mark_stopped() } else { Ok(()) }
}

fn goes_on(shared: &Shared) -> bool {
    !shared.is_stopping() && shared.disk.read().reader.is_some()
}

/// Runs each job in `queue`, all of one `kind`. While there is none, `run` is called without one.
/// It returns whether it has more work of its own, and is then called again at once.
fn work_off<T>(
    shared: &Shared,
    kind: Job,
    queue: Receiver<T>,
    mut run: impl FnMut(Option<T>) -> Result<bool>,
) {
    let (_abort, mut wait) = (AbortOnPanic, TICK * 2);
    while goes_on(shared) {
        let job = match queue.recv_timeout(wait) {
            Ok(job) => Some(job),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        *shared.disk.write().busy_since(kind) = Some(Instant::now());
        match run(job) {
            Ok(is_busy) => wait = if is_busy { Duration::ZERO } else { TICK * 2 },
            Err(error) => shared.fail(error),
        }
        *shared.disk.write().busy_since(kind) = None;
    }
}

/// Hashes cannot show damage below one that still matches, so after an unclean stop every file is
/// read before anything is answered from them. The download goes on meanwhile. From then on the
/// files are read slowly, again and again, to find rot in data that nobody asks for.
fn check_files(shared: &Shared, reader: &Reader, is_checked: bool) -> Result<()> {
    if !is_checked && reader.scrub(|| goes_on(shared))? {
        info!("the last stop was unclean; the files have been checked, and are sound");
        shared.disk.write().checked = true;
        shared.tell(Event::FilesChecked);
    }
    while pause(shared, SCRUB_REST) && reader.scrub(|| pause(shared, SCRUB_PAUSE))? {}
    Ok(())
}

/// Waits, unless the store is to be closed. Returns whether it stays open.
fn pause(shared: &Shared, time: Duration) -> bool {
    let end = Instant::now() + time;
    while goes_on(shared) && Instant::now() < end {
        thread::sleep(TICK * 2);
    }
    goes_on(shared)
}
