//! Letting a read take the processor from a thread that serves a joiner or applies a block.
//!
//! A read wakes three threads in turn. Linux lets a busy thread finish its time slice first, whatever
//! its niceness, and that is milliseconds. Since 6.12 a thread that asks for a shorter slice goes
//! first when it wakes, and gets no larger a share for it. Older kernels ignore the request.

/// The shortest that Linux gives, and about what a read takes.
const SLICE_NS: u64 = 100_000;

/// Asks for a short time slice for the calling thread. If that is refused, only latency suffers.
pub(super) fn ask_for_short_slices() {
    set_slice(SLICE_NS);
}

/// Takes that back, for a thread that has inherited it.
pub(super) fn take_usual_slices() {
    set_slice(0);
}

#[allow(unsafe_code)]
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn set_slice(slice_ns: u64) {
    #[cfg(target_os = "linux")]
    if let Ok(niceness) = rustix::process::getpriority_process(None) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: slice_ns,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, which has the size that it states. No library
        // that we know of offers this call.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}
