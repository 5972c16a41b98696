//! The threads on which the EVM runs, apart from those that read, follow and serve.
//!
//! A stranger chooses what they run. So they come last for the processor, and a panic on one of them
//! fails only its call.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;
use std::thread;

use tokio::runtime::{Builder, Runtime};

use crate::allocator::release_spare_memory;
use crate::http::listener::{Caller, Turns};
use crate::http::rpc::error::Error;

/// A call takes up to about 100 MB, and one client gets half of the threads.
const MAX_THREADS: usize = 8;

/// Below the threads that serve peers, which have 10.
const NICENESS: i32 = 15;

thread_local! {
    static IS_EVM_THREAD: Cell<bool> = const { Cell::new(false) };
}

struct Pool {
    /// It starts threads when they are needed, and ends them when they idle.
    runtime: Runtime,
    /// One for each thread.
    turns: Turns,
}

static POOL: LazyLock<Pool> = LazyLock::new(|| {
    let on_start = || {
        IS_EVM_THREAD.set(true);
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).ok();
    };
    let runtime =
        Builder::new_current_thread().thread_name("evm").on_thread_start(on_start).build();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    Pool {
        runtime: runtime.expect("without I/O and timers it needs nothing of the system"),
        turns: Turns::with_count((2 * cores).min(MAX_THREADS)),
    }
});

/// Whether this thread runs calls, and so catches its own panics.
pub(crate) fn is_evm_thread() -> bool {
    IS_EVM_THREAD.get()
}

/// Does `work` on one of the threads. Meanwhile `caller` holds no turn that a read could use.
pub(in crate::http::rpc) async fn run<T: Send + 'static>(
    caller: &Caller,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    caller.end_turn();
    let turn = POOL.turns.take(caller.client).await;
    let outcome = spawn(move || {
        // The thread stays busy even if the client has gone.
        let _turn = turn;
        work()
    })
    .await;
    caller.take_turn().await;
    outcome
}

async fn spawn<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let guarded = move || {
        let outcome = catch_panic(work);
        release_spare_memory();
        outcome
    };
    POOL.runtime.spawn_blocking(guarded).await.unwrap_or(Err(Error::Interrupted))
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
    use super::*;

    #[tokio::test]
    async fn a_panic_fails_its_call_and_neither_the_next_nor_the_process() {
        const IS_CHILD: &str = "EVM_PANIC_TEST";
        // The hook that ends the process would also do so for any other test that fails.
        if std::env::var_os(IS_CHILD).is_none() {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            let output = child.arg("a_panic_fails_its_call").env(IS_CHILD, "1").output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"));
        }
        crate::driver::abort_on_panic::install();
        let failed = spawn::<()>(|| panic!("a bug in a precompile")).await;
        assert!(failed.unwrap_err().to_string().contains("a bug in a precompile"));
        assert_eq!(spawn(|| Ok(7)).await.unwrap(), 7);
    }
}
