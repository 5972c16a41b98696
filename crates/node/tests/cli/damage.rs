//! A node whose disk has let it down puts that right by itself.

use std::fs::{self, File};

use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running};

/// A place whose folder `data` is whole at block 0, a peer that is too, and the line that runs a
/// node on that folder with that peer.
fn with_peer() -> (Place, Running, String) {
    let place = Place::new();
    place.write("network.toml", &common::network().to_toml());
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
fn a_store_that_cannot_be_opened_is_set_aside_and_the_identity_kept() {
    let (place, _peer, line) = with_peer();
    let key = "02".repeat(32);
    place.write("data/node.key", &key);
    place.write("data/state/CURRENT", "nonsense");

    let node = place.start(&line);
    assert_recovers(&node);
    assert_eq!(fs::read(place.path("data/state.damaged/CURRENT")).unwrap(), b"nonsense");
    assert_eq!(fs::read_to_string(place.path("data/node.key")).unwrap(), key);
}

#[test]
fn a_repair_that_would_fill_the_disk_waits_for_room_and_then_goes_on_by_itself() {
    let (place, _peer, line) = with_peer();
    place.flip_a_bit("data");
    place.write("data/state/RUNNING", "");
    // A sparse file makes the store larger than the room that is left, and takes none itself.
    let (disk, bulk) = (rustix::fs::statvfs(place.path("data")).unwrap(), "data/state/bulk");
    File::create(place.path(bulk)).unwrap().set_len(disk.f_blocks * disk.f_frsize).unwrap();

    let node = place.start(&line);
    node.wait_for("disk_full");
    assert!(!place.path("data/state.salvaged").exists());
    fs::remove_file(place.path(bulk)).unwrap();
    assert_recovers(&node);
    node.stop();
    place.output("verify --datadir data");
}

#[test]
fn a_repair_that_was_cut_short_is_taken_up_only_if_its_copy_was_complete() {
    for complete in [false, true] {
        let place = Place::new();
        common::genesis(&place.path("data/state.salvaged"));
        if complete {
            common::genesis(&place.path("data/state.damaged"));
        }
        let node = place.start(RUN);
        assert_eq!(node.wait_for("no_peers")["number"] == 0, complete);
        node.stop();
        let is_left = |name| place.path(name).exists();
        assert!(!is_left("data/state.salvaged") && !is_left("data/state.damaged"));
    }
}
