//! Times how long a node takes to answer a read again, once a fault on it has been undone.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use crate::checker::Client;
use crate::now_ms;

/// How often the node is asked. This is the error of the time.
const ASK_INTERVAL: Duration = Duration::from_millis(50);

/// Asks on a thread that ends with the first answer, or when this is dropped.
pub(super) struct Comeback {
    /// The number of the strike that has been undone.
    pub(super) strike: usize,
    answered_ms: Arc<OnceLock<u64>>,
}

impl Comeback {
    /// Unless the scenario lets the lab `read`, the node's `/ready` stands for a read.
    pub(super) fn watch(strike: usize, http: SocketAddr, read: bool) -> Self {
        let answered_ms = Arc::<OnceLock<u64>>::default();
        let weak = Arc::downgrade(&answered_ms);
        thread::spawn(move || {
            let client = Client::new(http);
            while let Some(answered_ms) = weak.upgrade() {
                if if read { client.reads() } else { client.ready() == Some(true) } {
                    answered_ms.get_or_init(now_ms);
                    return;
                }
                thread::sleep(ASK_INTERVAL);
            }
        });
        Self { strike, answered_ms }
    }

    pub(super) fn answered_ms(&self) -> Option<u64> {
        self.answered_ms.get().copied()
    }
}
