//! Whether a node that is at work is getting any nearer to being synced.
//!
//! Work is counted in *rounds*, and a node is stuck after four in a row that gained nothing. Each heal pass is a round.
//! So is each freshness period in which the stage under way has not advanced. A download or a pass advances with any
//! state that arrives, since it has an end. Catching up has none, and advances only if the node's root gets younger.
//! One block counts as one round at most while it keeps arriving, since the ground that it costs may soon be made up.
//!
//! A node that applies blocks more slowly than the chain makes them is stuck at once, however its download goes.

use std::collections::{BTreeMap, VecDeque};

use alloy_primitives::B256;

use super::{Limit, SAMPLE_INTERVAL};
use crate::{Phase, Progress, Reason, Status};

/// One or two can be lost by chance, and the next two heal passes are hurried.
const FUTILE_ROUNDS: u64 = 4;

/// On a very fast chain a freshness period is shorter than a retry.
const MIN_ROUND_SECONDS: f64 = 5.0;

/// Passes that add less than this share of the stored bytes, or of a tree's keys, only keep up with the chain.
const LEAST_GAIN: f64 = 0.01;

/// Passes end in few trees, unless they end anywhere.
const MAX_TREES: usize = 256;

/// What has been seen of a node since it was last synced. Nothing here reads a clock.
#[derive(Debug, Default)]
pub(super) struct Gain {
    /// For how long it has been seen at work.
    worked_seconds: f64,
    /// What that was when its stage last advanced.
    advanced_at_seconds: f64,
    /// The roots that it has lately reached, oldest first.
    reached: VecDeque<Reached>,
    furthest: FurthestPass,
}

#[derive(Debug)]
struct Reached {
    at_seconds: f64,
    age_seconds: f64,
}

/// Where the node stood when a pass last got further than those before it.
#[derive(Debug, Default)]
struct FurthestPass {
    heal_passes: u64,
    stored_bytes: u64,
    /// The furthest that passes have got since the store grew: in the accounts, and in their storage.
    heal_share: f64,
    heal_storage: Option<(B256, f64)>,
    /// The furthest that a pass has ended in each tree. A block can send a heal back to an earlier one.
    ends: BTreeMap<B256, f64>,
}

impl FurthestPass {
    fn of(progress: &Progress) -> Option<Self> {
        let Progress { heal_passes, stored_bytes, heal_share, heal_storage, .. } = *progress;
        let stored_bytes = stored_bytes?;
        Some(Self { heal_passes, stored_bytes, heal_share, heal_storage, ends: BTreeMap::new() })
    }

    fn observe(&mut self, before: &Progress, now: Self) {
        if now.stored_bytes as f64 > self.stored_bytes as f64 * (1.0 + LEAST_GAIN) {
            *self = now;
            return;
        }
        let end = before.heal_storage.filter(|_| now.heal_passes > before.heal_passes);
        let mut has_gained = end.is_some_and(|(account, share)| self.on_end(account, share));
        if now.heal_share > self.heal_share + LEAST_GAIN {
            (self.heal_share, has_gained) = (now.heal_share, true);
        }
        // Storage trees are healed in the order of their accounts.
        if now.heal_storage
            > self.heal_storage.map(|(account, share)| (account, share + LEAST_GAIN))
        {
            (self.heal_storage, has_gained) = (now.heal_storage, true);
        }
        if has_gained {
            (self.heal_passes, self.stored_bytes) = (now.heal_passes, now.stored_bytes);
        }
    }

    /// Notes where a pass has ended. Returns whether others have ended in that tree, and all before this `share`.
    fn on_end(&mut self, account: B256, share: f64) -> bool {
        if self.ends.len() > MAX_TREES {
            self.ends.pop_last();
        }
        let furthest = self.ends.entry(account).or_insert(share);
        let has_gained = share > *furthest + LEAST_GAIN;
        if has_gained {
            *furthest = share;
        }
        has_gained
    }
}

impl Gain {
    /// Learns from the `seconds` that led from one status to the next.
    pub(super) fn observe(&mut self, before: &Status, now: &Status, seconds: f64) {
        let Some(pass) = FurthestPass::of(&now.progress) else { return };
        if now.synced() {
            let root =
                now.root_age_seconds.map(|age_seconds| Reached { at_seconds: 0.0, age_seconds });
            *self = Self { furthest: pass, reached: root.into_iter().collect(), ..Self::default() };
            return;
        }
        self.furthest.observe(&before.progress, pass);
        if now.reason.is_fetching() && !self.is_in_long_block(now) {
            // A longer gap is a pause of the whole process.
            self.worked_seconds += seconds.min(2.0 * SAMPLE_INTERVAL.as_secs_f64());
        }
        let is_younger = self.observe_root(before, now);
        if is_younger || now.is_state_arriving || now.fetched_bytes() > before.fetched_bytes() {
            self.advanced_at_seconds = self.worked_seconds;
        }
    }

