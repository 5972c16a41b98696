//! A node is never left half alive.
//!
//! If one thread or task died, the node would still answer `/status` and never sync again. It is
//! better to crash: the service manager restarts the node, and it recovers. A program that
//! hosts a node keeps its own panics, so only `larkspur run` installs the hook.

use std::sync::Once;
use std::time::Duration;
use std::{panic, process, thread};

use crate::http::is_evm_thread;

/// How long the panic's message may wait for a standard error that nobody reads.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs the `work` of one of the node's threads, and ends the process if that panics.
pub(super) fn within(work: impl FnOnce()) {
    if panic::catch_unwind(panic::AssertUnwindSafe(work)).is_err() {
        process::abort();
    }
}

/// Has every panic end the process, also one that a runtime would catch. The EVM's threads are
/// exempt: they change nothing, and a stranger chooses what they run.
pub fn abort_on_any_panic() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let print_message = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if is_evm_thread() {
                return;
            }
            // Without another thread the message is still worth the risk: it may say why there is none.
            let _timer = thread::Builder::new().spawn(|| {
                thread::sleep(MESSAGE_TIMEOUT);
                process::abort();
            });
            print_message(panic);
            process::abort();
        }));
    });
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Stdio};
    use std::{env, io};

    use larkspur_chain::Network;
    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use crate::Settings;
    use crate::driver::Node;

    /// Runs the test `name` again in a process that has a node, and there calls `fail`. Nobody reads
    /// that process's standard error.
    fn assert_aborts(name: &str, fail: fn(&Node)) {
        const FOLDER: &str = "ABORT_TEST_FOLDER";
        if let Some(folder) = env::var_os(FOLDER) {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            let network = Network::parse("id = 7\nroot_interval = '2s'\nretained_roots = 8");
            let listen = "127.0.0.1:0".parse().unwrap();
            let settings = Settings { listen, ..Settings::default() };
            let node = Node::start(network.unwrap(), folder.into(), settings).unwrap();
            return fail(&node);
        }
        let folder = tempfile::tempdir().unwrap();
        let (_unread, log) = io::pipe().unwrap();
        let mut child = Command::new(env::current_exe().unwrap());
        child.args([name, "--nocapture"]).env(FOLDER, folder.path());
        let status = child.stdout(Stdio::null()).stderr(log).status().unwrap();
        assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()));
    }

    #[test]
    fn a_panic_in_a_thread_of_the_node_ends_the_process_without_the_hook() {
        assert_aborts("a_panic_in_a_thread_of_the_node", |node| {
            node.spawn("test", |_, _| panic!("a bug")).unwrap();
            node.stop();
        });
    }

    #[test]
    fn a_panic_in_any_thread_ends_the_process() {
        assert_aborts("a_panic_in_any_thread", |_| {
            super::abort_on_any_panic();
            std::thread::spawn(|| panic!("a bug")).join().ok();
        });
    }

    #[test]
    fn a_panic_in_a_task_such_as_the_networks_ends_the_process() {
        assert_aborts("a_panic_in_a_task", |_| {
            super::abort_on_any_panic();
            let runtime = tokio::runtime::Builder::new_multi_thread().build().unwrap();
            runtime.block_on(runtime.spawn(async { panic!("a bug") })).ok();
        });
    }

    #[test]
    fn a_panic_whose_message_cannot_be_written_ends_the_process() {
        assert_aborts("a_panic_whose_message", |_| {
            super::abort_on_any_panic();
            // This is more than a pipe holds.
            std::thread::spawn(|| panic!("{}", "a bug ".repeat(1 << 20))).join().ok();
        });
    }
}
