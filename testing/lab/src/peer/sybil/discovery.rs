//! The sybils in discv5: each identity calls on every node, and recommends only bad peers.
//!
//! A node learns the record of whoever opens a session with it. So it hears of every identity
//! within a second of its start, and passes them on to the nodes that ask it.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use discv5::{ConfigBuilder, Discv5, Event, ListenConfig};
use enr::NodeId;
use larkspur_net::Enr;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use super::{DIAL_INTERVAL, Group, Identity};

/// How often a node that has answered is pinged again, in case it has restarted and forgotten us.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

/// Starts discovery for every identity. They call on the victims once the group has `turned`.
pub(super) async fn start(group: &Group, turned: &watch::Sender<bool>) -> io::Result<()> {
    let own: Vec<_> = group.identities.iter().map(Identity::record).collect();
    let allies = Arc::new(group.allies.iter().map(Enr::node_id).collect::<HashSet<_>>());
    let failed = |error| io::Error::other(format!("cannot start discovery: {error:?}"));
    for (identity, record) in group.identities.iter().zip(&own) {
        let listen = ListenConfig::from_ip(identity.listen.ip(), identity.listen.port());
        let config = ConfigBuilder::new(listen).disable_enr_update().build();
        let mut discv5 = Discv5::new(record.clone(), identity.signing_key(), config)
            .map_err(io::Error::other)?;
        discv5.start().await.map_err(failed)?;
        let events = discv5.event_stream().await.map_err(failed)?;
        // The group's own records come last, and replace those without the promise of state. A
        // bucket that is full is no failure.
        group.allies.iter().chain(&own).for_each(|ally| _ = discv5.add_enr(ally.clone()));

        let discv5 = Arc::new(discv5);
        tokio::spawn(forget_strangers(discv5.clone(), events, allies.clone()));
        for victim in &group.victims {
            tokio::spawn(keep_calling(discv5.clone(), victim.clone(), turned.subscribe()));
        }
    }
    Ok(())
}

/// Takes all but the bad peers out of the table from which others are answered.
async fn forget_strangers(
    discv5: Arc<Discv5>,
    mut events: mpsc::Receiver<Event>,
    allies: Arc<HashSet<NodeId>>,
) {
    while let Some(event) = events.recv().await {
        if let Event::NodeInserted { node_id, .. } = event
            && !allies.contains(&node_id)
        {
            discv5.remove_node(&node_id);
        }
    }
}

async fn keep_calling(discv5: Arc<Discv5>, victim: Enr, mut turned: watch::Receiver<bool>) {
    let _ = turned.wait_for(|turned| *turned).await;
    sleep(DIAL_INTERVAL.mul_f64(rand::random())).await;
    loop {
        let pause = sleep(DIAL_INTERVAL);
        match discv5.send_ping(victim.clone()).await {
            Ok(_) => sleep(REMINDER_INTERVAL).await,
            Err(_) => pause.await,
        }
    }
}