    /// Whether the wait for the next root has had its round, and a block is still arriving or a replay goes on.
    fn is_in_long_block(&self, now: &Status) -> bool {
        let since = self.reached.back().map_or(0.0, |it| it.at_seconds);
        let is_arriving = now.progress.phase == Phase::Follow && now.is_block_arriving;
        (is_arriving || matches!(now.reason, Reason::Replaying { .. }))
            && self.worked_seconds - since >= round_seconds(now)
    }

    /// Returns whether the node has reached a root that is younger than its last few were when it reached them. Those
    /// go back half as far as its patience, so that it is not measured against where it stood before a pause.
    fn observe_root(&mut self, before: &Status, now: &Status) -> bool {
        let Some(age_seconds) = now.root_age_seconds.filter(|_| now.number != before.number) else {
            return false;
        };
        let since = self.worked_seconds - patience_seconds(now) / 2.0;
        while self.reached.len() > 1 && self.reached[0].at_seconds < since {
            self.reached.pop_front();
        }
        let is_younger = self.reached.iter().all(|it| age_seconds < it.age_seconds);
        // Time stands still while the node is stuck for another reason.
        self.reached.pop_back_if(|last| last.at_seconds == self.worked_seconds);
        self.reached.push_back(Reached { at_seconds: self.worked_seconds, age_seconds });
        is_younger
    }

    /// What to tell the operator, if the node is at work and yet stuck.
    pub(super) fn advice(&self, status: &Status, limit: Option<Limit>) -> Option<String> {
        let Progress { phase, heal_passes, .. } = status.progress;
        let is_stuck = self.worked_seconds - self.advanced_at_seconds > patience_seconds(status)
            || (phase != Phase::Follow && heal_passes > self.furthest.heal_passes + FUTILE_ROUNDS);
        if !(is_stuck || status.is_outrun) || !status.reason.is_fetching() {
            return None;
        }
        let cure = match limit {
            Some(Limit::Disk) => {
                "It waits for its disk: see what else is using that, or give it a faster one or more memory."
            }
            Some(Limit::Cpu) => "It waits for the processor: see what else is using that.",
            _ if status.is_outrun => {
                "Its disk or its processor is too slow for the chain's blocks."
            }
            Some(Limit::Link) => "Its link is full: it needs a faster one.",
            Some(Limit::Cap) => "Raise --download-rate, which holds it back.",
            // A full link shows only in how several peers share it.
            Some(Limit::Peers) if status.peers.len() > 1 => {
                "Its peers seem slow or far: name a better one with --peer, and check that its link is not full."
            }
            Some(Limit::Peers) | None => "It needs a faster link, or faster or nearer peers.",
        };
        Some(format!("This node is not gaining on the chain. {cure}"))
    }
}

/// For how long a stage may fail to advance.
fn patience_seconds(status: &Status) -> f64 {
    round_seconds(status) * FUTILE_ROUNDS as f64
}

