//! The least that each join could take if joiners shared all that they have.
//!
//! A join cannot end before any of three things has happened, each over the links of the nodes that
//! are up at the time:
//!
//! 1. The joiner's own link and disk have taken one copy of the state.
//! 2. The honest peers have sent one copy, counted from the start of the first joiner.
//! 3. The joiner's share of the uplinks of all honest nodes has carried one copy. The joiners that
//!    have started, and have not had theirs, get equal shares.
//!
//! For N joiners that start together, the third is N copies over all the uplinks. It changes only a
//! little if they start a little apart, and one that comes after the crowd does not share with it.

use std::ops::Range;

/// An honest node. Times are in seconds, and rates in bytes a second, or infinite.
#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub(crate) start: f64,
    /// When it was down after that.
    pub(crate) outages: Vec<Range<f64>>,
    pub(crate) uplink: f64,
    /// The least of a joiner's downlink, its disk's rate and its site's downlink.
    pub(crate) intake: f64,
}

impl Node {
    fn is_up(&self, time: f64) -> bool {
        time >= self.start && !self.outages.iter().any(|outage| outage.contains(&time))
    }

    /// The first moment after `time` at which it may go up or down.
    fn next_change(&self, time: f64) -> f64 {
        let ends = self.outages.iter().flat_map(|outage| [outage.start, outage.end]);
        first_after(time, ends.chain([self.start]))
    }
}

fn first_after(time: f64, moments: impl Iterator<Item = f64>) -> f64 {
    moments.filter(|moment| *moment > time).fold(f64::INFINITY, f64::min)
}

/// Each joiner's bound. It is none where nothing is limited, or where the links never suffice.
pub(crate) fn bounds(flat_bytes: f64, peers: &[Node], joiners: &[Node]) -> Vec<Option<f64>> {
    let starts: Vec<_> = joiners.iter().map(|joiner| joiner.start).collect();
    let first = starts.iter().copied().fold(f64::INFINITY, f64::min);
    let served = copies(flat_bytes, &[first], peers, |node| node.uplink)[0];
    let shared = copies(flat_bytes, &starts, &[peers, joiners].concat(), |node| node.uplink);
    let bound = |(joiner, shared): (&Node, f64)| {
        let alone = std::slice::from_ref(joiner);
        let taken = copies(flat_bytes, &[joiner.start], alone, |node| node.intake)[0];
        let seconds = taken.max(served).max(shared) - joiner.start;
        Some(seconds).filter(|seconds| seconds.is_finite() && *seconds > 0.0)
    };
    joiners.iter().zip(shared).map(bound).collect()
}

/// When each of the copies that begin at `starts` ends, if they share the links of `nodes` equally.
fn copies(bytes: f64, starts: &[f64], nodes: &[Node], rate: fn(&Node) -> f64) -> Vec<f64> {
    let (mut left, mut ends) = (vec![bytes; starts.len()], vec![f64::INFINITY; starts.len()]);
    let mut now = starts.iter().copied().fold(f64::INFINITY, f64::min);
    while now.is_finite() && ends.iter().any(|end| end.is_infinite()) {
        let is_open = |copy: &usize| starts[*copy] <= now && ends[*copy].is_infinite();
        let open: Vec<_> = (0..starts.len()).filter(is_open).collect();
        let changes = nodes.iter().map(|node| node.next_change(now));
        let change = first_after(now, changes.chain(starts.iter().copied()));
        let total: f64 = nodes.iter().filter(|node| node.is_up(now)).map(rate).sum();
        if open.is_empty() || total == 0.0 {
            now = change;
            continue;
        }
        let share = total / open.len() as f64;
        let mut step = open.iter().map(|copy| left[*copy]).fold(f64::INFINITY, f64::min);
        if now + step / share <= change {
            now += step / share;
        } else {
            step = share * (change - now);
            now = change;
        }
        for copy in open {
            left[copy] -= step;
            if left[copy] <= 0.0 {
                ends[copy] = now;
            }
        }
    }
    ends
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANY: f64 = f64::INFINITY;

    fn node(uplink: f64, intake: f64) -> Node {
        Node { start: 0.0, outages: Vec::new(), uplink, intake }
    }

    fn down(node: Node, outage: Range<f64>) -> Node {
        Node { outages: vec![outage], ..node }
    }

    #[test]
    fn for_joiners_that_start_together_it_is_the_greatest_of_three_quotients() {
        let of_four = |peer, joiner: Node| bounds(120.0, &[node(peer, ANY)], &vec![joiner; 4]);
        assert_eq!(of_four(20.0, node(25.0, 10.0)), [Some(12.0); 4]);
        assert_eq!(of_four(20.0, node(25.0, 60.0)), [Some(6.0); 4]);
        assert_eq!(of_four(20.0, node(1.0, 60.0)), [Some(20.0); 4]);
        assert_eq!(of_four(ANY, node(1.0, ANY)), [None; 4]);
    }

    #[test]
    fn a_link_counts_only_while_its_node_is_up() {
        let (peer, joiner) = (node(10.0, ANY), node(ANY, 20.0));
        let bound = |peer: &Node, joiner: &Node| {
            bounds(120.0, std::slice::from_ref(peer), std::slice::from_ref(joiner))[0]
        };
        assert_eq!(bound(&down(peer.clone(), 2.0..7.0), &joiner), Some(17.0));
        assert_eq!(bound(&peer, &down(joiner.clone(), 1.0..11.0)), Some(16.0));
        assert_eq!(bound(&down(peer.clone(), 2.0..ANY), &joiner), None);
    }

    #[test]
    fn a_late_joiner_shares_only_with_those_still_joining_and_can_be_served_by_the_rest() {
        let with_one_at = |start, first: Node| {
            bounds(120.0, &[node(10.0, ANY)], &[first, Node { start, ..node(5.0, ANY) }])
        };
        assert_eq!(with_one_at(4.0, node(5.0, ANY)), [Some(12.0), Some(9.0)]);
        assert_eq!(with_one_at(50.0, node(5.0, ANY)), [Some(12.0), Some(6.0)]);
        assert_eq!(with_one_at(50.0, down(node(5.0, ANY), 20.0..ANY)), [Some(12.0), Some(8.0)]);
    }
}
