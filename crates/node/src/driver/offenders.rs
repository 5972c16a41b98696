//! Which peers have lied or held up work, for `/status` and the log.
//!
//! A liar is disconnected at once, so without this record its lies would leave with it. Peers
//! choose how often they offend, so both the record and the rate of log lines are bounded.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use larkspur_net::PeerInfo;
use larkspur_sync::Offence;
use tracing::{info, warn};

use crate::{Liar, Staller};

/// Identities are free, so only the latest are kept: as many as a node has bad peers at once.
const MAX_OFFENDERS: usize = 64;

/// A peer is no longer said to hold up work once it has not done so for this long.
const STALL_MEMORY: Duration = Duration::from_secs(60);

/// Honest peers are late now and then. Less than this in all is not worth a line in the log.
const STALL_WORTH_LOGGING_SECONDS: f64 = 2.0;

/// The least time between two log lines of one kind.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// How many peers a line about stalls names.
const STALLERS_LOGGED: usize = 5;

/// The latest offenders, newest first.
#[derive(Default)]
pub(super) struct Offenders {
    liars: VecDeque<Liar>,
    stallers: VecDeque<(Staller, Instant)>,
    lie_lines: LogLimit,
    stall_lines: LogLimit,
}

impl Offenders {
    pub(super) fn record(&mut self, peer: &PeerInfo, offence: Offence, now: Instant) {
        match offence {
            Offence::Lie(lie) => self.record_lie(peer, &lie, now),
            Offence::Stall(held) => self.record_stall(peer, held, now),
        }
    }

    pub(super) fn liars(&self) -> Vec<Liar> {
        self.liars.iter().copied().collect()
    }

    /// The peers that have lately held up work, the worst first.
    pub(super) fn stallers(&self, now: Instant) -> Vec<Staller> {
        let recent = self.stallers.iter().filter(|(_, at)| now - *at < STALL_MEMORY);
        let mut stallers: Vec<_> = recent.map(|(staller, _)| *staller).collect();
        stallers.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        stallers
    }

    fn record_lie(&mut self, peer: &PeerInfo, lie: &str, now: Instant) {
        let known = self.liars.iter().position(|liar| liar.id == peer.node);
        let before = known.and_then(|at| self.liars.remove(at)).map_or(0, |liar| liar.lies);
        self.liars.push_front(Liar { id: peer.node, addr: peer.addr, lies: before + 1 });
        self.liars.truncate(MAX_OFFENDERS);
        match self.lie_lines.allow(now) {
            None => {}
            Some(0) => warn!("{} lied and is being disconnected: {lie}", peer.addr),
            Some(more) => warn!(
                "{} lied and is being disconnected: {lie} ({more} other lies were caught since the last such line)",
                peer.addr
            ),
        }
    }

    fn record_stall(&mut self, peer: &PeerInfo, held: Duration, now: Instant) {
        self.stallers.retain(|(_, at)| now - *at < STALL_MEMORY);
        let known = self.stallers.iter().position(|(staller, _)| staller.id == peer.node);
        let before = known.and_then(|at| self.stallers.remove(at));
        let (requests, seconds) = before.map_or((0, 0.0), |(it, _)| (it.requests, it.seconds));
        let requests = requests + 1;
        let seconds = seconds + held.as_secs_f64();
        self.stallers
            .push_front((Staller { id: peer.node, addr: peer.addr, requests, seconds }, now));
        self.stallers.truncate(MAX_OFFENDERS);

        let total: f64 = self.stallers.iter().map(|(staller, _)| staller.seconds).sum();
        if total >= STALL_WORTH_LOGGING_SECONDS && self.stall_lines.allow(now).is_some() {
            let stallers = self.stallers(now);
            let worst = stallers.iter().take(STALLERS_LOGGED);
            let worst: Vec<_> =
                worst.map(|it| format!("{} ({:.1} s)", it.addr, it.seconds)).collect();
            let count = stallers.len();
            let worst = worst.join(", ");
            info!(
                "late requests were sent to other peers; {count} peers held them up in the last minute, the longest: {worst}"
            );
        }
    }
}

/// Lets one line through in each [`LOG_INTERVAL`].
#[derive(Default)]
struct LogLimit {
    last: Option<Instant>,
    suppressed: u64,
}

impl LogLimit {
    /// If a line may be written now, how many were left out before it.
    fn allow(&mut self, now: Instant) -> Option<u64> {
        if self.last.is_some_and(|last| now - last < LOG_INTERVAL) {
            self.suppressed += 1;
            return None;
        }
        self.last = Some(now);
        Some(std::mem::take(&mut self.suppressed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_line_gets_through_in_each_interval_and_counts_those_that_did_not() {
        let (mut limit, start) = (LogLimit::default(), Instant::now());
        let lines = (0..25).filter_map(|second| limit.allow(start + Duration::from_secs(second)));
        assert!(lines.eq([0, 9, 9]));
    }
}
