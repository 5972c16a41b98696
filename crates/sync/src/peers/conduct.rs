//! How a peer's recent requests have ended.
//!
//! No peer is left out for good. Each failure in a row doubles a backoff, up to a few seconds, and a
//! good reply ends it.

use std::time::Duration;

/// The backoff after a first failure, and the longest.
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(8);

/// The longest rest of a peer that keeps saying `Busy`. Its uplink must not be idle for long once it is free.
const MAX_REST: Duration = Duration::from_secs(2);

/// A peer that keeps us waiting this long, for a reply or for a root, may as well be replaced.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

/// A late answer to a heal is remembered for this long, in which a starved server is asked a dozen times.
const LATE_HEAL_MEMORY: Duration = Duration::from_secs(30);

/// A peer that has failed this many times in a row is useless.
const USELESS_FAILURES: u32 = 2;

/// Storage from a snap/1 peer that does not match is excused this many times, and once more for every few
/// true answers. go-ethereum was seen to cut one answer in 150 short.
const EXCUSED_MISMATCHES: u32 = 3;
const TRUE_ANSWERS_PER_MISMATCH: u32 = 4;

/// One peer's failures and lateness.
#[derive(Debug, Default)]
pub(crate) struct Conduct {
    /// Its refusals, timeouts and wasteful replies since its last good one.
    failures: u32,
    failed_at: Duration,
    backoff_until: Duration,
    /// When it last said `Busy`, and for how long it is asked for nothing after that.
    busy_at: Duration,
    rest: Duration,
    /// Since when a request that it has not answered has been late, by its own usual speed.
    late_since: Option<Duration>,
    /// When it last gave a true answer to a heal after the deadline.
    late_heal_at: Option<Duration>,
    /// Requests that we have forgotten, and whose replies are therefore no offence.
    abandoned: usize,
    /// How many true answers with storage it owes for those that did not match.
    owed_answers: u32,
}

impl Conduct {
    /// Whether its last reply was good, and none of its requests is late.
    pub(crate) fn is_good(&self) -> bool {
        self.failures == 0 && self.late_since.is_none()
    }

    pub(super) fn is_useless(&self, patience: Duration, now: Duration) -> bool {
        self.keeps_failing() || self.is_overdue(patience, now)
    }

    pub(super) fn keeps_failing(&self) -> bool {
        self.failures >= USELESS_FAILURES
    }

    pub(super) fn is_overdue(&self, patience: Duration, now: Duration) -> bool {
        self.late_since.is_some_and(|since| now > since + patience)
    }

    pub(super) fn is_backing_off(&self, now: Duration) -> bool {
        now < self.backoff_until
    }

    pub(crate) fn set_late_since(&mut self, since: Option<Duration>) {
        self.late_since = since;
    }

    pub(crate) fn on_late_heal(&mut self, now: Duration) {
        self.late_heal_at = Some(now);
    }

    pub(crate) fn has_lately_healed_late(&self, now: Duration) -> bool {
        self.late_heal_at.is_some_and(|at| now < at + LATE_HEAL_MEMORY)
    }

    pub(crate) fn on_success(&mut self) {
        self.failures = 0;
        self.rest = Duration::ZERO;
        self.end_backoff();
    }

    /// Lets it be asked again at once. Its failures still count against it.
    pub(crate) fn end_backoff(&mut self) {
        self.backoff_until = Duration::ZERO;
    }

    /// Notes that a request sent at `sent` was answered `Busy`. That is no failure, but the peer rests, for
    /// twice as long each time until it delivers.
    pub(crate) fn on_busy(&mut self, sent: Duration, now: Duration) {
        if sent >= self.busy_at {
            self.rest = (2 * self.rest).clamp(FIRST_BACKOFF, MAX_REST);
            self.busy_at = now;
        }
    }

    pub(super) fn was_busy(&self) -> bool {
        !self.rest.is_zero()
    }

    pub(super) fn is_resting(&self, now: Duration) -> bool {
        now < self.busy_at + self.rest
    }

    /// Notes the failure of a request sent at `sent`. Requests that were on their way together fail
    /// together, as when the peer drops our root, and count once.
    pub(crate) fn on_failure(&mut self, sent: Duration, now: Duration) {
        if self.failures == 0 || sent > self.failed_at {
            let backoff = FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(self.failures));
            self.failed_at = now;
            self.backoff_until = now + backoff.min(MAX_BACKOFF);
            self.failures = self.failures.saturating_add(1);
        }
    }

    /// Notes that we have forgotten a request, whose reply may still come.
    pub(crate) fn on_abandoned(&mut self) {
        self.abandoned += 1;
    }

    /// Notes that the answer to a request sent at `sent` did not match its root, which may be an accident.
    /// Returns whether it is taken for one.
    pub(crate) fn excuse_mismatch(&mut self, sent: Duration, now: Duration) -> bool {
        self.on_failure(sent, now);
        self.owed_answers = self.owed_answers.saturating_add(TRUE_ANSWERS_PER_MISMATCH);
        self.owed_answers <= EXCUSED_MISMATCHES * TRUE_ANSWERS_PER_MISMATCH
    }

    pub(crate) fn on_true_storage(&mut self) {
        self.owed_answers = self.owed_answers.saturating_sub(1);
    }

    /// Whether a reply that matches no request can be put down to an abandoned one.
    pub(crate) fn excuse_reply(&mut self) -> bool {
        self.abandoned.checked_sub(1).map(|left| self.abandoned = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoffs_double_up_to_a_limit_and_one_good_reply_ends_them() {
        let (mut conduct, mut now) = (Conduct::default(), Duration::ZERO);
        let mut backoffs = Vec::new();
        for _ in 0..100 {
            conduct.on_failure(now, now);
            backoffs.push(conduct.backoff_until - now);
            now = conduct.backoff_until;
        }
        assert_eq!(backoffs[..3], [FIRST_BACKOFF, FIRST_BACKOFF * 2, FIRST_BACKOFF * 4]);
        assert_eq!(backoffs[99], MAX_BACKOFF);
        conduct.on_success();
        assert!(conduct.is_good() && !conduct.is_backing_off(Duration::ZERO));
    }

    #[test]
    fn requests_that_were_on_their_way_together_fail_once() {
        let mut conduct = Conduct::default();
        (0..5).for_each(|_| conduct.on_failure(Duration::ZERO, FIRST_BACKOFF));
        assert!(!conduct.is_good() && !conduct.is_useless(PATIENCE, FIRST_BACKOFF));
    }
}
