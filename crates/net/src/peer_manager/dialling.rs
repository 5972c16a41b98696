//! Whom to dial. A node is dialled when a slot is free, or a peer would give way to it; that peer
//! stays until the new one has answered.

use std::cmp::Reverse;
use std::time::Duration;

use super::node::Merit;
use super::places::Place;
use super::{Action, PeerManager, Reputation};
use crate::{Contact, NodeId};

/// Enough for a joiner to call all its peers at once. It bounds the sockets that dials hold.
const MAX_DIALS: usize = 64;

/// A dial that takes longer than this no longer keeps a slot from other candidates.
const SLOW_DIAL: Duration = Duration::from_secs(1);

/// While we are hungry, one dial in this many goes to whoever has waited longest, whatever it
/// promises. Otherwise a stream of new strangers could keep a misjudged node out for ever.
const FAIR_TURN: u64 = 4;

/// Nodes that we hear of within one such stretch have waited equally long for their first dial.
/// Every joiner hears first of the same few in the bootnodes' tables, so who came first must not
/// decide.
const SAME_NEWS_SECONDS: u64 = 30;

/// A hungry node with a quarter of its slots in good hands tries a node that is not known to hold
/// state only this often. In a crowd those are other joiners, and each try costs both a handshake.
const LONG_SHOT_INTERVAL: Duration = Duration::from_secs(2);

struct Candidate {
    id: NodeId,
    contact: Contact,
    promise: Merit,
    holds_state: bool,
    /// When its back-off ended, or else the stretch in which we heard of it ends.
    due: Duration,
    is_untried: bool,
}

impl Candidate {
    /// Whether it is worth a swap while we have useful peers. A liar is not. Nor is a joiner worth
    /// a server that was judged useless, which in a crowd is often only busy.
    fn beats(&self, place: &Place) -> bool {
        self.promise > Merit::Liar && (self.holds_state || place.unjudged < Merit::Holder)
    }
}

impl PeerManager {
    pub(super) fn dial(&mut self, now: Duration) {
        let under_way: Vec<_> =
            self.nodes.values().filter_map(|node| node.dialling_since).collect();
        let mut lines = MAX_DIALS.saturating_sub(under_way.len());
        let expected = under_way.iter().filter(|&&since| now < since + SLOW_DIAL).count();
        let places = self.places(now);
        let good = places.iter().filter(|place| place.merit >= Merit::Holder).count();
        let choosy = self.needs_peers && good > self.max_peers / 4;
        let (mut free, mut places) = self.openings(places, expected);

        let starving = self.is_starving();
        let mut candidates = self.candidates(now, starving);
        if self.wanted_nodes() == 0 {
            // The others are mostly joiners, whose own dial ours would only cross.
            candidates.retain(|candidate| candidate.promise >= Merit::Holder);
        }
        while lines > 0
            && let Some(candidate) = self.pick(&mut candidates)
        {
            let Candidate { id, contact, promise, holds_state, .. } = candidate;
            let long_shot = choosy && !holds_state;
            if long_shot && now < self.next_long_shot {
                continue;
            }
            let swap = places.iter().position(|place| {
                place.yields_to(promise, contact.addr.ip()) && (starving || candidate.beats(place))
            });
            match swap {
                _ if promise == Merit::Static => {}
                _ if free > 0 => free -= 1,
                Some(place) => {
                    places.remove(place);
                }
                None => continue,
            }
            if long_shot {
                self.next_long_shot = now + LONG_SHOT_INTERVAL;
            }
            self.know(now, id).dialling_since = Some(now);
            self.actions.push(Action::Dial(contact));
            self.dials += 1;
            lines -= 1;
        }
    }

    /// How many slots new dials may fill, and which of `places` they may take. The `expected` dials
    /// that are under way will take the free slots first, and then the worst places.
    fn openings(&self, mut places: Vec<Place>, expected: usize) -> (usize, Vec<Place>) {
        let taken = if self.needs_peers { self.seated.len() } else { self.count_seats(false) };
        let vacant = self.wanted_dials().saturating_sub(taken);
        places.retain(|place| place.merit < Merit::Useful);
        if !self.needs_peers {
            places.retain(|place| !place.seat.inbound && place.merit == Merit::Useless);
            places.drain(..taken.saturating_sub(self.wanted_dials()).min(places.len()));
        }
        places.drain(..expected.saturating_sub(vacant).min(places.len()));
        (vacant.saturating_sub(expected), places)
    }

    /// The nodes whose back-off has ended, the best last.
    fn candidates(&self, now: Duration, starving: bool) -> Vec<Candidate> {
        let idle = self.nodes.iter().filter(|(_, node)| node.is_idle());
        let mut candidates: Vec<_> = idle
            .filter_map(|(&id, node)| {
                let (promise, due) = (node.promise(), node.due(starving));
                let holds_state = node.holds_state || promise >= Merit::Useful;
                let is_untried = node.failures == 0 && node.reputation == Reputation::Unknown;
                let stretch_end = (due.as_secs() + 1).next_multiple_of(SAME_NEWS_SECONDS);
                let contact = node.contact.filter(|_| due <= now)?;
                let due = if is_untried { Duration::from_secs(stretch_end) } else { due };
                Some(Candidate { id, contact, promise, holds_state, due, is_untried })
            })
            .collect();
        // Ties go by the distance from our own id, so that different nodes choose differently.
        // The nearest go first: discovery knows those best, and nobody else has the same.
        candidates.sort_by_key(|it| {
            (it.promise, it.is_untried, Reverse(it.due), Reverse(it.id ^ self.local))
        });
        candidates
    }

    fn pick(&self, candidates: &mut Vec<Candidate>) -> Option<Candidate> {
        if self.needs_peers && self.dials % FAIR_TURN == FAIR_TURN - 1 {
            let longest = (0..candidates.len()).rev().min_by_key(|&at| candidates[at].due)?;
            return Some(candidates.remove(longest));
        }
        candidates.pop()
    }
}
