//! A node waits for nothing that an outsider can block: its log, a command, a name or a port.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, UdpSocket};
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};

use larkspur_chain::Network;
use larkspur_store::{Options, Store};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{self, OpenptFlags};
use serde_json::json;

use crate::habits::seeded;
use crate::harness::{Place, Running, blocked_stream, skip, wait_until};
use crate::{RUN, common};

/// Asks `node` to take a file with another root interval, and returns the age that it then allows.
fn begin_reload(place: &Place, node: &Running) -> f64 {
    let root_interval = 2 * common::network().root_interval;
    place.write("network.toml", &Network { root_interval, ..common::network() }.to_toml());
    node.signal(Signal::HUP);
    8.0 * root_interval.as_secs_f64()
}

fn reload(place: &Place, node: &Running) {
    let max_age = begin_reload(place, node);
    node.wait_until("the new file", |status| status["root_max_age_seconds"] == max_age);
}

/// `larkspur` with `line`, started by `wrapper`.
fn wrapped(place: &Place, wrapper: &[&str], line: &str) -> Command {
    let mut command = Command::new(wrapper[0]);
    command.current_dir(place.path("")).args(&wrapper[1..]);
    command.arg(env!("CARGO_BIN_EXE_larkspur")).args(line.split(' '));
    command
}

#[test]
fn a_node_whose_log_is_blocked_takes_blocks_and_a_network_file_and_stops() {
    let (place, header, block) = seeded();
    let (_unread, log) = blocked_stream();
    let mut command = place.command(RUN);
    command.stderr(log);
    let node = place.start_unheard(command);
    node.submit(&header, &block);
    node.wait_for_block(1);
    reload(&place, &node);
    node.stop();
    assert!(!place.path("data/state/RUNNING").exists());
}

#[test]
fn a_log_that_is_read_again_says_how_many_lines_it_has_dropped() {
    let (place, (unread, log)) = (Place::new(), blocked_stream());
    let mut command = place.command(RUN);
    // Each of these is warned of.
    command.envs((0..5_000).map(|n| (format!("LARKSPUR_UNKNOWN_{n}"), ""))).stderr(log);
    let node = place.start_unheard(command);
    reload(&place, &node);
    let mut lines = BufReader::new(unread).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("lines of the log were dropped")));
}

#[test]
fn a_node_that_is_stuck_while_it_starts_ends_on_a_signal() {
    let place = Place::new();
    fs::create_dir(place.path("data")).unwrap();
    // Reading a pipe blocks as a stalled disk does.
    let key = place.path("data/node.key");
    rustix::fs::mkfifoat(CWD, &key, Mode::RUSR | Mode::WUSR).unwrap();
    let mut node = place.command(RUN).spawn().unwrap();
    let _is_being_read = File::options().write(true).open(key).unwrap();
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    wait_until("it has ended", || node.try_wait().unwrap().is_some());
    assert!(node.wait().unwrap().success());
}

/// Has a start and the probe of the disk block, as on a stalled disk. Opening a pipe does that.
fn stall_disk(place: &Place) {
    fs::create_dir_all(place.path("data")).unwrap();
    for name in ["data/node.key", "data/probe.larkspur-draft"] {
        fs::remove_file(place.path(name)).ok();
        rustix::fs::mkfifoat(CWD, place.path(name), Mode::RUSR | Mode::WUSR).unwrap();
    }
}

#[test]
fn a_reload_names_the_disk_for_as_long_as_that_is_stalled() {
    let place = Place::new();
    let node = place.start(RUN);
    stall_disk(&place);
    begin_reload(&place, &node);
    node.wait_for("disk_stalled");
    // The start goes on waiting for its key, as it would for a large store.
    fs::read(place.path("data/probe.larkspur-draft")).unwrap();
    node.wait_for("starting");
}

