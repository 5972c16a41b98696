//! Saves the head that a restart must not forget.
//!
//! Reads wait while a head is being linked, and must not wait for the disk. So this has a thread of its own.

use std::sync::Arc;
use std::{io, thread};

use crossbeam_channel::{Sender, bounded};
use larkspur_chain::TrustedHeader;
use larkspur_store::SourceNotes;

use crate::driver::shared::Shared;

/// What should be on the disk.
pub(in crate::driver) struct HeadToSave(Option<TrustedHeader>);

/// Its thread ends with the last clone.
#[derive(Clone)]
pub(super) struct SavedHead {
    shared: Arc<Shared>,
    wake: Sender<()>,
}

impl SavedHead {
    pub(super) fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let (wake, woken) = bounded(1);
        let this = Self { shared: shared.clone(), wake };
        let keep_saving = move || {
            while woken.recv().is_ok() {
                save_head(&shared);
            }
        };
        thread::Builder::new().name("saved-head".into()).spawn(keep_saving)?;
        Ok(this)
    }

    /// Has `head` saved soon. A save that fails is tried again at the next call.
    pub(super) fn set(&self, head: Option<&TrustedHeader>) {
        // The source's JSON would make each floor many times as large.
        let bare = head.map(|it| TrustedHeader::vouched(**it, it.hash()));
        *self.shared.head_to_save.lock() = Some(HeadToSave(bare));
        self.wake.try_send(()).ok();
    }

    /// Waits until that is saved, or has failed.
    pub(super) fn flush(&self) {
        save_head(&self.shared);
    }
}

pub(in crate::driver) fn save_head(shared: &Shared) {
    let change = |notes: &mut SourceNotes| {
        if let Some(HeadToSave(head)) = &*shared.head_to_save.lock() {
            notes.unchecked.clone_from(head);
        }
    };
    if let Some(reader) = shared.store.reader() {
        reader.change_source_notes(change).ok();
    }
}
