//! The store's thread: it opens the store, makes the engine's writes, and opens it again if it
//! fails.
//!
//! Every failure of the disk has the same remedy as a crash: close, reopen, and resume from the
//! last checkpoint. A full disk is reopened when there is room, and a damaged one is salvaged
//! first.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use larkspur_store::{Error, Reader, Result, Store};
use larkspur_sync::{Event, Resume, TICK};
use tracing::{info, warn};

use super::folder::Folder;
use super::inbox::{Input, Lines};
use super::shared::{DiskState, Job, Shared};
use super::vital::Vital;

/// How often a disk that has failed is tried again.
const RETRY: Duration = Duration::from_millis(500);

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
                warn!(
                    "{failure}; nothing that was checkpointed is lost, and the store will be reopened"
                );
            }
            shared.disk.write().failure = Some(failure);
        }
        thread::sleep(RETRY);
        if full && !damaged {
            wait_for_room(shared, folder, false);
        }
        if shared.is_stopping() {
            return;
        }
        let repaired = if damaged { repair(shared, folder) } else { Ok(()) };
        damaged &= repaired.is_err();
        opened = repaired.and_then(|()| folder.open());
    }
}

fn wait_for_room(shared: &Shared, folder: &Folder, for_copy: bool) {
    while !folder.has_room(for_copy) && !shared.is_stopping() {
        thread::sleep(RETRY);
    }
}

/// A copy that does not fit would fill the disk and get nowhere, so room for it is waited for.
fn repair(shared: &Shared, folder: &Folder) -> Result<()> {
    folder.clear_for_repair()?;
    if !folder.has_room(true) {
        warn!(
            "repairing the store needs room for a copy of it; make room, or delete it to start afresh"
        );
        shared.disk.write().failure = Some(Error::Full);
        wait_for_room(shared, folder, true);
    }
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
        } else {
            scope.spawn(|| check_files(shared, &reader));
        }
        scope.spawn(|| {
            work_off(shared, Job::Checkpoint, checkpoint_queue, |checkpoint| {
                checkpoint.run(&reader).map(|()| Event::Checkpointed)
            })
        });
        work_off(shared, Job::Write, write_queue, |write| {
            write.run(&mut store).map(Event::Written)
        });
    });
    shared.tell(Event::Closed);

    let DiskState { failure, checked, .. } = std::mem::take(&mut *shared.disk.write());
    if let Some(failure) = failure {
        shared.disk.write().failure = Some(failure.clone());
        return Err(failure);
    }
    reader.checkpoint()?;
    drop((store, reader));
    if checked { folder.mark_stopped() } else { Ok(()) }
}

fn goes_on(shared: &Shared) -> bool {
    !shared.is_stopping() && shared.disk.read().reader.is_some()
}

/// Runs each job in `queue`, all of one `kind`, and tells the engine.
fn work_off<T>(
    shared: &Shared,
    kind: Job,
    queue: Receiver<T>,
    mut run: impl FnMut(T) -> Result<Event>,
) {
    let _vital = Vital;
    while goes_on(shared) {
        let job = match queue.recv_timeout(TICK * 2) {
            Ok(job) => job,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        *shared.disk.write().busy_since(kind) = Some(Instant::now());
        match run(job) {
            Ok(event) => shared.tell(event),
            Err(error) => shared.fail(error),
        }
        *shared.disk.write().busy_since(kind) = None;
    }
}

/// Hashes cannot show damage below one that still matches, so after an unclean stop every file is
/// read before anything is answered from them. The download goes on meanwhile.
fn check_files(shared: &Shared, reader: &Reader) {
    let _vital = Vital;
    match reader.scrub(|| goes_on(shared)) {
        Ok(false) => {}
        Ok(true) => {
            info!("the last stop was unclean; the files have been checked, and are sound");
            shared.disk.write().checked = true;
            shared.tell(Event::FilesChecked);
        }
        Err(error) => shared.fail(error),
    }
}
