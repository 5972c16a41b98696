//! A backup as a stream, and all that can go wrong between it and a restore.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::harness::{Place, files, wait_until};
use crate::reasons::synced_peer;
use crate::{RUN, common};

const BACKUP: &str = "backup --datadir data --to -";
const RESTORE: &str = "restore --from stream --datadir copy";

/// A place with a store in `data`, and its stream.
pub(crate) fn with_stream() -> (Place, Vec<u8>) {
    let place = Place::new();
    common::advance(&mut common::genesis(&place.path("data/state")));
    let output = place.command(BACKUP).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    (place, output.stdout)
}

fn assert_refused(place: &Place, stream: &[u8], words: &str) {
    fs::write(place.path("stream"), stream).unwrap();
    place.refuses(RESTORE, 1, &["nothing is restored", words]);
    assert!(!place.path("copy").exists());
}

fn assert_fails(command: &mut Command, words: &str) {
    let output = command.stderr(Stdio::piped()).spawn().unwrap().wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(words), "{said}");
}

/// Where the header of each entry is.
fn headers(stream: &[u8]) -> Vec<usize> {
    let mut archive = tar::Archive::new(stream);
    archive.entries().unwrap().map(|it| it.unwrap().raw_header_position() as usize).collect()
}

/// An entry with any name and type, which the library would refuse to write.
fn entry(name: &str, kind: tar::EntryType) -> Vec<u8> {
    let mut header = tar::Header::new_ustar();
    header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
    header.set_entry_type(kind);
    header.set_size(0);
    header.set_cksum();
    header.as_bytes().to_vec()
}

#[test]
fn a_running_nodes_stream_is_restored_through_a_pipe_beside_a_key_and_starts_a_node() {
    let place = Place::new();
    let (peer, enode) = synced_peer(&place);
    let own = place.output("key enode --datadir data --at localhost:1");
    let mut backup =
        place.command("backup --datadir peer --to -").stdout(Stdio::piped()).spawn().unwrap();
    let mut restore = place.command("restore --from - --datadir data");
    let restored = restore.stdin(backup.stdout.take().unwrap()).output().unwrap();
    assert!(backup.wait().unwrap().success() && restored.status.success(), "{restored:?}");
    assert!(restored.stdout.starts_with(b"data has the state at block 1"));
    assert_eq!(place.output("key enode --datadir data --at localhost:1"), own);

    let status = place.start(&format!("{RUN} --peer {enode}")).wait_for_block(1);
    assert!(status["root"] == peer.status()["root"] && status["verified_bytes"] == 0);
}

#[test]
fn a_stream_is_a_tar_of_what_a_folder_would_have_and_leaves_the_source_as_it_was() {
    let (place, stream) = with_stream();
    let before = files(&place.path("data"));
    assert!(before.keys().all(|path| path.parent().unwrap().ends_with("state")));
    fs::write(place.path("stream"), stream).unwrap();
    let script = "mkdir plain && cd plain && tar xf ../stream && sha256sum --quiet -c SHA256SUMS && rm [A-Z][A-Z]*";
    assert!(
        Command::new("sh")
            .args(["-c", script])
            .current_dir(place.path(""))
            .status()
            .unwrap()
            .success()
    );
    place.output("backup --datadir data --to folder");
    place.output(RESTORE);
    place.refuses(RESTORE, 1, &["copy already has a store"]);
    let names = |dir| {
        let dir = place.path(dir);
        Vec::from_iter(files(&dir).keys().map(|it| it.strip_prefix(&dir).unwrap().to_owned()))
    };
    for dir in ["plain", "copy"] {
        assert_eq!(names(dir), names("folder"));
        assert!(place.output(&format!("verify --datadir {dir}")).contains("of block 1"));
    }
}

#[test]
fn a_stream_that_is_cut_or_damaged_in_any_entry_is_refused() {
    let (place, stream) = with_stream();
    assert_refused(&place, &[], "empty");
    for at in headers(&stream).into_iter().skip(1) {
        assert_refused(&place, &stream[..at], "cut short");
        assert_refused(&place, &stream[..at + 100], "cut short");
        assert_refused(&place, &stream[..at + 513], "cut short");
        for harmed in [at + 3, at + 512] {
            let mut damaged = stream.clone();
            damaged[harmed] ^= 1;
            assert_refused(&place, &damaged, "damaged");
        }
    }
    let [_, first, second, ..] = headers(&stream)[..] else { panic!("too few entries") };
    assert_refused(&place, &[&stream[..first], &stream[second..]].concat(), "damaged");
    assert_refused(&place, &stream.repeat(2), "goes on after its first backup");
}

