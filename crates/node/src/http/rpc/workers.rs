//! Threads for work that may block, shared fairly between clients.
//!
//! A switch of threads costs several times what a cached read does. So no more workers are woken than there
//! are cores, only once the requests that are ready have been queued, and a worker hands its results back
//! together. A job that blocks would then hold up the others. But whoever has waited for [`PATIENCE`]
//! takes the results that are ready and wakes one more worker, and does so again whenever its wait has doubled.

use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use larkspur_wire::Host;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::error::Error;
use crate::allocator::release_spare_memory;

/// The shortest time that tokio's timers tell.
const PATIENCE: Duration = Duration::from_millis(1);
const MAX_PATIENCE: Duration = Duration::from_millis(256);

/// An idle worker gives back its spare memory after the first, and ends after the second.
const RELEASE_AFTER: Duration = Duration::from_millis(20);
const END_AFTER: Duration = Duration::from_secs(10);

/// What the threads of one pool are like.
pub(super) struct Kind {
    pub name: &'static str,
    /// One client always leaves half of them to others.
    pub threads: usize,
    pub on_start: fn(),
}

/// Does its work, and returns what hands back the result.
type Job = Box<dyn FnOnce() -> Delivery + Send>;
type Delivery = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Client {
    jobs: VecDeque<Job>,
    running: usize,
}

#[derive(Default)]
struct State {
    /// Those with jobs that wait or run.
    clients: HashMap<Host, Client>,
    /// Those with jobs that wait, in the order in which they are served.
    order: VecDeque<Host>,
    finished: Vec<Delivery>,
    /// When the first of those was begun.
    undelivered_since: Option<Instant>,
    awake: usize,
    /// The last to have worked is woken first, so that the others can end.
    idle: Vec<Thread>,
}

/// A pool that has threads only while it needs them. Each connection has at most one job in it.
pub(super) struct Workers {
    kind: Kind,
    cores: usize,
    state: Mutex<State>,
}

/// Does not let a job be forgotten in the queue when its client leaves.
struct Waiter<'a>(&'a Arc<Workers>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.hurry();
    }
}

impl Workers {
    pub(super) fn new(kind: Kind, cores: usize) -> Arc<Self> {
        Arc::new(Self { cores: cores.min(kind.threads), kind, state: Mutex::default() })
    }

    /// Does `work` on one of the threads. It is done even if this is dropped.
    pub(super) async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        client: Host,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, mut result) = oneshot::channel();
        let job: Job = Box::new(move || {
            let outcome = catch_unwind(AssertUnwindSafe(work)).ok();
            Box::new(move || drop(sender.send(outcome)))
        });
        self.push(client, job);
        let waiter = Waiter(self);
        tokio::task::yield_now().await;
        self.wake_one(self.cores);
        let mut patience = PATIENCE;
        loop {
            if let Ok(outcome) = tokio::time::timeout(patience, &mut result).await {
                std::mem::forget(waiter);
                return outcome.ok().flatten().ok_or(Error::Interrupted);
            }
            self.hurry();
            patience = MAX_PATIENCE.min(2 * patience);
        }
    }

    fn hurry(self: &Arc<Self>) {
        deliver(&mut self.state.lock());
        self.wake_one(self.kind.threads);
    }

    fn push(&self, host: Host, job: Job) {
        let state = &mut *self.state.lock();
        let client = state.clients.entry(host).or_default();
        if client.jobs.is_empty() {
            state.order.push_back(host);
        }
        client.jobs.push_back(job);
    }

    /// The place in the order of the first client that may have another thread.
    fn next_client(&self, state: &State) -> Option<usize> {
        state.order.iter().position(|host| state.clients[host].running < self.kind.threads / 2)
    }

    fn take(&self, state: &mut State) -> Option<(Host, Job)> {
        let host = state.order.remove(self.next_client(state)?)?;
        let client = state.clients.get_mut(&host)?;
        let job = client.jobs.pop_front()?;
        client.running += 1;
        if !client.jobs.is_empty() {
            state.order.push_back(host);
        }
        Some((host, job))
    }

    /// Wakes or starts a worker, if there is a job for it and fewer than `most` are awake.
    fn wake_one(self: &Arc<Self>, most: usize) {
        let mut state = self.state.lock();
        if state.awake >= most || self.next_client(&state).is_none() {
            return;
        }
        state.awake += 1;
        let idle = state.idle.pop();
        drop(state);
        if let Some(worker) = idle {
            return worker.unpark();
        }
        let this = self.clone();
        let runtime = Handle::try_current();
        let work = move || {
            let _context = runtime.as_ref().map(Handle::enter);
            this.work();
        };
        if thread::Builder::new().name(self.kind.name.into()).spawn(work).is_err() {
            self.state.lock().awake -= 1;
        }
    }

    fn work(&self) {
        (self.kind.on_start)();
        let mut state = self.state.lock();
        loop {
            if let Some((host, job)) = self.take(&mut state) {
                do_job(&mut state, host, job);
            } else if !state.finished.is_empty() {
                deliver(&mut state);
            } else if !rest(&mut state) {
                return;
            }
        }
    }
}

