//! What each peer may send unasked. One that overdraws its allowance is dropped, unless we cannot do without it,
//! and what it still owes is left to its address.

use std::time::Duration;

use larkspur_wire::{Baseline, Host, PeerId, Reputation};

use super::PeerManager;
use super::node::Connection;
use crate::rlpx::DisconnectReason;

/// The headers that a peer may send at once: the newest four on connecting, and two more before we
/// have heard of them.
pub(super) const HEADERS_AT_ONCE: usize = 6;

impl PeerManager {
    /// Notes the newest header. Every peer may announce each new one, and as much again besides, so
    /// the allowance follows the size of the validator set and the pace of the chain.
    pub fn report_head(&mut self, now: Duration, number: u64, header_bytes: usize) {
        let (before, _) = std::mem::replace(&mut self.head, (number, header_bytes));
        let before_since = self.head_since;
        if number != before {
            self.head_since = now;
        }
        let Some(baseline) = self.baseline().filter(|_| before > 0 && number > before) else {
            return;
        };
        for peer in self.table.peers() {
            if let Some(connection) = self.table.connection_mut(peer) {
                // A peer that has connected since does not announce all the headers that we have missed.
                let most = if connection.since > before_since {
                    larkspur_wire::MAX_HEADERS as u64
                } else {
                    u64::MAX
                };
                let headers = (number - before).min(most) as f64;
                connection.allowance.grant(2.0 * headers * header_bytes as f64, baseline, now);
            }
        }
    }

    /// Notes a new Ethereum block of `bytes`. Every peer may push it, and as much again in transactions.
    pub fn report_eth_block(&mut self, now: Duration, bytes: u64) {
        let Some(baseline) = self.baseline() else { return };
        for peer in self.table.peers() {
            if let Some(connection) = self.table.connection_mut(peer) {
                connection.allowance.grant(2.0 * bytes as f64, baseline, now);
            }
        }
    }

    /// Charges `peer` for bytes that we did not ask for. An error means that it has lost its slot.
    pub fn on_unasked(
        &mut self,
        now: Duration,
        peer: PeerId,
        bytes: usize,
    ) -> Result<(), DisconnectReason> {
        self.charge_unasked(now, peer, bytes);
        if !self.is_overdrawn(now, peer) {
            return Ok(());
        }
        self.report_peer(now, peer, Reputation::Useless);
        self.closed(now, peer);
        Err(DisconnectReason::USELESS_PEER)
    }

    /// Charges them, and leaves the verdict to the next call of [`on_unasked`](Self::on_unasked).
    pub(crate) fn charge_unasked(&mut self, now: Duration, peer: PeerId, bytes: usize) {
        if let Some(baseline) = self.baseline()
            && let Some(connection) = self.table.connection_mut(peer)
        {
            connection.allowance.spend(bytes, baseline, now);
        }
    }

    /// Whether that verdict would now cost `peer` its slot.
    pub(crate) fn is_overdrawn(&self, now: Duration, peer: PeerId) -> bool {
        let Some(baseline) = self.baseline() else { return false };
        self.table.connection(peer).is_some_and(|it| it.allowance.is_overdrawn(baseline, now))
            && !self.is_needed(peer)
    }

    /// Charges `host` for unasked bytes on a connection that has no slot yet, or none any more.
    pub fn on_unasked_without_slot(&mut self, now: Duration, host: Host, bytes: u64) {
        if let Some(baseline) = self.baseline() {
            self.bans.on_closed(now, host, bytes as f64, baseline);
        }
    }

    /// Whether `host`, which has hung up in the middle of a reply, is taken to have crashed.
    pub(crate) fn forgives_broken_reply(&mut self, now: Duration, host: Host) -> bool {
        self.bans.forgives_broken_reply(now, host.subnet())
    }

    /// Whether `peer` keeps its slot whatever it sends unasked: it is static, or no other peer is useful
    /// and we need one. Then it may be our own idea of the chain's gossip that is out of date.
    fn is_needed(&self, peer: PeerId) -> bool {
        let mut is_wanted = self.demand.needs_peers;
        let mut has_other = false;
        for (node, connection) in self.table.connections() {
            let is_useful = connection.reputation == Reputation::Useful;
            if connection.peer != peer {
                has_other |= is_useful;
            } else if node.is_static() {
                return true;
            } else {
                is_wanted |= is_useful;
            }
        }
        is_wanted && !has_other
    }

    pub(super) fn baseline(&self) -> Option<Baseline> {
        let (_, header_bytes) = self.head;
        let baseline = self.baseline?;
        Some(Baseline {
            burst_bytes: baseline.burst_bytes + HEADERS_AT_ONCE * header_bytes,
            ..baseline
        })
    }

    /// Leaves what a connection owes to its address, unless it is only its greeting.
    pub(super) fn settle(&mut self, now: Duration, connection: Connection) {
        if let Some(baseline) = self.baseline() {
            let owed_bytes = connection.allowance.owed_bytes(baseline, now);
            let (_, header_bytes) = self.head;
            if !self.bans.forgives(now, owed_bytes, header_bytes) {
                self.bans.on_closed(now, connection.host, owed_bytes, baseline);
            }
        }
    }
}
