//! Handing back the memory that the allocator keeps for a thread.

/// Call it when a thread is about to sit idle. mimalloc keeps half a megabyte for each size of
/// large block that a thread has used, until that thread allocates again. With the two dozen threads
/// of a node that follows, that comes to tens of megabytes.
pub(crate) fn release_spare_memory() {
    mimalloc::collect(false);
}

/// The same, and gives the whole heap's free pages back to the kernel. Call it between two roots.
///
/// Left alone, the allocator keeps them for seconds and makes barely used blocks of them, which then
/// stay. That is 30 MB of a following node. Faulting them in again would slow a join, which never rests.
pub(crate) fn release_all_spare_memory() {
    mimalloc::collect(true);
}
