//! What we remember of one node: what it is worth, and when it may be tried again.

use std::net::IpAddr;
use std::time::Duration;

use crate::{Contact, PeerId, Reputation};

/// The order in which nodes get places, from last to first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Merit {
    Liar,
    Useless,
    Stranger,
    /// A stranger whose record says that it holds state.
    Holder,
    Useful,
    Static,
}

/// A connection that ends sooner than this counts as a failed dial, so that a node that lets us in
/// and throws us out is not dialled in a loop.
const SHORT_VISIT: Duration = Duration::from_secs(1);

/// A stranger that has not answered this many dials ranks with the useless.
const STRANGER_FAILURES: u32 = 3;

/// A useful node that has not answered this many dials, two minutes' worth, is a stranger again.
const USEFUL_FAILURES: u32 = 60;

/// How long we wait before trying a node again. The wait doubles each time, from `first` to `last`.
struct Backoff {
    first: Duration,
    last: Duration,
}

impl Backoff {
    /// The operator asked for this node.
    const STATIC: Self = Self { first: Duration::from_millis(250), last: Duration::from_secs(1) };
    /// A server that restarts is back in use within two seconds.
    const USEFUL: Self = Self { first: Duration::from_millis(250), last: Duration::from_secs(2) };
    /// It was down or full. Either can change soon, and many records are of nodes long gone.
    const UNKNOWN: Self = Self { first: Duration::from_secs(1), last: Duration::from_secs(30) };
    /// Each return of a bad node costs a few wasted replies.
    const BAD: Self = Self { first: Duration::from_secs(2), last: Duration::from_secs(120) };
    /// With no useful peer we have nothing to lose, and nobody waits longer than this.
    const STARVING: Duration = Duration::from_secs(4);

    fn after(&self, times: u32) -> Duration {
        let Some(doublings) = times.checked_sub(1) else { return Duration::ZERO };
        self.first.saturating_mul(2u32.saturating_pow(doublings)).min(self.last)
    }
}

/// A node's connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Seat {
    pub(super) peer: PeerId,
    pub(super) ip: IpAddr,
    pub(super) inbound: bool,
    pub(super) since: Duration,
    pub(super) standing: Reputation,
}

#[derive(Debug, Default)]
pub(super) struct Node {
    /// Unknown for a node that has only ever dialled us.
    pub(super) contact: Option<Contact>,
    /// The record that `contact` and `holds_state` come from, and its sequence number.
    pub(super) record: Option<String>,
    pub(super) sequence: u64,
    pub(super) holds_state: bool,
    pub(super) is_static: bool,
    /// Static for one dial and the connection that comes of it.
    pub(super) is_invited: bool,
    /// The last verdict on any of its connections.
    pub(super) reputation: Reputation,
    /// How many of its connections ended with a bad verdict. A good one halves it.
    pub(super) strikes: u32,
    /// How many dials in a row have failed.
    pub(super) failures: u32,
    /// When it was first heard of, or last tried.
    pub(super) idle_since: Duration,
    pub(super) dialling_since: Option<Duration>,
    pub(super) seat: Option<Seat>,
}

impl Node {
    /// What a new connection to it promises.
    pub(super) fn promise(&self) -> Merit {
        match self.reputation {
            Reputation::Unknown if self.failures >= STRANGER_FAILURES => {
                self.merit(Reputation::Useless)
            }
            reputation => self.merit(reputation),
        }
    }

    pub(super) fn merit(&self, standing: Reputation) -> Merit {
        match standing {
            _ if self.is_static || self.is_invited => Merit::Static,
            Reputation::Useful => Merit::Useful,
            Reputation::Unknown if self.holds_state => Merit::Holder,
            Reputation::Unknown => Merit::Stranger,
            Reputation::Useless => Merit::Useless,
            Reputation::Liar => Merit::Liar,
        }
    }

    /// When its back-off ends. There is always such a time.
    pub(super) fn due(&self, starving: bool) -> Duration {
        let wait = match self.reputation {
            Reputation::Liar => Backoff::BAD.after(self.strikes + self.failures),
            _ if self.is_static => Backoff::STATIC.after(self.failures),
            Reputation::Useless => Backoff::BAD.after(self.strikes + self.failures),
            Reputation::Useful => Backoff::USEFUL.after(self.failures),
            Reputation::Unknown => Backoff::UNKNOWN.after(self.failures),
        };
        self.idle_since + if starving { wait.min(Backoff::STARVING) } else { wait }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.seat.is_none() && self.dialling_since.is_none()
    }

    pub(super) fn judge(&mut self, standing: Reputation) {
        let Some(seat) = self.seat.as_mut().filter(|seat| seat.standing != standing) else {
            return;
        };
        seat.standing = standing;
        match standing {
            Reputation::Unknown => return,
            Reputation::Useful => self.strikes /= 2,
            Reputation::Useless | Reputation::Liar => {}
        }
        self.reputation = standing;
    }

    pub(super) fn fail(&mut self, now: Duration) {
        (self.idle_since, self.is_invited) = (now, false);
        self.failures += 1;
        if self.reputation == Reputation::Useful && self.failures >= USEFUL_FAILURES {
            self.reputation = Reputation::Unknown;
        }
    }

    /// Ends its connection, if it has one.
    pub(super) fn leave(&mut self, now: Duration) -> Option<Seat> {
        let seat = self.seat.take()?;
        (self.idle_since, self.is_invited) = (now, false);
        if matches!(self.reputation, Reputation::Useless | Reputation::Liar) {
            self.strikes += 1;
            self.failures = 0;
        } else if now < seat.since + SHORT_VISIT {
            self.fail(now);
        } else {
            self.failures = 0;
        }
        Some(seat)
    }
}
