//! Handing back the memory that the allocator keeps for a thread.

/// Call it when a thread is about to sit idle. mimalloc keeps half a megabyte for each size of
/// large block that a thread has used, until that thread allocates again. With the two dozen threads
/// of a node that follows, that comes to tens of megabytes.
pub(crate) fn release_spare_memory() {
    mimalloc::collect(false);
}
