//! How a joiner kept up once it was synced, apart from the times for which a fault answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::InjectedFault;
use crate::chain::Entry;

/// A joiner fails the run if it is unready for this long while an honest peer is ready.
pub(super) const MAX_UNREADY_MS: u64 = 30_000;

/// A time through which every look at a node showed the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch<T> {
    pub(crate) from_ms: u64,
    pub(crate) until_ms: u64,
    pub(crate) seen: T,
}

/// What one look at a joiner showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) is_ready: bool,
    pub(crate) number: Option<u64>,
}

/// Adds a look, which must not be earlier than the last.
pub(crate) fn extend<T: PartialEq>(stretches: &mut Vec<Stretch<T>>, at_ms: u64, seen: T) {
    match stretches.last_mut() {
        Some(last) if at_ms < last.until_ms => {}
        Some(last) if last.seen == seen => last.until_ms = at_ms,
        _ => stretches.push(Stretch { from_ms: at_ms, until_ms: at_ms, seen }),
    }
}

/// One joiner's stretches that count: it has been seen ready since the last fault on it or on the chain.
pub(super) struct Following(Vec<Vec<Stretch<Standing>>>);

impl Following {
    /// `strikes` are those on the joiner and on the chain.
    pub(super) fn new(stretches: &[Stretch<Standing>], strikes: &[&InjectedFault]) -> Self {
        let mut spells = Vec::new();
        for calm in calm_spells(strikes.iter().copied()) {
            let within = stretches.iter().map(|stretch| Stretch {
                from_ms: stretch.from_ms.max(calm.start),
                until_ms: stretch.until_ms.min(calm.end),
                seen: stretch.seen,
            });
            let within = within.filter(|stretch| stretch.from_ms <= stretch.until_ms);
            spells.push(within.skip_while(|stretch| !stretch.seen.is_ready).collect());
        }
        Self(spells)
    }

    /// The furthest that it was seen behind the chain. That includes the lag that it arrived with.
    pub(super) fn max_lag_roots(&self, chain: &[Entry]) -> u64 {
        let (mut number, mut most) = (None, 0);
        for stretch in self.0.iter().flatten() {
            // A node that heals or does not answer has come no further than it last said.
            number = stretch.seen.number.or(number);
            most = most.max(number.map_or(0, |number| lag(chain, number, stretch.until_ms)));
        }
        most
    }

    /// When it first became unready for too long, given when some honest peer was ready.
    pub(super) fn unready_at(&self, peer_was_ready: &[Stretch<bool>]) -> Option<u64> {
        let covered = union(peer_was_ready);
        let unready = self.0.iter().flat_map(|spell| {
            let runs = spell.chunk_by(|a, b| a.seen.is_ready == b.seen.is_ready);
            let runs = runs.filter(|run| !run[0].seen.is_ready);
            runs.map(|run| (run[0].from_ms, run[run.len() - 1].until_ms))
        });
        let overlaps = unready.flat_map(|(from_ms, until_ms)| {
            covered.iter().map(move |peer| (from_ms.max(peer.0), until_ms.min(peer.1)))
        });
        let mut too_long =
            overlaps.filter(|(from_ms, until_ms)| *until_ms >= from_ms + MAX_UNREADY_MS);
        too_long.next().map(|(from_ms, _)| from_ms)
    }
}

/// The times, from zero to the end of time, in which none of `strikes` is in force. Some are empty.
pub(super) fn calm_spells<'a>(strikes: impl Iterator<Item = &'a InjectedFault>) -> Vec<Range<u64>> {
    let mut faults: Vec<_> = strikes
        .filter_map(|strike| Some((strike.struck_ms?, strike.lifted_ms.unwrap_or(u64::MAX))))
        .collect();
    faults.sort_unstable();
    let (mut calm_from_ms, mut spells) = (0, Vec::new());
    for (struck_ms, lifted_ms) in faults.into_iter().chain([(u64::MAX, u64::MAX)]) {
        spells.push(calm_from_ms..struck_ms);
        calm_from_ms = calm_from_ms.max(lifted_ms);
    }
    spells
}

/// How many newer blocks than `number` there were at `at_ms`.
pub(super) fn lag(chain: &[Entry], number: u64, at_ms: u64) -> u64 {
    let made = chain.partition_point(|entry| entry.timestamp_ms <= at_ms) as u64;
    made.saturating_sub(number + 1)
}

/// The times that the true ones of several machines' stretches cover together.
fn union(stretches: &[Stretch<bool>]) -> Vec<(u64, u64)> {
    let mut times: Vec<_> =
        stretches.iter().filter(|it| it.seen).map(|it| (it.from_ms, it.until_ms)).collect();
    times.sort_unstable();
    let mut covered: Vec<(u64, u64)> = Vec::new();
    for (from_ms, until_ms) in times {
        match covered.last_mut() {
            Some(last) if from_ms <= last.1 => last.1 = last.1.max(until_ms),
            _ => covered.push((from_ms, until_ms)),
        }
    }
    covered
}
