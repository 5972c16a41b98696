//! What all tasks share: the peer manager, the live connections, and the way to the network's owner.
//!
//! The peer manager and the table of links change together, under the peer manager's lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_wire::eth;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::connection::{self, Intake, Link, Throttle};
use crate::peer_manager::{Action, Arrival, PeerManager};
use crate::rlpx::DisconnectReason;
use crate::{Config, Error, Event, PeerId, PeerInfo, node_id};

/// How often the peer manager is asked although nothing has happened: its shortest back-off.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Hub {
    pub(crate) config: Config,
    /// The Status for new connections, which starts as the configured one.
    pub(crate) eth: Mutex<Option<eth::Status>>,
    pub(crate) download: Throttle,
    pub(crate) upload: Throttle,
    pub(crate) intake: Intake,
    pub(crate) on_event: Box<dyn Fn(Event) + Send + Sync>,
    manager: Mutex<PeerManager>,
    manager_changed: Notify,
    links: RwLock<BTreeMap<PeerId, Arc<Link>>>,
    next_peer: AtomicU64,
    started: Instant,
}

impl Hub {
    pub(crate) fn new(
        config: Config,
        on_event: Box<dyn Fn(Event) + Send + Sync>,
    ) -> Result<Self, Error> {
        let local = node_id(&config.key.public_key());
        let mut manager = PeerManager::new(local, config.max_peers, config.needs_peers);
        for url in &config.static_peers {
            manager.pin(url.parse()?);
        }
        Ok(Self {
            eth: Mutex::new(config.eth),
            download: Throttle::new(config.download_rate),
            upload: Throttle::new(config.upload_rate),
            intake: Intake::new(config.intake_bytes),
            config,
            on_event,
            manager: Mutex::new(manager),
            manager_changed: Notify::new(),
            links: RwLock::default(),
            next_peer: AtomicU64::new(0),
            started: Instant::now(),
        })
    }

    /// Does what the peer manager decides, for ever.
    pub(crate) async fn run(self: Arc<Self>) {
        let mut ticks = self.ticks(POLL_INTERVAL);
        loop {
            let actions = self.manager.lock().poll(self.started.elapsed());
            for action in actions {
                match action {
                    Action::Dial(contact) => {
                        tokio::spawn(connection::dial(self.clone(), contact));
                    }
                    Action::Drop(peer, reason) => {
                        if let Some(link) = self.link(peer) {
                            link.outbox.close(reason);
                        }
                    }
                }
            }
            tokio::select! {
                _ = ticks.tick() => {}
                () = self.manager_changed.notified() => {}
            }
        }
    }

    /// Ticks at once, and then in step with all other timers, so that an idle node wakes seldom.
    /// Ticks that fall into a pause of this process are skipped.
    pub(crate) fn ticks(&self, period: Duration) -> Interval {
        let mut ticks = interval_at(self.started, period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        ticks
    }

    /// Tells the peer manager something, with the time, and has its decisions carried out.
    pub(crate) fn update<T>(&self, tell: impl FnOnce(&mut PeerManager, Duration) -> T) -> T {
        let result = tell(&mut self.manager.lock(), self.started.elapsed());
        self.manager_changed.notify_one();
        result
    }

    pub(crate) fn inspect<T>(&self, ask: impl FnOnce(&PeerManager) -> T) -> T {
        ask(&self.manager.lock())
    }

    /// Asks the peer manager for a place for `link`.
    pub(crate) fn admit(self: &Arc<Self>, link: &Arc<Link>) -> Result<Admission, DisconnectReason> {
        let PeerInfo { node, addr, inbound, .. } = link.info;
        let peer = self.next_peer.fetch_add(1, Ordering::Relaxed);
        self.update(|manager, now| {
            manager.admit(now, Arrival { peer, node, ip: addr.ip(), inbound })?;
            self.links.write().insert(peer, link.clone());
            Ok(Admission { hub: self.clone(), peer })
        })
    }

    pub(crate) fn link(&self, peer: PeerId) -> Option<Arc<Link>> {
        self.links.read().get(&peer).cloned()
    }

    pub(crate) fn peers(&self) -> Vec<(PeerId, PeerInfo)> {
        self.links.read().iter().map(|(peer, link)| (*peer, link.info.clone())).collect()
    }
}

/// A connection's place. It is given back on drop, however the connection ends.
pub(crate) struct Admission {
    hub: Arc<Hub>,
    pub(crate) peer: PeerId,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.hub.update(|manager, now| {
            manager.closed(now, self.peer);
            self.hub.links.write().remove(&self.peer);
        });
    }
}
