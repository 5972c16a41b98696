//! The threads on which the EVM runs, apart from those that read, follow and serve.
//!
//! A stranger chooses what they run. So they come last for the processor, and a panic on one of them
//! fails only its call.
//!
//! A call may take so much memory that only a few can run at once, and those few would leave a slow disk idle.
//! So each call begins as a small one, on one of many threads. If it outgrows that, it begins again on one of the few.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::http::latency::take_usual_slices;
use crate::http::rpc::error::Error;
use crate::http::rpc::workers::Kind;

/// One client gets half of the threads.
const MAX_THREADS: u64 = 8;

/// A call takes up to about 100 MB, which leaves room for the small ones. All together must fit in the memory that an
/// operator leaves beside `--memory`.
const BYTES_PER_THREAD: u64 = 128 << 20;

/// Below the threads that serve peers, which have 10.
const NICENESS: i32 = 15;

thread_local! {
    static IS_EVM_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Small calls have as many threads as reads do, which keeps a disk busy.
pub(in crate::http::rpc) const SMALL_CALL_THREADS: Kind =
    Kind { name: "evm-small", threads: 16, on_start };

/// Makes a panic on this thread one for [`catch_panic`], where it would otherwise end the process.
pub(super) fn mark_as_evm_thread() {
    IS_EVM_THREAD.set(true);
}

fn on_start() {
    mark_as_evm_thread();
    take_usual_slices();
    rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).ok();
}

/// The threads for all other calls.
pub(in crate::http::rpc) fn threads(cores: usize, memory_bytes: u64) -> Kind {
    let threads = (2 * cores).min((memory_bytes / BYTES_PER_THREAD).clamp(2, MAX_THREADS) as usize);
    Kind { name: "evm", threads, on_start }
}

/// Whether this thread runs calls, and so catches its own panics.
pub(crate) fn is_evm_thread() -> bool {
    IS_EVM_THREAD.get()
}

pub(super) fn catch_panic<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref().copied()).unwrap_or_default();
        Err(Error::EvmPanicked(message.into()))
    })
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;

    use super::*;
    use crate::http::rpc::workers::Workers;

    #[tokio::test]
    async fn a_panic_fails_its_call_and_neither_the_next_nor_the_process() {
        const IS_CHILD: &str = "EVM_PANIC_TEST";
        // The hook that ends the process would also do so for any other test that fails.
        if std::env::var_os(IS_CHILD).is_none() {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            let output = child.arg("a_panic_fails_its_call").env(IS_CHILD, "1").output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"));
        }
        crate::driver::abort_on_any_panic();
        let workers = Workers::new(threads(1, 0), 1);
        let spawn = async |work: fn() -> Result<u8, Error>| {
            workers.run(Host::of([127, 0, 0, 1].into()), move || catch_panic(work)).await?
        };
        let failed = spawn(|| panic!("a bug in a precompile")).await;
        assert!(failed.unwrap_err().to_string().contains("a bug in a precompile"));
        assert_eq!(spawn(|| Ok(7)).await.unwrap(), 7);
    }
}
