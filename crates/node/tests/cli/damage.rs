//! A node whose disk has let it down puts that right by itself.

use std::fs;

use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running};

/// A place whose folder `data` is whole at block 0, a peer that is too, and the line that runs a
/// node on that folder with that peer.
fn with_peer() -> (Place, Running, String) {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    common::genesis(&place.path("peer/state"));
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    peer.submit(header.signed(), &block.encode());
    let line = format!("{RUN} --peer {}", peer.wait_for("following")["enode"].as_str().unwrap());
    (place, peer, line)
}

fn assert_recovers(node: &Running) {
    assert_eq!(node.wait_for("following")["number"], 1);
    assert_eq!(node.call("eth_getBalance", json!([USER]))["result"], "0x65");
}

#[test]
fn a_store_whose_every_file_is_ruined_is_fetched_again_and_the_identity_kept() {
    let (place, _peer, line) = with_peer();
    let key = "02".repeat(32);
    place.write("data/node.key", &key);
    for file in fs::read_dir(place.path("data/state")).unwrap() {
        fs::write(file.unwrap().path(), "nonsense").unwrap();
    }

    let node = place.start(&line);
    assert_recovers(&node);
    assert_eq!(fs::read_to_string(place.path("data/node.key")).unwrap(), key);
}

#[test]
fn a_damaged_store_is_repaired_in_its_own_folder() {
    let (place, _peer, line) = with_peer();
    place.flip_a_bit("data");
    place.refuses("verify --datadir data", 1, &["damaged"]);

    let node = place.start(&line);
    assert_recovers(&node);
    node.stop();
    place.output("verify --datadir data");
    let entries = fs::read_dir(place.path("data")).unwrap().map(|entry| entry.unwrap().path());
    assert!(entries.filter(|path| path.is_dir()).eq([place.path("data/state")]));
}
