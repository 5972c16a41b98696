//! What can be had of the roots from before a heal, if no peer has the headers that it skipped.

use larkspur_chain::Network;
use serde_json::json;

use crate::harness::Place;
use crate::{RUN, common};

#[test]
fn changes_are_given_since_a_block_before_a_heal_and_status_lists_only_what_can_be_read() {
    let place = Place::new();
    place.write("network.toml", &Network { retained_roots: 16, ..common::network() }.to_toml());
    let (before, _) = common::advance(&mut common::genesis(&place.path("data/state")));
    let mut store = common::genesis(&place.path("peer/state"));
    for _ in 1..=5 {
        common::advance(&mut store);
    }
    drop(store);
    let mut validator = common::genesis(&place.path("validator"));
    let [.., (header, block)] = [(); 6].map(|()| common::advance(&mut validator));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    peer.submit(header.signed(), &block.encode());
    peer.wait_for_block(6);
    let node = place.start(&format!("{RUN} --peer {}", peer.enode()));
    let status = node.wait_for_block(6);

    let changes = node.call("larkspur_getChanges", json!(["latest", before.hash()]));
    assert_eq!(changes["result"]["accounts"][0]["account"]["balance"], "0x6a", "{changes}");
    // Nothing shows that this root is the chain's block 1.
    assert_eq!(node.call("larkspur_getChanges", json!(["latest", "0x1"]))["error"]["code"], -32001);
    assert_eq!([&status["oldest"], &status["oldest_served"]], [6, 0]);
}
