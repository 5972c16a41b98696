//! What can go wrong with a machine, and how it is undone.

use std::time::Duration;

use larkspur_simfs::Survives;

use super::{Event, World};

/// What goes wrong. On the chain, all but the last two mean that no block is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its process ends, and is later started on the same disk.
    Kill,
    /// The same, and every write that was not synced is lost.
    PowerLoss,
    /// The same, and its disk is empty.
    Wipe,
    /// Its threads stand still, and its traffic is dropped.
    Pause,
    /// All its traffic is dropped silently.
    Cut,
    /// It reaches only the machines whose partition has the same number.
    Partition(u32),
}

#[derive(Debug)]
pub(super) enum FaultEvent {
    /// It begins, and lasts so long or for ever.
    Strike(usize, Fault, Option<Duration>),
    Lift(usize),
}

impl World {
    pub(super) fn handle_fault(&mut self, event: FaultEvent) {
        let time = &mut self.env.time;
        match event {
            FaultEvent::Strike(place, fault, lasts) => match self.faults_end.get(&place) {
                // It waits its turn.
                Some(Some(end)) => time.at(*end, Event::Fault(event)),
                Some(None) => {}
                None => {
                    self.faults_end.insert(place, lasts.map(|lasts| time.now() + lasts));
                    if let Some(lasts) = lasts {
                        time.after(lasts, Event::Fault(FaultEvent::Lift(place)));
                    }
                    self.set_fault(place, Some(fault));
                }
            },
            FaultEvent::Lift(place) => {
                self.faults_end.remove(&place);
                self.set_fault(place, None);
            }
        }
    }

    fn set_fault(&mut self, place: usize, fault: Option<Fault>) {
        let env = &mut self.env;
        env.trace(place, format_args!("has the fault {fault:?}"));
        let side = match fault {
            Some(Fault::Pause | Fault::Cut) => u64::MAX - place as u64,
            Some(Fault::Partition(number)) => u64::from(number) + 1,
            _ => 0,
        };
        env.wires.set_side(place, side, &mut env.time);
        let is_down = matches!(fault, Some(Fault::Kill | Fault::PowerLoss | Fault::Wipe));
        let is_paused = fault == Some(Fault::Pause);
        if is_down {
            env.wires.close_all(place, &mut env.time);
        }
        if place == env.plan.feed() {
            env.is_chain_stopped = is_down || is_paused;
            return;
        }
        let Some(node) = &mut self.nodes[place] else { return self.bad.set_down(place, is_down) };
        env.figures.nodes[place].is_steady = false;
        env.figures.nodes[place].recovery = fault.is_none().then_some((env.clock(), None));
        node.is_down = is_down;
        node.set_paused(is_paused, env.time.now());
        if is_down {
            node.kill(env);
        }
        match fault {
            Some(Fault::PowerLoss) => node.disk.cut_power(Survives::None, env.time.rng()),
            Some(Fault::Wipe) => node.wipe(),
            _ => {}
        }
    }
}
