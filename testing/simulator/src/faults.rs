//! What goes wrong in a simulated run, and until when.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_simfs::{SimFs, Survives};
use rand::Rng;

use super::disk;
use super::joiner::Job;
use super::links::End;
use super::promises::{Verdict, Violation};
use super::setup::{Fault, Kind, Setup};
use super::world::{SimEvent, World};

/// When each lasting fault ends. A time in the past means that there is none.
pub(super) struct Troubles {
    chain_paused: Duration,
    honest_down: Duration,
    honest: Vec<bool>,
    joiners: Vec<Ailments>,
    /// The disks that rollbacks will bring back, and whether each had rotted.
    copies: BTreeMap<usize, (SimFs, bool)>,
}

#[derive(Clone, Default)]
struct Ailments {
    /// Its process is dead or stopped.
    stopped: Duration,
    cut: Duration,
    stalled: Duration,
    flush_stalled: Duration,
    full: Duration,
    /// The crash that its disk is set to cause.
    doom: Option<Fault>,
}

impl Troubles {
    pub(super) fn new(setup: &Setup) -> Self {
        Self {
            chain_paused: Duration::ZERO,
            honest_down: Duration::ZERO,
            honest: setup.peers.iter().map(|peer| peer.behaviour == Behaviour::Honest).collect(),
            joiners: vec![Ailments::default(); setup.joiners.len()],
            copies: BTreeMap::new(),
        }
    }

    /// The earliest time at which this can happen.
    pub(super) fn holds_up(&self, event: &SimEvent) -> Duration {
        let unreachable = |end| match end {
            End::Joiner(joiner) => self.joiners[joiner].stopped.max(self.joiners[joiner].cut),
            End::Peer(peer) if self.honest[peer] => self.honest_down,
            End::Peer(_) => Duration::ZERO,
        };
        match *event {
            SimEvent::Block => self.chain_paused,
            SimEvent::Think { joiner, .. } | SimEvent::Run(joiner, Job::Check) => {
                self.joiners[joiner].stopped
            }
            SimEvent::Run(joiner, Job::Write) => {
                self.joiners[joiner].stopped.max(self.joiners[joiner].stalled)
            }
            SimEvent::Run(joiner, Job::Checkpoint) => self.healthy_since(joiner),
            SimEvent::Connect(joiner, end) => {
                unreachable(End::Joiner(joiner)).max(unreachable(end))
            }
            SimEvent::Arrive(_, end, _) => unreachable(end),
            _ => Duration::ZERO,
        }
    }

    /// Since when, or from when on, a joiner's checkpoints go through.
    pub(super) fn healthy_since(&self, joiner: usize) -> Duration {
        let Ailments { stopped, stalled, flush_stalled, .. } = self.joiners[joiner];
        stopped.max(stalled).max(flush_stalled)
    }
}

impl World {
    /// Copies a disk for a rollback.
    pub(super) fn remember(&mut self, index: usize) {
        let fault = self.setup.faults[index];
        if fault.kind == Kind::Rollback {
            let joiner = &self.joiners[fault.joiner];
            self.troubles.copies.insert(index, (disk::synced_copy(&joiner.disk), joiner.rotten));
        }
    }

