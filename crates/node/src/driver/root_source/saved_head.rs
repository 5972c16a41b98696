//! Saves the head that a restart must not forget.
//!
//! Reads wait while a head is being linked, and must not wait for the disk. So this has a thread of its own.

use std::sync::Arc;
use std::{io, thread};

use crossbeam_channel::{Sender, bounded};
use larkspur_chain::TrustedHeader;
use parking_lot::Mutex;

use crate::driver::shared::Shared;

type Wanted = Mutex<Option<TrustedHeader>>;

/// Its thread ends with the last clone.
#[derive(Clone)]
pub(super) struct SavedHead {
    shared: Arc<Shared>,
    wanted: Arc<Wanted>,
    wake: Sender<()>,
}

impl SavedHead {
    pub(super) fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let (wake, woken) = bounded(1);
        let wanted = Arc::<Wanted>::default();
        let this = Self { shared: shared.clone(), wanted: wanted.clone(), wake };
        let keep_saving = move || {
            while woken.recv().is_ok() {
                save(&shared, &wanted);
            }
        };
        thread::Builder::new().name("saved-head".into()).spawn(keep_saving)?;
        Ok(this)
    }

    /// Has `head` saved soon. A save that fails is tried again at the next call.
    pub(super) fn set(&self, head: Option<&TrustedHeader>) {
        // The source's JSON would make each floor many times as large.
        *self.wanted.lock() = head.map(|it| TrustedHeader::vouched(**it, it.hash()));
        self.wake.try_send(()).ok();
    }

    /// Waits until that is saved, or has failed.
    pub(super) fn flush(&self) {
        save(&self.shared, &self.wanted);
    }
}

fn save(shared: &Shared, wanted: &Wanted) {
    if let Some(reader) = shared.store.reader() {
        reader.change_source_notes(|notes| notes.unchecked.clone_from(&wanted.lock())).ok();
    }
}
