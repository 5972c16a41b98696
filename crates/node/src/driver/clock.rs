//! Whether this machine's clock may be ahead of the network's, judged from when headers arrive.
//!
//! A header that looks old may have been delayed, by a pause of this process, a flood or a slow
//! peer. Delay only ever makes a header later, so the header that was least late is the best
//! evidence of the clock. The clock is suspected only if even that one was late, and if new headers
//! have kept arriving for some time without improving on it, which rules out a queue of delayed
//! ones. That is only a suspicion: headers that are all delayed alike look the same. It is proof if
//! headers once came in time, and by the monotonic clock still come as promptly: the wall clock was set.
//! A clock that has always been ahead shows only beside other clocks.

use std::time::Duration;

use larkspur_sync::Now;

/// A clock drifts by less than one part in this many, so old evidence loses weight at that rate.
const DRIFT_PARTS: i64 = 1_000;

/// The root intervals for which the evidence must hold. Headers that were queued up arrive in far
/// less.
const STEADY_INTERVALS: i64 = 3;

/// Headers have stopped coming when there was none for this many root intervals.
const SILENT_INTERVALS: i64 = 2;

/// All times are in milliseconds.
pub(super) struct ClockCheck {
    root_interval: i64,
    evidence: Option<Evidence>,
}

/// Its times are of the monotonic clock, so that it stays true when the wall clock is set.
#[derive(Clone, Copy)]
struct Evidence {
    /// The timestamp of the newest header, and when that header was first seen.
    head: u64,
    head_at: i64,
    /// The least that a header's arrival has exceeded its timestamp by, allowing for drift.
    least_lag: i64,
    /// That excess for the newest header, and for the last that was in time by the wall clock.
    lag: i64,
    prompt_lag: Option<i64>,
    /// An estimate of the clock's error, and since when it has held.
    steady_error: i64,
    steady_since: i64,
}

impl ClockCheck {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self { root_interval: millis(root_interval), evidence: None }
    }

    /// Takes note of the newest header's timestamp. Call it several times in each root interval.
    pub(super) fn observe(&mut self, now: Now, head: u64) {
        let old = self.evidence;
        if old.is_some_and(|old| old.head == head) {
            return;
        }
        let head_at = millis(now.monotonic);
        let lag = head_at.saturating_sub_unsigned(head);
        let least_lag = old.map_or(lag, |old| {
            lag.min(old.least_lag.saturating_add((head_at - old.head_at) / DRIFT_PARTS))
        });
        let is_prompt = now.unix_ms.abs_diff(head) <= self.root_interval.unsigned_abs();
        let prompt_lag = if is_prompt { Some(lag) } else { old.and_then(|old| old.prompt_lag) };
        let mut new = Evidence {
            head,
            head_at,
            least_lag,
            lag,
            prompt_lag,
            steady_error: 0,
            steady_since: head_at,
        };
        new.steady_error = new.error(now);
        if let Some(old) = old.filter(|old| self.still_holds(old, now, new.error(now))) {
            new.steady_error = old.steady_error;
            new.steady_since = old.steady_since;
        }
        self.evidence = Some(new);
    }

    /// The most that the clock is ahead by, once headers have shown that steadily.
    pub(super) fn ahead_by(&self, now: Now) -> Option<Duration> {
        let evidence = self.evidence?;
        let error = evidence.error(now);
        let held_for = evidence.head_at - evidence.steady_since;
        let is_steady = held_for >= STEADY_INTERVALS * self.root_interval
            && self.still_holds(&evidence, now, error);
        if !is_steady {
            return None;
        }
        u64::try_from(error).ok().map(Duration::from_millis)
    }

    /// Whether the clock has been set ahead since headers last came in time. Delay alone cannot
    /// make one over two root intervals late that is at most one later than a prompt one was.
    pub(super) fn was_set_ahead(&self, now: Now) -> bool {
        let Some(evidence) = self.evidence else { return false };
        let is_as_prompt = |lag| evidence.lag.abs_diff(lag) <= self.root_interval.unsigned_abs();
        evidence.prompt_lag.is_some_and(is_as_prompt)
            && evidence.error(now) > 2 * self.root_interval
    }

    fn still_holds(&self, evidence: &Evidence, now: Now, error: i64) -> bool {
        millis(now.monotonic) - evidence.head_at <= SILENT_INTERVALS * self.root_interval
            && error.abs_diff(evidence.steady_error) <= self.root_interval.unsigned_abs()
    }
}

impl Evidence {
    /// How late the least late header would look by the wall clock as it is set now.
    fn error(&self, now: Now) -> i64 {
        self.least_lag.saturating_sub(millis(now.monotonic)).saturating_add_unsigned(now.unix_ms)
    }
}

