//! `larkspur pin` reads a backup at one root, and cannot be taken for a node.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use alloy_primitives::B256;
use larkspur_store::{Options, Store};
use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, files};

/// A place with a `backup` of block 2, its root, and the line that pins it.
fn backed_up() -> (Place, B256, String) {
    let place = Place::new();
    let mut store = common::genesis(&place.path("data/state"));
    common::advance(&mut store);
    let root = common::advance(&mut store).0.root;
    store.close().unwrap();
    assert!(place.output("backup --datadir data --to backup").contains(&root.to_string()));
    (place, root, format!("pin backup --root {root} --http 127.0.0.1:0"))
}

#[test]
fn a_pinned_backup_is_read_at_its_one_root_and_is_left_as_it_was() {
    let (place, _, line) = backed_up();
    let modified = |path| fs::metadata(place.path(path)).unwrap().modified().unwrap();
    let contents = || (files(&place.path("backup")), modified("backup"), modified("backup/state"));
    let before = contents();

    let (pinned, second) = (place.pin(&line), place.pin(&line));
    for block in ["latest", "0x2"] {
        assert_eq!(pinned.call("eth_getBalance", json!([USER, block]))["result"], "0x66");
    }
    assert_eq!(second.call("eth_getBalance", json!([USER, "0x1"]))["error"]["code"], -32001);
    assert!(contents() == before);
    place.refuses(&format!("{RUN} --datadir backup"), 1, &["locked"]);
    pinned.stop();
}

#[test]
fn a_pinned_backup_never_says_that_it_is_synced_or_ready() {
    let (place, root, line) = backed_up();
    let pinned = place.pin(&line);
    assert_eq!([pinned.get("/ready"), pinned.get("/metrics")], [503, 200]);
    let status = pinned.wait_until("it answers", |_| true);
    assert_eq!([&status["state"], &status["root"]], [&json!("pinned"), &json!(root)]);
    let ask = format!("status --http {}", pinned.http);
    let shown = place.output(&ask);
    assert!(shown.contains("pinned at block 2") && shown.contains(&root.to_string()), "{shown}");
    assert_eq!(
        place.output(&format!("{ask} --json")).parse::<serde_json::Value>().unwrap(),
        status
    );
    place.refuses(&format!("{ask} --wait"), 1, &["never be synced"]);
    for method in ["eth_syncing", "net_listening", "larkspur_submitBlock"] {
        assert!(pinned.call(method, json!([]))["error"].to_string().contains("not a node"));
    }
}

#[test]
fn pinning_needs_the_right_root_an_address_of_its_own_and_a_backup_that_verifies() {
    let (place, root, line) = backed_up();
    place.refuses("pin backup --http 127.0.0.1:0", 2, &["--root"]);
    place.refuses(&format!("pin backup --root {root} LARKSPUR_HTTP=127.0.0.1:0"), 2, &["--http"]);
    place.refuses(&format!("{line} --root {}", B256::ZERO), 1, &[&root.to_string(), "--root"]);
    place.refuses(&line.replace("backup", "absent"), 1, &["no store in absent"]);

    let node = place.start(RUN);
    place.refuses(&line.replace("backup", "data"), 1, &["a node is using data"]);
    node.stop();

    place.flip_a_bit("backup");
    place.refuses(&line, 1, &["damaged"]);
}

#[test]
fn a_backup_with_rot_that_an_opening_does_not_read_is_not_pinned() {
    let (place, _, line) = backed_up();
    let options = Options { network: 7, file_bytes: 1 << 10, ..Options::default() };
    Store::open(place.path("backup/state"), options).unwrap().close().unwrap();
    place.flip_a_bit("backup");
    Store::open(place.path("backup/state"), Options::default()).unwrap();

    let mut pin = place.command(&line).stdout(Stdio::piped()).spawn().unwrap();
    let mut printed = BufReader::new(pin.stdout.take().unwrap()).lines().map(Result::unwrap);
    let serves = printed.any(|line| line.contains("http://"));
    pin.kill().ok();
    assert!(!pin.wait().unwrap().success() && !serves);
}
