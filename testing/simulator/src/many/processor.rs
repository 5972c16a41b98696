//! Cores, shared among the threads that have work as Linux shares them: by the weights of their
//! niceness, and with at most one core for each.

use std::collections::BTreeSet;
use std::time::Duration;

/// How readily a thread yields to others.
#[derive(Clone, Copy)]
pub(super) enum Niceness {
    None,
    /// That of the threads that verify.
    Seven,
    /// That of the threads that serve state.
    Ten,
}

/// The scheduler's weight for each niceness.
const WEIGHTS: [f64; 3] = [1024.0, 215.0, 110.0];

/// A piece of work, by the place of its node and its number there.
pub(super) type TaskId = (usize, u64);

pub(super) struct Processor {
    cores: f64,
    /// By [`Niceness`].
    classes: [Class; 3],
    now: Duration,
}

/// The running tasks of one niceness, which all go at the same speed.
#[derive(Default)]
struct Class {
    /// The processor time that a task would have had, had it always been running.
    progress: Duration,
    /// Each with the progress at which it is done.
    tasks: BTreeSet<(Duration, TaskId)>,
}

impl Processor {
    pub(super) fn new(cores: f64) -> Self {
        Self { cores, classes: Default::default(), now: Duration::ZERO }
    }

    /// Starts a task that takes `cost` on a core of its own.
    pub(super) fn start(&mut self, task: TaskId, nice: Niceness, cost: Duration, now: Duration) {
        self.advance(now);
        let class = &mut self.classes[nice as usize];
        class.tasks.insert((class.progress + cost, task));
    }

    /// Takes a task that is done, if one is.
    pub(super) fn pop_done(&mut self, now: Duration) -> Option<TaskId> {
        self.advance(now);
        let has_one =
            |class: &&mut Class| class.tasks.first().is_some_and(|(end, _)| *end <= class.progress);
        self.classes.iter_mut().find(has_one)?.tasks.pop_first().map(|(_, task)| task)
    }

    /// When the next will be, unless another starts.
    pub(super) fn next_done_at(&self) -> Option<Duration> {
        let waits = self.classes.iter().zip(self.speeds()).filter_map(|(class, speed)| {
            let (end, _) = class.tasks.first()?;
            Some(end.saturating_sub(class.progress).div_f64(speed))
        });
        // Rounding must not leave it just short of its end for ever.
        waits.min().map(|wait| self.now + wait + Duration::from_micros(1))
    }

    /// The share of a core that each task of each class gets.
    fn speeds(&self) -> [f64; 3] {
        let counts = self.classes.each_ref().map(|class| class.tasks.len() as f64);
        let mut weight: f64 = counts.iter().zip(WEIGHTS).map(|(count, each)| count * each).sum();
        let mut cores = self.cores;
        [0, 1, 2].map(|class| {
            let speed = (cores * WEIGHTS[class] / weight.max(1.0)).min(1.0);
            cores -= speed * counts[class];
            weight -= WEIGHTS[class] * counts[class];
            speed.max(0.0)
        })
    }

    fn advance(&mut self, now: Duration) {
        let (passed, speeds) = (now - std::mem::replace(&mut self.now, now), self.speeds());
        for (class, speed) in self.classes.iter_mut().zip(speeds) {
            if !class.tasks.is_empty() {
                class.progress += passed.mul_f64(speed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When tasks of 100 ms end that start together, in milliseconds.
    fn ends(cores: f64, tasks: &[Niceness]) -> Vec<u128> {
        let mut processor = Processor::new(cores);
        for (place, niceness) in tasks.iter().enumerate() {
            processor.start((place, 0), *niceness, Duration::from_millis(100), Duration::ZERO);
        }
        let mut ends = vec![0; tasks.len()];
        while let Some(now) = processor.next_done_at() {
            while let Some((place, _)) = processor.pop_done(now) {
                ends[place] = now.as_millis();
            }
        }
        ends
    }

    #[test]
    fn a_task_gets_at_most_a_core_and_a_nice_one_gets_what_is_left() {
        assert_eq!(ends(4.0, &[Niceness::None, Niceness::Ten]), [100, 100]);
        assert_eq!(ends(0.25, &[Niceness::None, Niceness::None]), [800, 800]);
        assert_eq!(ends(1.0, &[Niceness::None, Niceness::Ten]), [110, 200]);
        assert_eq!(ends(2.0, &[Niceness::None, Niceness::Ten, Niceness::Ten]), [100, 150, 150]);
    }
}
