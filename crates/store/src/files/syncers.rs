//! The threads that sync one file while their caller syncs another.
//!
//! Each block needs that twice, and to start a thread costs more processor time than the sync. So they are kept.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use parking_lot::Mutex;

use super::system::File;

/// There are as many as were ever needed at once, which is one for each open store.
static IDLE: Mutex<Vec<Syncer>> = Mutex::new(Vec::new());

/// The ends of one thread's queues. The thread ends when they are dropped.
struct Syncer {
    files: Sender<Arc<dyn File>>,
    outcomes: Receiver<io::Result<()>>,
}

impl Syncer {
    fn start() -> io::Result<Self> {
        let (files, queue) = mpsc::channel::<Arc<dyn File>>();
        let (answer, outcomes) = mpsc::channel();
        thread::Builder::new().name("store-sync".into()).spawn(move || {
            for file in queue {
                let outcome = file.sync();
                // The caller may close the file as soon as it has the outcome.
                drop(file);
                answer.send(outcome).ok();
            }
        })?;
        Ok(Self { files, outcomes })
    }
}

/// Syncs `file` while this thread does `work`, or after that if the system has no thread left.
pub(super) fn sync_beside(file: Arc<dyn File>, work: &mut dyn FnMut()) -> io::Result<()> {
    let idle = IDLE.lock().pop();
    let Ok(syncer) = idle.map_or_else(Syncer::start, Ok) else {
        work();
        return file.sync();
    };
    syncer.files.send(file).expect("an idle syncer waits for files");
    work();
    let outcome = syncer.outcomes.recv().expect("a sync does not panic");
    IDLE.lock().push(syncer);
    outcome
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use crate::{FileSystem, OsFileSystem};

    #[test]
    #[cfg(target_os = "linux")]
    fn each_caller_gets_the_outcome_of_its_own_file_and_no_thread_keeps_that_open() {
        let dir = tempfile::tempdir().unwrap();
        let sound = OsFileSystem.create(&dir.path().join("log")).unwrap();
        let unsyncable = OsFileSystem.open(Path::new("/dev/full")).unwrap();
        for _ in 0..3 {
            let mut inner = None;
            sound.sync_beside(&mut || inner = Some(unsyncable.sync_beside(&mut || {}))).unwrap();
            assert!(inner.unwrap().is_err());
            assert_eq!(std::sync::Arc::strong_count(&sound), 1);
        }
    }
}
