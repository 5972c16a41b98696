//! Bounds how many JSON-RPC requests are answered at once, and shares those turns between clients.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Enough to keep the threads that read the disk busy several times over.
const MAX_TURNS: usize = 64;

/// One client can keep those threads busy by itself, and still leaves half of the turns to others.
const MAX_TURNS_PER_CLIENT: usize = MAX_TURNS / 2;

pub(super) struct Turns {
    all: Arc<Semaphore>,
    /// Only clients with a request in progress or waiting are kept.
    clients: Mutex<HashMap<Host, Weak<Semaphore>>>,
}

impl Turns {
    pub(super) fn new() -> Self {
        Self { all: Arc::new(Semaphore::new(MAX_TURNS)), clients: Mutex::default() }
    }

    /// Waits for a turn, which lasts until the result is dropped. A client's surplus requests wait
    /// in a queue of its own, so they are not ahead of anyone else's.
    pub(super) async fn take(&self, client: Host) -> [OwnedSemaphorePermit; 2] {
        let own = self.semaphore_of(client).acquire_owned().await;
        let shared = self.all.clone().acquire_owned().await;
        [own, shared].map(|permit| permit.expect("the semaphores are never closed"))
    }

    fn semaphore_of(&self, client: Host) -> Arc<Semaphore> {
        let mut clients = self.clients.lock();
        clients.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            clients.retain(|_, semaphore| semaphore.strong_count() > 0);
            let semaphore = Arc::new(Semaphore::new(MAX_TURNS_PER_CLIENT));
            clients.insert(client, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
