//! Drops a host whose requests take the downlink while we need it ourselves.
//!
//! [The limit on requests](crate::limits::RequestAllowance) works by not reading. But the kernel goes on taking a buffer of
//! bytes for each connection, and many buffers take a thin link minutes to fill. An honest asker waits for its answers,
//! and so soon sends no faster than we read.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use larkspur_wire::{Host, PeerId, Subnet};

use crate::census::Census;
use crate::hub::Hub;
use crate::limits::{MAX_SAVED_BYTES, UNEARNED_RATE};

const TICK: Duration = Duration::from_secs(1);

/// So many new unpaid bytes in a tick are twice what we read from all subnets together.
const FLOOD_BYTES: u64 = 2 * UNEARNED_RATE;

/// The nodes of a site may take two ticks to fill their windows once we have slowed down.
const FLOOD_TICKS: u32 = 3;

/// A peer that has dialled us, and owes us no reply.
struct Caller {
    peer: PeerId,
    host: Host,
    /// All that has crossed our link from it.
    arrived_bytes: u64,
    /// The part of that which has yet to be paid for.
    backlog_bytes: u64,
}

/// What the last tick has seen.
#[derive(Default)]
struct Watch {
    arrived_bytes: HashMap<PeerId, u64>,
    /// For how many ticks in a row each subnet has sent too much.
    ticks: HashMap<Subnet, u32>,
}

impl Watch {
    /// The connections to drop: in each subnet that floods, those of the host with the largest backlog.
    fn on_tick(&mut self, callers: &[Caller]) -> Vec<PeerId> {
        let mut inflow = Census::default();
        let mut backlog = Census::default();
        for caller in callers {
            let before = self.arrived_bytes.get(&caller.peer).copied().unwrap_or(0);
            let new_bytes = caller.arrived_bytes.saturating_sub(before);
            inflow.add(caller.host, new_bytes.min(caller.backlog_bytes));
            backlog.add(caller.host, caller.backlog_bytes);
        }
        self.arrived_bytes = callers.iter().map(|it| (it.peer, it.arrived_bytes)).collect();
        let hosts = || callers.iter().map(|it| it.host);
        let fast =
            hosts().filter(|host| inflow.share(*host).subnet > FLOOD_BYTES).map(Host::subnet);
        self.ticks =
            fast.map(|it| (it, self.ticks.get(&it).map_or(1, |ticks| ticks + 1))).collect();

        let mut flooders = Vec::new();
        for (subnet, _) in self.ticks.iter().filter(|(_, ticks)| **ticks >= FLOOD_TICKS) {
            let members = hosts().filter(|host| host.subnet() == *subnet);
            if let Some(host) = members.max_by_key(|host| backlog.share(*host))
                && backlog.share(host).subnet > MAX_SAVED_BYTES
            {
                let own = callers.iter().filter(|it| it.host == host && it.backlog_bytes > 0);
                flooders.extend(own.map(|it| it.peer));
            }
        }
        flooders
    }
}

/// Runs until the network stops.
pub(crate) async fn run(hub: Arc<Hub>) {
    let mut ticks = hub.ticks(TICK);
    let mut watch = Watch::default();
    // A flood shows in slow replies well before the node is behind.
    let mut busy_ticks = 0;
    loop {
        ticks.tick().await;
        let flooders = watch.on_tick(&callers(&hub));
        busy_ticks = if is_receiving_reply(&hub) { busy_ticks + 1 } else { 0 };
        if flooders.is_empty() || (busy_ticks < FLOOD_TICKS && !hub.needs_downlink()) {
            continue;
        }
        for peer in flooders {
            // As for other bytes that nobody asked for, the host must then wait, and a peer that we need stays.
            if let Err(reason) =
                hub.update(|manager, now| manager.on_unasked(now, peer, MAX_SAVED_BYTES as usize))
            {
                hub.disconnect(peer, reason);
            }
        }
    }
}

fn is_receiving_reply(hub: &Hub) -> bool {
    let mut handles = hub.peers().into_iter().filter_map(|(peer, _)| hub.handle(peer));
    handles.any(|it| it.is_receiving_reply())
}

fn callers(hub: &Hub) -> Vec<Caller> {
    let caller = |peer| {
        let handle =
            hub.handle(peer).filter(|it| it.info.inbound && it.budget.max_reply_bytes() == 0)?;
        let unpaid_bytes = handle.traffic.unpaid_bytes();
        let unread_bytes = if unpaid_bytes > 0 { hub.uplink.unread_bytes(peer) } else { 0 };
        let backlog_bytes = handle.traffic.unfinished_bytes() as u64 + unpaid_bytes + unread_bytes;
        let arrived_bytes = handle.traffic.received() + unread_bytes;
        Some(Caller { peer, host: handle.budget.host(), arrived_bytes, backlog_bytes })
    };
    hub.peers().into_iter().filter_map(|(peer, _)| caller(peer)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first tick at which any of a host's 40 connections is dropped. Each is read at its share of the limit, and has
    /// this `backlog` at each tick.
    fn dropped_at(backlog: impl Fn(u64) -> u64) -> Option<u64> {
        let mut watch = Watch::default();
        (1..100).find(|&tick| {
            let caller = |peer| Caller {
                peer,
                host: Host::of([10, 0, 0, 1].into()),
                arrived_bytes: (1 << 30) + tick * UNEARNED_RATE / 40 + backlog(tick),
                backlog_bytes: backlog(tick),
            };
            !watch.on_tick(&Vec::from_iter((0..40).map(caller))).is_empty()
        })
    }

    #[test]
    fn a_site_whose_nodes_wait_for_their_answers_stays_however_much_they_have_asked() {
        assert_eq!(dropped_at(|tick| 500_000 * tick.min(2)), None);
        assert_eq!(dropped_at(|tick| 500_000 + 2000 * tick), None);
        assert_eq!(dropped_at(|tick| 25_000 * tick), Some(3));
    }

    #[test]
    fn known_issue_a_flood_has_a_link_of_3_mbit_for_nine_seconds() {
        assert_eq!(dropped_at(|tick| (375_000 - UNEARNED_RATE) / 40 * tick), Some(9));
    }
}