fn do_job(state: &mut MutexGuard<State>, host: Host, job: Job) {
    let started = Instant::now();
    let delivery = MutexGuard::unlocked(state, job);
    let since = *state.undelivered_since.get_or_insert(started);
    state.finished.push(delivery);
    let client = state.clients.get_mut(&host).expect("it is kept while a job of its runs");
    client.running -= 1;
    if client.running == 0 && client.jobs.is_empty() {
        state.clients.remove(&host);
    }
    let now = Instant::now();
    if now > since.min(started) + PATIENCE {
        deliver(state);
    }
    // Only a long job takes much memory, and beside it this costs nothing.
    if now > started + PATIENCE {
        MutexGuard::unlocked(state, release_spare_memory);
    }
}

fn deliver(state: &mut MutexGuard<State>) {
    state.undelivered_since = None;
    let finished = std::mem::take(&mut state.finished);
    let is_one = finished.len() <= 1;
    let deliver_all = || finished.into_iter().for_each(|delivery| delivery());
    MutexGuard::unlocked(state, || match Handle::try_current() {
        // Each wake-up from here could take this thread's core.
        Ok(runtime) if !is_one => drop(runtime.spawn(async { deliver_all() })),
        _ => deliver_all(),
    });
}

/// Sleeps until this worker is woken, and returns false if it is to end instead.
fn rest(state: &mut MutexGuard<State>) -> bool {
    let me = thread::current();
    let since = Instant::now();
    state.awake -= 1;
    state.idle.push(me.clone());
    MutexGuard::unlocked(state, || thread::park_timeout(RELEASE_AFTER));
    while let Some(place) = state.idle.iter().position(|worker| worker.id() == me.id()) {
        if since.elapsed() >= END_AFTER {
            state.idle.remove(place);
            return false;
        }
        MutexGuard::unlocked(state, || {
            release_spare_memory();
            thread::park_timeout(END_AFTER);
        });
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: u8) -> Host {
        Host::of([192, 0, 2, number].into())
    }

    fn on_one_core() -> Arc<Workers> {
        Workers::new(Kind { name: "test", threads: 4, on_start: || {} }, 1)
    }

    #[tokio::test]
    async fn jobs_that_block_hold_up_neither_those_before_them_nor_another_clients() {
        let (workers, (release, released)) = (on_one_core(), crossbeam_channel::bounded::<()>(0));
        let start = |client, blocks: bool| {
            let (workers, released) = (workers.clone(), released.clone());
            tokio::spawn(async move {
                workers.run(host(client), move || blocks && released.recv().is_err()).await
            })
        };
        let before = start(1, false);
        let blocked = Vec::from_iter((0..10).map(|_| start(1, true)));
        let after = start(2, false);
        for quick in [before, after] {
            assert!(!quick.await.unwrap().unwrap());
        }
        assert_eq!(workers.run(host(2), || 7).await.unwrap(), 7);
        assert!(workers.state.lock().clients[&host(1)].running <= 2);
        drop(release);
        for job in blocked {
            assert!(job.await.unwrap().unwrap());
        }
        assert!(workers.state.lock().clients.is_empty());
    }

    #[tokio::test]
    async fn a_job_whose_client_has_left_does_not_stay_in_the_queue() {
        let (workers, (sender, done)) = (on_one_core(), oneshot::channel());
        assert!(
            futures_util::FutureExt::now_or_never(workers.run(host(1), || sender.send(())))
                .is_none()
        );
        done.await.unwrap();
    }
}