#[test]
fn a_foreign_stream_and_an_entry_that_leaves_the_folder_are_refused() {
    let (place, stream) = with_stream();
    let (label, rest) = stream.split_at(headers(&stream)[1]);
    for foreign in [b"\x1f\x8b and so on", rest] {
        assert_refused(&place, foreign, "not from `larkspur backup --to -`");
    }
    let outside = place.path("outside");
    for stray in [
        entry("../../outside", tar::EntryType::Regular),
        entry(outside.to_str().unwrap(), tar::EntryType::Regular),
        entry("state", tar::EntryType::Symlink),
        entry("state", tar::EntryType::Link),
    ] {
        assert_refused(&place, &[label, &stray, rest].concat(), "not a plain file inside");
    }
    assert!(!outside.exists());
}

#[test]
fn a_store_that_does_not_verify_is_not_streamed() {
    let (place, _) = with_stream();
    place.flip_a_bit("data/state");
    let output = place.command(BACKUP).output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(!place.path("data/state/backup.larkspur-draft").exists());
}

#[test]
fn a_store_with_a_sector_that_parity_mends_is_streamed_and_restored() {
    let place = Place::new();
    let mut store = common::genesis(&place.path("data/state"));
    common::advance(&mut store);
    store.close().unwrap();
    // The next opening begins a file, so that the earlier one is linked and not copied.
    let options = larkspur_store::Options::default();
    larkspur_store::Store::open(place.path("data/state"), options).unwrap().close().unwrap();
    place.flip_a_bit_under_parity("data/state");
    let output = place.command(BACKUP).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    fs::write(place.path("stream"), output.stdout).unwrap();
    place.output(RESTORE);
    assert!(place.output("verify --datadir copy").contains("of block 1"));
}

#[test]
fn a_terminal_a_closed_pipe_and_a_full_output_are_errors() {
    let (place, _) = with_stream();
    let master = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    unlockpt(&master).unwrap();
    let terminal = || ioctl_tiocgptpeer(&master, OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    assert_fails(place.command(BACKUP).stdout(terminal()), "is a terminal");
    assert_fails(
        place.command("restore --from - --datadir copy").stdin(terminal()),
        "is a terminal",
    );

    // A child that another test is starting may share a pipe's other end, so that could not be closed for sure.
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Read).unwrap();
    assert_fails(place.command(BACKUP).stdout(std::os::fd::OwnedFd::from(writer)), "Broken pipe");
    assert_fails(place.command(BACKUP).stdout(File::create("/dev/full").unwrap()), "No space left");
}

#[test]
fn a_stream_that_shares_its_file_with_standard_error_is_restored() {
    let (place, _) = with_stream();
    let file = File::create(place.path("stream")).unwrap();
    let mut backup = place.command(BACKUP);
    assert!(backup.stderr(file.try_clone().unwrap()).stdout(file).status().unwrap().success());
    place.output(RESTORE);
}

#[test]
fn streams_that_begin_together_all_succeed() {
    let (place, _) = with_stream();
    let begin = || place.command(BACKUP).stdout(Stdio::null()).spawn().unwrap();
    for mut stream in [(); 10].map(|()| begin()) {
        assert!(stream.wait().unwrap().success());
    }
}

#[test]
fn a_node_removes_the_drafts_of_a_killed_stream_and_restore_and_not_one_that_is_in_use() {
    let (place, _) = with_stream();
    let [stream, restore] = ["data/state/backup.larkspur-draft", "data/restore.larkspur-draft"]
        .map(|it| place.path(it));
    let lock = larkspur::DataDir::from(&stream).try_lock_scratch().unwrap().unwrap();
    for draft in [&stream, &restore] {
        fs::create_dir_all(draft.join("state")).unwrap();
    }
    let _node = place.start(RUN);
    wait_until("the restore's draft has gone", || !restore.exists());
    assert!(stream.exists());
    drop(lock);
    wait_until("the stream's draft has gone", || !stream.exists());
}