#[test]
fn so_does_a_start() {
    let place = Place::new();
    stall_disk(&place);
    let http = TcpListener::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let node = place.start_on(&format!("{RUN} --http {http}"), http);
    wait_until("it names the disk", || node.metrics().contains(r#"{reason="disk_stalled"} 1"#));
    assert!(node.metrics().contains("\nlarkspur_stuck 1"));
}

#[test]
fn a_node_starts_under_an_export_which_still_writes_the_state_that_it_began_with() {
    let (place, header, block) = seeded();
    let whole = place.output("export --datadir data");
    let (mut unread, output) = blocked_stream();
    let mut export = place.command("export --datadir data").stdout(output).spawn().unwrap();
    wait_until("the export has begun", || {
        let open = fs::read_dir(format!("/proc/{}/fd", export.id())).unwrap().flatten();
        let mut open = open.flat_map(|fd| fs::read_link(fd.path()));
        open.any(|path| path.extension() == Some("log".as_ref()))
    });
    let node = place.start(RUN);
    node.submit(&header, &block);
    node.wait_for_block(1);

    let mut exported = String::new();
    unread.read_to_string(&mut exported).unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(exported.trim_start(), whole);
}

#[test]
fn a_node_that_cannot_start_again_after_a_reload_keeps_trying_and_heeds_signals() {
    for is_mended in [true, false] {
        let place = Place::new();
        let node = place.start(RUN);
        let key = fs::read_to_string(place.path("data/node.key")).unwrap();
        place.write("data/node.key", "not a key");
        let max_age = begin_reload(&place, &node);
        node.wait_for_log("keeps trying");
        if is_mended {
            // It outlasts a second trouble too.
            let mut taken = None;
            wait_until("the port is ours", || {
                taken = UdpSocket::bind(node.status()["listen"].as_str().unwrap()).ok();
                taken.is_some()
            });
            node.wait_for_log("in use");
            place.write("data/node.key", &key);
            drop(taken);
            node.wait_until("the new file", |status| status["root_max_age_seconds"] == max_age);
        }
        node.stop();
    }
}

#[test]
fn one_failed_read_during_a_reload_is_not_held_against_the_new_file() {
    let place = Place::new();
    let node = place.start(RUN);
    // The first read of the key finds a pipe with nothing in it, and the second finds the key.
    let (key, aside) = (place.path("data/node.key"), place.path("aside"));
    fs::rename(&key, &aside).unwrap();
    rustix::fs::mkfifoat(CWD, &key, Mode::RUSR | Mode::WUSR).unwrap();
    let max_age = begin_reload(&place, &node);
    let mut pipe = None;
    wait_until("it reads its key", || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        pipe = rustix::fs::open(&key, flags, Mode::empty()).ok();
        pipe.is_some()
    });
    fs::rename(&aside, &key).unwrap();
    drop(pipe);
    node.wait_for_log("is not a key");
    assert!(!node.log().contains("keeps the network file"), "{}", node.log());
    node.wait_until("the new file", |status| status["root_max_age_seconds"] == max_age);
}

#[test]
fn a_reload_does_not_look_up_the_advertised_name_again() {
    let place = Place::new();
    place.write("hosts", "192.0.2.7 node.test\n");
    let script = r#"mount --bind hosts /etc/hosts && exec "$0" "$@""#;
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script];
    if !wrapped(&place, &unshare, "--version").output().is_ok_and(|it| it.status.success()) {
        return skip("a mount namespace: a name that changes");
    }
    let line = format!("{RUN} --advertise node.test");
    let node = place.start_unheard(wrapped(&place, &unshare, &line));
    place.write("hosts", "192.0.2.8 node.test\n");
    reload(&place, &node);
    assert!(node.enode().contains("@192.0.2.7:"));
}

/// The keyboard's end of a new terminal, and a process's.
fn terminal() -> (OwnedFd, OwnedFd) {
    let keyboard = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC);
    let keyboard = keyboard.unwrap();
    pty::unlockpt(&keyboard).unwrap();
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
    let name = pty::ptsname(&keyboard, []).unwrap();
    (keyboard, rustix::fs::open(name, flags, Mode::empty()).unwrap())
}

#[test]
fn a_terminal_that_closes_stops_its_node() {
    let (place, (keyboard, terminal)) = (Place::new(), terminal());
    let mut command = wrapped(&place, &["setsid", "--ctty"], RUN);
    command.stdin(terminal.try_clone().unwrap()).stderr(terminal);
    let node = place.start_unheard(command);
    drop(keyboard);
    node.wait_for_exit();
    assert!(!place.path("data/state/RUNNING").exists());
}

#[test]
fn a_node_that_has_outlived_its_terminal_takes_sighup_for_a_reload() {
    let (place, (keyboard, terminal)) = (Place::new(), terminal());
    let mut command = wrapped(&place, &["setsid"], RUN);
    command.stdin(Stdio::null()).stderr(terminal.try_clone().unwrap());
    let node = place.start_unheard(command);
    drop(keyboard);
    wait_until("the terminal has closed", || !std::io::IsTerminal::is_terminal(&terminal));
    reload(&place, &node);
    node.stop();
}

#[test]
fn a_node_says_that_it_is_starting_while_it_waits_for_its_store_and_then_answers_the_calls_that_came()
 {
    let (place, ..) = seeded();
    let store = Store::open(place.path("data/state"), Options::default()).unwrap();
    // No other test uses this address, so none can take the port meanwhile.
    let http = TcpListener::bind("127.0.45.1:0").unwrap().local_addr().unwrap();
    let node = place.start_on(&RUN.replace("--http 127.0.0.1:0", &format!("--http {http}")), http);
    assert_eq!(["/health", "/ready"].map(|path| node.get(path)), [200, 503]);

    std::thread::scope(|scope| {
        let call = scope.spawn(|| node.call("net_version", json!([])));
        let enode = scope.spawn(|| node.enode());
        drop(store);
        assert!(enode.join().unwrap().starts_with("enode://"));
        assert_eq!(call.join().unwrap()["result"], common::network().id.to_string());
    });
}
