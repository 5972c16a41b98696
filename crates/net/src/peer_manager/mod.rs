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
//! - A peer that overdraws its allowance for unasked bytes is dropped, unless we cannot do without it (`allowances`).
//! - The wait after that or after a lie belongs to the address, not to the key (`bans`).
//! - Dials have one bounded rate, and however many strangers are discovered, every node gets one (`dialling`).

mod admission;
mod allowances;
mod bans;
mod callers;
mod dial_rate;
mod dialling;
mod draw;
mod node;
mod pools;
mod reports;
mod slots;
mod table;
#[cfg(test)]
mod tests;
mod waits;

use std::net::IpAddr;
use std::time::Duration;

use larkspur_wire::{Baseline, Host, PeerId, Subnet};

use self::bans::Bans;
use self::callers::Callers;
use self::dialling::{DialScheduler, Round};
use self::draw::Draw;
pub use self::node::Discovered;
use self::pools::{Demand, Pool};
use self::slots::PeerSlots;
use self::table::Table;
use self::waits::Waits;
use crate::identity::{Contact, NodeId};
use crate::order::SubnetOrder;
use crate::rlpx::DisconnectReason;

/// Time enough for a dial to succeed, or for a new peer to deliver something.
const FEW_ROUND_TRIPS: Duration = Duration::from_secs(1);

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
    waits: Waits,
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
            waits: Waits::new(max_peers),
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

    /// Disconnects node `id`. It is dialled again only if discovery finds it anew.
    pub fn remove_static(&mut self, now: Duration, id: NodeId) {
        if let Some(connection) = self.table.entry(now, id).connection() {
            self.disconnect(now, connection.peer, DisconnectReason::REQUESTED);
        }
        self.table.entry(now, id).unset_static();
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

    /// [Invites](Self::invite) each bootnode that is not connected, unless it has lied or has only just failed.
    pub fn invite_bootnodes(&mut self, now: Duration) {
        let is_due = |node: &&node::Node| {
            node.is_bootnode() && node.is_idle() && !node.is_liar() && now >= node.due(true)
        };
        let bootnodes = self.table.nodes().map(|(_, node)| node).filter(is_due);
        for contact in Vec::from_iter(bootnodes.filter_map(node::Node::contact)) {
            if contact.id() != self.local {
                self.invite(now, contact);
            }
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
            waits: &self.waits,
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

    /// The subnets that the next run should dial last.
    pub fn tried_subnets(&self) -> Vec<Subnet> {
        self.waits.tried(&self.table)
    }

    /// Takes in [those](Self::tried_subnets) of the last run.
    pub fn set_tried_subnets(&mut self, subnets: &[Subnet]) {
        self.waits.resume(subnets);
    }

    /// Whether node `id` is connected, or a dial to it has ended.
    pub(crate) fn has_met(&self, id: NodeId) -> bool {
        let is_met = |node: &node::Node| node.connection().is_some() || node.tried_at().is_some();
        self.table.nodes().any(|(its, node)| its == id && is_met(node))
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
}