    pub(super) fn strike(&mut self, index: usize) {
        let fault @ Fault { joiner, kind, .. } = self.setup.faults[index];
        self.trace(format_args!("{fault:?}"));
        self.tally.add(kind.name(), 1);
        let extend = |until: &mut Duration| *until = (self.now + fault.lasts).max(*until);
        let ailments = &mut self.troubles.joiners[joiner];
        match kind {
            Kind::Pause => extend(&mut ailments.stopped),
            Kind::Cut => extend(&mut ailments.cut),
            Kind::DiskStall => extend(&mut ailments.stalled),
            Kind::FlushStall => extend(&mut ailments.flush_stalled),
            Kind::DiskFull => extend(&mut ailments.full),
            Kind::ChainPause => extend(&mut self.troubles.chain_paused),
            Kind::HonestDown => {
                extend(&mut self.troubles.honest_down);
                let honest = (0..self.peers.len()).filter(|peer| self.troubles.honest[*peer]);
                let links: Vec<_> =
                    honest.flat_map(|peer| self.links_of(End::Peer(peer))).collect();
                links.into_iter().for_each(|link| self.close(link));
            }
            Kind::CrashInWrite(writes, _) => {
                ailments.doom = Some(fault);
                self.joiners[joiner].disk.die_after(writes);
            }
            Kind::PowerLoss | Kind::Wipe | Kind::Rollback | Kind::BitRot => {
                self.crash(fault, Survives::Some);
                self.harm_disk(index);
            }
        }
    }

    fn harm_disk(&mut self, index: usize) {
        let Fault { joiner, kind, .. } = self.setup.faults[index];
        let joiner = &mut self.joiners[joiner];
        let (files, mut rotten) = match kind {
            Kind::Wipe => (SimFs::default(), false),
            Kind::Rollback => self.troubles.copies.remove(&index).unwrap_or_default(),
            _ => (joiner.disk.copy(), joiner.rotten),
        };
        if kind == Kind::BitRot {
            (0..self.rng.random_range(1..6)).for_each(|_| disk::rot(&files, &mut self.rng));
            rotten = true;
        }
        if kind != Kind::PowerLoss {
            joiner.trust.lose_history();
        }
        joiner.disk.restore(&files);
        joiner.rotten = rotten;
    }

    fn crash(&mut self, Fault { joiner, lasts, .. }: Fault, survives: Survives) {
        let ailments = &mut self.troubles.joiners[joiner];
        ailments.stopped = ailments.stopped.max((self.now + lasts).min(self.setup.calm));
        self.stop_process(joiner, survives);
    }

    /// Ends a joiner's process. It starts again at its next tick, unless a fault keeps it down.
    pub(super) fn stop_process(&mut self, joiner: usize, survives: Survives) {
        self.tally.count_process(&self.joiners[joiner]);
        self.joiners[joiner].process = None;
        self.joiners[joiner].disk.cut_power(survives, &mut self.rng);
        self.links_of(End::Joiner(joiner)).into_iter().for_each(|link| self.close(link));
    }

    /// Brings a joiner's disk up to date with the faults that are on it.
    pub(super) fn arm(&mut self, joiner: usize) {
        self.joiners[joiner].disk.set_full(self.now < self.troubles.joiners[joiner].full);
    }

    /// Lets a joiner deal with a failure of its store, if a fault explains it.
    pub(super) fn excuse(&mut self, joiner: usize, verdict: Verdict) -> Verdict {
        let Err(Violation::Store(error)) = verdict else { return verdict };
        self.trace(format_args!("joiner {joiner}: {error}"));
        let dead = self.joiners[joiner].disk.is_dead();
        match self.troubles.joiners[joiner].doom.take_if(|_| dead) {
            Some(fault @ Fault { kind: Kind::CrashInWrite(_, survives), .. }) => {
                self.tally.add("writes cut short", 1);
                self.crash(fault, survives);
                Ok(())
            }
            _ => self.joiners[joiner].recover(error, &mut self.rng),
        }
    }
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Self::PowerLoss => "faults: power-loss",
            Self::CrashInWrite(..) => "faults: crash in a write",
            Self::Pause => "faults: pause",
            Self::Cut => "faults: cut",
            Self::Wipe => "faults: wipe",
            Self::Rollback => "faults: rollback",
            Self::DiskStall => "faults: disk-stall",
            Self::FlushStall => "faults: checkpoints stalled",
            Self::DiskFull => "faults: disk-full",
            Self::BitRot => "faults: bit-rot",
            Self::ChainPause => "faults: chain paused",
            Self::HonestDown => "faults: honest peers down",
        }
    }
}
