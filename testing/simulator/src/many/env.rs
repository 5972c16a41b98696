//! What all machines of a run share: time, the wires, the processors, the chain and the record.

use std::fmt;
use std::time::Duration;

use larkspur_net::NodeId;
use larkspur_net::peer_manager::Discovered;

use super::node::Leeched;
use super::processor::{Niceness, Processor, TaskId};
use super::wires::Wires;
use super::{Event, Figures, NodeFigures, Plan, Time};
use crate::chain::Chain;
use crate::node::record_of;
use crate::promises::Verdict;
use crate::timeline::Alarm;

/// Before the clock starts, the peers have at least this long to find each other.
const WARM_UP: Duration = Duration::from_secs(10);

pub(super) struct Env {
    pub(super) plan: Plan,
    pub(super) time: Time,
    /// When the clock starts. A block is made then.
    pub(super) started_at: Duration,
    pub(super) wires: Wires,
    pub(super) chain: Chain,
    pub(super) is_chain_stopped: bool,
    /// Each machine's, and then the chain's.
    pub(super) ids: Vec<NodeId>,
    /// What discovery would find of each machine.
    pub(super) records: Vec<Option<Discovered>>,
    pub(super) leeched: Leeched,
    pub(super) figures: Figures,
    /// The place of the node whose doings are printed.
    pub(super) traced: Option<usize>,
    /// One for each machine, or one for all.
    processors: Vec<(Processor, Alarm)>,
    started_tasks: u64,
}

impl Env {
    pub(super) fn new(plan: Plan, chain: Chain, flat_bytes: u64) -> Self {
        let cores = match plan.shared_cores {
            Some(cores) => vec![cores],
            None => plan.machines.iter().map(|machine| machine.cores).collect(),
        };
        let nodes = plan.machines.iter().map(|machine| NodeFigures {
            is_steady: machine.is_real() && machine.joins_at.is_none(),
            ..NodeFigures::default()
        });
        let interval = plan.chain.root_interval;
        Self {
            time: Time::new(plan.seed, false),
            started_at: interval * WARM_UP.div_duration_f64(interval).ceil() as u32,
            wires: Wires::new(&plan),
            chain,
            is_chain_stopped: false,
            ids: (0..=plan.feed()).map(|place| plan.contact(place).id()).collect(),
            records: vec![None; plan.machines.len()],
            figures: Figures { flat_bytes, nodes: nodes.collect(), ..Figures::default() },
            leeched: Leeched::default(),
            traced: None,
            processors: cores
                .into_iter()
                .map(|it| (Processor::new(it), Alarm::default()))
                .collect(),
            started_tasks: 0,
            plan,
        }
    }

    /// The time since the clock started, or zero.
    pub(super) fn clock(&self) -> Duration {
        self.time.now().saturating_sub(self.started_at)
    }

    /// Lets discovery find a machine, if it can be dialled.
    pub(super) fn publish(&mut self, place: usize, holds_state: bool) {
        if !self.plan.machines[place].is_reachable {
            return;
        }
        let record = self.records[place].get_or_insert_with(|| record_of(self.plan.contact(place)));
        if record.holds_state != holds_state {
            record.holds_state = holds_state;
            record.sequence += 1;
        }
    }

    /// Puts a task on the processor of a node, and returns its number.
    pub(super) fn start_task(&mut self, place: usize, niceness: Niceness, cost: Duration) -> u64 {
        // However slow the processors are, the peers must be up when the clock starts.
        let cost = if self.time.now() < self.started_at { Duration::ZERO } else { cost };
        self.started_tasks += 1;
        self.figures.nodes[place].cpu += cost;
        let index = if self.plan.shared_cores.is_some() { 0 } else { place };
        let task = (place, self.started_tasks);
        self.processors[index].0.start(task, niceness, cost, self.time.now());
        self.watch_processor(index);
        self.started_tasks
    }

    /// Takes the tasks that a processor has finished.
    pub(super) fn finish_tasks(&mut self, index: usize) -> Vec<TaskId> {
        let ((processor, alarm), now) = (&mut self.processors[index], self.time.now());
        if !alarm.rings(now) {
            return Vec::new();
        }
        let done = std::iter::from_fn(|| processor.pop_done(now)).collect();
        self.watch_processor(index);
        done
    }

    fn watch_processor(&mut self, index: usize) {
        let (processor, alarm) = &mut self.processors[index];
        if let Some(at) = processor.next_done_at() {
            alarm.set(at, Event::Processor(index), &mut self.time);
        }
    }

    /// Records the `verdict` of a check of the node at `place`.
    pub(super) fn judge(&mut self, place: usize, verdict: Verdict) {
        if let Err(violation) = verdict {
            let now = self.clock();
            self.figures.on_violation(place, || format!("at {now:.3?}: {violation}"));
        }
    }

    pub(super) fn trace(&self, place: usize, what: fmt::Arguments<'_>) {
        if self.traced == Some(place) {
            println!("{:9.4} node {place} {what}", self.clock().as_secs_f64());
        }
    }
}
