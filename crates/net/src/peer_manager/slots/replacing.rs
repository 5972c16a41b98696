//! Which peer of a full pool gives way to a newcomer: one that is of no use, one whose subnet has two slots
//! more than the newcomer's, or one whose time is up.

use std::cmp::Reverse;
use std::time::Duration;

use larkspur_wire::{Host, Reputation};

use super::{MIN_STAY, Newcomer, PeerSlots, Room, Slot};
use crate::peer_manager::callers::Turn;
use crate::peer_manager::node::Connection;
use crate::peer_manager::pools::Pool;

/// A caller that has waited for its slot, and uses it, is the last to go for this long, and then only for
/// another that has waited.
const AWAITED_STAY: Duration = Duration::from_secs(60);

/// One in this many of a synced node's callers stay because they came first, and so before any attack.
const SENIOR_DIVISOR: usize = 4;

impl<'a> PeerSlots<'a> {
    pub(super) fn replace(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        match pool {
            Pool::Servers => self.replace_server(newcomer),
            Pool::Fellows | Pool::Near => self.replace_fellow(pool, newcomer),
            Pool::Callers => self.replace_caller(newcomer),
            Pool::ServerCallers => self.most_crowded(pool, newcomer),
            Pool::Static | Pool::NearCallers => None,
        }
    }

    fn replace_server(&self, newcomer: Newcomer) -> Option<Room> {
        let pool = Pool::Servers;
        let node = newcomer.node;
        // A newcomer would begin a probation, during which no caller can claim the slot.
        let has_surplus =
            self.count(pool) > self.demand.size(pool).most && !self.demand.needs_peers;
        if has_surplus || !(node.holds_state() || self.starving) {
            return None;
        }
        // Coming back restores what was lost and no more, so a gang gains no slot by leaving.
        let is_back = self.demand.needs_peers
            && node
                .useful_peers_when_lost(self.now)
                .is_some_and(|then| self.table.useful_peers() < then);
        let is_promising = self.starving || self.is_promising(newcomer);
        let is_of_no_use = |slot: &&Slot| {
            (is_back && !slot.node.has_served())
                || (is_promising && self.is_spent(slot) && self.may_take(newcomer, slot))
                || (node.holds_state() && !slot.node.holds_state())
        };
        let of_no_use = self.unproven(pool).filter(is_of_no_use);
        (of_no_use.min_by_key(|slot| (!slot.is(Reputation::Useless), Reverse(self.share_of(slot)))))
            .map(|slot| slot.given_to(pool))
            .or_else(|| self.most_crowded(pool, newcomer))
            .or_else(|| self.swap_server(newcomer))
    }

    /// Swaps a useless server, or else the oldest, if that leaves the subnets' shares no less even.
    fn swap_server(&self, newcomer: Newcomer) -> Option<Room> {
        let pool = Pool::Servers;
        let now = self.now;
        // A slow dial holds up no other, so a far node would lose every swap to one that was dialled after it.
        let overtaken = (newcomer.dialled_at)
            .filter(|at| self.demand.needs_peers && self.draw.swapped_at(pool) > *at);
        let is_due = self.is_swap_due(pool) || overtaken.is_some();
        let is_redraw_due =
            (self.draw.is_redraw_due(now) && !self.swapping.contains(&pool)) || overtaken.is_some();
        // The one node that could bring us up to date may once have been found useless.
        let is_welcome = !newcomer.node.has_disappointed() || self.demand.is_behind();
        let may_go = self.members(pool).filter(|slot| {
            let has_overtaken = overtaken.is_some() && slot.connection.dialled_at > overtaken;
            // A synced node's one proven server may be the only peer that sends it blocks.
            let is_redrawn = self.draw.may_be_redrawn(slot.connection)
                && self.share_of(slot).subnet == 1
                && (self.demand.needs_peers || !slot.is_proven);
            let is_time = has_overtaken || ((is_due || self.starving) && self.has_stayed(slot));
            ((is_time && !slot.is_proven) || (is_redraw_due && is_redrawn))
                && (is_welcome || slot.is(Reputation::Useless))
                && self.is_as_crowded(slot, newcomer.host)
        });
        may_go.min_by_key(|slot| !slot.is(Reputation::Useless)).map(Slot::swapped)
    }

    /// In a crowd every joiner is useless at first, so even those go only one at a time.
    fn replace_fellow(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        let is_due = self.demand.needs_peers && self.is_swap_due(pool);
        let may_go = self.unproven(pool).filter(|slot| {
            is_due
                && !slot.is(Reputation::Useful)
                && self.has_stayed(slot)
                && self.is_as_crowded(slot, newcomer.host)
        });
        self.most_crowded(pool, newcomer)
            .or_else(|| may_go.min_by_key(|slot| !slot.is(Reputation::Useless)).map(Slot::swapped))
    }

