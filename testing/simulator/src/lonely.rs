//! Networks in which a validator's node is often alone, or has only peers that are far behind it.
//!
//! In all others a good peer is near, and heals whatever a node loses before a check can see it. These
//! have seeds of their own, and every earlier seed keeps its network.

use std::time::Duration;

use larkspur_adversary::{Behaviour, SeededRng, spread};
use larkspur_simfs::Survives;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::courted::FIRST_COURTED_SEED;
use crate::links::End;
use crate::millis;
use crate::setup::{Fault, Kind, Setup, own_rng};

/// The networks of the seeds from this one up to the courted ones are lonely.
pub(crate) const FIRST_LONELY_SEED: u64 = 2_000_000_000_000;

/// From this one up to the cramped ones, the validator's node names some of its peers.
pub(crate) const FIRST_WITNESSED_SEED: u64 = 2_400_000_000_000;

/// From this one on they are cramped too.
pub(crate) const FIRST_CRAMPED_SEED: u64 = 2_500_000_000_000;

const STREAM: u64 = 14;

impl Setup {
    pub(crate) fn is_lonely(&self) -> bool {
        (FIRST_LONELY_SEED..FIRST_COURTED_SEED).contains(&self.seed)
    }

    pub(crate) fn is_cramped(&self) -> bool {
        self.is_lonely() && self.seed >= FIRST_CRAMPED_SEED
    }

    /// Whether the first joiner names the machine at `end`: that is every other honest peer that speaks lark.
    pub(crate) fn is_named(&self, end: End) -> bool {
        let End::Peer(index) = end else { return false };
        let peer = &self.peers[index];
        (FIRST_WITNESSED_SEED..FIRST_CRAMPED_SEED).contains(&self.seed)
            && index % 2 == 0
            && peer.lark
            && peer.behaviour == Behaviour::Honest
    }

    pub(crate) fn named_peers(&self) -> usize {
        (0..self.peers.len()).filter(|index| self.is_named(End::Peer(*index))).count()
    }

    /// Makes the first joiner a validator's node, and takes its peers away a few times.
    pub(crate) fn make_lonely(&mut self) {
        let rng = &mut own_rng(self.seed, STREAM);
        (self.submits, self.root_source, self.reorganises) = (true, false, false);
        self.wrong_roots = if rng.random_ratio(1, 4) { 0.0 } else { rng.random_range(0.1..0.6) };
        if rng.random_ratio(3, 4) {
            // A bad peer has every block at once, and so has another joiner.
            self.peers.retain(|peer| peer.behaviour == Behaviour::Honest);
            self.joiners.truncate(1);
            self.faults.retain(|fault| fault.joiner == 0);
        }
        if rng.random() {
            self.store.write_bytes = spread(500..10_000, rng) as usize;
        }
        if rng.random() || self.is_cramped() {
            // A node that falls behind then heals, and a lagging peer has old roots to heal it to.
            self.store.retained_roots = self.store.retained_roots.max(32);
            for peer in &mut self.peers {
                (peer.has_blocks, peer.window) = (false, self.store.retained_roots);
            }
        }
        let mut at = self.joiners[0] + self.root_interval * rng.random_range(3..12);
        if self.is_cramped() {
            at = self.add_cramped_heal(at, rng);
        }
        for _ in 0..rng.random_range(1..4) {
            at = self.add_lonely_time(at, rng) + self.root_interval * rng.random_range(1..6);
        }
        self.calm = self.calm.max(at);
    }

    /// Has a node that has only followed give up its root for a heal, for lack of room, and then lose its peers. Its
    /// validator's first blocks cannot be checked. Returns when the peers are back.
    fn add_cramped_heal(&mut self, from: Duration, rng: &mut SeededRng) -> Duration {
        let interval = self.root_interval;
        self.store.heal_bytes = spread(200..2_000, rng) as usize;
        let mut add = |kind, at, lasts| self.faults.push(Fault { at, lasts, joiner: 0, kind });
        let (away, lasts) =
            (interval * rng.random_range(4..16), interval * rng.random_range(12..24));
        add(Kind::ValidatorAway, Duration::ZERO, from + away + lasts / 2);
        add(Kind::Kill, from, away);
        add(
            Kind::NearlyFull(spread(3_000..60_000, rng).into()),
            from + away / 2,
            (away + lasts) / 2,
        );
        add(Kind::HonestDownInHeal, from + away, lasts);
        self.add_local_faults(from + away + lasts / 2, lasts / 2, rng)
    }

    /// Adds a time without a useful peer, and faults within it. Returns when it ends.
    fn add_lonely_time(&mut self, mut from: Duration, rng: &mut SeededRng) -> Duration {
        let interval = self.root_interval;
        let mut add = |kind, at, lasts| self.faults.push(Fault { at, lasts, joiner: 0, kind });
        let lasts = interval * rng.random_range(6..24);
        match rng.random_range(0..4) {
            0 => add(Kind::HonestDown, from, lasts),
            1 => add(Kind::PeersLag(interval * rng.random_range(1..24)), from, lasts),
            _ => {
                // It misses some blocks, and heals when it is back.
                let away = interval * rng.random_range(2..12);
                add(Kind::ValidatorAway, from, away + lasts / 2);
                add(Kind::Kill, from, away);
                from += away;
                add(Kind::HonestDownInHeal, from, lasts);
            }
        }
        self.add_local_faults(from, lasts, rng)
    }

    /// Adds a few within a time, and returns its end.
    fn add_local_faults(
        &mut self,
        from: Duration,
        lasts: Duration,
        rng: &mut SeededRng,
    ) -> Duration {
        for _ in 0..rng.random_range(0..6) {
            let at = from + lasts.mul_f64(rng.random());
            let kind = local_fault(rng);
            let lasts = millis(10..4_000, rng).min(from + lasts - at);
            self.faults.push(Fault { at, lasts, joiner: 0, kind });
        }
        from + lasts
    }
}

/// A fault of the node's own machine. Those that count writes can fall between the pieces of a block.
fn local_fault(rng: &mut SeededRng) -> Kind {
    let calls = (spread(1..60, rng) - 1).into();
    let kinds = [
        Kind::Kill,
        Kind::Restart,
        Kind::PowerLoss,
        Kind::CrashInWrite(calls, Survives::None),
        Kind::CrashInWrite(calls, Survives::Some),
        Kind::CrashInWrite(calls, Survives::All),
        Kind::DiskFull,
        Kind::NearlyFull(spread(1..30_000, rng).into()),
        Kind::NearlyFull(spread(1..30_000, rng).into()),
        Kind::IoError(calls),
        Kind::Backup,
    ];
    *kinds.choose(rng).expect("there is a choice")
}
