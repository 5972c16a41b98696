//! Gives connections their slots, and takes those back. [`slots`](super::slots) has the rule for who gets one.

use std::time::Duration;

use larkspur_wire::{PeerId, Reputation};

use super::callers::Turn;
use super::node::Connection;
use super::pools::Pool;
use super::slots::{Newcomer, PeerSlots};
use super::{Action, Arrival, PeerManager};
use crate::rlpx::DisconnectReason;

/// Two connections to one node that begin within this time are taken for dials that crossed.
const CROSSING: Duration = Duration::from_secs(2);

/// A node that has synced goes on serving its fellows for this long. After that they must dial it, as others do.
const FELLOWS_STAY: Duration = Duration::from_secs(120);

impl PeerManager {
    /// Gives a connection a slot, if need be that of another, or says why not.
    pub fn admit(&mut self, now: Duration, arrival: Arrival) -> Result<(), DisconnectReason> {
        let Arrival { peer, node: id, host, inbound } = arrival;
        if id == self.local {
            return Err(DisconnectReason::SELF_CONNECTION);
        }
        let starving = self.is_starving();
        let banned = self.bans.banned(now, &self.table, inbound);
        let node = self.table.entry(now, id);
        let must_wait = (inbound && node.is_liar() && now < node.due(starving))
            || (!node.is_static() && banned.contains(host));
        let dialled_at = node.dialling_since().filter(|_| !inbound);
        let has_waited = inbound && self.callers.turn(now, host.subnet()) == Turn::Due;
        let pool = match node.connection() {
            _ if must_wait => return Err(DisconnectReason::USELESS_PEER),
            Some(old) if outlives(old, now, inbound, id < self.local) => {
                return Err(DisconnectReason::ALREADY_CONNECTED);
            }
            // It is back before we noticed that it had gone. It keeps its slot, unless that would
            // carry the slot to another address, or to a pool of the other direction.
            Some(old) if old.host == host && old.inbound == inbound => {
                self.settle(now, old);
                self.actions
                    .push(Action::Disconnect(old.peer, DisconnectReason::ALREADY_CONNECTED));
                old.pool
            }
            Some(old) => {
                self.disconnect(now, old.peer, DisconnectReason::ALREADY_CONNECTED);
                self.make_room(now, arrival, dialled_at)?
            }
            None => self.make_room(now, arrival, dialled_at)?,
        };
        let connection = Connection::new(peer, host, inbound, pool, now);
        self.table.connect(id, Connection { dialled_at, has_waited, ..connection });
        Ok(())
    }

    /// A connection has ended.
    pub fn closed(&mut self, now: Duration, peer: PeerId) {
        let useful_peers = self.table.useful_peers();
        if self.demand.needs_peers
            && let Some(node) = self.table.node_of(peer)
        {
            node.on_lost(now, useful_peers);
        }
        self.free_slot(now, peer);
    }

    /// Anyone can claim to hold the state. So a server among the callers that delivers changes pools with a server
    /// caller that does not. Neither is disconnected.
    pub(super) fn promote_caller(&mut self, peer: PeerId) {
        if !self.table.node_of(peer).is_some_and(|node| node.holds_state()) {
            return;
        }
        let is_useless = |it: &Connection| it.reputation == Reputation::Useless;
        let idlers = (self.table.connections().map(|(_, it)| it))
            .filter(|it| it.pool == Pool::ServerCallers)
            .filter(|it| is_useless(it) || it.delivered_at.is_none());
        let Some(idler) = idlers.min_by_key(|it| (!is_useless(it), it.since)) else { return };
        for (peer, pool) in [(idler.peer, Pool::Callers), (peer, Pool::ServerCallers)] {
            self.table.connection_mut(peer).expect("both are connected").pool = pool;
        }
    }

    fn slots(&self, now: Duration) -> PeerSlots<'_> {
        PeerSlots::new(now, self.demand, &self.table, &self.draw)
    }

    /// Frees a slot for `arrival`, and returns the pool that it is in.
    fn make_room(
        &mut self,
        now: Duration,
        Arrival { node: id, host, inbound, .. }: Arrival,
        dialled_at: Option<Duration>,
    ) -> Result<Pool, DisconnectReason> {
        let call = inbound.then(|| self.callers.turn(now, host.subnet()));
        let newcomer = Newcomer { node: self.table.node(id), host, call, dialled_at };
        let slots = self.slots(now);
        let Some(room) = slots.room(newcomer).or_else(|| slots.spare_room(newcomer)) else {
            // By signing a record without state, a node could have itself refused as often as it likes.
            if !inbound && newcomer.node.holds_state() {
                self.table.entry(now, id).cancel_dial();
            } else if inbound && self.demand.has_synced {
                self.callers.on_refused(now, host.subnet());
            }
            return Err(DisconnectReason::TOO_MANY_PEERS);
        };
        if inbound {
            self.callers.on_admitted(now, host.subnet());
        }
        if room.is_swap {
            self.draw.on_swap(now, room.pool);
        }
        if let Some(leaver) = room.leaver {
            self.disconnect(now, leaver, DisconnectReason::TOO_MANY_PEERS);
        }
        Ok(room.pool)
    }

    /// A fellow takes a server's slot if one is empty. Its record may be out of date, and we would dial it again.
    pub(super) fn drop_surplus(&mut self, now: Duration) {
        let slots = self.slots(now);
        let empty = self.demand.size(Pool::Servers).most.saturating_sub(slots.count(Pool::Servers));
        let surplus = slots.surplus(now < self.joining_at + FELLOWS_STAY);
        for (nth, peer) in surplus.into_iter().enumerate() {
            match self.table.connection_mut(peer) {
                Some(connection) if nth < empty => connection.pool = Pool::Servers,
                _ => self.disconnect(now, peer, DisconnectReason::TOO_MANY_PEERS),
            }
        }
    }

    fn free_slot(&mut self, now: Duration, peer: PeerId) {
        if let Some(connection) = self.table.connection(peer) {
            self.settle(now, connection);
        }
        self.table.disconnect(now, peer);
    }

    pub(super) fn disconnect(&mut self, now: Duration, peer: PeerId, reason: DisconnectReason) {
        self.free_slot(now, peer);
        self.actions.push(Action::Disconnect(peer, reason));
    }
}

/// Whether `old` stays when the same node connects again. It does only if the two dials crossed
/// and it is the one that the lower id made, which both sides work out alike.
fn outlives(old: Connection, now: Duration, inbound: bool, their_id_is_lower: bool) -> bool {
    old.inbound != inbound && now < old.since + CROSSING && old.inbound == their_id_is_lower
}