    /// A new subnet takes the slot of an idle caller at once. Any other gets the next swap, or waits its turn.
    fn replace_caller(&self, newcomer: Newcomer) -> Option<Room> {
        let pool = Pool::Callers;
        let needs_peers = self.demand.needs_peers;
        if let Some(room) = self.most_crowded(pool, newcomer) {
            return Some(room);
        }
        let seniors = if needs_peers { 0 } else { self.demand.size(pool).most / SENIOR_DIVISOR };
        let may_go = self.members(pool).skip(seniors).filter(|slot| {
            // A synced node needs none of its callers, and in time all have been useful to it.
            let is_needed = slot.is_proven || (needs_peers && slot.is(Reputation::Useful));
            !is_needed && self.has_stayed(slot) && self.is_as_crowded(slot, newcomer.host)
        });
        let owed_since = |slot: &Slot| {
            let Connection { has_waited, since, .. } = slot.connection;
            (has_waited && !self.is_idle(slot) && self.now < since + AWAITED_STAY).then_some(since)
        };
        let slot = may_go.min_by_key(|slot| {
            let worth = (slot.is(Reputation::Useful), !self.is_idle(slot), slot.node.holds_state());
            (owed_since(slot), worth, Reverse(self.share_of(slot)))
        })?;
        let is_spare = !needs_peers && self.is_idle(slot) && !slot.is(Reputation::Useful);
        match newcomer.call? {
            Turn::First if is_spare && self.share(pool, newcomer.host).subnet == 0 => {
                Some(slot.given_to(pool))
            }
            Turn::Due => Some(slot.swapped()),
            _ => (self.is_swap_due(pool) && owed_since(slot).is_none()).then(|| slot.swapped()),
        }
    }

    /// A peer of the most crowded subnet, if `newcomer` makes the shares more even.
    fn most_crowded(&self, pool: Pool, newcomer: Newcomer) -> Option<Room> {
        let crowded = self.unproven(pool).filter(|slot| self.has_more(slot, newcomer.host, 2));
        let leaver =
            crowded.min_by_key(|slot| (Reverse(self.share_of(slot)), slot.is(Reputation::Useful)));
        Some(leaver?.given_to(pool))
    }

    /// A new peer is given work before it is found out, and keys never run out. So a server is judged by the
    /// peers that its subnet has.
    fn is_promising(&self, newcomer: Newcomer) -> bool {
        let count =
            |reputation| self.servers_beside(newcomer).filter(|it| it.is(reputation)).count();
        !newcomer.node.has_disappointed() && count(Reputation::Useless) <= count(Reputation::Useful)
    }

    /// To take a useless server's slot from a less crowded subnet, half of the newcomer's must be useful.
    fn may_take(&self, newcomer: Newcomer, slot: &Slot) -> bool {
        let useful =
            || self.servers_beside(newcomer).filter(|it| it.is(Reputation::Useful)).count();
        self.starving
            || self.is_as_crowded(slot, newcomer.host)
            || 2 * useful() >= self.servers_beside(newcomer).count()
    }

    fn servers_beside(&self, newcomer: Newcomer) -> impl Iterator<Item = &Slot<'a>> {
        let subnet = newcomer.host.subnet();
        self.members(Pool::Servers).filter(move |slot| slot.connection.host.subnet() == subnet)
    }

    fn is_swap_due(&self, pool: Pool) -> bool {
        self.draw.is_swap_due(self.now, pool, self.demand) && !self.swapping.contains(&pool)
    }

    fn has_stayed(&self, slot: &Slot) -> bool {
        self.now >= slot.connection.since + MIN_STAY
    }

    /// Whether its subnet has `margin` more of its pool than that of `host`. Within one subnet, hosts are compared.
    fn has_more(&self, slot: &Slot, host: Host, margin: u64) -> bool {
        let its = self.share_of(slot);
        let other = self.share(slot.connection.pool, host);
        if slot.connection.host.subnet() == host.subnet() {
            its.host >= other.host + margin
        } else {
            its.subnet >= other.subnet + margin
        }
    }

    /// Whether giving `slot` to `host` would leave the shares no less even.
    fn is_as_crowded(&self, slot: &Slot, host: Host) -> bool {
        slot.connection.host == host || self.has_more(slot, host, 1)
    }
}
