//! The requests for nodes by their places in the asker's [order of subnets](crate::order), sent as
//! discv5's TALKREQ: one for servers, and one for fellow joiners. docs/design/lark.md has the format.
//!
//! A FINDNODE leads only to nodes that know each other, and bad nodes list none but their own. These
//! requests can be answered by any honest node, so the honest nodes that we know reveal those that we lack.

use alloy_rlp::{Header, PayloadView, RlpDecodable, RlpEncodable};
use bytes::Bytes;
use enr::NodeId;
use larkspur_wire::Host;
use rand::seq::SliceRandom;

use super::directory::Listing;
use super::table::RECORDS_PER_ANSWER;
use crate::census::Census;
use crate::discv5::{MAX_RECORDS_BYTES, Request, list};
use crate::order::{SOUGHT, SubnetOrder};

pub(super) const SERVERS: &[u8] = b"lark-sample";
pub(super) const FELLOWS: &[u8] = b"lark-fellows";

/// So many answers name the first few subnets.
const PAGES: usize = SOUGHT.div_ceil(RECORDS_PER_ANSWER);

/// A node is asked for this many at a time. With more, a few silent bootnodes would hold all our requests.
const PAGES_AT_ONCE: usize = 5;

/// So many of the fellows in an answer may come first for being in the asker's subnet, which may be its site.
const NEAR_FELLOWS: u64 = 3;

#[derive(Clone, Copy, Debug, RlpEncodable, RlpDecodable)]
#[rlp(trailing)]
pub(super) struct Sample {
    seed: u64,
    place: u64,
    /// Page 1 has the nearest subnets, page 2 the next, and so on. The first release answers no request that has one.
    page: Option<usize>,
}

impl Sample {
    /// Asks for the subnets that are nearest to `place` in `order`.
    pub(super) fn new(order: SubnetOrder, place: u64) -> Self {
        Self { seed: order.0, place, page: None }
    }

    /// Begins to ask for all of the first few subnets in `order`.
    pub(super) fn first_pages(order: SubnetOrder) -> impl Iterator<Item = Self> {
        (1..=PAGES_AT_ONCE).map(move |page| Self { page: Some(page), ..Self::new(order, 0) })
    }

    pub(super) fn is_page(self) -> bool {
        self.page.is_some()
    }

    /// What to ask the same node for, once it has answered this with any records.
    pub(super) fn next_page(self) -> Option<Self> {
        let page = self.page? + PAGES_AT_ONCE;
        (page <= PAGES).then_some(Self { page: Some(page), ..self })
    }

    pub(super) fn request(self, protocol: &'static [u8]) -> Request {
        Request::Talk { protocol: protocol.into(), body: alloy_rlp::encode(self).into() }
    }

    fn distance(self, node: &Listing) -> u64 {
        SubnetOrder(self.seed).place(node.host).abs_diff(self.place)
    }

    /// Those of the servers `nodes` that it asks for.
    pub(super) fn choose<'a>(self, nodes: impl Iterator<Item = &'a Listing>) -> Vec<&'a Listing> {
        let page = self.page.unwrap_or(1);
        if !(1..=PAGES).contains(&page) {
            return Vec::new();
        }
        let end = page * RECORDS_PER_ANSWER;
        let mut nodes: Vec<_> = nodes.map(|node| (self.distance(node), node)).collect();
        // A bootnode has tens of thousands, which need not all be sorted.
        if nodes.len() > end {
            nodes.select_nth_unstable_by_key(end, |(distance, _)| *distance);
            nodes.truncate(end);
        }
        nodes.sort_unstable_by_key(|(distance, _)| *distance);
        nodes.into_iter().skip(end - RECORDS_PER_ANSWER).map(|(_, node)| node).collect()
    }

    /// Those of `nodes` that the joiner `asker` at `host` is told of. Subnets take turns, after a few of its own.
    pub(super) fn choose_fellows<'a>(
        self,
        nodes: impl Iterator<Item = &'a Listing>,
        asker: NodeId,
        host: Host,
    ) -> Vec<&'a Listing> {
        let mut nodes: Vec<_> = nodes.filter(|node| node.id != asker).collect();
        nodes.shuffle(&mut rand::rng());
        let mut counted = Census::default();
        nodes.sort_by_cached_key(|node| {
            counted.add(node.host, 1);
            let lead = if node.host.subnet() == host.subnet() { NEAR_FELLOWS } else { 0 };
            (counted.share(node.host).subnet.saturating_sub(lead), self.distance(node))
        });
        nodes.truncate(RECORDS_PER_ANSWER);
        nodes
    }
}

/// The answer that names `nodes`. If they do not all fit, the largest records are left out, so that nobody
/// can crowd out others with a large one.
pub(super) fn encode(mut nodes: Vec<&Listing>) -> Bytes {
    nodes.sort_by_key(|node| node.record.len());
    let mut records = Vec::new();
    for node in nodes {
        if records.len() + node.record.len() <= MAX_RECORDS_BYTES {
            records.extend_from_slice(&node.record);
        }
    }
    list(&records).into()
}

/// The records of an answer, not yet checked. One that cannot be read lists nobody.
pub(super) fn decode(mut answer: &[u8]) -> Vec<&[u8]> {
    match Header::decode_raw(&mut answer) {
        Ok(PayloadView::List(records)) => records,
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::discovery::record::tests::node_at;

    fn nodes(count: usize, subnets: usize) -> Vec<Listing> {
        (0..count).map(|n| Listing::of(&node_at(&format!("10.0.{}.{n}", n % subnets)))).collect()
    }

    #[test]
    fn an_answer_has_the_nearest_subnets_and_the_pages_together_have_the_first_few() {
        let (mut nodes, order) = (nodes(200, 200), SubnetOrder(7));
        let pages = Sample::first_pages(order)
            .flat_map(|first| std::iter::successors(Some(first), |page| page.next_page()));
        let paged: HashSet<_> =
            pages.flat_map(|it| it.choose(nodes.iter())).map(|it| it.id).collect();
        let answer = encode(Sample::new(order, 0).choose(nodes.iter()));

        nodes.sort_by_key(|node| order.place(node.host));
        assert!(nodes[..SOUGHT].iter().all(|node| paged.contains(&node.id)));
        assert!(nodes[..RECORDS_PER_ANSWER].iter().map(|it| &it.record[..]).eq(decode(&answer)));
        assert!(decode(&answer[1..]).is_empty());
        let far = Sample { page: Some(usize::MAX), ..Sample::new(order, 0) };
        assert!(far.choose(nodes.iter()).is_empty());
    }

    #[test]
    fn a_request_without_a_page_is_the_one_that_the_first_release_knows() {
        assert_eq!(alloy_rlp::encode(Sample::new(SubnetOrder(7), 9)), [0xc2, 7, 9]);
    }

    #[test]
    fn a_joiner_is_told_of_fellows_both_in_its_own_subnet_and_in_others() {
        let nodes = nodes(100, 10);
        let Listing { id, host, .. } = nodes[0];
        let fellows = Sample::new(SubnetOrder(7), 0).choose_fellows(nodes.iter(), id, host);
        assert!(fellows[..3].iter().all(|it| it.id != id && it.host.subnet() == host.subnet()));
        assert_eq!(fellows[3..].iter().map(|it| it.host.subnet()).collect::<HashSet<_>>().len(), 4);
    }
}
