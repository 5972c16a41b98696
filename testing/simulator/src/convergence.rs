//! That a follower keeps up, and when a run may end: once every joiner follows the chain, with all
//! faults lifted.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_adversary::Behaviour;

use crate::chain::Chain;
use crate::joiner::{FRESH_ROOTS, Joiner};
use crate::links::End;
use crate::promises::{Verdict, Violation};
use crate::setup::Setup;
use crate::world::Env;

/// Every joiner must have been seen synced at this many roots that were made in the calm.
const CALM_ROOTS: usize = 4;

/// All must also have been synced at this many new roots in a row, and this near the head. A node whose
/// honest peer is distant need only be synced.
const NEAR_ROOTS: u64 = 3;
const STEADY_ROOTS: u32 = 3;

/// A follower is one that has been synced at the head so many times in a row. For as long as nothing
/// disturbs it, it must then stay synced whatever its peers do, and nearer if at most a third are bad.
const FOLLOWER_ROOTS: u32 = 4;
const FOLLOWER_LAG_ROOTS: u64 = 2;

pub(crate) struct Convergence {
    calm: Duration,
    by_blocks: bool,
    must_be_near: bool,
    /// The numbers of the roots of the calm at which each joiner has been seen synced.
    calm_roots: Vec<BTreeSet<u64>>,
    steady_roots: u32,
    /// For each joiner, at how many of the roots since it was last disturbed it has kept up.
    followed_roots: Vec<u32>,
    /// When each joiner was last seen synced.
    synced_at: Vec<Duration>,
}

impl Convergence {
    pub(crate) fn new(setup: &Setup) -> Self {
        // A node cannot be nearer to the head than its peers are.
        let is_prompt = !setup.is_distant();
        Self {
            calm: setup.calm,
            by_blocks: is_prompt && !setup.root_source && setup.peers[0].has_blocks,
            must_be_near: is_prompt,
            calm_roots: vec![BTreeSet::new(); setup.joiners.len()],
            steady_roots: 0,
            followed_roots: vec![0; setup.joiners.len()],
            synced_at: vec![Duration::ZERO; setup.joiners.len()],
        }
    }

    pub(crate) fn is_reached(&self) -> bool {
        self.steady_roots >= STEADY_ROOTS
            && self.calm_roots.iter().all(|roots| roots.len() >= CALM_ROOTS)
    }

    /// Notes that the chain or the honest peers have done something that a follower may fall behind by.
    pub(crate) fn on_disturbance(&mut self) {
        self.followed_roots.fill(0);
    }

