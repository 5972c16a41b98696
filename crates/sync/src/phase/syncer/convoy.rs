//! Joiners of a state that is larger than their memory, whose servers are fast enough without any trade.
//!
//! Such a joiner would have to read from its disk all that it passes on. So they trade nothing, and go through the keys
//! side by side: what a server has read for one of them is then still cached for the others.
//! See journal/cold-joiners-in-a-convoy.md.

use std::time::Duration;

use larkspur_wire::Cells;

use super::Syncer;
use crate::config::Config;
use crate::crowd::Source;
use crate::peers::{Peer, Peers};
use crate::snap::Lanes;

/// A convoy goes on until its servers give this share of the rate at which it began. They are that much slower for a while
/// when they send code, and each return to trading costs a heal pass.
const LEAVING_SHARE: f64 = 0.25;

/// A fellow is followed once it is ahead by a quarter of the machine's memory in accounts. A server on such a machine has
/// about that much cached, and what is skipped has to be fetched later without the convoy.
const SLACK_DIVISOR: u64 = 4;

/// A server has a lane if it has this share of the best rate. Joiners measure rates differently, and should agree on lanes.
const LANE_RATE_SHARE: f64 = 1.0 / 16.0;

/// See [`Config::machine_bytes`] and [`Config::cold_trade_rate`].
#[derive(Debug)]
pub(super) struct Convoy {
    machine_bytes: u64,
    trade_rate: f64,
}

impl Convoy {
    pub(super) fn new(config: &Config) -> Self {
        Self { machine_bytes: config.machine_bytes, trade_rate: config.cold_trade_rate }
    }
}

impl Syncer {
    /// Whether the download is quicker in a convoy than by trading.
    pub(super) fn is_better_in_convoy(&self, peers: &Peers) -> bool {
        let account_bytes = self.snap.accounts().total_bytes().unwrap_or(0.0) as u64;
        let is_in_one = !self.snap.is_sharing() && places(peers).next().is_some();
        let share = if is_in_one { LEAVING_SHARE } else { 1.0 };
        account_bytes.max(self.snap.stored_bytes()) > self.convoy.machine_bytes
            && peers.measured_rate(Source::Server) >= self.convoy.trade_rate * share
    }

    /// Catches up with the fellow that is furthest ahead, and returns the cell of accounts that is asked for next.
    pub(crate) fn keep_convoy(&mut self, peers: &Peers, now: Duration) -> Option<u16> {
        self.leave_convoy();
        if !self.is_better_in_convoy(peers) {
            return None;
        }
        let keys = places(peers).map(|cell| Cells::span(cell..cell + 1).first);
        self.snap.skip_accounts_to(keys, (self.convoy.machine_bytes / SLACK_DIVISOR) as f64);
        if places(peers).next().is_some() {
            self.snap.lanes = Some(lanes(peers, now));
        }
        self.snap.accounts().next_key().map(|key| Cells::number(&key))
    }

    pub(crate) fn leave_convoy(&mut self) {
        self.snap.lanes = None;
    }
}

/// The cells of accounts that the fellows in a convoy are at.
fn places(peers: &Peers) -> impl Iterator<Item = u16> {
    let stocks = peers.all().filter(|peer| peer.is_joining()).filter_map(Peer::stock);
    stocks.filter_map(|stock| stock.place())
}

/// A lane for each server that is in good standing and not much slower than the fastest.
fn lanes(peers: &Peers, now: Duration) -> Lanes {
    let rate = |peer: &Peer| peer.pace().measured_rate().unwrap_or(0.0);
    let servers =
        peers.iter().filter(|(_, peer)| peer.holdings().roots().is_some() && peer.is_credible(now));
    let servers = Vec::from_iter(servers);
    let best = servers.iter().map(|(_, peer)| rate(peer)).fold(0.0, f64::max);
    let fast = servers.into_iter().filter(|(_, peer)| rate(peer) >= best * LANE_RATE_SHARE);
    Lanes(fast.map(|(id, peer)| (id, peer.connection().subnet)).collect())
}
