//! One progress figure and one estimate of the time left, for download and healing together.
//!
//! The figure comes from what is in the store, and the estimate from that and a small [`JoinRates`]
//! that can be saved, so both survive a restart. Nothing here reads a clock.

use serde::{Deserialize, Serialize};

use crate::{Phase, Progress, Reason, Status};

/// The part of a join that is set aside for healing until healing itself can be measured.
const HEAL_SHARE: f64 = 0.02;

/// The rate is averaged over about this part of the time worked so far: a short join forgets its
/// slow start quickly, and a long one gives a steady figure.
const AVERAGING_SHARE: f64 = 0.2;

/// The bounds of that time: a few replies from every peer, and short enough to notice a link
/// that has changed for good.
const AVERAGING_SECONDS: (f64, f64) = (2.0, 120.0);

/// Once a heal pass has done this share of its work, its measured speed outweighs the prior
/// estimate.
const PRIOR_SHARE: f64 = 0.1;

/// After a restart the engine estimates the state's size anew. It is fully believed again once it
/// has seen this share of the state.
const SAMPLE_SHARE: f64 = 0.1;

/// The time left is one figure if its error is at most this share of the whole join, and otherwise
/// a range.
const MAX_ERROR_SHARE: f64 = 0.15;

/// A rate that has been measured for only this long may still halve, as when many joiners arrive at
/// once. That uncertainty falls with the square of the time.
const SETTLING_SECONDS: f64 = 8.0;

/// When other joiners finish, our rate is assumed to rise at most fourfold.
const MIN_SERVING_SHARE: f64 = 0.25;

/// Each trie node that a heal has queued leads to about this many fetches: itself and its
/// descendants.
const NODES_PER_PENDING: f64 = 2.0;

/// What has been learned about this join.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct JoinRates {
    /// Bytes stored a second, lately.
    rate: f64,
    /// The same for the replies that brought them, and the most that `rate` has been.
    #[serde(default)]
    reply_rate: f64,
    #[serde(default)]
    best_rate: f64,
    /// Time spent downloading, over all restarts.
    seconds: f64,
    /// The size of the state, as last estimated.
    whole_bytes: f64,
    /// The figure, to be shown while the store is not open.
    done: f64,
}

/// The most that a node shows as done while it is not synced.
const MAX_UNSYNCED_PROGRESS: f64 = 0.999;

/// A heal pass. It must repair what changed during the stage before it, so healing converges
/// when each takes less time than the last.
#[derive(Clone, Copy, Debug)]
struct Pass {
    number: u64,
    seconds: f64,
    share: f64,
    /// The nodes that it has open, for each that it has fetched.
    pending_per_fetched: f64,
    /// How long it was expected to take.
    expected_seconds: f64,
    /// How long the stage before it took, or would have taken to finish.
    previous_seconds: f64,
}

impl Pass {
    /// How long it takes from beginning to end.
    fn whole_seconds(&self) -> f64 {
        let prior = PRIOR_SHARE * (1.0 - self.share);
        (self.seconds + self.expected_seconds * prior) / (self.share + prior)
    }

    /// `share` counts only accounts, so it is too optimistic while their storage is still to heal.
    /// The queued nodes correct for that, with more weight the further the pass has come.
    fn seconds_left(&self) -> f64 {
        let pending_seconds = self.seconds * self.pending_per_fetched * NODES_PER_PENDING;
        self.whole_seconds() * (1.0 - self.share) + pending_seconds * self.share
    }

    /// Unknown while it is too young to be judged, or if nothing came before it.
    fn gaining(&self) -> Option<bool> {
        (self.seconds >= AVERAGING_SECONDS.0 && self.previous_seconds >= AVERAGING_SECONDS.0)
            .then(|| self.whole_seconds() < self.previous_seconds)
    }
}

/// Turns a series of statuses into a forecast.
#[derive(Debug, Default)]
pub(crate) struct Forecast {
    pace: JoinRates,
    /// The size of the state as an earlier process estimated it, or zero.
    inherited_bytes: f64,
    pass: Option<Pass>,
    /// The furthest that any pass has come, so that a new one does not set the figure back.
    healed: f64,
}

impl Forecast {
    /// Goes on from the pace of an earlier process.
    pub(crate) fn resume(pace: JoinRates) -> Self {
        Self { pace, inherited_bytes: pace.whole_bytes, ..Self::default() }
    }

    pub(crate) fn pace(&self) -> JoinRates {
        self.pace
    }

