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

/// In a large network a round takes longer, so the least time is also this many times the last round's.
const POLL_COST_FACTOR: u32 = 100;

/// Runs until the network stops.
pub(crate) async fn run(hub: Arc<Hub>) {
    let mut ticks = hub.ticks_by_demand(POLL_INTERVAL);
    loop {
        let polled = Instant::now();
        let actions = hub.poll();
        let pause = (polled.elapsed() * POLL_COST_FACTOR).clamp(MIN_POLL_INTERVAL, POLL_INTERVAL);
        for action in actions {
            match action {
                Action::Dial(contact) => {
                    tokio::spawn(connection::dial(hub.clone(), contact));
                }
                Action::Disconnect(peer, reason) => hub.disconnect(peer, reason),
            }
        }
        let changed = async {
            hub.manager_changed().await;
            sleep_until(polled + pause).await;
        };
        tokio::select! {
            () = ticks.tick() => {}
            () = changed => {}
        }
    }
}
