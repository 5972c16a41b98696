//! The commands on a disk that has no room.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::symlink;
use std::process::{Child, Command, Stdio};

use larkspur_chain::Network;
use larkspur_sync::Now;
use larkspur_trie::Leaves;

use crate::handovers::extend;
use crate::harness::Place;
use crate::reasons::changing_contract;
use crate::source::Source;
use crate::validating::network;
use crate::{RUN, common};

/// A small file system, which a place has as `disk`. It is mounted in a namespace of its own, and
/// so ends with the test whatever happens.
struct SmallDisk {
    holder: Child,
}

impl SmallDisk {
    /// `None` if this process may not make namespaces.
    fn mount(place: &Place) -> Option<Self> {
        let script = "mount -t tmpfs -o size=32m,nr_inodes=200 none /mnt && echo && exec cat";
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]);
        let mut disk =
            Self { holder: command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()? };
        disk.holder.stdout.as_mut()?.read_exact(&mut [0]).ok()?;
        symlink(format!("/proc/{}/root/mnt", disk.holder.id()), place.path("disk")).unwrap();
        Some(disk)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // This closes its input first.
        self.holder.wait().ok();
    }
}

fn fill_disk(place: &Place) {
    let mut filler = File::create(place.path("disk/filler")).unwrap();
    let full = io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
    assert_eq!(full.kind(), io::ErrorKind::StorageFull);
}

#[test]
fn status_finds_a_node_that_started_on_a_full_disk() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("key enode --datadir disk/data --at localhost:1");
    fill_disk(&place);
    let node = place.start(&format!("{RUN} --datadir disk/data"));
    node.wait_for("disk_full");
    assert!(place.output("status --datadir disk/data --json").contains("disk_full"));
}

#[test]
fn a_follower_on_a_small_disk_goes_on_after_each_moment_in_which_that_is_full() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    let mut validator = common::genesis(&place.path("validator"));
    common::genesis(&place.path("peer/state"));
    common::genesis(&place.path("disk/data/state"));
    let peer = place.start(&format!("{RUN} --datadir peer"));
    let follower = place.start(&format!("{RUN} --datadir disk/data --peer {}", peer.enode()));
    follower.wait_for("following");
    // If each moment doubled the room that it waits for, the last would ask for more than the disk has.
    for number in 1..=5 {
        fill_disk(&place);
        let block = changing_contract(vec![number; 100_000].into(), Leaves::default());
        let header = common::apply(&mut validator, &block, Now::unix_ms());
        assert!(peer.submit(header.signed(), &block.encode())["error"].is_null());
        follower.wait_for("disk_full");
        File::create(place.path("disk/filler")).unwrap();
        follower.wait_until("it has the block", |status| {
            status["state"] == "synced" && status["number"] == number
        });
    }
}

#[test]
fn a_node_whose_disk_has_room_but_no_inodes_says_so() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("key enode --datadir disk/data --at localhost:1");
    (0..).find(|name| File::create(place.path(&format!("disk/{name}"))).is_err());
    let node = place.start(&format!("{RUN} --datadir disk/data"));
    node.wait_until("the inodes", |it| {
        it["advice"].as_str().is_some_and(|it| it.contains("no inodes"))
    });
}

#[test]
fn a_restore_that_does_not_fit_leaves_nothing() {
    let (place, stream) = crate::streams::with_stream();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    fs::write(place.path("stream"), stream).unwrap();
    fill_disk(&place);
    place.refuses("restore --from stream --datadir disk/copy", 1, &["No space left"]);
    assert!(!place.path("disk/copy").exists());
}

#[test]
fn a_store_that_is_closed_is_not_said_to_be_empty() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("key enode --datadir disk/data --at localhost:1");
    let (root, source) = (common::genesis(&place.path("disk/data/state")).root(), Source::start());
    source.add(&[(0xa0, 0, root), (0xa1, 0xa0, root)]);
    fill_disk(&place);
    let node = place.start(&format!("{RUN} --datadir disk/data --root-source {}", source.url));
    // The figure from before the store was closed may be shown for a moment.
    let status = node.wait_until("the store is closed", |status| {
        status["reason_code"] == "disk_full" && status["stored_bytes"].as_u64() < Some(1)
    });
    assert_eq!(status.get("stored_bytes"), Some(&serde_json::Value::Null));
    assert!(place.output("status --datadir disk/data").contains("disk"));
}