    /// Learns from `seconds` that led from one status to the next. Time spent stuck teaches
    /// nothing about speed and is left out, unless the work went on, as it does with a wrong clock.
    pub(crate) fn observe(&mut self, before: &Status, now: &Status, seconds: f64) {
        let working = now.reason.advice().is_none() || now.fetched_bytes() > before.fetched_bytes();
        if now.synced() {
            *self = Self::resume(JoinRates { done: MAX_UNSYNCED_PROGRESS, ..JoinRates::default() });
        } else if working && is_open(now) {
            match now.progress.phase {
                Phase::Download => self.download(&before.progress, &now.progress, seconds),
                Phase::Heal => self.heal(&now.progress, seconds),
                Phase::Follow => return,
            }
            self.pace.done = self.done(now);
        }
    }

    fn download(&mut self, before: &Progress, now: &Progress, seconds: f64) {
        if before.verified_bytes == 0 {
            return;
        }
        let rate = now.verified_bytes.saturating_sub(before.verified_bytes) as f64 / seconds;
        self.pace.seconds += seconds;
        self.pace.whole_bytes = self.whole_bytes(now).unwrap_or(0.0);
        let memory =
            (self.pace.seconds * AVERAGING_SHARE).clamp(AVERAGING_SECONDS.0, AVERAGING_SECONDS.1);
        let weight = (seconds / memory.min(self.pace.seconds)).min(1.0);
        self.pace.rate += (rate - self.pace.rate) * weight;
        let reply_rate = now.reply_bytes.saturating_sub(before.reply_bytes) as f64 / seconds;
        self.pace.reply_rate += (reply_rate - self.pace.reply_rate) * weight;
        self.pace.best_rate = self.pace.best_rate.max(self.pace.rate);
    }

    fn heal(&mut self, now: &Progress, seconds: f64) {
        let begun = |expected_seconds, previous_seconds| Pass {
            number: now.heal_passes,
            seconds: 0.0,
            share: 0.0,
            pending_per_fetched: 0.0,
            expected_seconds,
            previous_seconds,
        };
        let pass = match self.pass {
            Some(pass) if pass.number == now.heal_passes => pass,
            Some(last) => begun(last.whole_seconds() / 2.0, last.whole_seconds()),
            None => begun(self.pace.seconds * HEAL_SHARE, self.pace.seconds),
        };
        let share = now.heal_share.clamp(0.0, 1.0);
        let pending_per_fetched = now.heal_pending as f64 / now.heal_fetched.max(1) as f64;
        self.pass =
            Some(Pass { seconds: pass.seconds + seconds, share, pending_per_fetched, ..pass });
        self.healed = self.healed.max(share);
    }

    /// The size of the state.
    fn whole_bytes(&self, progress: &Progress) -> Option<f64> {
        let stored = progress.stored_bytes? as f64;
        let inherited = self.inherited_bytes;
        let whole = match progress.remaining_bytes.map(|remaining| stored + remaining as f64) {
            Some(fresh) if inherited > 0.0 => {
                let weight = (progress.verified_bytes as f64 / inherited / SAMPLE_SHARE).min(1.0);
                inherited + (fresh - inherited) * weight
            }
            fresh => fresh.unwrap_or(inherited),
        };
        (whole > 0.0).then(|| whole.max(stored))
    }

    /// How much of the join is done, from 0 to 1. It is 1 only when the node is synced.
    pub(crate) fn done(&self, status: &Status) -> f64 {
        let progress = &status.progress;
        match progress.phase {
            _ if status.synced() => 1.0,
            _ if !is_open(status) => self.pace.done,
            Phase::Download => match (progress.stored_bytes, self.whole_bytes(progress)) {
                (Some(stored), Some(whole)) => (1.0 - HEAL_SHARE) * stored as f64 / whole,
                _ => 0.0,
            },
            // A node that has only been away had no download, so its healing is all of its join.
            Phase::Heal if self.pace.seconds == 0.0 => self.healed.min(MAX_UNSYNCED_PROGRESS),
            Phase::Heal => (1.0 - HEAL_SHARE * (1.0 - self.healed)).min(MAX_UNSYNCED_PROGRESS),
            Phase::Follow => MAX_UNSYNCED_PROGRESS,
        }
    }

    /// The time until the node is synced. There is none while it is stuck or losing ground.
    pub(crate) fn seconds_left(&self, status: &Status) -> Option<f64> {
        if status.reason.advice().is_some() || !is_open(status) {
            return None;
        }
        match status.progress.phase {
            _ if status.synced() => Some(0.0),
            Phase::Download if self.pace.rate >= 1.0 => {
                let stored = status.progress.stored_bytes? as f64;
                let download = (self.whole_bytes(&status.progress)? - stored) / self.pace.rate;
                Some(download + (self.pace.seconds + download) * HEAL_SHARE)
            }
            Phase::Download => None,
            Phase::Heal => match self.pass {
                Some(pass) if pass.gaining() == Some(false) => None,
                Some(pass) => Some(pass.seconds_left()),
                None => Some(self.pace.seconds * HEAL_SHARE).filter(|seconds| *seconds > 0.0),
            },
            // The reason shows its progress, and more blocks are missed meanwhile.
            Phase::Follow if matches!(status.reason, Reason::Replaying { .. }) => None,
            // That takes as long as reading the whole store, and the reason shows its progress.
            Phase::Follow if matches!(status.reason, Reason::CheckingFiles { .. }) => None,
            // Blocks may come no faster than the chain makes them.
            Phase::Follow if status.root_age_seconds > Some(status.root_max_age_seconds) => None,
            Phase::Follow => Some(0.0),
        }
    }

