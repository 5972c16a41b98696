//! The record beside a key, where it cannot be written or has a gap.

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::handovers::extend;
use crate::harness::skip;
use crate::validating::{make_block, network};

#[test]
fn a_round_is_repeated_after_the_keys_folder_has_turned_read_only() {
    let (place, _node) = network();
    fs::create_dir(place.path("keys")).unwrap();
    fs::rename(place.path("a.key"), place.path("keys/a.key")).unwrap();
    let with_read_only_keys = |line: &str| {
        let script = format!("mount --bind keys keys && mount -o remount,bind,ro keys && {line}");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]);
        command.arg(env!("CARGO_BIN_EXE_larkspur")).current_dir(place.path(".")).output()
    };
    if !with_read_only_keys("true").is_ok_and(|it| it.status.success()) {
        return skip("a mount namespace");
    }
    make_block(&place, &json!([]), "--key keys/a.key");
    let again = with_read_only_keys("\"$0\" block changes.json --datadir data --key keys/a.key");
    let first = fs::read_to_string(place.path("block.json")).unwrap();
    assert_eq!(String::from_utf8(again.unwrap().stdout).unwrap().trim(), first.trim());
}

/// It cannot tell the next epoch from that of a restart, which counts by itself. The handover's signers refuse.
#[test]
fn known_issue_a_key_that_missed_a_handover_signs_no_number_from_before_that() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "");
    fs::rename(place.path("block.json"), place.path("old.json")).unwrap();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);
    place.output("sign old.json --key c.key");
    place.refuses("sign old.json --key a.key", 1, &["has signed block 1"]);
}
