//! Decides whom to dial, admit and disconnect. It has no I/O and no clock: events go in with the
//! time, and [`Action`]s come out.
//!
//! - The slots are divided into pools, so no kind of peer can take those of another (`pools`).
//! - Within a pool they are shared out by subnet and host, but only when they run out (`slots`).
//! - A subnet that keeps dialling us gets a slot in its turn (`callers`).
//! - No node is banned for good. Every back-off ends, and soon if no peer is useful (`node`).
//! - Rank earns work, not tenure. All of a synced node's dialled peers, and half of a joiner's, are
//!   kept at random, and one is swapped now and then (`draw`).
//! - A useful peer that was lost gets a slot back, unless another useful one has come in its place (`node`).
//! - A peer that overdraws its allowance for unasked bytes is dropped, unless we cannot do without it.
//! - The wait after that or after a lie belongs to the address, not to the key (`bans`).
//! - Dials have one bounded rate, and however many strangers are discovered, every node gets one (`dialling`).

mod bans;
mod callers;
mod dialling;
mod draw;
mod node;
mod pools;
mod slots;
mod table;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::time::Duration;

use larkspur_wire::{Baseline, Host, PeerId, Reputation};

use self::bans::Bans;
use self::callers::{Callers, Turn};
use self::dialling::{DialScheduler, Round};
use self::draw::Draw;
use self::node::Connection;
pub use self::node::Discovered;
use self::pools::{Demand, Pool};
use self::slots::{Newcomer, PeerSlots};
use self::table::Table;
use crate::identity::{Contact, NodeId};
use crate::order::SubnetOrder;
use crate::rlpx::DisconnectReason;

/// Time enough for a dial to succeed, or for a new peer to deliver something.
const FEW_ROUND_TRIPS: Duration = Duration::from_secs(1);

/// Two connections to one node that begin within this time are taken for dials that crossed.
const CROSSING: Duration = Duration::from_secs(2);

/// A node that has synced goes on serving its fellows for this long. After that they must dial it, as others do.
const FELLOWS_STAY: Duration = Duration::from_secs(120);

/// The headers that a peer may send at once: the newest four on connecting, and two more before we
/// have heard of them.
const HEADERS_AT_ONCE: usize = 6;

/// What the peer manager wants done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// To be followed by [`PeerManager::dial_ended`].
    Dial(Contact),
    /// The peer has lost its slot already.
    Disconnect(PeerId, DisconnectReason),
}

/// A connection that asks for a slot.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The connection.
    pub peer: PeerId,
    /// The node that it has proven to be.
    pub node: NodeId,
    /// Its address.
    pub host: Host,
    /// Whether it dialled us.
    pub inbound: bool,
}

/// Who has a slot, and all that is known of the nodes that might. It is public for the simulator.
pub struct PeerManager {
    local: NodeId,
    demand: Demand,
    table: Table,
    /// Whether a record has come since the last poll.
    has_discovered: bool,
    bans: Bans,
    draw: Draw,
    /// What a peer may send unasked apart from headers, if there is a limit.
    baseline: Option<Baseline>,
    /// The number and the size of the newest header.
    head: (u64, usize),
    /// When that number was first reported.
    head_since: Duration,
    callers: Callers,
    scheduler: DialScheduler,
    /// When we were last known not to have synced yet.
    joining_at: Duration,
    actions: Vec<Action>,
}

impl PeerManager {
    /// Its random choices follow from `seed`, which peers must not be able to guess.
    pub fn new(
        local: NodeId,
        max_peers: usize,
        needs_peers: bool,
        baseline: Option<Baseline>,
        seed: u64,
    ) -> Self {
        let draw = Draw::new(seed);
        Self {
            local,
            demand: Demand {
                max_peers,
                needs_peers,
                has_synced: !needs_peers,
                was_stale: false,
                knows_joiner: false,
                joining_for: Duration::ZERO,
            },
            table: Table::new(SubnetOrder(draw.ticket("order"))),
            has_discovered: false,
            bans: Bans::default(),
            draw,
            baseline,
            head: (0, 0),
            head_since: Duration::ZERO,
            callers: Callers::default(),
            scheduler: DialScheduler::new(),
            joining_at: Duration::ZERO,
            actions: Vec::new(),
        }
    }

