//! The buffers from which appends go to the device.
//!
//! For each direct write the kernel pins every page of its buffer and lists it for the device, so these
//! are huge pages where the system allows. They pass from one file's threads to the next's, and are freed with the last.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use memmap2::MmapMut;
use parking_lot::Mutex;

/// What the device is given at a time.
pub(super) const BUFFER_BYTES: usize = 4 << 20;

static MAPPED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The size of all write buffers that this process has ever mapped. No allocator sees those.
pub fn mapped_buffer_bytes() -> usize {
    MAPPED_BYTES.load(Ordering::Relaxed)
}

/// The buffers that nobody is using.
#[derive(Default)]
pub(super) struct Buffers(Mutex<Vec<MmapMut>>);

impl Buffers {
    /// Those of this process.
    pub(super) fn shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<Buffers>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock();
        let buffers = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&buffers);
        buffers
    }

    /// Lends `work` a buffer that starts at a page.
    pub(super) fn lend(&self, work: impl FnOnce(&mut [u8]) -> io::Result<()>) -> io::Result<()> {
        let spare = self.0.lock().pop();
        let mut buffer = spare.map_or_else(new_buffer, Ok)?;
        let result = work(&mut buffer);
        self.0.lock().push(buffer);
        result
    }
}

fn new_buffer() -> io::Result<MmapMut> {
    let buffer = MmapMut::map_anon(BUFFER_BYTES)?;
    MAPPED_BYTES.fetch_add(BUFFER_BYTES, Ordering::Relaxed);
    #[cfg(target_os = "linux")]
    buffer.advise(memmap2::Advice::HugePage).ok();
    Ok(buffer)
}
