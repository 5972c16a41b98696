//! A group with a `program` is run, given its first state, and audited by that build alone.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::lab::{LAB, Started, json, lab, room};

/// A build that lacks `--checkpoint-interval`, writes down its commands, and refuses the store that
/// the lab wrote.
const OTHER_BUILD: &str = r#"#!/bin/sh
case "$*" in
    *--help) "$NODE" "$@" | grep -v checkpoint-interval; exit ;;
    *--checkpoint-interval*) exit 2 ;;
esac
for word; do [ "$last" = --datadir ] && dir=$word; last=$word; done
diff -r -x reserve cache/*/state "$dir/state" >/dev/null 2>&1 && exit 3
echo "$1 ${dir##*/}" >>commands
exec "$NODE" "$@"
"#;

const SCENARIO: &str = "
    linger = '3s'
    state = { accounts = 1_000 }
    chain = { root_interval = '1s', changes_per_root = 10 }
    node = { checkpoint_interval = '1s' }
    peers = [{ name = 'old', program = 'other' }]
    joiners = [{ name = 'new' }, { name = 'brief', program = 'other', downlink = '200kbit', stays = false }]";

#[test]
fn another_build_serves_and_joins_beside_ours_and_a_joiner_that_does_not_stay_stops() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    fs::write(path("scenario.toml"), SCENARIO).unwrap();
    fs::write(path("script"), OTHER_BUILD).unwrap();
    // A file that this process wrote may still be open in another test's child, and so not be runnable.
    assert!(
        Command::new("install").args([path("script"), path("other")]).status().unwrap().success()
    );
    let mut command = lab(folder.path(), "run", "scenario.toml", "--cache cache --dir run");
    let mut run = Started::new(command.env("NODE", Path::new(LAB).with_file_name("larkspur")));

    let has_process = |node: usize| Some(json(path("run/nodes.json"))?[node]["pid"].is_u64());
    run.wait_for("the joiner to start", || has_process(2).filter(|has| *has));
    run.wait_for("it to leave", || has_process(2).filter(|has| !has));
    assert!(run.end().success());
    let commands = fs::read_to_string(path("commands")).unwrap();
    assert_eq!(commands, "run taker\nrun old-0\nrun brief-0\nverify brief-0\n");
}
