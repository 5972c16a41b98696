//! Carries out the peer manager's decisions: it starts dials, and closes connections.

use std::sync::Arc;

use tokio::time::{Instant, sleep_until};

use crate::connection;
use crate::hub::{Hub, SEARCHING_TICK};
use crate::peer_manager::Action;

/// A round of decisions looks at every node that we know, and any stranger can cause one by connecting.
/// So the next waits this many times as long as the last one took.
const POLL_COST_FACTOR: u32 = 100;

/// Runs until the network stops.
pub(crate) async fn run(hub: Arc<Hub>) {
    let mut ticks = hub.ticks_by_demand();
    loop {
        let polled = Instant::now();
        let actions = hub.poll();
        let pause = (polled.elapsed() * POLL_COST_FACTOR).min(SEARCHING_TICK);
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