    /// The least and the most time that may be left, if they are too far from the estimate for one
    /// figure to be honest.
    pub(crate) fn seconds_left_range(&self, status: &Status) -> Option<(f64, f64)> {
        let progress = &status.progress;
        let left = self.seconds_left(status)?;
        let (least, most) = match progress.phase {
            Phase::Download => self.download_range(progress, left)?,
            // A pass cannot know how much differs in the storage that it has not reached.
            Phase::Heal => (left / 2.0, left * 2.0),
            Phase::Follow => return None,
        };
        let whole = self.pace.seconds + progress.heal_seconds + left;
        ((left - least).max(most - left) > whole * MAX_ERROR_SHARE).then_some((least, most))
    }

    /// The bounds on a download that should take `left` seconds more, by its size and by its rate.
    fn download_range(&self, progress: &Progress, left: f64) -> Option<(f64, f64)> {
        let (likely, (least, most)) = progress.remaining_bytes.zip(progress.remaining_range)?;
        let JoinRates { rate, reply_rate, best_rate, seconds, .. } = self.pace;
        let mean_rate = progress.stored_bytes? as f64 / seconds;
        // A rate that has been falling may fall as far again, and one that has risen may fall back.
        let mut slowest = mean_rate.min(rate * rate / mean_rate);
        // Small contracts pack well, and the giant that is still to come may not.
        if reply_rate > 0.0 {
            slowest *= (reply_rate / rate).min(1.0);
        }
        let uncertainty = 1.0 + (SETTLING_SECONDS / seconds).powi(2);
        // Other joiners take a share of our servers for now, and will then serve us too.
        let crowd = 1.0 / (1.0 - progress.joining_share).max(MIN_SERVING_SHARE);
        let fastest = best_rate.max(rate * crowd) * uncertainty.sqrt();
        let time = |bytes: u64, at: f64| left * bytes as f64 / likely.max(1) as f64 * rate / at;
        Some((time(least, fastest), time(most, slowest.max(1.0) / uncertainty)))
    }

    /// Whether healing repairs the tree faster than the chain changes it, once that can be told.
    pub(crate) fn gaining(&self, status: &Status) -> Option<bool> {
        if status.progress.phase != Phase::Heal {
            return None;
        }
        self.pass?.gaining()
    }
}

