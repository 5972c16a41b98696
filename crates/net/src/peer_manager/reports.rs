//! Takes in what peers have done: asked, delivered or lied.

use std::time::Duration;

use larkspur_wire::{Host, PeerId, Reputation};

use super::PeerManager;
use super::pools::Pool;
use crate::identity::NodeId;
use crate::rlpx::DisconnectReason;

impl PeerManager {
    /// Takes in the engine's opinion. A liar loses its slot.
    pub fn report_peer(&mut self, now: Duration, peer: PeerId, reputation: Reputation) {
        let Some(node) = self.table.node_of(peer) else { return };
        node.report(reputation);
        if let Some(host) = node.proven_host().filter(|_| reputation == Reputation::Liar) {
            node.on_lie(peer, self.bans.on_lie(now, host));
            self.disconnect(now, peer, DisconnectReason::PROTOCOL_BREACH);
        }
    }

    /// Notes that node `id` has lied on the connection `peer`, which has ended. If it is back, it loses its slot.
    pub(crate) fn report_departed_liar(
        &mut self,
        now: Duration,
        peer: PeerId,
        id: NodeId,
        host: Host,
    ) {
        let node = self.table.entry(now, id);
        if node.has_lied_as(peer) {
            return;
        }
        node.on_lie(peer, self.bans.on_lie(now, host));
        if let Some(connection) = node.connection() {
            self.disconnect(now, connection.peer, DisconnectReason::PROTOCOL_BREACH);
        }
    }

    /// Takes back the report that `peer` has lied, unless its node has been called a liar again since.
    pub fn pardon(&mut self, now: Duration, peer: PeerId) {
        let Some((id, _)) = self.table.nodes().find(|(_, node)| node.has_lied_as(peer)) else {
            return;
        };
        if let Some(host) = self.table.entry(now, id).pardon() {
            self.bans.on_pardon(now, host);
        }
    }

    /// Notes how many verified bytes `peer` has delivered in all.
    pub fn report_delivered(&mut self, now: Duration, peer: PeerId, total_bytes: u64) {
        let baseline = self.baseline();
        let Some(connection) = self.table.connection_mut(peer) else { return };
        let before = std::mem::replace(&mut connection.delivered_bytes, total_bytes);
        if total_bytes > before {
            connection.delivered_at = Some(now);
        }
        if let Some(baseline) = baseline {
            connection.allowance.earn(total_bytes.saturating_sub(before) as usize, baseline, now);
        }
        if total_bytes > before && connection.pool == Pool::Callers {
            self.promote_caller(peer);
        }
    }

    /// Notes that `peer` has a use for its slot.
    pub fn on_request(&mut self, now: Duration, peer: PeerId) {
        if let Some(connection) = self.table.connection_mut(peer) {
            connection.asked_at = Some(now);
            self.callers.on_request(connection.host.subnet());
        }
    }

    /// What was last reported of `peer`, if it has a slot.
    pub fn reputation(&self, peer: PeerId) -> Option<Reputation> {
        Some(self.table.connection(peer)?.reputation)
    }
}