#[test]
fn a_node_whose_store_is_closed_for_lack_of_room_keeps_its_folder_to_itself() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("key enode --datadir disk/data --at localhost:1");
    fill_disk(&place);
    let line = format!("{RUN} --datadir disk/data");
    let node = place.start(&line);
    node.wait_for("disk_full");
    // A second node that got in would never end by itself.
    let mut second = place.command(&line).stderr(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(second.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    second.kill().and_then(|()| second.wait()).unwrap();
    assert!(first_line.contains("disk/data is locked"), "{first_line}");
    assert!(place.output("status --datadir disk/data").contains(&node.enode()));
}

#[test]
fn a_proof_of_two_chains_that_is_found_on_a_full_disk_outlasts_a_restart() {
    let (place, first) = network();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("backup --datadir data --to disk/data");
    (0..2).for_each(|_| extend(&place, "data", "ab", None));
    fs::rename(place.path("block.json"), place.path("second-chain.json")).unwrap();
    first.stop();
    place.forget_what_was_signed();
    let line = format!("{RUN} --datadir disk/data");
    let node = place.start(&line);
    extend(&place, "disk/data", "ab", Some("c"));
    extend(&place, "disk/data", "c", None);
    node.wait_for_block(2);

    fill_disk(&place);
    assert!(
        !place
            .command("submit second-chain.json --datadir disk/data")
            .output()
            .unwrap()
            .status
            .success()
    );
    node.wait_for("equivocation");
    node.stop();
    fs::remove_file(place.path("disk/filler")).unwrap();
    let status = place.start(&line).wait_until("its start", |it| it["reason_code"] != "starting");
    assert_eq!(status["reason_code"], "equivocation");
}

#[test]
fn a_network_file_that_has_no_room_for_its_genesis_is_left_as_it_was() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    // Its last page has room for the start of the table.
    let text = Network { genesis: None, ..common::network() }.to_toml();
    let text = format!("{text:#<0$}\n", rustix::param::page_size() - 20);
    place.write("disk/network.toml", &text);
    place.write("genesis.json", r#"{ "alloc": {} }"#);
    fill_disk(&place);
    let init = "init --network disk/network.toml --datadir data genesis.json";
    place.refuses(init, 1, &["you must add this"]);
    assert!(fs::read_to_string(place.path("disk/network.toml")).unwrap() == text);
    assert!(!place.path("data/state").exists());

    File::create(place.path("disk/filler")).unwrap();
    place.output(init);
}

#[test]
fn the_free_room_is_that_of_the_disk_to_which_the_store_is_linked() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    place.output("key enode --datadir data --at localhost:1");
    common::genesis(&place.path("disk/state"));
    symlink(place.path("disk/state"), place.path("data/state")).unwrap();
    let status = place.start(RUN).wait_until("the figure", |it| it["disk_free_bytes"].is_u64());
    assert!(status["disk_free_bytes"].as_u64() <= Some(32 << 20), "{status}");
}

#[test]
fn a_backup_that_fails_or_is_killed_can_be_made_again() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    common::genesis(&place.path("data/state"));
    fill_disk(&place);
    let backup = "backup --datadir data --to disk/copy";
    place.refuses(backup, 1, &["disk/copy", "full"]);
    assert!(!place.path("disk/copy").exists());

    // Removing it would free nothing while a process that another test is starting has it open.
    File::create(place.path("disk/filler")).unwrap();
    fs::create_dir_all(place.path("disk/copy/state.larkspur-draft")).unwrap();
    place.write("disk/copy/state.larkspur-draft/MARK", "what a killed backup left");
    place.output(backup);
    place.output("verify --datadir disk/copy");
    assert!(!place.path("disk/copy/state.larkspur-draft").exists());
}

fn skip() {
    crate::harness::skip("a mount namespace: a command on a full disk");
}

#[test]
fn a_write_past_the_limit_on_file_size_is_an_error_and_no_signal() {
    let place = Place::new();
    let mut limited = Command::new("sh");
    limited.args([
        "-c",
        r#"ulimit -f 0 && exec "$0" key new "$1""#,
        env!("CARGO_BIN_EXE_larkspur"),
    ]);
    let output = limited.arg(place.path("new.key")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("File too large"), "{output:?}");
}

/// A store in `disk/data` that has a reserve, and a damaged page.
fn damaged_store(place: &Place) {
    common::genesis(&place.path("disk/data/state"));
    place.write("disk/data/state/reserve", "");
    place.flip_a_bit("disk/data");
}

#[test]
fn a_command_reports_damage_on_a_disk_that_has_no_room_even_for_an_empty_file() {
    let place = Place::new();
    let Some(_disk) = SmallDisk::mount(&place) else { return skip() };
    damaged_store(&place);
    fill_disk(&place);
    (0..).find(|it| File::create(place.path(&format!("disk/{it}"))).is_err());
    place.refuses("verify --datadir disk/data", 1, &["damaged", "the node has been told"]);
    assert!(place.path("disk/data/state/DAMAGED").exists());
}

#[test]
fn a_command_that_cannot_report_damage_in_a_read_only_folder_says_so() {
    let place = Place::new();
    let Some(disk) = SmallDisk::mount(&place) else { return skip() };
    damaged_store(&place);
    let mut remount = Command::new("nsenter");
    remount.args(["--preserve-credentials", "-U", "-m", "-t", &disk.holder.id().to_string()]);
    assert!(remount.args(["mount", "-o", "remount,bind,ro", "/mnt"]).status().unwrap().success());
    let words = ["damaged", "could not be told", "Read-only", "writable"];
    place.refuses("verify --datadir disk/data", 1, &words);
}