/// Whether most of our clock's `leads` over others exceed `margin`.
pub(super) fn is_ahead_of_most(leads: &[Duration], margin: Duration) -> bool {
    leads.iter().filter(|lead| **lead > margin).count() * 2 > leads.len()
}

fn millis(time: Duration) -> i64 {
    time.as_millis() as i64
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// A chain that makes a header each second, seen by a node whose clock is `ahead` by seconds.
    struct Watch {
        check: ClockCheck,
        ahead: u64,
    }

    impl Watch {
        fn new(ahead: u64) -> Self {
            Self { check: ClockCheck::new(Duration::from_secs(1)), ahead }
        }

        fn now(&self, second: u64) -> Now {
            Now { monotonic: Duration::from_secs(second), unix_ms: (second + self.ahead) * 1_000 }
        }

        /// Delivers each header at the second that `arrival` gives. Returns the greatest error, in
        /// seconds, that was claimed meanwhile.
        fn deliver(&mut self, headers: Range<u64>, arrival: impl Fn(u64) -> u64) -> u64 {
            let claim = |header| {
                let now = self.now(arrival(header));
                let before = self.check.ahead_by(now);
                self.check.observe(now, header * 1_000);
                before.max(self.check.ahead_by(now)).unwrap_or_default().as_secs()
            };
            headers.map(claim).max().unwrap()
        }
    }

    #[test]
    fn a_clock_that_is_ahead_is_found_after_a_few_roots_and_forgiven_when_it_is_set() {
        let mut watch = Watch::new(60);
        assert_eq!(watch.deliver(0..3, |header| header), 0);
        assert_eq!(watch.deliver(3..5, |header| header), 60);
        watch.ahead = 0;
        assert_eq!(watch.deliver(5..20, |header| header), 0);
        watch.ahead = 30;
        assert_eq!(watch.deliver(20..30, |header| header), 30);
    }

    #[test]
    fn only_a_clock_that_is_set_ahead_while_headers_come_in_time_is_known_to_be_off() {
        // The headers before second 10 and after it: how far the clock is ahead, and their delay.
        for (before, after, is_known) in [
            ((0, 0), (60, 0), true),
            ((60, 0), (60, 0), false),
            ((0, 60), (0, 60), false),
            ((0, 0), (0, 60), false),
            ((0, 30), (30, 30), false),
        ] {
            let mut watch = Watch::new(before.0);
            watch.deliver(0..10, |header| header + before.1);
            watch.ahead = after.0;
            watch.deliver(10..20, |header| header + after.1);
            let now = watch.now(19 + after.1);
            assert_eq!(watch.check.was_set_ahead(now), is_known, "{before:?}, then {after:?}");
        }
    }

    /// Its headers are those of a node with a right clock, if they all take a minute.
    #[test]
    fn a_clock_that_has_been_ahead_since_the_start_is_known_to_be_off_if_most_others_agree() {
        assert_eq!(Watch::new(60).deliver(0..20, |header| header), 60);
        for (leads, is_known) in [
            (&[60][..], true),
            (&[60, 0, 59], true),
            (&[], false),
            (&[60, 0], false),
            (&[3], false),
        ] {
            let leads: Vec<_> = leads.iter().copied().map(Duration::from_secs).collect();
            assert_eq!(is_ahead_of_most(&leads, Duration::from_secs(4)), is_known, "{leads:?}");
        }
    }

    #[test]
    fn late_headers_after_a_suspension_do_not_prove_that_the_clock_was_set() {
        let mut watch = Watch::new(0);
        watch.deliver(0..10, |header| header);
        // The monotonic clock misses a minute, and then the headers come 20 s late.
        watch.ahead = 60;
        watch.deliver(50..70, |header| header + 20 - 60);
        assert!(!watch.check.was_set_ahead(watch.now(29)));
    }

    #[test]
    fn the_backlog_after_a_pause_does_not_blame_the_clock() {
        let mut watch = Watch::new(0);
        watch.deliver(0..10, |header| header);
        assert_eq!(watch.deliver(10..70, |header| 60 + header / 10), 0);
    }

    #[test]
    fn a_backlog_at_the_start_does_not_blame_the_clock() {
        assert_eq!(Watch::new(0).deliver(0..60, |header| 60 + header / 4), 0);
    }

    #[test]
    fn headers_that_a_flood_delays_do_not_blame_the_clock() {
        let mut watch = Watch::new(0);
        watch.deliver(0..10, |header| header);
        assert_eq!(watch.deliver(10..200, |header| header + 20), 0);
    }

    #[test]
    fn a_chain_that_has_stopped_does_not_blame_the_clock() {
        let mut watch = Watch::new(60);
        watch.deliver(0..10, |header| header);
        assert_eq!(watch.check.ahead_by(watch.now(20)), None);
    }
}
