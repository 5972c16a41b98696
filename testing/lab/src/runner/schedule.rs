//! When each fault is due, and whom it strikes. There is no clock or process in here.

use std::time::Duration;

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::topology::Member;
use crate::scenario::{Action, Fault, Moment, Scenario};

/// How far the faults have come. It is saved with a machine's part, so that a run can be resumed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Schedule(Vec<FaultProgress>);

/// How far one fault has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct FaultProgress {
    /// When it was first due.
    first: Option<Duration>,
    rounds: u32,
    copied: bool,
}

/// Something that has become due.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Due {
    /// The copy of a node's disk, for a rollback to come.
    Copy {
        fault: usize,
        node: usize,
    },
    InjectedFault {
        fault: usize,
        node: usize,
    },
}

impl Due {
    /// The node that it strikes, if it is a strike of the fault with this `number`.
    pub(super) fn victim_of(&self, number: usize) -> Option<usize> {
        match *self {
            Self::InjectedFault { fault, node } if fault == number => Some(node),
            _ => None,
        }
    }
}

impl Schedule {
    /// What has become due by `now`. `progress` gives the share of the state that the furthest
    /// joiner among some nodes has received, or the furthest of all if there is none among them.
    pub(crate) fn advance(
        &mut self,
        scenario: &Scenario,
        topology: &[Member],
        now: Duration,
        progress: impl Fn(&[usize]) -> f64,
    ) -> Vec<Due> {
        self.0.resize_with(scenario.faults.len(), FaultProgress::default);
        let mut due = Vec::new();
        for (number, (fault, course)) in scenario.faults.iter().zip(&mut self.0).enumerate() {
            let members = topology.iter().filter(|member| member.group() == fault.target);
            let group: Vec<_> = members.map(|member| member.place).collect();
            let victims = draw(scenario.seed, number, course.rounds, fault, &group);
            let reached = |moment| match moment {
                Moment::Clock(time) => (now >= time).then_some(time),
                Moment::Progress(share) => (progress(&victims) >= share).then_some(now),
            };
            if fault.action == Action::Rollback
                && !course.copied
                && reached(fault.at.half()).is_some()
            {
                course.copied = true;
                // Later rounds may draw anybody.
                let nodes = if fault.every.is_some() { &group } else { &victims };
                due.extend(nodes.iter().map(|&node| Due::Copy { fault: number, node }));
            }
            course.first = course.first.or_else(|| reached(fault.at));
            if course.next(fault).is_some_and(|next| now >= next) {
                course.rounds += 1;
                due.extend(victims.iter().map(|&node| Due::InjectedFault { fault: number, node }));
            }
        }
        due
    }
}

impl FaultProgress {
    fn next(&self, fault: &Fault) -> Option<Duration> {
        if fault.times.is_some_and(|times| self.rounds >= times) {
            return None;
        }
        let since_first =
            if self.rounds == 0 { Duration::ZERO } else { fault.every? * self.rounds };
        Some(self.first? + since_first)
    }
}

/// The victims of one round of one fault. They depend on nothing else, so all machines draw the
/// same.
fn draw(seed: u64, number: usize, round: u32, fault: &Fault, group: &[usize]) -> Vec<usize> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream((number as u64) << 32 | u64::from(round));
    group.choose_multiple(&mut rng, fault.victims(group.len() as u32) as usize).copied().collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::runner::topology::topology;

    /// What is due in each second, if joiner `n` receives `n + 1` percent a second.
    fn course(fault: &str) -> Vec<(u64, Due)> {
        let text = format!(
            "state = {{ accounts = 10 }}\npeers = [{{ name = 'good', count = 10 }}]\n\
             joiners = [{{ name = 'new', count = 4 }}]\nfaults = [{{ {fault} }}]"
        );
        let scenario = Scenario::parse(&text, 1.0).unwrap();
        let (topology, mut schedule) = (topology(&scenario, 1, None), Schedule::default());
        let seconds = (0..200).flat_map(|second| {
            let progress = |nodes: &[usize]| {
                let joiner = nodes.iter().filter_map(|node| node.checked_sub(10)).max();
                (joiner.unwrap_or(3) as u64 + 1) as f64 * second as f64 / 100.0
            };
            let due = schedule.advance(&scenario, &topology, Duration::from_secs(second), progress);
            due.into_iter().map(move |due| (second, due))
        });
        seconds.collect()
    }

    #[test]
    fn a_repeated_fault_draws_its_share_anew_until_its_times_are_up() {
        let fault = "at = '30s', target = 'good', do = 'kill', share = 0.15, every = '40s'";
        let due = course(&format!("{fault}, times = 3"));
        assert_eq!(due.iter().map(|(at, _)| *at).collect::<Vec<_>>(), [30, 30, 70, 70, 110, 110]);
        assert!(due.iter().map(|(_, due)| format!("{due:?}")).collect::<BTreeSet<_>>().len() > 2);
        assert_eq!(course(fault)[..6], due);
        assert_eq!(course(fault).len(), 10);
    }

    #[test]
    fn a_fault_by_progress_waits_for_a_joiner_among_its_victims() {
        let due = course("at = '60%', target = 'new', do = 'cut', share = 0.25");
        let [(at, Due::InjectedFault { node, .. })] = due[..] else { panic!("{due:?}") };
        assert_eq!(at, 60 / (node as u64 - 9));
        assert_eq!(course("at = '60%', target = 'good', do = 'cut', share = 0.1")[0].0, 15);
    }

    #[test]
    fn the_copy_for_a_rollback_is_due_at_half_of_its_time() {
        let due = course("at = '80s', target = 'chain', do = 'rollback'");
        let (fault, node) = (0, 14);
        assert_eq!(
            due,
            [(40, Due::Copy { fault, node }), (80, Due::InjectedFault { fault, node })]
        );
    }
}
