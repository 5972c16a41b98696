//! The request for nodes by their places in the asker's [order of subnets](crate::order), sent as a
//! discv5 TALKREQ. docs/design/lark-1.md has the format.
//!
//! A FINDNODE leads only to nodes that know each other, and bad nodes list none but their own. This
//! request can be answered by any honest node, so the honest nodes that we know reveal those that we lack.

use alloy_rlp::{Encodable, Header, PayloadView, RlpDecodable, RlpEncodable};
use discv5::{Discv5, Enr, NodeContact, RequestError, TalkRequest};

use super::record::Queryable;
use super::table::RECORDS_PER_ANSWER;
use crate::order::SubnetOrder;

pub(super) const PROTOCOL: &[u8] = b"lark-sample";

/// What is left of a packet of 1,280 bytes for the records.
const MAX_ANSWER_BYTES: usize = 1150;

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

    /// Sends it to `node`. An answer that cannot be read lists nobody.
    pub(super) fn request(
        self,
        discv5: &Discv5,
        node: &Queryable,
    ) -> impl Future<Output = Result<Vec<Enr>, RequestError>> + use<> {
        let record = node.record();
        let contact = NodeContact::new(record.public_key(), node.addr(), Some(record.clone()));
        let response = discv5.talk_req(contact, PROTOCOL.into(), alloy_rlp::encode(self));
        async { Ok(decode_records(&response.await?)) }
    }

    /// The records of those `nodes` that it asks for, one of each subnet.
    pub(super) fn choose<'a>(self, nodes: impl Iterator<Item = &'a Queryable>) -> Vec<Enr> {
        let distance =
            |node: &Queryable| SubnetOrder(self.seed).place(node.host()).abs_diff(self.place);
        let mut nodes: Vec<_> = nodes.map(|node| (distance(node), node.record())).collect();
        nodes.sort_unstable_by_key(|(distance, _)| *distance);
        nodes.dedup_by_key(|(distance, _)| *distance);
        let nearest = nodes.into_iter().take(RECORDS_PER_ANSWER);
        let mut records: Vec<_> = nearest.map(|(_, record)| record.clone()).collect();
        while records.length() > MAX_ANSWER_BYTES {
            records.pop();
        }
        records
    }
}

/// The `enr` crate takes all that follows a record for part of it, so the list is split first.
fn decode_records(mut answer: &[u8]) -> Vec<Enr> {
    let Ok(PayloadView::List(items)) = Header::decode_raw(&mut answer) else { return Vec::new() };
    items.into_iter().take(RECORDS_PER_ANSWER).flat_map(alloy_rlp::decode_exact).collect()
}

/// Answers another node's request from `nodes`.
pub(super) fn respond<'a>(request: TalkRequest, nodes: impl Iterator<Item = &'a Queryable>) {
    if let Ok(sample) = alloy_rlp::decode_exact::<Sample>(request.body()) {
        // It fails only if discovery has restarted meanwhile.
        request.respond(alloy_rlp::encode(sample.choose(nodes))).ok();
    }
}

#[cfg(test)]
mod tests {
    use larkspur_wire::Host;

    use super::*;
    use crate::discovery::record::tests::node_at;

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
