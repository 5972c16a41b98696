//! What operators expect of a client: layered settings, status, backups, verifying, a clean stop.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use alloy_primitives::Bytes;
use larkspur_chain::SignedHeader;
use serde_json::json;

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, blocked_stream};

/// A place whose folder `data` is whole at block 0, and the block after that.
pub(crate) fn seeded() -> (Place, SignedHeader, Bytes) {
    let place = Place::new();
    common::genesis(&place.path("data/state"));
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    (place, header.signed().clone(), block.encode())
}

#[test]
fn a_flag_wins_over_the_environment_and_that_over_the_file() {
    let place = Place::new();
    let keys = "network = 'network.toml'\ndatadir = 'data'\nlisten = '127.0.0.1:0'";
    place.write("settings.toml", &format!("{keys}\nhttp = '127.0.0.2:0'"));
    let ip = |line: &str| place.start(line).http.ip().to_string();
    assert_eq!(ip("run --config settings.toml"), "127.0.0.2");
    assert_eq!(ip("--config settings.toml run LARKSPUR_HTTP=127.0.0.3:0"), "127.0.0.3");
    let all = "run LARKSPUR_CONFIG=settings.toml LARKSPUR_HTTP=127.0.0.3:0 --http 127.0.0.4:0";
    assert_eq!(ip(all), "127.0.0.4");
    assert!(place.output("db stats --config settings.toml").contains("no root yet"));
}

#[test]
fn of_a_data_folder_and_an_address_the_one_from_the_higher_source_names_the_node() {
    let place = Place::new();
    let (first, second) = (place.start(RUN), place.start(&format!("{RUN} --datadir second")));
    let http = first.http;
    place.write("settings.toml", &format!("datadir = 'data'\nhttp = '{http}'"));
    for (line, node) in [
        ("--config settings.toml".to_owned(), &first),
        ("--config settings.toml --datadir second".to_owned(), &second),
        ("--config settings.toml LARKSPUR_DATADIR=second".to_owned(), &second),
        (format!("LARKSPUR_HTTP={http} --datadir second"), &second),
        (format!("LARKSPUR_DATADIR=second --http {http}"), &first),
    ] {
        assert!(place.output(&format!("status {line}")).contains(&node.enode()), "{line}");
    }
}

#[test]
fn a_data_folder_and_an_address_that_are_both_flags_must_name_the_same_node() {
    let place = Place::new();
    let (first, second) = (place.start(RUN), place.start(&format!("{RUN} --datadir second")));
    let line = format!("status --datadir second --http {}", first.http);
    place.refuses(&line, 1, &["--http", &second.http.to_string()]);
    let same = place.output(&format!("status --datadir second --http {}", second.http));
    assert!(same.contains(&second.enode()));
    second.stop();
    place.refuses(&line, 1, &["no node is running in second"]);
}

#[test]
fn an_export_whose_reader_has_gone_fails() {
    let (place, ..) = seeded();
    let (reader, output) = UnixStream::pair().unwrap();
    reader.shutdown(Shutdown::Both).unwrap();
    let status = place.command("export --datadir data").stdout(OwnedFd::from(output)).status();
    assert_eq!(status.unwrap().code(), Some(1));
}

#[test]
fn a_standard_error_that_cannot_be_written_changes_no_exit_status() {
    let (place, ..) = seeded();
    place.write("changes.json", "[]");
    for (line, code) in [("status --datadir data", 1), ("block changes.json --datadir data", 0)] {
        let full = fs::File::create("/dev/full").unwrap();
        let output = place.command(line).stderr(full).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}");
    }
}

#[test]
fn sign_signs_with_every_key_that_it_is_given() {
    let (place, ..) = seeded();
    place.write("changes.json", "[]");
    place.write("none.json", &place.output("block changes.json --datadir data"));
    place.output("key new a.key");
    place.output("key new b.key");
    place.write("one.json", &place.output("sign none.json --key a.key"));
    let in_turn = place.output("sign one.json --key b.key");
    assert_eq!(place.output("sign none.json --key a.key --key b.key"), in_turn);
}

#[test]
fn a_variable_that_is_no_setting_is_warned_of() {
    let place = Place::new();
    place.start(&format!("{RUN} LARKSPUR_HTTP_PORT=80")).wait_for_log("LARKSPUR_HTTP_PORT is not");
}

