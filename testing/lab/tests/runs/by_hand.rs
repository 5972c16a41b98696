//! Nodes started by hand, on the network that `up` keeps.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use larkspur_chain::Network;
use larkspur_net::{Contact, random_key};
use rustix::process::Signal;
use serde_json::Value;

use crate::lab::{LAB, Started, json, lab, room, scenario, status};

fn larkspur(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(Path::new(LAB).with_file_name("larkspur"));
    command.current_dir(folder).args(line.split_whitespace());
    command
}

/// Starts a node, and returns it with its status once it is synced.
pub(crate) fn join(folder: &Path, flags: &str) -> (Started, Value) {
    // An address of its own, so that no other test can take the ports meanwhile.
    let ip = Ipv4Addr::new(127, 0, rand::random_range(2..255), rand::random_range(1..255));
    let [listen, http] =
        [0; 2].map(|port| TcpListener::bind((ip, port)).unwrap()).map(|l| l.local_addr().unwrap());
    let line = format!("run --listen {listen} --http {http} {flags}");
    let mut node = Started::new(&mut larkspur(folder, &line));
    let synced = || status(&format!("http://{http}")).filter(|status| status["state"] == "synced");
    let status = node.wait_for("a join", synced);
    (node, status)
}

#[test]
fn the_network_file_is_enough_to_join_and_a_node_that_joined_can_be_the_only_source_of_another() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let folder = folder.path();
    let mut up = Started::new(&mut lab(folder, "up", scenario("first-join"), "--dir net"));
    let network =
        up.wait_for("the network", || fs::read_to_string(folder.join("net/network.toml")).ok());
    let peer = &json(folder.join("net/nodes.json")).unwrap()[0];
    assert_eq!((&peer["name"], &peer["behaviour"]), (&"good-0".into(), &"honest".into()));
    assert_eq!(status(peer["rpc"].as_str().unwrap()).unwrap()["enode"], peer["enode"]);

    let (_first, first) = join(folder, "--network net/network.toml --datadir first");
    let static_peers = vec![first["enode"].as_str().unwrap().into()];
    let alone =
        Network { bootnodes: Vec::new(), static_peers, ..Network::parse(&network).unwrap() };
    fs::write(folder.join("alone.toml"), alone.to_toml()).unwrap();
    let (mut second, status) = join(folder, "--network alone.toml --datadir second");
    assert_eq!(status["peers"].as_array().unwrap().len(), 1);

    assert!(second.stop(Signal::TERM).success());
    assert!(larkspur(folder, "verify --datadir second").status().unwrap().success());
    assert!(up.stop(Signal::INT).success());
    assert!(!folder.join("net").exists());
}

#[test]
fn a_peer_that_dials_a_program_started_by_hand_does_so_over_its_link() {
    let (_room, folder) = (room(), tempfile::tempdir().unwrap());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let outsider = Contact::new(random_key().public_key(), listener.local_addr().unwrap());
    let peers = format!("peers = [{{ rtt = '600ms', args = ['--peer', '{outsider}'] }}]");
    fs::write(folder.path().join("far.toml"), format!("state = {{ accounts = 10 }}\n{peers}"))
        .unwrap();
    let _up = Started::new(&mut lab(folder.path(), "up", "far.toml", "--dir net"));

    // The peer hangs up on a wrong answer to its greeting, and that takes a round trip to show.
    let (mut call, _) = listener.accept().unwrap();
    call.read_exact(&mut [0; 100]).unwrap();
    let began = Instant::now();
    call.write_all(&[[0, 200].as_slice(), &[7; 200]].concat()).unwrap();
    call.read_to_end(&mut Vec::new()).ok();
    assert!(began.elapsed() >= Duration::from_millis(600), "{:?}", began.elapsed());
}
