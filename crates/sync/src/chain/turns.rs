//! Whose turn it is on a [thin](super::uplink) uplink.
//!
//! One peer at a time is offered its next block, and the turn ends when it has that or does not ask. So each
//! copy has the whole uplink, and can be passed on as soon as possible.
//!
//! Peers are drawn by merit. A follower needs each block from only one of its peers, and passes blocks on. A gang
//! asks every node for every block, and passes none on. So a peer's chance falls with the time for which it
//! has lately held the uplink, and rises while we *owe* it turns for a block. It is a draw and no strict order,
//! since a gang could then save up, and have every turn for a while.
//!
//! Single turns would keep the whole network at one block, and slower than the chain. Some nodes must get
//! ahead, to pass on the next. But anyone can claim to be ahead. So a peer that takes its turn has a *run* of
//! the next few blocks, but gives way to a peer that is owed a turn. Nor does it go on while most of those that
//! we dialled are ahead of it, since anyone can also claim to lack many blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use larkspur_wire::PeerId;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::uplink::Uplink;

/// A peer has one part in this many of a root interval to ask for its block.
const ASKING_PARTS: u32 = 8;

/// How many blocks a run has. Longer runs clear a jam sooner, and give a gang more when it is drawn.
const RUN_BLOCKS: u64 = 8;

/// We owe this many turns to a peer that was the first to send us a block. They do not add up, so a gang that
/// has fed us for long has no more than this each.
const OWED_TURNS: u32 = 2;

/// A peer that is owed a turn has this many times the chance. With far more, a gang that had earned that
/// would shut out the followers that are last, and so can pass nothing on.
const OWED_FACTOR: f64 = 4.0;

/// The times for which peers have held the uplink are halved once in this many root intervals. With a longer
/// memory, a gang that had kept quiet would be far ahead of all followers.
const HALVING_ROOTS: u32 = 8;

/// A peer that lacks a block of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct Waiting {
    pub peer: PeerId,
    /// The first block that it lacks.
    pub next: u64,
}

#[derive(Debug)]
struct Turn {
    holder: Waiting,
    began: Duration,
    earns_run: bool,
    has_asked: bool,
}

/// What decides a peer's chance.
#[derive(Debug)]
struct Merit {
    dialled: bool,
    /// For how long it has lately held the uplink.
    held: Duration,
    owed_turns: u32,
}

/// The order in which peers get our blocks.
#[derive(Debug)]
pub(super) struct Turns {
    root_interval: Duration,
    turn: Option<Turn>,
    /// A peer, and the blocks for which it has a turn without being drawn.
    run: Option<(PeerId, Range<u64>)>,
    merits: BTreeMap<PeerId, Merit>,
    halved_at: Duration,
}

impl Turns {
    pub(super) fn new(root_interval: Duration) -> Self {
        let (turn, run, merits, halved_at) = Default::default();
        Self { root_interval, turn, run, merits, halved_at }
    }

    /// A new peer counts as having held the uplink longest, so that coming back under another key gains nothing.
    pub(super) fn add_peer(&mut self, peer: PeerId, dialled: bool) {
        let held = self.merits.values().map(|merit| merit.held).max().unwrap_or_default();
        self.merits.insert(peer, Merit { dialled, held, owed_turns: 0 });
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId) {
        self.merits.remove(&peer);
    }

    /// Notes that `peer` has sent us a block that we lacked.
    pub(super) fn on_passed_on(&mut self, peer: PeerId) {
        if let Some(merit) = self.merits.get_mut(&peer) {
            merit.owed_turns = OWED_TURNS;
        }
    }

    /// The peer in `line` that is offered its next block now. If it asks, it has `block_time` to get it, or more
    /// while it shares the uplink with earlier blocks.
    pub(super) fn review(
        &mut self,
        mut line: Vec<Waiting>,
        uplink: &Uplink,
        block_time: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<PeerId> {
        if now >= self.halved_at + self.root_interval * HALVING_ROOTS {
            self.halved_at = now;
            self.merits.values_mut().for_each(|merit| merit.held /= 2);
        }
        if let Some(mut turn) = self.turn.take() {
            let Waiting { peer, next } = turn.holder;
            let is_sending = uplink.is_sending_to(peer);
            turn.has_asked |= is_sending;
            if is_sending && std::mem::take(&mut turn.earns_run) {
                let first = next.saturating_add(1);
                self.run = Some((peer, first..first.saturating_add(RUN_BLOCKS)));
            }
            let time = if turn.has_asked {
                uplink.time_to_clear(block_time, now)
            } else {
                self.asking_time()
            };
            let lacks_it = line.iter().any(|it| it.peer == peer && it.next == next);
            if (is_sending || lacks_it) && now < turn.began + time {
                self.turn = Some(turn);
                return lacks_it.then_some(peer);
            }
            if let Some(merit) = self.merits.get_mut(&peer) {
                merit.held += time.min(now - turn.began);
                // Even if it did not ask, or it could stay owed for good, and hold up every run.
                merit.owed_turns = merit.owed_turns.saturating_sub(1);
            }
        }
        line.retain(|it| !uplink.is_sending_to(it.peer));
        let runner = self.continue_run(&line);
        let holder = runner.or_else(|| self.draw(&line, rng))?;
        self.turn =
            Some(Turn { holder, began: now, earns_run: runner.is_none(), has_asked: false });
        Some(holder.peer)
    }

    fn asking_time(&self) -> Duration {
        self.root_interval / ASKING_PARTS
    }

    /// The peer that has the run, if it may go on with that now.
    fn continue_run(&mut self, line: &[Waiting]) -> Option<Waiting> {
        let (peer, blocks) = self.run.as_mut()?;
        let runner = line.iter().find(|it| it.peer == *peer && blocks.contains(&it.next))?;
        let is_owed = |it: &Waiting| self.merits[&it.peer].owed_turns > 0;
        // Any number can dial us and claim to be ahead.
        let dialled = || line.iter().filter(|it| self.merits[&it.peer].dialled);
        let ahead = dialled().filter(|it| it.next > runner.next).count();
        if !is_owed(runner) && (line.iter().any(is_owed) || 2 * ahead > dialled().count()) {
            return None;
        }
        blocks.start = runner.next + 1;
        Some(*runner)
    }

    fn draw(&self, line: &[Waiting], rng: &mut impl Rng) -> Option<Waiting> {
        // Anyone can dial us. So however many have, together they count for no more than those that we dialled.
        let dialled = self.merits.values().filter(|merit| merit.dialled).count().max(1);
        let inbound = self.merits.values().filter(|merit| !merit.dialled).count();
        let inbound_share = dialled as f64 / inbound.max(dialled) as f64;
        let chance = |it: &Waiting| {
            let merit = &self.merits[&it.peer];
            let share = if merit.dialled { 1.0 } else { inbound_share };
            let factor = if merit.owed_turns > 0 { OWED_FACTOR } else { 1.0 };
            share * factor / (merit.held + self.asking_time()).as_secs_f64()
        };
        line.choose_weighted(rng, chance).ok().copied()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_peer_that_lets_its_turns_pass_is_owed_no_more() {
        let interval = Duration::from_secs(2);
        let (mut turns, uplink) = (Turns::new(interval), Uplink::new(interval));
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        turns.add_peer(0, false);
        turns.on_passed_on(0);
        for now in (0..=OWED_TURNS).map(|turn| interval * turn) {
            let line = vec![Waiting { peer: 0, next: 1 }];
            assert_eq!(turns.review(line, &uplink, interval, now, &mut rng), Some(0));
        }
        assert_eq!(turns.merits[&0].owed_turns, 0);
    }
}
