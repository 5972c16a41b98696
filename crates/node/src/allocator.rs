//! Handing back the memory that the allocator keeps for a thread.

/// mimalloc frees an empty page only after this many collections. A forced collection would do it
/// at once, but it also returns all the heap's free pages to the kernel, and faulting those in
/// again costs 3 ms a root.
const COLLECTIONS: usize = 32;

/// Call it when a thread is about to sit idle. mimalloc keeps a page of up to half a megabyte for each
/// size of block that a thread has used. With the two dozen threads of a node that follows and answers
/// reads, that comes to 30 MB.
pub(crate) fn release_spare_memory() {
    for _ in 0..COLLECTIONS {
        mimalloc::collect(false);
    }
}
