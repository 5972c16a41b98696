//! Whom the chain talks to. No I/O and no clock.
//!
//! Only a few nodes hear of a block from the chain, so that gossip has to spread it. A node keeps
//! its seat by being seen to follow; when it is killed, paused or cut off, the next is invited.
//! When no honest peer follows, nobody can be relied on to spread anything, and the chain tells the
//! bad peers and the joiners itself.

use std::time::{Duration, Instant};

/// How long after a call a node is given up, and may be called again.
const REDIAL: Duration = Duration::from_secs(1);

/// What a node is in the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// An honest node that holds the state at the start.
    Honest,
    /// A node that misbehaves.
    Bad,
    /// An honest node that joins.
    Joiner,
}

impl Role {
    /// How many followers of this role are wanted.
    fn seats(self, honest_follow: bool) -> usize {
        match (self, honest_follow) {
            // Enough that one fault rarely takes them all.
            (Self::Honest, _) | (Self::Joiner, false) => 4,
            (Self::Bad, true) => 2,
            // Bad peers need not pass blocks on, so as many as a joiner can have are told.
            (Self::Bad, false) => 64,
            (Self::Joiner, true) => 0,
        }
    }
}

/// What to do about a node, by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Connect to it.
    Dial(usize),
    /// Disconnect from it.
    Drop(usize),
}

struct Recipient {
    role: Role,
    dialled: Option<Instant>,
    /// While it is connected: when it connected, or was last seen to follow.
    seen: Option<Instant>,
}

/// The nodes of a run, and which of them have a seat.
pub struct Recipients {
    guests: Vec<Recipient>,
    /// How long a node keeps its seat without being seen to follow.
    patience: Duration,
    /// When an honest peer last followed.
    honest_seen: Instant,
}

impl Recipients {
    /// For nodes of these `roles`, none of which is connected.
    pub fn new(roles: impl Iterator<Item = Role>, root_interval: Duration, now: Instant) -> Self {
        let guests = roles.map(|role| Recipient { role, dialled: None, seen: None }).collect();
        // One root may be late; two are a fault. A window of roots can be as short as four.
        Self { guests, patience: (root_interval * 2).max(REDIAL), honest_seen: now }
    }

    /// A node has connected, or has shown that it has the newest block or wants it.
    pub fn seen(&mut self, node: usize, now: Instant) {
        self.guests[node].seen = Some(now);
        if self.guests[node].role == Role::Honest {
            self.honest_seen = now;
        }
    }

    /// A node has disconnected.
    pub fn gone(&mut self, node: usize) {
        self.guests[node].seen = None;
    }

    /// Fills the empty seats, and sends away followers for whom there is none. A node that is
    /// connected and does not follow stays: it may be healing, and needs the headers.
    pub fn steps(&mut self, now: Instant) -> Vec<Step> {
        let within = |time: Option<Instant>, span| time.is_some_and(|time| now - time < span);
        let any_honest = self.guests.iter().any(|recipient| recipient.role == Role::Honest);
        let honest_follow = any_honest && within(Some(self.honest_seen), self.patience);
        let mut steps = Vec::new();
        for role in [Role::Honest, Role::Bad, Role::Joiner] {
            let seats = role.seats(honest_follow);
            let (mut seated, mut called, mut idle) = (Vec::new(), 0, Vec::new());
            for (node, recipient) in self.guests.iter().enumerate().filter(|(_, g)| g.role == role)
            {
                match recipient.seen {
                    Some(_) if seats == 0 || within(recipient.seen, self.patience) => {
                        seated.push(node)
                    }
                    Some(_) => {}
                    None if within(recipient.dialled, REDIAL) => called += 1,
                    None => idle.push(node),
                }
            }
            steps.extend(seated.iter().skip(seats).copied().map(Step::Drop));
            idle.sort_by_key(|node| self.guests[*node].dialled);
            for node in idle.into_iter().take(seats.saturating_sub(seated.len() + called)) {
                self.guests[node].dialled = Some(now);
                steps.push(Step::Dial(node));
            }
        }
        steps
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Ten honest peers, five bad ones and a joiner.
    struct Hall {
        recipients: Recipients,
        connected: BTreeSet<usize>,
        now: Instant,
    }

    impl Hall {
        fn new() -> Self {
            let roles = [[Role::Honest; 10].as_slice(), &[Role::Bad; 5], &[Role::Joiner]].concat();
            let now = Instant::now();
            let recipients = Recipients::new(roles.into_iter(), Duration::from_secs(2), now);
            Self { recipients, connected: BTreeSet::new(), now }
        }

        /// Who follows after ten seconds in which the nodes that are `cut` say nothing.
        fn settle(&mut self, cut: impl Fn(usize) -> bool) -> Vec<usize> {
            for _ in 0..100 {
                self.now += Duration::from_millis(100);
                for step in self.recipients.steps(self.now) {
                    match step {
                        Step::Dial(node) => self.connected.extend(Some(node).filter(|n| !cut(*n))),
                        Step::Drop(node) => {
                            self.connected.remove(&node);
                            self.recipients.gone(node);
                        }
                    }
                }
                for node in self.connected.iter().filter(|node| !cut(**node)) {
                    self.recipients.seen(*node, self.now);
                }
            }
            self.connected.iter().copied().filter(|node| !cut(*node)).collect()
        }
    }

    #[test]
    fn a_few_peers_are_told_and_others_take_the_seats_of_those_that_fall_silent() {
        let mut hall = Hall::new();
        assert_eq!(hall.settle(|_| false), [0, 1, 2, 3, 10, 11]);
        assert_eq!(hall.settle(|node| node < 6), [6, 7, 8, 9, 10, 11]);
        assert_eq!(hall.settle(|_| false), [0, 1, 2, 3, 10, 11]);
    }

    #[test]
    fn bad_peers_and_joiners_are_told_for_as_long_as_no_honest_peer_follows() {
        let mut hall = Hall::new();
        assert_eq!(hall.settle(|node| node < 10), [10, 11, 12, 13, 14, 15]);
        assert_eq!(hall.settle(|node| node < 9), [9, 10, 11]);
    }
}
