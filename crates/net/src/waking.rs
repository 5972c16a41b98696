//! Whether a packet may interrupt what a core is doing.
//!
//! A download brings a packet every few microseconds. On a busy core, switching to the network's thread for
//! each costs more than reading and decrypting it. So until the node serves, those threads wait for the end of the
//! scheduler's time slice, a few milliseconds, and then read all that has come. An idle core still runs them at once.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

thread_local! {
    static IS_DEFERRED: Cell<bool> = const { Cell::new(false) };
}

/// How the threads of one network are woken.
#[derive(Default)]
pub(crate) struct Waking {
    is_serving: AtomicBool,
}

impl Waking {
    /// Others now wait for what this node passes on.
    pub(crate) fn on_serving(&self) {
        self.is_serving.store(true, Relaxed);
    }

    /// Brings the calling thread up to date.
    pub(crate) fn apply(&self) {
        let is_deferred = !self.is_serving.load(Relaxed);
        if IS_DEFERRED.replace(is_deferred) != is_deferred {
            defer(is_deferred);
        }
    }
}

/// A real-time or idle policy is the operator's, and stays. If the kernel refuses, that costs only processor time.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn defer(is_deferred: bool) {
    use libc::{SCHED_BATCH, SCHED_OTHER};

    if matches!(policy(), SCHED_OTHER | SCHED_BATCH) {
        let policy = if is_deferred { SCHED_BATCH } else { SCHED_OTHER };
        // SAFETY: all fields of the parameters are integers, and the kernel only reads them. rustix lacks this call.
        unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) };
    }
}

#[cfg(not(target_os = "linux"))]
fn defer(_: bool) {}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn policy() -> libc::c_int {
    // SAFETY: it takes no pointer.
    unsafe { libc::sched_getscheduler(0) }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_deferred_only_until_the_node_serves() {
        let usual = policy();
        let waking = Waking::default();
        waking.apply();
        let joining = policy();
        waking.on_serving();
        waking.apply();
        let expected = match usual {
            libc::SCHED_OTHER | libc::SCHED_BATCH => [libc::SCHED_BATCH, libc::SCHED_OTHER],
            operators => [operators; 2],
        };
        assert_eq!([joining, policy()], expected);
    }
}
