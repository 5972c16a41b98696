//! Whose turn it is on a [thin](super::uplink) uplink.
//!
//! One peer at a time is offered its next block, and the turn ends when it has that or does not ask. So each
//! copy has the whole uplink, and can be passed on as soon as possible.
//!
//! Turns that all went by chance would keep the whole network at one block, and slower than the chain. Some
//! nodes must get ahead, to pass on the next. But anyone can claim to be ahead. So peers are drawn by chance,
//! every other one among those that we dialled, and one that takes its turn has a *run* of the next few blocks.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use larkspur_wire::PeerId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::uplink::Uplink;

/// A peer has one part in this many of a root interval to ask for its block.
const ASKING_PARTS: u32 = 8;

/// How many blocks a run has.
const RUN_BLOCKS: u64 = 6;

/// The most runs at a time. With more, a gang that had them all would leave no time for draws.
const MAX_RUNS: usize = 2;

/// A peer that lacks a block of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct Waiting {
    pub peer: PeerId,
    pub dialled: bool,
    /// The first block that it lacks.
    pub next: u64,
}

#[derive(Debug)]
struct Turn {
    holder: Waiting,
    began: Duration,
    earns_run: bool,
}

/// The order in which peers get our blocks.
#[derive(Debug)]
pub(super) struct Turns {
    root_interval: Duration,
    turn: Option<Turn>,
    /// Peers, and the blocks for which each has a turn without being drawn. The oldest run is first.
    runs: VecDeque<(PeerId, Range<u64>)>,
    /// Whether the last peer that was drawn is one that we dialled.
    drew_dialled: bool,
}

impl Turns {
    pub(super) fn new(root_interval: Duration) -> Self {
        Self { root_interval, turn: None, runs: VecDeque::new(), drew_dialled: false }
    }

    /// The peer in `line` that is offered its next block now. If it asks, it has `block_time` to get it.
    pub(super) fn review(
        &mut self,
        mut line: Vec<Waiting>,
        uplink: &Uplink,
        block_time: Duration,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<PeerId> {
        if let Some(Turn { holder, began, earns_run }) = &mut self.turn {
            let mut time = self.root_interval / ASKING_PARTS;
            if uplink.is_sending_to(holder.peer) {
                time = block_time;
                if std::mem::take(earns_run) {
                    self.runs.retain(|(peer, blocks)| *peer != holder.peer && !blocks.is_empty());
                    if self.runs.len() == MAX_RUNS {
                        self.runs.pop_front();
                    }
                    let first = holder.next.saturating_add(1);
                    self.runs.push_back((holder.peer, first..first.saturating_add(RUN_BLOCKS)));
                }
            }
            let lacks_it = line.iter().any(|it| it.peer == holder.peer && it.next == holder.next);
            if lacks_it && now < *began + time {
                return Some(holder.peer);
            }
        }
        line.retain(|it| !uplink.is_sending_to(it.peer));
        line.shuffle(rng);
        self.turn = self.next_turn(&line, now);
        self.turn.as_ref().map(|turn| turn.holder.peer)
    }

    fn next_turn(&mut self, line: &[Waiting], began: Duration) -> Option<Turn> {
        let has_run = |it: &&Waiting| {
            self.runs.iter().any(|(peer, blocks)| *peer == it.peer && blocks.contains(&it.next))
        };
        if let Some(&holder) = line.iter().filter(has_run).max_by_key(|it| it.next) {
            for (_, blocks) in self.runs.iter_mut().filter(|(peer, _)| *peer == holder.peer) {
                blocks.start = holder.next + 1;
            }
            return Some(Turn { holder, began, earns_run: false });
        }
        let holder = *line.iter().max_by_key(|it| it.dialled != self.drew_dialled)?;
        self.drew_dialled = holder.dialled;
        Some(Turn { holder, began, earns_run: true })
    }
}
