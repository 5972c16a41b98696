//! Getting ahead of late or slow blocks, by a short heal from peers that have no blocks.
//!
//! Such blocks may be all that a jam lets through, and such a peer's claim may be false. So a try risks little. It
//! asks nothing of the uplinks that carry blocks, and its pivot is so near that the blocks soon reach it. Only
//! a try that has gained on the chain, which no claim can fake, is followed by another at once.

use std::time::Duration;

use larkspur_chain::TrustedHeader;

use super::Context;
use super::follower::{JAM_PATIENCE_FACTOR, has_blocks};
use crate::chain::Chain;
use crate::peers::{Peer, Peers, quantile};
use crate::task::Pivot;

/// A node tries if it is this many roots behind what it could heal to. On a thin uplink that is usual, so a
/// first try needs a whole stride there.
const TRAILING_ROOTS: u64 = 2;

/// A try goes at most this far. If its server stops, the store is complete again only when the blocks get
/// there. Blocks that are four roots late do so before its root is stale.
const STRIDE_ROOTS: u64 = 3;

/// The pause after a try that has failed doubles, from once the patience to this many times. What a
/// successful try has shown holds for as long.
const MAX_PAUSE_FACTOR: u32 = 16;

#[derive(Debug)]
pub(super) struct Overtaking {
    root_interval: Duration,
    patience: Duration,
    /// Since when the store has been trailing a peer without blocks.
    trailing_since: Option<Duration>,
    current: Option<Try>,
    /// When the last try that was served ended, if it gained on the chain.
    gained_at: Option<Duration>,
    paused_until: Duration,
    pause_factor: u32,
}

#[derive(Clone, Copy, Debug)]
struct Try {
    /// The number of the root that the store was complete at.
    from: u64,
    pivot: Pivot,
    began_at: Duration,
    ends_at: Duration,
    /// Whether it has brought state that verified, or has written. Until then it costs nothing.
    is_under_way: bool,
}

impl Overtaking {
    pub(super) fn new(root_interval: Duration, patience: Duration) -> Self {
        Self {
            root_interval,
            patience,
            trailing_since: None,
            current: None,
            gained_at: None,
            paused_until: Duration::ZERO,
            pause_factor: 1,
        }
    }

    /// The pivot of the present try. It never moves, since the blocks would then have further to go.
    pub(super) fn pivot(&self) -> Option<Pivot> {
        self.current.map(|it| it.pivot)
    }

    /// Whether `peer` is asked only for blocks, because it may have those that the present try is to get ahead of.
    pub(super) fn spares(&self, peer: &Peer) -> bool {
        self.current.is_some_and(|it| peer.holdings().may_offer_block(it.from + 1))
    }

    /// Whether a store that is complete at `head`, and lacks its next block, should try. One that `is_gaining`
    /// by blocks makes no first try.
    pub(super) fn must_try(
        &mut self,
        head: &TrustedHeader,
        is_gaining: bool,
        context: Context<'_>,
    ) -> bool {
        let Context { chain, now, is_uplink_thin, .. } = context;
        if self.current.is_some_and(|it| it.is_under_way) {
            return true;
        }
        let newest = chain.headers().newest().map_or(0, |newest| newest.number);
        let servers = servers(head.number, context);
        let by_healing = servers.iter().filter_map(|peer| peer.holdings().newest_root()).max();
        let lag = by_healing.unwrap_or(0).min(newest).saturating_sub(head.number);
        let is_trailing = lag >= if is_uplink_thin { STRIDE_ROOTS } else { TRAILING_ROOTS };
        self.trailing_since = is_trailing.then(|| self.trailing_since.unwrap_or(now));
        let may_begin = self.trailing_since.is_some_and(|since| now > since + self.patience)
            && now >= self.paused_until
            && !is_gaining
            && !(is_uplink_thin && senders_are_behind(head.number, newest, context.peers));
        let has_gained = self.gained_at.is_some_and(|at| now < at + self.max_pause());
        let Some(pivot) = target(head, &servers, chain).filter(|_| may_begin || has_gained) else {
            self.current = None;
            return false;
        };
        // If it is given up, every peer is asked. A jam must first have had its time.
        let ends_at = now + self.patience * if is_uplink_thin { JAM_PATIENCE_FACTOR } else { 1 };
        let from = head.number;
        self.current.get_or_insert(Try {
            from,
            pivot,
            began_at: now,
            ends_at,
            is_under_way: false,
        });
        true
    }

