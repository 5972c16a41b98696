//! A node with no peer mends a bad sector from its own disk, and commands read past one.

use std::fs;

use larkspur_store::Submitted;
use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, files, lose_parity, wait_until};

#[test]
fn commands_read_past_a_bad_sector_and_change_nothing_and_the_node_writes_it_back() {
    let place = Place::new();
    common::genesis(&place.path("data/state")).close().unwrap();
    let exported = place.output("export --datadir data");
    place.output("backup --datadir data --to copy");
    let sound = files(&place.path("data"));
    let path = place.flip_a_bit_under_parity("data");
    let harmed = files(&place.path("data"));

    let verified = place.command("verify --datadir data").output().unwrap();
    assert!(verified.status.success());
    assert!(String::from_utf8_lossy(&verified.stderr).contains("the disk has a bad sector"));
    assert_eq!(place.output("export --datadir data"), exported);
    assert_eq!(place.output("export --datadir copy"), exported);
    place.write("changes.json", &json!([{"address": USER, "balance": "1"}]).to_string());
    place.output("block changes.json --datadir data");
    place.output("backup --datadir data --to second");
    assert!(harmed.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));

    let node = place.start(RUN);
    node.wait_for_log("parity has mended it");
    node.wait_until("its store is open", |status| status["number"] == 0);
    assert!(node.metrics().contains("larkspur_mended_sectors_total 1"));
    assert!(fs::read(&path).unwrap() == sound[&path]);
}

#[test]
fn verify_warns_of_files_without_parity_until_a_node_has_made_it() {
    let place = Place::new();
    common::genesis(&place.path("data/state")).close().unwrap();
    lose_parity(&place.path("data/state/00000001.log"));
    let warns = || {
        let verified = place.command("verify --datadir data").output().unwrap();
        assert!(verified.status.success());
        String::from_utf8_lossy(&verified.stderr).contains("no parity")
    };
    assert!(warns());
    let _node = place.start(RUN);
    wait_until("every file has parity", || !warns());
}

#[test]
fn init_refuses_a_store_that_has_lost_its_log_and_keeps_what_is_left() {
    let place = Place::new();
    let mut store = common::genesis(&place.path("data/state"));
    let (header, block) = common::advance(&mut store);
    store.save_submitted(&Submitted { header, block: block.encode() }).unwrap();
    store.close().unwrap();
    place.write("state.json", &place.output("export --datadir data"));
    for path in files(&place.path("data/state")).into_keys() {
        let name = path.file_name().unwrap().to_string_lossy();
        if name.contains(".log") || name.starts_with("mark") || name.starts_with("index") {
            fs::remove_file(&path).unwrap();
        }
    }
    let left = files(&place.path("data/state"));
    assert!(left.keys().any(|path| path.ends_with("blocks.00000001")));
    place.refuses("init state.json --network network.toml --datadir data", 1, &["already"]);
    assert!(files(&place.path("data/state")) == left);
}
