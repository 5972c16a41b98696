//! A node is never left half alive.
//!
//! If one thread died, the node would still answer `/status` and never sync again. It is better to
//! crash: the service manager restarts the node, and it recovers.

/// Ends the process if the thread that holds it panics.
pub(super) struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;
    use std::{env, thread};

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use super::*;

    #[test]
    fn a_panic_in_a_guarded_thread_ends_the_process() {
        const IS_CHILD: &str = "ABORT_TEST_CHILD";
        if env::var_os(IS_CHILD).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            let fail = || {
                let _abort = AbortOnPanic;
                panic!("a bug");
            };
            return drop(thread::spawn(fail).join());
        }
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.arg("in_a_guarded_thread").env(IS_CHILD, "").output();
        assert_eq!(output.unwrap().status.signal(), Some(Signal::ABORT.as_raw()));
    }
}