fn round_seconds(status: &Status) -> f64 {
    status.root_max_age_seconds.max(MIN_ROUND_SECONDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node on a chain with a root every second.
    struct Watched {
        gain: Gain,
        status: Status,
    }

    impl Watched {
        fn new(reason: Reason, phase: Phase) -> Self {
            let status = Status {
                reason,
                number: Some(0),
                root_age_seconds: Some(1000.0),
                root_max_age_seconds: 8.0,
                progress: Progress { phase, stored_bytes: Some(1 << 30), ..Progress::default() },
                ..Status::default()
            };
            Self { gain: Gain::default(), status }
        }

        /// Whether it is stuck after `seconds` that bring this `change`.
        fn step(&mut self, seconds: f64, change: impl FnOnce(&mut Status)) -> bool {
            let before = self.status.clone();
            self.status.root_age_seconds = before.root_age_seconds.map(|age| age + seconds);
            change(&mut self.status);
            self.gain.observe(&before, &self.status, seconds);
            self.gain.advice(&self.status, None).is_some()
        }

        /// For how many of the next 300 seconds it is stuck.
        fn stuck_seconds(&mut self, change: impl Fn(u64, &mut Status)) -> usize {
            (0..300).filter(|second| self.step(1.0, |status| change(*second, status))).count()
        }

        /// The same, while it applies blocks in runs of `run`, at `percent` of the chain's speed.
        fn catch_up(&mut self, percent: u64, run: u64) -> usize {
            let applied = |second: u64| second * percent / 100 / run * run;
            self.stuck_seconds(|second, status| {
                let blocks = applied(second + 1) - applied(second);
                status.number = status.number.map(|number| number + blocks);
                status.root_age_seconds = status.root_age_seconds.map(|age| age - blocks as f64);
            })
        }
    }

    #[test]
    fn a_node_is_stuck_only_once_four_whole_passes_have_got_no_further_and_not_made_it_synced() {
        let is_stuck_after = |shares: &[f64], reason: Reason| {
            let mut node = Watched::new(reason, Phase::Heal);
            for share in shares {
                node.step(1.0, |status| {
                    status.progress.heal_passes += 1;
                    status.progress.heal_bytes += 1000;
                    status.progress.heal_share = *share;
                });
            }
            node.step(1.0, |status| status.reason = Reason::Healing)
        };
        assert!(is_stuck_after(&[0.3; 6], Reason::Healing));
        assert!(!is_stuck_after(&[0.3; 5], Reason::Healing));
        assert!(!is_stuck_after(&[0.3; 6], Reason::Following));
        assert!(!is_stuck_after(&[0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7], Reason::Healing));
    }

    #[test]
    fn a_node_that_is_stuck_behind_slow_peers_is_told_to_name_another() {
        let mut node = Watched::new(Reason::Healing, Phase::Heal);
        node.status.peers = [1, 2].map(|id| crate::Peer::for_tests(id, 0)).into();
        assert!(node.stuck_seconds(|_, status| status.progress.heal_passes += 1) > 0);
        assert!(node.gain.advice(&node.status, Some(Limit::Peers)).unwrap().contains("--peer"));
    }

    #[test]
    fn a_download_whose_blocks_outrun_the_store_is_stuck_at_once_and_blames_no_peer() {
        let mut node = Watched::new(Reason::Downloading, Phase::Download);
        node.status.peers = [1, 2].map(|id| crate::Peer::for_tests(id, 0)).into();
        assert!(node.step(1.0, |status| {
            status.progress.verified_bytes += 1000;
            status.is_outrun = true;
        }));
        for limit in [None, Some(Limit::Peers), Some(Limit::Link), Some(Limit::Disk)] {
            assert!(node.gain.advice(&node.status, limit).unwrap().contains("disk"));
        }
    }

    /// Whether it is stuck after passes that each go through 30% of the accounts, and end at these `places` in
    /// their storage.
    fn is_stuck_after(places: impl Iterator<Item = (u8, f64)>) -> bool {
        let mut node = Watched::new(Reason::Healing, Phase::Heal);
        for (account, share) in places {
            let end = Some((B256::repeat_byte(account), share));
            for (heal_share, heal_storage) in [(0.0, None), (0.3, None), (0.1, end)] {
                node.step(1.0, |status| {
                    status.progress.heal_passes += u64::from(heal_share == 0.0);
                    status.progress.heal_bytes += 1000;
                    status.progress.heal_share = heal_share;
                    status.progress.heal_storage = heal_storage;
                });
            }
        }
        node.step(1.0, |_| {})
    }

    #[test]
    fn passes_that_get_further_in_an_earlier_tree_gain_but_only_the_first_time() {
        let through = |account| (0..9).map(move |pass| (account, f64::from(pass) / 10.0));
        assert!(!is_stuck_after([9, 1].into_iter().flat_map(through)));
        assert!(is_stuck_after([9, 1, 9].into_iter().flat_map(through)));
        assert!(is_stuck_after([9, 1, 9, 1].into_iter().flat_map(through)));
    }

    /// On a full processor each heal ends far behind, and the blocks expire before they have made that up.
    #[test]
    fn a_node_whose_heals_end_without_making_it_synced_is_stuck() {
        let mut node = Watched::new(Reason::Healing, Phase::Heal);
        let mut heal_and_follow = || {
            (node.status.reason, node.status.progress.phase) = (Reason::Healing, Phase::Heal);
            let healing = node.stuck_seconds(|second, status| {
                status.progress.heal_passes += u64::from(second.is_multiple_of(30));
                status.progress.heal_bytes += 1000;
                status.progress.heal_share = second as f64 / 299.0;
            });
            (node.status.reason, node.status.progress.phase) = (Reason::CatchingUp, Phase::Follow);
            node.status.root_age_seconds = Some(52.0);
            (healing, node.catch_up(100, 1))
        };
        assert!(matches!(heal_and_follow(), (0, 200..)));
        assert!(matches!(heal_and_follow(), (150.., 200..)));
        assert!(matches!(heal_and_follow(), (300, 200..)));
    }

    #[test]
    fn one_large_block_leaves_a_node_stuck_only_if_it_stops_arriving() {
        let mut node = Watched::new(Reason::CatchingUp, Phase::Follow);
        assert_eq!(node.stuck_seconds(|_, status| status.is_block_arriving = true), 0);
        assert!(node.stuck_seconds(|_, status| status.is_block_arriving = false) > 250);

        let mut joiner = Watched::new(Reason::Downloading, Phase::Download);
        assert!(joiner.stuck_seconds(|_, status| status.is_block_arriving = true) > 250);
    }

    #[test]
    fn with_uneven_blocks_a_node_is_stuck_exactly_if_it_loses_ground() {
        // One block in 15 is large, and the others take the last two of these `seconds`.
        let stuck = |seconds: u64| {
            Watched::new(Reason::CatchingUp, Phase::Follow).stuck_seconds(|second, status| {
                let blocks = [7, 7, 1].get((seconds - 1 - second % seconds) as usize).unwrap_or(&0);
                status.is_block_arriving = true;
                status.number = status.number.map(|number| number + blocks);
                status.root_age_seconds = status.root_age_seconds.map(|age| age - *blocks as f64);
            })
        };
        assert!([16, 24, 30].map(stuck).iter().all(|seconds| *seconds > 150));
        assert_eq!([5, 10, 14].map(stuck), [0; 3]);
    }

    #[test]
    fn a_node_whose_passes_get_further_in_storage_alone_is_not_stuck() {
        assert!(!is_stuck_after((0..9).map(|pass| (1, f64::from(pass) / 10.0))));
        assert!(!is_stuck_after((0..9).map(|pass| (pass, 0.5))));
        assert!(is_stuck_after((0..9).map(|_| (1, 0.5))));
        assert!(is_stuck_after((0..9).map(|pass| (pass % 2, 0.5))));
    }

    #[test]
    fn catching_up_is_stuck_unless_it_is_faster_than_the_chain() {
        for run in [1, 4, 25] {
            let stuck =
                |percent| Watched::new(Reason::CatchingUp, Phase::Follow).catch_up(percent, run);
            assert!([0, 50, 95, 100].map(stuck).iter().all(|seconds| *seconds > 200), "{run}");
            assert_eq!([105, 200].map(stuck), [0, 0], "{run}");
        }
    }

    #[test]
    fn ground_that_was_lost_in_a_pause_or_an_outage_is_not_held_against_a_node_that_gains() {
        let mut node = Watched::new(Reason::CatchingUp, Phase::Follow);
        assert_eq!(node.catch_up(110, 1), 0);
        assert!(!node.step(3600.0, |_| {}));
        assert_eq!(node.catch_up(110, 1), 0);
        assert_eq!(node.stuck_seconds(|_, status| status.reason = Reason::NotServed), 0);
        node.status.reason = Reason::CatchingUp;
        node.status.head = Some(1_000_000);
        assert_eq!(node.catch_up(110, 1), 0);
    }

    #[test]
    #[should_panic = "it is stuck for only"]
    fn known_issue_a_node_that_only_keeps_up_with_a_growing_state_is_stuck_only_at_times() {
        let stuck = Watched::new(Reason::Healing, Phase::Heal).stuck_seconds(|_, status| {
            status.progress.heal_passes += 1;
            status.progress.heal_bytes += 1 << 20;
            status.progress.stored_bytes = status.progress.stored_bytes.map(|it| it + (1 << 20));
        });
        assert!(stuck >= 100, "it has become worse: {stuck} of 300 s");
        assert!(stuck >= 250, "it is stuck for only {stuck} of 300 s");
    }

    /// On a processor that following fills, one pass goes on for ever.
    #[test]
    #[should_panic = "it never says that it is stuck"]
    fn known_issue_a_node_whose_one_heal_pass_gets_no_further_while_state_trickles_in_is_stuck() {
        let mut node = Watched::new(Reason::Healing, Phase::Heal);
        let trickling = node.stuck_seconds(|_, status| status.progress.heal_bytes += 100);
        assert!(node.stuck_seconds(|_, _| {}) > 250, "it has become worse");
        assert!(trickling > 0, "it never says that it is stuck");
    }

    #[test]
    fn a_node_that_gains_again_is_soon_no_longer_stuck() {
        let mut node = Watched::new(Reason::CatchingUp, Phase::Follow);
        assert!(node.catch_up(50, 1) > 200);
        assert!(node.catch_up(110, 1) < 32);
    }

    #[test]
    fn a_download_or_a_pass_is_stuck_only_while_no_state_arrives() {
        for (reason, phase) in
            [(Reason::Downloading, Phase::Download), (Reason::Healing, Phase::Heal)]
        {
            let mut node = Watched::new(reason, phase);
            let trickle = |second: u64, status: &mut Status| {
                status.progress.verified_bytes += u64::from(second.is_multiple_of(20));
            };
            assert_eq!(node.stuck_seconds(trickle), 0);
            assert_eq!(node.stuck_seconds(|_, status| status.is_state_arriving = true), 0);
            assert_eq!(node.stuck_seconds(|_, status| status.is_state_arriving = false), 300 - 32);
        }
    }
}
