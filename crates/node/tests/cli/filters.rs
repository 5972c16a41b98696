//! What a block filter gives after the node or its client has been away.

use std::time::Duration;

use alloy_primitives::{B256, U64};
use larkspur_chain::Network;
use larkspur_sync::Now;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Place, wait_until};
use crate::{RUN, common};

#[test]
fn a_filter_gives_the_blocks_that_were_applied_together_and_each_can_be_fetched() {
    let place = Place::new();
    let root_interval = Duration::from_secs(1);
    let network = Network { retained_roots: 1_000, root_interval, ..common::network() };
    place.write("network.toml", &network.to_toml());
    let [_, _, mut validator] =
        ["data/state", "peer/state", "validator"].map(|dir| common::genesis(&place.path(dir)));
    let peer = place.start(&format!("{RUN} --datadir peer --fresh-intervals 1000"));
    let mut grow = || {
        let (header, block) = common::advance_at(&mut validator, Now::unix_ms());
        assert_eq!(peer.submit(header.signed(), &block.encode())["result"], json!(header.hash()));
        header
    };
    // After a start, blocks that are stale are applied together.
    let [.., last] = [(); 20].map(|()| grow());
    wait_until("stale blocks", || Now::unix_ms() > last.timestamp_ms + 2_500);
    grow();
    let line = format!("{RUN} --fresh-intervals 2 --peer {}", peer.enode());
    peer.signal(Signal::STOP);
    let node = place.start(&line);
    node.wait_for("no_peers");
    let filter = json!([node.call("eth_newBlockFilter", json!([]))["result"]]);
    peer.signal(Signal::CONT);

    let (mut heads, mut fetched) = (Vec::new(), Vec::new());
    wait_until("the heads", || {
        // Each call needs a fresh root.
        grow();
        let news = node.call("eth_getFilterChanges", filter.clone());
        heads.extend(news["result"].as_array().into_iter().flatten().cloned());
        while let Some(hash) = heads.get(fetched.len())
            && let Some(block) = node.call("eth_getBlockByHash", json!([hash])).get("result")
        {
            assert_eq!(block["hash"], *hash);
            fetched
                .push(serde_json::from_value::<U64>(block["number"].clone()).unwrap().to::<u64>());
        }
        fetched.last() > Some(&last.number)
    });
    assert!(fetched.is_sorted_by(|a, b| a + 1 == *b), "{fetched:?}");
}

#[test]
fn a_filter_outlasts_the_headers_that_the_node_keeps() {
    let place = Place::new();
    let [_, mut validator] =
        ["data/state", "validator"].map(|dir| common::genesis(&place.path(dir)));
    let node = place.start(RUN);
    node.wait_for("no_peers");
    let filter = json!([node.call("eth_newBlockFilter", json!([]))["result"]]);
    let hashes = Vec::from_iter((0..1_030).map(|_| {
        let (header, block) = common::advance(&mut validator);
        node.submit(header.signed(), &block.encode())["result"].take()
    }));
    let answer = node.call("eth_getFilterChanges", filter);
    assert!(answer["result"] == json!(hashes), "{}", answer["error"]);
}

#[test]
fn the_blocks_that_a_node_passes_in_a_pause_longer_than_its_window_are_in_its_filter_and_given_by_hash()
 {
    let place = Place::new();
    place.write("network.toml", &Network { retained_roots: 4, ..common::network() }.to_toml());
    let [_, _, mut validator] =
        ["data/state", "peer/state", "validator"].map(|dir| common::genesis(&place.path(dir)));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    let mut grow = || {
        let (header, block) = common::advance(&mut validator);
        assert_eq!(peer.submit(header.signed(), &block.encode())["result"], json!(header.hash()));
        header.hash()
    };
    grow();
    let node = place.start(&format!("{RUN} --peer {}", peer.enode()));
    node.wait_for_block(1);
    let filter = json!([node.call("eth_newBlockFilter", json!([]))["result"]]);
    node.signal(Signal::STOP);
    let hashes = [(); 30].map(|()| grow());
    node.signal(Signal::CONT);
    node.wait_for_block(31);

    assert_eq!(node.call("eth_getFilterChanges", filter)["result"], json!(hashes));
    for hash in hashes {
        let [ours, peers] =
            [&node, &peer].map(|it| it.call("eth_getBlockByHash", json!([hash]))["result"].take());
        assert_eq!((&ours["hash"], &ours), (&json!(hash), &peers));
    }
    let unknown = node.call("eth_getBlockByHash", json!([B256::repeat_byte(9)]));
    assert_eq!(unknown.get("result"), Some(&Value::Null), "{unknown}");
}
