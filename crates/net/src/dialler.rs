//! Carries out the peer manager's decisions: it starts dials, and closes connections.

use std::sync::Arc;
use std::time::Duration;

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
    let mut ticks = hub.ticks(POLL_INTERVAL);
    loop {
        for action in hub.poll() {
            match action {
                Action::Dial(contact) => {
                    tokio::spawn(connection::dial(hub.clone(), contact));
                }
                Action::Disconnect(peer, reason) => hub.disconnect(peer, reason),
            }
        }
        tokio::time::sleep(MIN_POLL_INTERVAL).await;
        tokio::select! {
            _ = ticks.tick() => {}
            () = hub.manager_changed() => {}
        }
    }
}
