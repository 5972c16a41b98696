//! No command removes or overwrites what it did not make, and what it makes outlasts a power cut.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use crate::harness::{Place, files, skip};
use crate::{RUN, common};

const INIT: &str = "init --network other.toml --datadir data genesis.json";

/// A place with what [`INIT`] needs, and an operator's files under `names`.
fn place_with(names: &[&str]) -> Place {
    let place = Place::new();
    place.write("other.toml", "id = 8\nroot_interval = '2s'\nretained_roots = 8\n");
    place.write("genesis.json", r#"{ "alloc": {} }"#);
    for name in names {
        fs::create_dir_all(place.path(name).parent().unwrap()).unwrap();
        place.write(name, "the operator's");
    }
    place
}

fn assert_kept(place: &Place, names: &[&str]) {
    for name in names {
        assert_eq!(fs::read_to_string(place.path(name)).expect(name), "the operator's");
    }
}

/// A node that was not refused would never end by itself.
fn assert_refused(place: &Place, line: &str, words: &str) {
    let mut child = place.command(line).stderr(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(child.stderr.take().unwrap()).lines().next();
    child.kill().and_then(|()| child.wait()).unwrap();
    let said = said.expect(line).unwrap();
    assert!(said.starts_with("error: ") && said.contains(words), "{line}: {said}");
}

#[test]
fn a_folder_that_has_other_files_under_a_nodes_names_is_refused_and_left_as_it_is() {
    for name in [
        "data/state/notes/monday.txt",
        "data/state/blocks",
        "data/state/20240101.log",
        "data/peers.txt",
        "data/pace.json",
        "data/validators.rlp",
    ] {
        let place = place_with(&[name]);
        let before = files(&place.path("data"));
        for line in [INIT, RUN, "key enode --datadir data --at localhost:1"] {
            assert_refused(&place, line, "was not made by Larkspur");
        }
        assert_eq!(files(&place.path("data")), before);
    }
}

#[test]
fn an_empty_store_is_not_discarded_with_an_operators_file_in_it_or_a_link_to_it() {
    let place = place_with(&[]);
    place.start(RUN).stop();
    let refuse = || {
        place.refuses(INIT, 1, &["other files"]);
        assert_refused(&place, &format!("{RUN} --network other.toml"), "network 7");
    };
    place.write("data/state/notes", "the operator's");
    refuse();
    assert_kept(&place, &["data/state/notes"]);

    fs::remove_file(place.path("data/state/notes")).unwrap();
    fs::rename(place.path("data/state"), place.path("elsewhere")).unwrap();
    symlink(place.path("elsewhere"), place.path("data/state")).unwrap();
    refuse();
    assert!(place.path("data/state").is_symlink());
}

#[test]
fn drafts_take_no_name_that_an_operator_would_choose() {
    let names = [
        "data/state.loading/notes",
        "data/state.discarded/notes",
        "copy/state.partial/notes",
        "network.new",
    ];
    let place = place_with(&names);
    place.start(RUN).stop();
    place.output(INIT);
    common::genesis(&place.path("whole/state"));
    place.output("backup --datadir whole --to copy");
    let restart = "network restart --network network.toml --datadir whole --to network.toml";
    place.output(restart);
    assert_kept(&place, &names);
}

#[test]
fn a_backup_does_not_replace_the_validators_of_another_node() {
    let place = place_with(&["copy/validators.rlp"]);
    common::genesis(&place.path("data/state"));
    place.write("data/validators.rlp", "this node's");
    place.refuses("backup --datadir data --to copy", 1, &["copy/validators.rlp"]);
    assert_kept(&place, &["copy/validators.rlp"]);
}

#[test]
fn every_folder_that_gets_a_new_name_is_synced() {
    if !Command::new("strace").arg("true").output().is_ok_and(|it| it.status.success()) {
        return skip("strace: the folders that commands sync");
    }
    let place = place_with(&[]);
    let top = place.path("").canonicalize().unwrap();
    for (line, folders) in [
        ("key new a.key", &[""][..]),
        ("key enode --datadir k/l/m --at localhost:1", &["", "/k", "/k/l", "/k/l/m"]),
        (&format!("{INIT} --datadir a/b/data"), &["", "/a", "/a/b", "/a/b/data"]),
        ("backup --datadir a/b/data --to x/y/copy", &["", "/x", "/x/y", "/x/y/copy"]),
    ] {
        let mut strace = Command::new("strace");
        strace.current_dir(&top).args(["-f", "-y", "-e", "trace=fsync", "-o", "trace"]);
        strace.arg(env!("CARGO_BIN_EXE_larkspur")).args(line.split(' '));
        assert!(strace.output().unwrap().status.success(), "{line}");
        let trace = fs::read_to_string(place.path("trace")).unwrap();
        for folder in folders {
            assert!(trace.contains(&format!("<{}{folder}>", top.display())), "{line}: {folder}");
        }
    }
}

#[test]
fn a_folder_that_may_have_been_copied_is_synced_when_it_is_locked() {
    if !Command::new("strace").arg("true").output().is_ok_and(|it| it.status.success()) {
        return skip("strace: the files that a start syncs");
    }
    let place = place_with(&[]);
    let top = place.path("").canonicalize().unwrap();
    place.output("key enode --datadir a/data --at localhost:1");
    place.write("a/data/validators.rlp", "");
    let mut strace = Command::new("strace");
    strace.current_dir(&top).args(["-f", "-y", "-e", "trace=fsync", "-o", "trace"]);
    strace.arg(env!("CARGO_BIN_EXE_larkspur"));
    // It locks the folder as `run` does, and ends by itself.
    let output = strace.args(format!("{INIT} --datadir a/data").split(' ')).output().unwrap();
    let trace = fs::read_to_string(place.path("trace")).unwrap();
    for name in ["", "/a", "/a/data", "/a/data/node.key", "/a/data/validators.rlp"] {
        assert!(trace.contains(&format!("<{}{name}>", top.display())), "{name}: {output:?}");
    }
}