    /// Sets how many dials may be under way, apart from those to static peers.
    pub(crate) fn set_max_dials(&mut self, dials: usize) {
        self.scheduler.max_dials = dials;
    }

    /// Sets the addresses at which others see us. Nodes in the same subnets are near.
    pub fn set_own_addresses(&mut self, addresses: impl IntoIterator<Item = IpAddr>) {
        self.table.set_own_hosts(addresses.into_iter().map(Host::of).collect());
    }

    /// Adds a peer that is always dialled, and has a slot even beyond the limit, or moves one to a
    /// new address.
    pub fn add_static(&mut self, contact: Contact) {
        if contact.id() != self.local {
            self.table.add_static(contact);
        }
    }

    /// Names a node that is never forgotten, and is tried again when we have long needed peers.
    pub fn add_bootnode(&mut self, id: NodeId) {
        self.table.entry(Duration::ZERO, id).set_bootnode();
    }

    /// Notes where a bootnode that was given as an enode URL is now.
    pub(crate) fn on_located(&mut self, now: Duration, contact: Contact) {
        if contact.id() == self.local {
            return;
        }
        let record = contact.to_string();
        self.on_discovered(
            now,
            Discovered { record, contact, sequence: 0, holds_state: true, relay: None },
        );
        self.table.entry(now, contact.id()).set_located(contact);
    }

    /// Dials `contact` once, now, whether or not there is room.
    pub fn invite(&mut self, now: Duration, contact: Contact) {
        let node = self.table.entry(now, contact.id());
        node.invite();
        if node.is_idle() {
            node.start_dial(now);
            self.actions.push(Action::Dial(contact));
        }
    }

    /// Takes in a record that discovery has found.
    pub fn on_discovered(&mut self, now: Duration, discovered: Discovered) {
        let id = discovered.contact.id();
        if id != self.local {
            self.demand.knows_joiner |= !discovered.holds_state;
            self.table.entry(now, id).on_discovered(now, discovered);
            self.has_discovered = true;
        }
    }

    /// A dial is over. It has failed unless the node was admitted meanwhile.
    pub fn dial_ended(&mut self, now: Duration, id: NodeId) {
        self.table.entry(now, id).end_dial(now);
        self.table.forget_the_gone(now);
    }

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

