//! Bounds how many JSON-RPC requests are answered at once, and shares those turns between clients.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// There is one turn for this much of the budget for bodies. By default that gives 64, which keep the
/// threads that read the disk busy several times over.
const BYTES_PER_TURN: usize = 2 << 20;

/// A turn lasts until this is dropped.
pub(in crate::http) type Turn = [OwnedSemaphorePermit; 2];

pub(in crate::http) struct Turns {
    all: Arc<Semaphore>,
    /// One client always leaves half of the turns to others.
    per_client: usize,
    /// Only clients with a request in progress or waiting are kept.
    clients: Mutex<HashMap<Host, Weak<Semaphore>>>,
}

impl Turns {
    pub(super) fn new(max_buffered_bytes: usize) -> Self {
        Self::with_count((max_buffered_bytes / BYTES_PER_TURN).max(2))
    }

    pub(in crate::http) fn with_count(turns: usize) -> Self {
        Self {
            all: Arc::new(Semaphore::new(turns)),
            per_client: turns / 2,
            clients: Mutex::default(),
        }
    }

    /// Waits for a turn. A client's surplus requests wait in a
    /// queue of its own, so they are not ahead of anyone else's.
    pub(in crate::http) async fn take(&self, client: Host) -> Turn {
        let own = self.semaphore_of(client).acquire_owned().await;
        let shared = self.all.clone().acquire_owned().await;
        [own, shared].map(|permit| permit.expect("the semaphores are never closed"))
    }

    fn semaphore_of(&self, client: Host) -> Arc<Semaphore> {
        let mut clients = self.clients.lock();
        clients.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            clients.retain(|_, semaphore| semaphore.strong_count() > 0);
            let semaphore = Arc::new(Semaphore::new(self.per_client));
            clients.insert(client, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
