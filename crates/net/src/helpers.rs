//! More threads for the connections, while one is not enough.
//!
//! Threads that share a little work wake each other for every message. So one thread waits for all sockets and
//! timers, and usually does all else too. Only while connections take half of its time do they run on the helpers.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// Connections need help once they have taken half of this time.
const WINDOW: Duration = Duration::from_millis(100);

/// They then get it for this long, which outlasts the pauses of a download.
const HELP_TIME: Duration = Duration::from_secs(1);

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Decides where connections run.
pub(crate) struct Helpers {
    /// A small machine has none.
    threads: Option<Handle>,
    load: Mutex<Load>,
}

/// The time that connections have taken in the present window.
struct Load {
    window_end: Instant,
    taken: Duration,
    needs_help_until: Instant,
}

impl Load {
    fn add(&mut self, time: Duration, now: Instant) {
        if now >= self.window_end {
            self.window_end = now + WINDOW;
            self.taken = Duration::ZERO;
        }
        self.taken += time;
        if self.taken > WINDOW / 2 {
            self.needs_help_until = now + HELP_TIME;
        }
    }
}

impl Helpers {
    pub(crate) fn new(threads: Option<Handle>) -> Arc<Self> {
        let now = Instant::now();
        let load = Load { window_end: now, taken: Duration::ZERO, needs_help_until: now };
        Arc::new(Self { threads, load: Mutex::new(load) })
    }

    /// Runs `connection` until it ends, or the helpers stop while they have it.
    pub(crate) async fn run(self: Arc<Self>, mut connection: Task) {
        let Some(threads) = &self.threads else { return connection.await };
        let home = Handle::current();
        while let Some(task) = self.run_while(false, &home, connection).await {
            let this = self.clone();
            let home = home.clone();
            match threads.spawn(async move { this.run_while(true, &home, task).await }).await {
                Ok(Some(task)) => connection = task,
                _ => return,
            }
        }
    }

    /// Runs `task` for as long as `needs_help` is right, and gives it back unless it has ended. Its timers
    /// belong to its `home`, wherever it runs.
    async fn run_while(&self, needs_help: bool, home: &Handle, mut task: Task) -> Option<Task> {
        let has_ended = poll_fn(|context| {
            let began = Instant::now();
            if needs_help != (began < self.load.lock().needs_help_until) {
                return Poll::Ready(false);
            }
            let _home = home.enter();
            let polled = task.as_mut().poll(context);
            let now = Instant::now();
            self.load.lock().add(now - began, now);
            polled.map(|()| true)
        });
        if has_ended.await { None } else { Some(task) }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_busy_connection_moves_to_the_helpers_and_comes_back_when_it_is_idle() {
        let home = Builder::new_current_thread().enable_all().build().unwrap();
        let threads = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let (has_ended, ended) = std::sync::mpsc::channel();
        let home_thread = thread::current().id();
        let connection = async move {
            while thread::current().id() == home_thread {
                thread::sleep(WINDOW);
                tokio::task::yield_now().await;
            }
            while thread::current().id() != home_thread {
                tokio::time::sleep(WINDOW).await;
            }
            has_ended.send(()).unwrap();
        };
        let helpers = Helpers::new(Some(threads.handle().clone()));
        let _home = home.enter();
        let run = tokio::time::timeout(Duration::from_secs(60), helpers.run(Box::pin(connection)));
        home.block_on(run).unwrap();
        ended.try_recv().unwrap();
    }
}
