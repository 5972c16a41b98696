//! How a `laggard` with a slow uplink has itself measured as the fastest.
//!
//! It works against a node that times a reply from the one before it, and that reads slowly from a peer
//! which has gossiped too much. The laggard gossips, refuses one request and answers another. Both replies
//! wait in the node's socket, and are read microseconds apart.

use std::time::{Duration, Instant};

use larkspur_adversary::lies::{Act, Asked, Replica, unknown_header};
use larkspur_chain::Header;
use larkspur_wire::{Gossip, Response};

/// How many signatures a second such a node reads, and for how long it lets a peer run ahead of that.
const SIGNATURES_PER_SECOND: f64 = 134.0;
const GOSSIP_BURST: Duration = Duration::from_secs(10);

/// How long the node is made to stop reading: enough for both replies to arrive.
const PAUSE: Duration = Duration::from_millis(1200);

/// Enough to count as a fair part of any task, and little enough for a socket's buffer.
const REPLY_BYTES: u64 = 68_000;

/// How long a request waits for a second one, and a pair for any more that were sent with it.
const PAIRING_TIME: Duration = Duration::from_millis(2500);
const GATHERING_TIME: Duration = Duration::from_millis(50);

/// After this many answers the node's average has forgotten the truth.
const ANSWERS_NEEDED: u32 = 8;

/// Its dealings with one joiner.
#[derive(Default)]
pub(super) struct Boast {
    held: Vec<(Instant, Asked)>,
    answers: u32,
    /// When the node will have caught up with its gossip.
    read_by: Option<Instant>,
}

impl Boast {
    pub(super) fn hold(&mut self, asked: Asked) {
        self.held.push((Instant::now(), asked));
    }

    /// Whether it has its rank. It then offers no more state, so as not to be measured again.
    pub(super) fn is_done(&self) -> bool {
        self.answers >= ANSWERS_NEEDED
    }

    /// What to send now.
    pub(super) fn poll(&mut self, replica: &Replica) -> Vec<Act> {
        let refuse = |asked: &Asked| asked.reply(&Response::refusal(&asked.request));
        let is_paired = self.held.len() > 1;
        // A node sends one request at a time until it has a first measurement.
        let is_due = |(since, _): &mut (Instant, Asked)| {
            self.answers == 0
                || since.elapsed() > if is_paired { GATHERING_TIME } else { PAIRING_TIME }
        };
        let Some((_, mut last)) = self.held.pop_if(is_due) else { return Vec::new() };
        if self.is_done() && !is_paired {
            return vec![refuse(&last)];
        }
        self.answers += 1;
        let mut acts = match replica.newest() {
            Some(newest) if is_paired => self.gossip_until_paused(newest),
            _ => Vec::new(),
        };
        acts.extend(self.held.drain(..).map(|(_, asked)| refuse(&asked)));
        last.request.limit(REPLY_BYTES);
        acts.push(last.reply(&replica.answer(&last.request, last.encoding)));
        acts
    }

    fn gossip_until_paused(&mut self, newest: &Header) -> Vec<Act> {
        let now = Instant::now();
        let (read_by, wanted) = (self.read_by.unwrap_or(now).max(now), now + GOSSIP_BURST + PAUSE);
        self.read_by = Some(read_by.max(wanted));
        let seconds = wanted.saturating_duration_since(read_by).as_secs_f64();
        let (mut signatures, mut acts) = ((seconds * SIGNATURES_PER_SECOND) as usize, Vec::new());
        while signatures > 0 {
            // Too old to be news, so that it earns no request for handovers.
            let header = unknown_header(&Header { number: 0, ..*newest }, 0, signatures);
            signatures -= header.signatures.len();
            acts.push(Act::Send(Gossip::Headers(vec![header]).encode()));
        }
        acts
    }
}