    /// Checks that the followers have kept up, just before each block. One that has no peer at all is not
    /// blamed while it waits for a dial to the honest peer, which was still down when that dial got there.
    pub(crate) fn check_followers(
        &mut self,
        joiners: &[Joiner],
        dial_hangs_until: &[Duration],
        env: &mut Env<'_>,
    ) -> Verdict {
        let (now, setup) = (env.time.now(), env.setup);
        let bad = setup.peers.iter().filter(|peer| peer.behaviour != Behaviour::Honest).count();
        let allowed = if bad * 3 <= setup.peers.len() { FOLLOWER_LAG_ROOTS } else { u64::MAX - 1 };
        let is_good = |peer: &usize| setup.peers[*peer].is_as_good_as(&setup.peers[0]);
        let good: Vec<_> = (0..setup.peers.len()).filter(is_good).map(End::Peer).collect();
        // Otherwise the peers that it keeps at random may all be of no use.
        let must_find_good = good.len() * 3 >= setup.peers.len() * 2;
        for (index, (joiner, roots)) in joiners.iter().zip(&mut self.followed_roots).enumerate() {
            let mut root = joiner.synced(now);
            if root.is_some() {
                self.synced_at[index] = now;
            } else if *roots >= FOLLOWER_ROOTS
                && let Some(conflict) = joiner.conflict(now, env.chain)
            {
                let made = [conflict.first, conflict.second].map(|it| it.timestamp_ms);
                let fresh = setup.root_interval * FRESH_ROOTS;
                if must_refuse(made.map(Duration::from_millis), fresh, self.synced_at[index], now) {
                    // Its store must keep up all the same.
                    root = joiner.store().and_then(|it| it.reader().latest()).map(|(it, _)| it);
                    env.time.count("roots at which a follower had to refuse reads", 1);
                }
            }
            let lag = root.map(|header| env.chain.age(&header));
            let has_good = good.iter().any(|peer| env.links.joins(End::Joiner(index), *peer));
            let is_cut_off =
                now < dial_hangs_until[index] && env.links.of(End::Joiner(index)).is_empty();
            if !self.by_blocks
                || is_cut_off
                || is_slower_than_chain(setup, env.chain, now)
                || !(has_good || must_find_good)
                || joiner.troubled_until() + setup.root_interval * 2 >= now
            {
                *roots = 0;
            } else if *roots < FOLLOWER_ROOTS {
                *roots = if lag == Some(0) { *roots + 1 } else { 0 };
            } else if lag.unwrap_or(u64::MAX) > allowed {
                let lag = lag.map_or("unready".into(), |lag| format!("{lag} roots behind"));
                return Err(Violation::Lag(format!("joiner {index} is {lag}")));
            } else if setup.is_courted() && !has_good {
                // It has slots for twelve, and by chance all are bad for one node in millions.
                return Err(Violation::Lag(format!("joiner {index} has kept only bad peers")));
            } else {
                env.time.count("roots at which a follower kept up", 1);
            }
        }
        Ok(())
    }

    /// Looks at the joiners, just before each block.
    pub(crate) fn observe(&mut self, joiners: &[Joiner], chain: &Chain, now: Duration) {
        for (joiner, roots) in joiners.iter().zip(&mut self.calm_roots) {
            if let Some(header) = joiner.synced(now)
                && !joiner.may_be_rotten()
                && header.timestamp_ms >= self.calm.as_millis() as u64
            {
                roots.insert(header.number);
            }
        }
        let is_near = |joiner: &Joiner| {
            let latest = joiner.store().and_then(|store| store.reader().latest());
            !joiner.may_be_rotten()
                && latest.is_some_and(|(header, _)| chain.age(&header) < NEAR_ROOTS)
        };
        let is_steady = |joiner: &Joiner| {
            joiner.synced(now).is_some() && (is_near(joiner) || !self.must_be_near)
        };
        let is_steady = now >= self.calm && joiners.iter().all(is_steady);
        self.steady_roots = if is_steady { self.steady_roots + 1 } else { 0 };
    }
}

/// Whether links are so slowed `now` that the first peer's cannot carry the newest block in one root interval.
fn is_slower_than_chain(setup: &Setup, chain: &Chain, now: Duration) -> bool {
    let chain_rate = chain.head_block.len() as f64 / setup.root_interval.as_secs_f64();
    let slow = setup.slow_times.iter().find(|(times, _)| times.contains(&now));
    slow.is_some_and(|(_, factor)| f64::from(setup.peers[0].bytes_per_second / factor) < chain_rate)
}

/// Whether two conflicting headers of these times keep a node from answering reads `now`: both have been `fresh`
/// since it was last synced, and one still is.
fn must_refuse(made: [Duration; 2], fresh: Duration, synced_at: Duration, now: Duration) -> bool {
    let (older, newer) = (made[0].min(made[1]), made[0].max(made[1]));
    synced_at <= older + fresh && newer.abs_diff(now) <= fresh
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflicting_headers_excuse_a_refusal_only_if_it_began_while_both_were_fresh_and_until_neither_is()
     {
        let seconds = Duration::from_secs;
        for made in [[10, 12], [12, 10]] {
            let is_excused = |(synced_at, now)| {
                must_refuse(made.map(seconds), seconds(8), seconds(synced_at), seconds(now))
            };
            let times = [(17, 18), (17, 20), (17, 21), (19, 20)];
            assert_eq!(times.map(is_excused), [true, true, false, false]);
        }
    }
}
