//! How much memory a value owns, found by dropping it. This trusts none of the node's own counts.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// An allocator that counts what each thread frees. Without it the simulator checks no bound on memory.
pub struct CountingAllocator<A>(pub A);

// SAFETY: every call is passed on unchanged, and the counter neither allocates nor panics.
#[allow(unsafe_code)]
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { self.0.realloc(old, layout, new_size) }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get().wrapping_add(layout.size()));
        // SAFETY: as above.
        unsafe { self.0.dealloc(old, layout) }
    }
}

/// Drops `value`, and returns the bytes on the heap that nothing else shared.
pub(crate) fn weigh<T>(value: T) -> usize {
    let before = FREED_BYTES.get();
    drop(value);
    FREED_BYTES.get().wrapping_sub(before)
}
