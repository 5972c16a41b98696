//! What can be had of the roots from before a heal, if no peer has the headers that it skipped.

use std::time::Duration;

use larkspur_chain::{Epoch, Network};
use larkspur_sync::Now;
use serde_json::json;

use crate::harness::Place;
use crate::{RUN, common};

#[test]
fn changes_are_given_since_a_block_before_a_heal_and_status_lists_only_what_can_be_read() {
    let place = Place::new();
    // Only a follower whose trust had expired before its network file was made crosses such a gap.
    let period = Duration::from_secs(2 * 60 * 60);
    let now_ms = Now::unix_ms();
    let epoch = Some(Epoch { timestamp_ms: now_ms, ..Epoch::default() });
    let network =
        Network { retained_roots: 16, trust_period: Some(period), epoch, ..common::network() };
    place.write("network.toml", &network.to_toml());
    let at_block_1 = |dir| {
        let mut store = common::genesis(&place.path(dir));
        let (header, _) = common::advance_at(&mut store, now_ms - period.as_millis() as u64);
        (store, header)
    };
    let (_, before) = at_block_1("data/state");
    let (mut store, _) = at_block_1("peer/state");
    for _ in 2..=5 {
        common::advance(&mut store);
    }
    drop(store);
    let (mut validator, _) = at_block_1("validator");
    let [.., (header, block)] = [(); 5].map(|()| common::advance(&mut validator));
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