    /// Gives up a try that has run out of time, or whose pivot the blocks after `tip` will not reach.
    pub(super) fn review(&mut self, tip: Option<u64>, is_complete: bool, context: Context<'_>) {
        let Context { chain, peers, now, .. } = context;
        if !is_complete {
            self.trailing_since = None;
            self.on_served();
        }
        let Some(Try { from, pivot, began_at, ends_at, .. }) = self.current else { return };
        let headers = chain.headers();
        let is_reachable = tip
            .is_some_and(|tip| tip < pivot.number && tip + 1 >= headers.oldest_number())
            && headers.get(pivot.number).is_some_and(|header| Pivot::of(header) == pivot);
        let is_no_jam = || peers.many_have_skipped(tip.unwrap_or(from).saturating_add(1));
        if now >= ends_at || !is_reachable || (now >= began_at + self.patience && is_no_jam()) {
            self.give_up(now);
        }
    }

    pub(super) fn on_served(&mut self) {
        if let Some(current) = &mut self.current {
            current.is_under_way = true;
        }
    }

    /// Notes that a heal has made the store complete at root `number`.
    pub(super) fn on_healed(&mut self, number: u64, now: Duration) {
        let Some(Try { from, began_at, is_under_way: true, .. }) = self.current else { return };
        let roots = number.saturating_sub(from).min(STRIDE_ROOTS) as u32;
        if now < began_at + self.root_interval * roots {
            (self.current, self.gained_at, self.pause_factor) = (None, Some(now), 1);
        }
    }

    /// Ends the present try, which has not gained on the chain.
    pub(super) fn give_up(&mut self, now: Duration) {
        if self.current.take().is_some_and(|it| it.is_under_way) {
            self.gained_at = None;
            self.paused_until = now + self.patience * self.pause_factor;
            self.pause_factor = (self.pause_factor * 2).min(MAX_PAUSE_FACTOR);
        }
    }

    /// Notes that the store is at the newest root.
    pub(super) fn on_caught_up(&mut self) {
        (self.trailing_since, self.current) = (None, None);
    }

    fn max_pause(&self) -> Duration {
        self.patience * MAX_PAUSE_FACTOR
    }
}

/// The credible peers that have no blocks for a store at `head`, if others have some.
fn servers<'a>(head: u64, Context { peers, now, .. }: Context<'a>) -> Vec<&'a Peer> {
    if !peers.all().any(|peer| has_blocks(peer, head)) {
        return Vec::new();
    }
    peers.all().filter(|peer| !has_blocks(peer, head) && peer.is_credible(now)).collect()
}

/// Whether most of the peers that have blocks are themselves trailing the `newest` root, as in a real jam. They may
/// then need us to pass blocks on, and a node that heals has none.
fn senders_are_behind(head: u64, newest: u64, peers: &Peers) -> bool {
    let senders = peers.all().filter(|peer| has_blocks(peer, head));
    let roots = senders.map(|peer| (peer.holdings().newest_root(), peers.weight(peer)));
    quantile(roots.collect(), 0.5).flatten() <= Some(newest.saturating_sub(TRAILING_ROOTS))
}

/// The furthest root within a stride of `head` that one of the `servers` holds, and that the store may be taken to.
fn target(head: &TrustedHeader, servers: &[&Peer], chain: &Chain) -> Option<Pivot> {
    let is_held = |number| servers.iter().any(|peer| peer.holdings().has_root(number));
    let numbers = (TRAILING_ROOTS..=STRIDE_ROOTS).filter_map(|it| head.number.checked_add(it));
    let numbers = numbers.filter(|number| *number >= chain.floor());
    let mut headers = numbers.filter_map(|number| chain.headers().get(number));
    headers.rfind(|it| is_held(it.number) && !chain.is_misdated(it, head)).map(Pivot::of)
}
