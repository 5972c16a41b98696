//! Counts what other nodes report about us, so that a few liars cannot outvote the rest for long.
//!
//! Node keys cost nothing, so a host has one vote, its latest. A subnet with n voting hosts weighs
//! the square root of n: one party's subnet then counts for little on the open internet, and a
//! network that lives in one subnet still outweighs a few outsiders. Every vote expires.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use larkspur_wire::Host;

use crate::census::Census;

/// More than the hosts in a routing table, all of which vote.
const MAX_VOTES: usize = 256;

/// Long enough to span two rounds of pings.
pub(super) const LIFETIME: Duration = Duration::from_secs(600);

pub(super) struct Votes<T> {
    /// Each host's value, and when it expires.
    votes: HashMap<Host, (T, Duration)>,
}

impl<T: Copy> Votes<T> {
    pub(super) fn new() -> Self {
        Self { votes: HashMap::new() }
    }

    pub(super) fn cast(&mut self, now: Duration, voter: Host, value: T) {
        self.votes.retain(|_, (_, expiry)| now < *expiry);
        self.votes.insert(voter, (value, now + LIFETIME));
        if self.votes.len() > MAX_VOTES {
            let census = Census::count(self.votes.keys().copied());
            let oldest_of_the_largest = (self.votes.iter())
                .max_by_key(|(host, (_, expiry))| (census.share(**host), Duration::MAX - *expiry));
            let host = *oldest_of_the_largest.expect("there are votes").0;
            self.votes.remove(&host);
        }
    }

    /// The choice with the most weight, where `choice` says what a vote is for, if anything. A tie
    /// goes to `incumbent`.
    pub(super) fn winner<C: Copy + Ord>(
        &self,
        now: Duration,
        incumbent: C,
        choice: impl Fn(T) -> Option<C>,
    ) -> Option<C> {
        let leaders = self.leaders(now, choice);
        if leaders.contains(&incumbent) { Some(incumbent) } else { leaders.first().copied() }
    }

    /// All the choices that have the most weight, in order.
    pub(super) fn leaders<C: Copy + Ord>(
        &self,
        now: Duration,
        choice: impl Fn(T) -> Option<C>,
    ) -> Vec<C> {
        let live = self.votes.iter().filter(|(_, (_, expiry))| now < *expiry);
        let votes: Vec<_> =
            live.filter_map(|(&host, &(value, _))| Some((host, choice(value)?))).collect();
        let census = Census::count(votes.iter().map(|(host, _)| *host));
        let mut weights = BTreeMap::new();
        for (host, choice) in votes {
            // In whole numbers, so that equal sums are equal.
            *weights.entry(choice).or_insert(0) +=
                (u64::from(u32::MAX) / census.share(host).subnet).isqrt();
        }
        let most = weights.values().max().copied();
        weights.retain(|_, weight| Some(*weight) == most);
        weights.into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    fn cast(votes: &mut Votes<bool>, value: bool, subnets: std::ops::Range<u8>, hosts: u8) {
        for (subnet, host) in subnets.flat_map(|subnet| (0..hosts).map(move |host| (subnet, host)))
        {
            votes.cast(START, Host::of([10, 0, subnet, host].into()), value);
        }
    }

    #[test]
    fn two_whole_subnets_of_liars_neither_outvote_nor_push_out_thirty_scattered_nodes() {
        let mut votes = Votes::new();
        cast(&mut votes, true, 0..30, 1);
        cast(&mut votes, false, 30..32, 255);
        assert_eq!((votes.winner(START, false, Some), votes.votes.len()), (Some(true), MAX_VOTES));
    }

    #[test]
    fn a_network_in_one_subnet_outvotes_a_few_scattered_liars_however_often_they_speak() {
        let mut votes = Votes::new();
        cast(&mut votes, true, 0..1, 19);
        (0..100).for_each(|_| cast(&mut votes, false, 1..5, 1));
        assert_eq!(votes.winner(START, false, Some), Some(true));
    }

    #[test]
    fn a_tie_changes_nothing_and_old_votes_do_not_count() {
        let mut votes = Votes::new();
        cast(&mut votes, true, 0..3, 1);
        cast(&mut votes, false, 3..6, 1);
        assert_eq!(
            [true, false].map(|it| votes.winner(START, it, Some)),
            [Some(true), Some(false)]
        );
        assert_eq!(votes.winner(LIFETIME, true, Some), None);
    }
}