/// While the store is not open, a status knows nothing of what is in it.
fn is_open(status: &Status) -> bool {
    !status.progress.map.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cell;

    /// A join of 100 MB, observed once a second.
    #[derive(Default)]
    struct Join {
        forecast: Forecast,
        status: Status,
    }

    impl Join {
        fn run(&mut self, seconds: u32, reason: Reason, step: impl Fn(&mut Progress)) {
            for _ in 0..seconds {
                let before = self.status.clone();
                self.status.reason = reason.clone();
                self.status.progress.map = vec![Cell::default(); 256];
                step(&mut self.status.progress);
                self.forecast.observe(&before, &self.status, 1.0);
            }
        }

        fn download(&mut self, seconds: u32, rate: u64) {
            self.run(seconds, Reason::Downloading, |progress| {
                progress.verified_bytes += rate;
                let stored_bytes = progress.stored_bytes.get_or_insert(0);
                *stored_bytes += rate;
                progress.remaining_bytes = Some(100_000_000 - *stored_bytes);
            });
        }

        /// A new pass, which has done `share` after `seconds`.
        fn heal(&mut self, seconds: u32, share: f64) {
            let progress = &mut self.status.progress;
            (progress.phase, progress.heal_share) = (Phase::Heal, 0.0);
            progress.heal_passes += 1;
            self.run(seconds, Reason::Healing, |p| p.heal_share += share / f64::from(seconds));
        }

        fn assert_left(&self, seconds: f64) {
            let left = self.forecast.seconds_left(&self.status).unwrap();
            assert!((left / seconds - 1.0).abs() < 0.1, "{left} is not about {seconds}");
        }
    }

    #[test]
    fn a_slow_start_is_forgotten_a_quarter_of_the_way_in() {
        let mut join = Join::default();
        join.download(5, 100_000);
        join.download(25, 1_000_000);
        join.assert_left(76.0);
    }

    #[test]
    fn a_range_is_given_while_the_size_or_the_rate_is_in_doubt() {
        let mut join = Join::default();
        let range = |join: &mut Join, doubt: u64| {
            let progress = &mut join.status.progress;
            progress.remaining_range = progress.remaining_bytes.map(|left| (left, left * doubt));
            join.forecast
                .seconds_left_range(&join.status)
                .map(|(least, most)| (least as u32, most as u32))
        };
        join.download(5, 1_000_000);
        assert!(matches!(range(&mut join, 1), Some((35..=55, 300..=650))), "it has only begun");
        join.download(25, 1_000_000);
        assert_eq!(range(&mut join, 1), None);
        assert!(matches!(range(&mut join, 3), Some((65..=75, 210..=245))));
        join.download(30, 300_000);
        assert!(matches!(range(&mut join, 1), Some((55..=70, 400..=440))));
    }

    #[test]
    fn the_range_allows_for_a_crowd_that_will_become_servers() {
        let mut join = Join::default();
        join.download(40, 1_000_000);
        join.status.progress.remaining_range = Some((60_000_000, 60_000_000));
        assert_eq!(join.forecast.seconds_left_range(&join.status), None);
        join.status.progress.joining_share = 0.5;
        assert!(join.forecast.seconds_left_range(&join.status).unwrap().0 < 32.0);
    }

    #[test]
    fn the_range_allows_for_a_rest_that_packs_less_well() {
        let mut join = Join::default();
        join.run(30, Reason::Downloading, |progress| {
            progress.verified_bytes += 1_000_000;
            progress.reply_bytes += 700_000;
            let stored_bytes = progress.stored_bytes.get_or_insert(0);
            *stored_bytes += 1_000_000;
            let left = 100_000_000 - *stored_bytes;
            (progress.remaining_bytes, progress.remaining_range) = (Some(left), Some((left, left)));
        });
        join.assert_left(72.0);
        let (least, most) = join.forecast.seconds_left_range(&join.status).unwrap();
        assert!(least < 72.0 && most > 100.0, "{least} to {most}");
    }

    #[test]
    fn a_heal_that_is_through_the_accounts_still_has_its_open_nodes_to_fetch() {
        let mut join = Join::default();
        (join.status.progress.heal_fetched, join.status.progress.heal_pending) = (1000, 100);
        join.heal(20, 1.0);
        join.assert_left(4.0);
    }

    #[test]
    fn there_is_no_estimate_while_stuck_and_the_old_one_afterwards() {
        let mut join = Join::default();
        join.download(50, 1_000_000);
        join.run(600, Reason::NoPeers(Vec::new()), |_| {});
        assert_eq!(join.forecast.seconds_left(&join.status), None);
        join.download(1, 1_000_000);
        join.assert_left(51.0);
    }

    #[test]
    fn a_complete_node_that_is_checking_its_files_does_not_say_that_no_time_is_left() {
        let mut join = Join::default();
        join.run(1, Reason::CheckingFiles { percent: 4 }, |it| it.phase = Phase::Follow);
        assert_eq!(join.forecast.seconds_left(&join.status), None);
        join.run(1, Reason::CatchingUp, |_| {});
        assert_eq!(join.forecast.seconds_left(&join.status), Some(0.0));
    }

    #[test]
    fn the_figure_and_the_estimate_survive_a_restart() {
        let mut join = Join::default();
        join.download(50, 1_000_000);
        let done = join.forecast.done(&join.status);
        join.forecast = Forecast::resume(join.forecast.pace());
        (join.status.progress.verified_bytes, join.status.progress.remaining_bytes) = (0, None);
        assert_eq!(join.forecast.done(&Status::default()), done);
        join.run(3, Reason::Downloading, |_| {});
        assert_eq!(join.forecast.done(&join.status), done);
        join.assert_left(52.0);
    }

    #[test]
    fn a_node_that_was_synced_does_not_say_that_nothing_is_done_while_its_store_is_closed() {
        let mut join = Join::default();
        join.run(1, Reason::Following, |_| {});
        let closed = Status { reason: Reason::DiskFull, ..Status::default() };
        assert_eq!(join.forecast.done(&closed), MAX_UNSYNCED_PROGRESS);
    }

    #[test]
    fn healing_is_gaining_while_each_pass_is_shorter_than_the_last() {
        let mut join = Join::default();
        join.download(100, 1_000_000);
        join.heal(20, 0.8);
        assert_eq!(join.forecast.gaining(&join.status), Some(true));
        join.assert_left(5.0);
        let done = join.forecast.done(&join.status);

        join.heal(20, 0.4);
        assert_eq!(join.forecast.gaining(&join.status), Some(false));
        assert_eq!(join.forecast.seconds_left(&join.status), None);
        assert!(done < 1.0 && join.forecast.done(&join.status) == done);
    }
}
