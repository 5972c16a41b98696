//! The request for nodes by their places in the asker's [order of subnets](crate::order), sent as a
//! discv5 TALKREQ. docs/design/lark-1.md has the format.
//!
//! A FINDNODE leads only to nodes that know each other, and bad nodes list none but their own. This
//! request can be answered by any honest node, so the honest nodes that we know reveal those that we lack.

use alloy_rlp::{Header, PayloadView, RlpDecodable, RlpEncodable};

use super::record::{self, Queryable};
use crate::Enr;
use crate::discv5::{Request, Response};
use crate::order::SubnetOrder;

pub(super) const PROTOCOL: &[u8] = b"lark-sample";

#[derive(Clone, Copy, Debug, RlpEncodable, RlpDecodable)]
pub(super) struct Sample {
    seed: u64,
    place: u64,
}

impl Sample {
    /// Asks for the subnets that are nearest to `place` in `order`.
    pub(super) fn new(order: SubnetOrder, place: u64) -> Self {
        Self { seed: order.0, place }
    }

    pub(super) fn request(self) -> Request {
        Request::Talk { protocol: PROTOCOL.into(), body: alloy_rlp::encode(self).into() }
    }

    /// The records of those `nodes` that it asks for, one of each subnet.
    pub(super) fn choose<'a>(self, nodes: impl Iterator<Item = &'a Queryable>) -> Vec<Enr> {
        let distance =
            |node: &Queryable| SubnetOrder(self.seed).place(node.host()).abs_diff(self.place);
        let mut nodes: Vec<_> = nodes.map(|node| (distance(node), node.record())).collect();
        nodes.sort_unstable_by_key(|(distance, _)| *distance);
        nodes.dedup_by_key(|(distance, _)| *distance);
        record::one_answer(nodes.into_iter().map(|(_, record)| record))
    }
}

/// An answer that cannot be read lists nobody.
pub(super) fn decode_records(mut answer: &[u8]) -> Vec<Enr> {
    let Ok(PayloadView::List(items)) = Header::decode_raw(&mut answer) else { return Vec::new() };
    record::decode(&items).collect()
}

/// Answers another node's request from `nodes`.
pub(super) fn respond<'a>(body: &[u8], nodes: impl Iterator<Item = &'a Queryable>) -> Response {
    match alloy_rlp::decode_exact::<Sample>(body) {
        Ok(sample) => Response::Talk(alloy_rlp::encode(sample.choose(nodes)).into()),
        Err(_) => Response::Talk(Default::default()),
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;

    use super::*;
    use crate::discovery::record::tests::node_at;
    use crate::discovery::table::RECORDS_PER_ANSWER;

    #[test]
    fn an_answer_has_one_node_of_each_of_the_nearest_subnets() {
        let nodes: Vec<_> = (0..60).map(|n| node_at(&format!("10.0.{}.{n}", n % 20))).collect();
        let order = SubnetOrder(7);
        let mut places: Vec<_> = nodes[..20].iter().map(|node| order.place(node.host())).collect();
        places.sort_unstable();

        let answer = alloy_rlp::encode(Sample::new(order, 0).choose(nodes.iter()));
        let place = |record: &Enr| order.place(Host::of(record.ip4().unwrap().into()));
        let listed: Vec<_> = decode_records(&answer).iter().map(place).collect();
        assert_eq!(listed, places[..RECORDS_PER_ANSWER]);
        assert!(decode_records(&answer[1..]).is_empty());
    }
}
