//! No record, no signature. `validator/tests/record.rs` has what a record allows; these are about its file.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::process::{Command, Output, Stdio};

use alloy_primitives::hex;
use larkspur_chain::{Header, SignedHeader};
use larkspur_validator::BlockFile;
use serde_json::json;

use crate::handovers::extend;
use crate::harness::{Place, skip};
use crate::validating::{make_block, network};

/// The command that signs a header of this number and date.
fn sign(number: u64, timestamp_ms: u64) -> String {
    let header = SignedHeader::sign(Header { number, timestamp_ms, ..Header::default() }, &[]);
    format!("sign {}", hex::encode_prefixed(alloy_rlp::encode(header)))
}

/// A folder with `a.key`, which has signed block 5.
fn with_a_used_key() -> Place {
    let place = Place::new();
    place.output("key new a.key");
    place.output(&format!("{} --key a.key", sign(5, 0)));
    place
}

fn assert_refused(output: &Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && output.stdout.is_empty() && said.contains(words), "{said}");
}

#[test]
fn a_key_without_its_record_signs_nothing_until_a_person_gives_its_last_number() {
    let place = with_a_used_key();
    fs::copy(place.path("a.key"), place.path("copy.key")).unwrap();
    fs::hard_link(place.path("a.key"), place.path("linked.key")).unwrap();
    for key in ["copy.key", "linked.key"] {
        place.refuses(&format!("{} --key {key}", sign(6, 0)), 1, &["is missing", "key record"]);
    }
    place.refuses("key record copy.key", 2, &["--last-signed"]);
    place.output("key record copy.key --last-signed 5");
    place.refuses(&format!("{} --key copy.key", sign(5, 1)), 1, &["has signed block 5"]);
    place.output(&format!("{} --key copy.key", sign(6, 0)));
    place.refuses("key record copy.key --last-signed 0", 1, &["never overwritten"]);
}

#[test]
fn symbolic_links_to_a_key_or_a_record_share_it_and_a_hard_link_to_a_record_is_refused() {
    let place = with_a_used_key();
    symlink("a.key", place.path("link.key")).unwrap();
    symlink("a.key.signed", place.path("link")).unwrap();
    for (number, flags) in [(6, "--key link.key"), (7, "--key a.key --record link")] {
        place.output(&format!("{} {flags}", sign(number, 0)));
        place.refuses(&format!("{} --key a.key", sign(number, 1)), 1, &["already"]);
    }
    fs::hard_link(place.path("a.key.signed"), place.path("twin")).unwrap();
    place.refuses(&format!("{} --key a.key", sign(8, 0)), 1, &["hard link"]);
}

#[test]
fn a_record_that_is_damaged_or_another_keys_or_a_second_one_allows_no_signature() {
    let place = with_a_used_key();
    place.output("key new b.key --record elsewhere");
    let next = sign(6, 0);
    place.refuses(&format!("{next} --key b.key --record a.key.signed"), 1, &["another key"]);
    place.refuses(&format!("{next} --key a.key --key b.key --record elsewhere"), 1, &["for each"]);
    place.refuses("key record a.key --last-signed 0 --record new", 1, &["must not have two"]);
    place.refuses("key new c.key --record elsewhere", 1, &["never overwritten"]);
    assert!(!place.path("c.key").exists());

    let text = fs::read_to_string(place.path("a.key.signed")).unwrap();
    place.write("old", &text);
    place.refuses(&format!("{next} --key a.key --record old"), 1, &["must not have two"]);
    for damaged in ["", "[]", &text.replace("\"number\": 5", "\"number\": 1")] {
        place.write("a.key.signed", damaged);
        place.refuses(&format!("{next} --key a.key"), 1, &["damaged"]);
    }
}

#[test]
fn a_key_from_a_pipe_signs_only_with_a_record_that_is_named() {
    let place = with_a_used_key();
    let piped = |line: String| {
        let mut command = place.command(&format!("{line} --key /dev/stdin"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(&fs::read(place.path("a.key")).unwrap()).unwrap();
        child.wait_with_output().unwrap()
    };
    assert_refused(&piped(sign(6, 0)), "--record");
    assert!(piped(sign(6, 0) + " --record a.key.signed").status.success());
    assert_refused(&piped(sign(6, 1) + " --record a.key.signed"), "has signed block 6");
}

#[test]
fn a_key_in_a_read_only_folder_signs_only_with_a_record_that_can_be_written() {
    let place = Place::new();
    fs::create_dir(place.path("keys")).unwrap();
    place.output("key new keys/a.key");
    let with_read_only_keys = |line: &str| {
        let script = format!("mount --bind keys keys && mount -o remount,bind,ro keys && {line}");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]);
        command.arg(env!("CARGO_BIN_EXE_larkspur")).current_dir(place.path(".")).output()
    };
    if !with_read_only_keys("true").is_ok_and(|it| it.status.success()) {
        return skip("a mount namespace");
    }
    let run =
        |line: String| with_read_only_keys(&format!("\"$0\" {line} --key keys/a.key")).unwrap();
    assert_refused(&run(sign(1, 0)), "Read-only");
    fs::copy(place.path("keys/a.key.signed"), place.path("record")).unwrap();
    // The folder may be writable another time, and its record would then allow block 1 again.
    assert_refused(&run(sign(1, 0) + " --record record"), "must not have two");
    fs::remove_file(place.path("keys/a.key.signed")).unwrap();
    assert!(run(sign(1, 0) + " --record record").status.success());
    assert_refused(&run(sign(1, 1) + " --record record"), "has signed block 1");
}

