//! When the allocator gives memory back.

use std::ffi::c_long;

use mimalloc::sys::mi_option_purge_delay;
use parking_lot::Mutex;

/// mimalloc returns free memory to the kernel after four times this. That has to be longer than the
/// time between roots, or each block faults in again the 3 MB that the last one used.
const PURGE_DELAY_MS: c_long = 15_000;

/// mimalloc frees an empty page only after this many collections. A forced collection would do it
/// at once, but it also returns all the heap's free pages to the kernel, and faulting those in
/// again costs 3 ms a root.
const COLLECTIONS: usize = 32;

/// How many [`NoSpareMemory`] there are, and the delay to go back to after the last.
static SUSPENDED: Mutex<(usize, c_long)> = Mutex::new((0, 0));

/// Lets the allocator keep its free memory from one root to the next.
pub(crate) fn keep_memory_between_roots() {
    let (count, delay) = &mut *SUSPENDED.lock();
    *delay = PURGE_DELAY_MS;
    if *count == 0 {
        mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

/// While there is one, the allocator keeps no free memory. Over a large block, call or answer, what it
/// kept in sizes and threads that no longer need it would come to several times that.
pub(crate) struct NoSpareMemory(());

impl NoSpareMemory {
    pub(crate) fn begin() -> Self {
        let (count, delay) = &mut *SUSPENDED.lock();
        if *count == 0 {
            *delay = mimalloc::option_get(mi_option_purge_delay);
            mimalloc::option_set(mi_option_purge_delay, 0);
        }
        *count += 1;
        Self(())
    }
}

impl Drop for NoSpareMemory {
    fn drop(&mut self) {
        let (count, delay) = &mut *SUSPENDED.lock();
        *count -= 1;
        if *count == 0 {
            mimalloc::option_set(mi_option_purge_delay, *delay);
        }
    }
}

/// The part of `--memory` that the allocator may keep free, unless debts or a store that is larger than the page cache have taken it.
pub(crate) struct SpareRoom {
    bytes: usize,
    taken: Option<NoSpareMemory>,
}

impl SpareRoom {
    pub(crate) fn new(bytes: usize) -> Self {
        Self { bytes, taken: None }
    }

    /// Notes that the store now takes so many `bytes` of it.
    pub(crate) fn set_taken(&mut self, bytes: usize) {
        if bytes < self.bytes {
            self.taken = None;
        } else if self.taken.is_none() {
            // Once there is no delay, nothing looks at the memory that was waiting for it.
            mimalloc::collect(true);
            self.taken = Some(NoSpareMemory::begin());
        }
    }
}

/// Gives back all free memory, and runs `work` while the allocator keeps none.
pub(crate) fn without_spare_memory(work: impl FnOnce()) {
    let _no_spare = NoSpareMemory::begin();
    mimalloc::collect(true);
    work();
}

/// Call it when a thread is about to sit idle. mimalloc keeps a page of up to half a megabyte for each
/// size of block that a thread has used. With the two dozen threads of a node that follows and answers
/// reads, that comes to 30 MB.
pub(crate) fn release_spare_memory() {
    for _ in 0..COLLECTIONS {
        mimalloc::collect(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allocator_keeps_no_free_memory_while_the_store_has_its_room() {
        let mut room = SpareRoom::new(100);
        room.set_taken(100);
        // A node that becomes synced meanwhile must not undo that.
        keep_memory_between_roots();
        assert_eq!(mimalloc::option_get(mi_option_purge_delay), 0);
        room.set_taken(99);
        assert!(room.taken.is_none());
    }
}