#[test]
fn a_switch_in_the_environment_may_be_one_or_zero() {
    let place = Place::new();
    for (value, is_json) in [("1", true), ("true", true), ("0", false), ("no", false)] {
        let mut command = place.command(&format!("{RUN} LARKSPUR_LOG_JSON={value}"));
        let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(node.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(line.contains("INFO") && line.starts_with('{') == is_json, "{value}: {line}");
    }
}

#[test]
fn a_key_that_others_can_read_is_warned_of() {
    let place = Place::new();
    let open_up = |name| fs::set_permissions(place.path(name), Permissions::from_mode(0o644));
    let warning = || place.command("key address alice.key").output().unwrap().stderr;
    place.output("key new alice.key");
    assert!(warning().is_empty());
    open_up("alice.key").unwrap();
    assert!(String::from_utf8(warning()).unwrap().contains("chmod 600 alice.key"));

    place.start(RUN).stop();
    open_up("data/node.key").unwrap();
    place.start(RUN).wait_for_log("other users had access to data/node.key");
}

#[test]
fn the_settings_file_that_we_ship_is_accepted() {
    let place = Place::new();
    place.write("settings.toml", include_str!("../../../../ops/larkspur.toml"));
    place.start(&format!("{RUN} --config settings.toml")).stop();
}

#[test]
fn a_node_that_is_alone_says_so_and_keeps_its_identity_over_a_stop() {
    let place = Place::new();
    let node = place.start(RUN);
    let key = node.wait_for("no_peers")["enode"].as_str().unwrap()[..136].to_owned();
    let status = place.output(&format!("status --http {}", node.http));
    assert!(status.contains("no peers") && status.contains("--peer"), "{status}");
    node.stop();
    assert!(place.start(RUN).wait_for("no_peers")["enode"].as_str().unwrap().starts_with(&key));
}

#[test]
fn status_finds_the_node_of_a_data_folder_and_never_another_at_its_old_address() {
    let place = Place::new();
    place.refuses("status --datadir data", 1, &["no node is running in data"]);
    let node = place.start(RUN);
    let status = place.output("status --datadir data");
    assert!(status.contains(&node.wait_for("no_peers")["enode"].as_str().unwrap()[..136]));
    assert!(status.contains("enr:"), "{status}");

    let http = node.http;
    drop(node);
    let _other = place.start(&format!("{RUN} --datadir other --http {http}"));
    assert!(place.path(&format!("data/http@{http}")).exists());
    place.refuses("status --datadir data", 1, &["no node is running in data"]);
}

#[test]
fn a_block_handed_to_a_node_is_applied_and_a_forged_one_is_refused() {
    let (place, header, block) = seeded();
    let node = place.start(RUN);
    let mut forged = header.clone();
    forged.header.timestamp_ms += 1;
    assert_eq!(node.submit(&forged, &block)["error"]["code"], -32003);
    assert_eq!(node.submit(&header, &Bytes::new())["error"]["code"], -32003);
    assert_eq!(node.submit(&header, &block)["result"], json!(header.header.hash()));
    assert_eq!(node.wait_for("following")["number"], 1);
    assert_eq!(node.call("eth_getBalance", json!([USER]))["result"], "0x65");
}

#[test]
fn status_waits_for_a_node_to_start_and_then_to_be_synced() {
    let (place, header, block) = seeded();
    let mut command = place.command("status --datadir joiner --wait");
    let mut waiter = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiter.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("no node is running")));

    let server = place.start(RUN);
    server.submit(&header, &block);
    let lonely = place.start(&format!("{RUN} --datadir joiner"));
    assert!(said.any(|line| line.contains("no peers")));
    lonely.stop();
    let _joiner = place.start(&format!("{RUN} --datadir joiner --peer {}", server.enode()));
    let output = waiter.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout.starts_with(b"synced at block 1"));
}

#[test]
fn a_backup_of_a_running_node_verifies_and_starts_another() {
    let (place, header, block) = seeded();
    let node = place.start(RUN);
    node.submit(&header, &block);
    let status = node.wait_for("following");
    let (root, enode) = (&status["root"], status["enode"].as_str().unwrap());
    let source = "--datadir data";

    assert!(place.output(&format!("db stats {source}")).contains(root.as_str().unwrap()));
    assert!(place.output(&format!("verify {source}")).contains("256 accounts and 200 slots"));
    place.output(&format!("backup {source} --to copy"));
    place.refuses(&format!("backup {source} --to copy"), 1, &["copy already has a store"]);
    assert!(!place.path("copy/node.key").exists());

    let status = place.start(&format!("{RUN} --datadir copy --peer {enode}")).wait_for("following");
    assert!(status["root"] == *root && status["verified_bytes"] == 0);
}

#[test]
fn a_backup_of_an_unfinished_join_says_that_it_is_one() {
    let place = Place::new();
    let node = place.start(RUN);
    node.wait_for("no_peers");
    assert!(place.output("backup --datadir data --to copy").contains("an unfinished join"));
    place.refuses("verify --datadir copy", 1, &["goes on with its join"]);
}

#[test]
fn a_command_that_reads_a_running_node_makes_nothing_in_its_folder_that_a_kill_could_leave() {
    let (place, header, block) = seeded();
    let node = place.start(RUN);
    node.submit(&header, &block);
    node.wait_for("following");
    // The export cannot end, since its output is full and nobody reads it.
    let (_unread, output) = blocked_stream();
    let mut export = place.command("export --datadir data").stdout(output).spawn().unwrap();
    let has_log_open = |_: &_| {
        let open = fs::read_dir(format!("/proc/{}/fd", export.id())).unwrap().flatten();
        let mut open = open.flat_map(|fd| fs::read_link(fd.path()));
        open.any(|path| path.extension() == Some("log".as_ref()))
    };
    node.wait_until("the export has begun", has_log_open);
    export.kill().unwrap();
    export.wait().unwrap();
    let paths = fs::read_dir(place.path("data")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(Vec::from_iter(paths.filter(|path| path.is_dir())), [place.path("data/state")]);
}

#[test]
fn verify_finds_one_flipped_bit() {
    let (place, ..) = seeded();
    place.output("verify --datadir data");
    place.flip_a_bit("data");
    place.refuses("verify --datadir data", 1, &["damaged"]);
}

#[test]
fn completions_know_the_flags() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Place::new().output(&format!("completions {shell}")).contains("download-rate"));
    }
}