#[test]
fn a_node_key_that_is_mounted_from_the_same_file_system_gets_no_copy() {
    let place = Place::new();
    for datadir in ["secrets", "data"] {
        place.output(&format!("key enode --datadir {datadir} --at 127.0.0.1:1"));
    }
    let with_mounted_key = |line: &str| {
        let script = format!("mount --bind secrets/node.key data/node.key && {line}");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]);
        command.arg(env!("CARGO_BIN_EXE_larkspur")).current_dir(place.path(".")).output()
    };
    if !with_mounted_key("true").is_ok_and(|it| it.status.success()) {
        return skip("a mount namespace");
    }
    let has_started =
        "until \"$0\" status --datadir data; do kill -0 $! || exit 1; sleep 0.1; done";
    let ran = with_mounted_key(&format!(
        "{{ \"$0\" {} & {has_started}; kill $!; wait $!; }}",
        crate::RUN
    ));
    assert!(ran.as_ref().unwrap().status.success(), "{ran:?}");
    assert!(!place.path("data/node.larkspur-key").exists());
}

#[test]
fn a_round_without_a_key_is_repeated_though_the_parents_clock_was_ahead() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "");
    let mut file: BlockFile =
        serde_json::from_slice(&fs::read(place.path("block.json")).unwrap()).unwrap();
    let mut parent = file.checked_header().unwrap();
    parent.header.timestamp_ms += 3_600_000;
    file.header = alloy_rlp::encode(parent).into();
    place.write("block.json", &serde_json::to_string(&file).unwrap());
    place.write("block.json", &place.output("sign block.json --key a.key --key b.key"));
    place.output(crate::validating::SUBMIT);
    let round = || place.output("block changes.json --datadir data");
    assert_eq!(round(), round());
}

#[test]
fn no_signature_is_printed_if_the_record_cannot_be_locked_or_synced() {
    if !Command::new("strace").arg("true").output().is_ok_and(|it| it.status.success()) {
        return skip("strace: a failing sync");
    }
    let place = with_a_used_key();
    // The second sync is the folder's. It fails twice, since the second try finds the header in the record.
    for fault in [
        "flock:error=ENOLCK",
        "fsync:error=EIO",
        "fsync:error=EIO:when=2",
        "fsync:error=EIO:when=2",
    ] {
        let mut strace = Command::new("strace");
        strace.current_dir(place.path(".")).args(["-o", "trace", "-e", &format!("inject={fault}")]);
        strace.arg(env!("CARGO_BIN_EXE_larkspur")).args(sign(6, 0).split(' '));
        assert_refused(&strace.args(["--key", "a.key"]).output().unwrap(), "record");
    }
}

#[test]
fn of_many_commands_that_share_two_records_only_one_signs_each_number() {
    let place = with_a_used_key();
    place.output("key new b.key");
    let orders = ["--key a.key --key b.key", "--key b.key --key a.key"];
    for number in 6..16 {
        let start = |date: usize| {
            let line = format!("{} {}", sign(number, date as u64), orders[date % 2]);
            place.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        };
        let children = Vec::from_iter((0..12).map(start));
        let ended = children.into_iter().map(|mut child| child.wait().unwrap());
        assert_eq!(ended.filter(|status| status.success()).count(), 1);
    }
}

#[test]
fn a_key_that_missed_a_handover_signs_no_number_from_before_that() {
    let (place, _node) = network();
    make_block(&place, &json!([]), "");
    fs::rename(place.path("block.json"), place.path("old.json")).unwrap();
    extend(&place, "data", "ab", Some("c"));
    extend(&place, "data", "c", None);
    place.refuses("sign old.json --key c.key", 1, &["has signed block 2"]);
    place.refuses("sign old.json --key a.key", 1, &["has signed block 1"]);
}
