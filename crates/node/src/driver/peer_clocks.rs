//! What peers say that the time is. It decides nothing but the reason that is given when no root is fresh.

use std::collections::HashMap;
use std::time::Duration;

use larkspur_net::{PeerId, PeerInfo};
use larkspur_sync::{Event, Now};
use larkspur_wire::{Gossip, Host};

/// The Unix time that each connected peer has sent.
#[derive(Default)]
pub(super) struct PeerClocks(HashMap<PeerId, u64>);

impl PeerClocks {
    pub(super) fn observe(&mut self, event: &Event) {
        match event {
            Event::Message(peer, raw) => {
                if let Some(unix_ms) = Gossip::clock_in(raw) {
                    self.0.insert(*peer, unix_ms);
                }
            }
            Event::Disconnected(peer) => _ = self.0.remove(peer),
            _ => {}
        }
    }

    /// For each subnet of `peers`, the least that our clock is ahead of those there. A peer read its clock
    /// after its connection began, so no delay adds to that.
    pub(super) fn leads(&self, peers: &[(PeerId, PeerInfo)]) -> Vec<Duration> {
        let mut leads = HashMap::new();
        let now = Duration::from_millis(Now::unix_ms());
        for (peer, info) in peers {
            let Some(theirs) = self.0.get(peer) else { continue };
            let ours = now.saturating_sub(info.began.elapsed());
            let lead = ours.saturating_sub(Duration::from_millis(*theirs));
            let least = leads.entry(Host::of(info.addr.ip()).subnet()).or_insert(lead);
            *least = lead.min(*least);
        }
        leads.into_values().collect()
    }
}
