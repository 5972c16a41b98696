//! Carries out the peer manager's decisions: it starts dials, and closes connections.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::connection;
use crate::hub::Hub;
use crate::peer_manager::Action;

/// How often the peer manager is asked although nothing has happened: its shortest back-off.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The least time between two rounds of decisions. Each looks at every node that we know, and any
/// stranger can cause one by connecting.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs until the network stops.
pub(crate) async fn run(hub: Arc<Hub>) {
    let mut ticks = hub.ticks_by_demand(POLL_INTERVAL);
    loop {
        let polled = Instant::now();
        for action in hub.poll() {
            match action {
                Action::Dial(contact) => {
                    tokio::spawn(connection::dial(hub.clone(), contact));
                }
                Action::Disconnect(peer, reason) => hub.disconnect(peer, reason),
            }
        }
        let changed = async {
            hub.manager_changed().await;
            sleep_until(polled + MIN_POLL_INTERVAL).await;
        };
        tokio::select! {
            () = ticks.tick() => {}
            () = changed => {}
        }
    }
}