    /// Anyone can claim to hold the state. So a server among the callers that delivers changes pools with a server
    /// caller that does not. Neither is disconnected.
    fn promote_caller(&mut self, peer: PeerId) {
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

    /// Notes that `peer` has a use for its slot.
    pub fn on_request(&mut self, now: Duration, peer: PeerId) {
        if let Some(connection) = self.table.connection_mut(peer) {
            connection.asked_at = Some(now);
            self.callers.on_request(connection.host.subnet());
        }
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

    /// Whether we are syncing or have fallen behind.
    pub fn set_needs_peers(&mut self, needs_peers: bool) {
        if needs_peers != self.demand.needs_peers {
            self.demand = Demand { needs_peers, has_synced: true, ..self.demand };
        }
    }

    /// Sets the bytes after which a peer that we dialled is swapped, however fast it is.
    pub fn set_peer_quota(&mut self, quota_bytes: Option<u64>) {
        self.draw.set_quota(quota_bytes);
    }

    /// Notes that we offer roots. That may come while we still need peers, as when the chain is late,
    /// and requests for those roots are then no unasked bytes.
    pub fn on_serving(&mut self) {
        self.demand.has_synced = true;
    }

    /// Notes that we have a complete root, but an old one. The download is over, so a swap costs little,
    /// and peers that are useful may all lag.
    pub fn on_stale(&mut self) {
        self.demand.was_stale = true;
    }

    /// What to do now.
    pub fn poll(&mut self, now: Duration) -> Vec<Action> {
        if self.demand.has_synced {
            self.drop_surplus(now);
        } else {
            if self.table.connections().any(|(_, it)| it.pool == Pool::Fellows) {
                self.demand.joining_for += now.saturating_sub(self.joining_at);
            }
            self.joining_at = now;
        }
        if std::mem::take(&mut self.has_discovered) {
            self.draw.on_server_subnets(now, self.table.server_subnets(), self.demand);
        }
        let round = Round {
            now,
            demand: self.demand,
            table: &self.table,
            slots: PeerSlots::new(now, self.demand, &self.table, &self.draw),
            banned: self.bans.banned(now, &self.table, false),
            draw: &self.draw,
            starving: self.is_starving(),
        };
        for contact in self.scheduler.choose(round) {
            self.table.entry(now, contact.id()).start_dial(now);
            self.actions.push(Action::Dial(contact));
        }
        std::mem::take(&mut self.actions)
    }

    /// How many nodes discovery should look for: none once we have the peers that we want.
    pub fn wanted_nodes(&self) -> usize {
        let wanted = self.demand.size(Pool::Servers).most;
        if self.demand.needs_peers || self.table.connections().count() < wanted {
            wanted
        } else {
            0
        }
    }

    /// The order in which discovery should look for subnets.
    pub(crate) fn order(&self) -> SubnetOrder {
        self.table.order()
    }

    /// The records of the nodes that the next run should dial first.
    pub fn known_peers(&self) -> Vec<String> {
        self.table.known_peers()
    }

    pub(crate) fn is_bootnode(&self, id: NodeId) -> bool {
        self.table.nodes().any(|(its, node)| its == id && node.is_bootnode())
    }

    /// The records of all nodes that have themselves told us that they hold state.
    pub(crate) fn known_servers(&self) -> Vec<String> {
        let servers = self.table.nodes().filter(|(_, node)| node.holds_state());
        servers.filter_map(|(_, node)| node.proven_record()).map(str::to_owned).collect()
    }

    /// Whether `host` would be refused a slot for what it has sent.
    pub fn is_banned(&self, now: Duration, host: Host) -> bool {
        self.bans.banned(now, &self.table, true).contains(host)
    }

    /// What was last reported of `peer`, if it has a slot.
    pub fn reputation(&self, peer: PeerId) -> Option<Reputation> {
        Some(self.table.connection(peer)?.reputation)
    }

    /// Whether this node has been synced at any time since it started.
    pub fn has_synced(&self) -> bool {
        self.demand.has_synced
    }

    /// Whether this node has been synced or has had a stale root, and needs peers.
    pub fn is_behind(&self) -> bool {
        self.demand.is_behind()
    }

    /// Whether we need peers and none is useful.
    fn is_starving(&self) -> bool {
        self.demand.needs_peers && !self.table.has_useful_peer()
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

    fn baseline(&self) -> Option<Baseline> {
        let (_, header_bytes) = self.head;
        let baseline = self.baseline?;
        Some(Baseline {
            burst_bytes: baseline.burst_bytes + HEADERS_AT_ONCE * header_bytes,
            ..baseline
        })
    }

    /// Leaves what a connection owes to its address, unless it is only its greeting.
    fn settle(&mut self, now: Duration, connection: Connection) {
        if let Some(baseline) = self.baseline() {
            let owed_bytes = connection.allowance.owed_bytes(baseline, now);
            let (_, header_bytes) = self.head;
            if !self.bans.forgives(now, owed_bytes, header_bytes) {
                self.bans.on_closed(now, connection.host, owed_bytes, baseline);
            }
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
    fn drop_surplus(&mut self, now: Duration) {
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

    fn disconnect(&mut self, now: Duration, peer: PeerId, reason: DisconnectReason) {
        self.free_slot(now, peer);
        self.actions.push(Action::Disconnect(peer, reason));
    }
}

/// Whether `old` stays when the same node connects again. It does only if the two dials crossed
/// and it is the one that the lower id made, which both sides work out alike.
fn outlives(old: Connection, now: Duration, inbound: bool, their_id_is_lower: bool) -> bool {
    old.inbound != inbound && now < old.since + CROSSING && old.inbound == their_id_is_lower
}
