//! Nodes on separate machines form a network from one bootnode, with no flag about addresses.

use std::fs;
use std::io::{self, Write};

use larkspur_chain::Network;
use larkspur_net::Enr;
use serde_json::Value;

use crate::harness::{Place, Running, wait_until};
use crate::namespaces::{Bridge, Machine};
use crate::{RUN, common, validating};

/// The hosts on the bridge. Those that are not named here are ordinary.
const BOOTNODE: usize = 1;
const BEHIND_FORWARDED_PORT: usize = 2;
const BEHIND_NAT: usize = 3;
const DUAL_STACK: usize = 4;
const HOSTS: usize = 20;

/// Hosts from this number on listen on `[::]` too.
const MORE_DUAL_STACK: usize = 100;

/// Fewer than the twelve that a synced node dials.
const ENOUGH_PEERS: usize = 8;

struct Host {
    number: usize,
    node: Running,
    machine: Machine,
}

impl Host {
    fn start(place: &Place, number: usize, machine: Machine) -> Self {
        let flags = if number == DUAL_STACK || number >= MORE_DUAL_STACK {
            "--listen [::]:30303"
        } else {
            ""
        };
        let line = format!("run --network network.toml --datadir data{number} {flags}");
        Self { number, node: machine.enter(|| place.start(&line)), machine }
    }

    /// Starts it again, with only the peers that it remembers.
    fn restart(self, place: &Place) -> Self {
        drop(self.node);
        Self::start(place, self.number, self.machine)
    }

    fn wait_until(&self, what: &str, holds: impl Fn(&Value) -> bool + Send + Sync) -> Value {
        let what = format!("host {} {what}", self.number);
        self.machine.enter(|| self.node.wait_until(&what, holds))
    }

    fn wait_until_meshed_at(&self, block: u64) {
        self.wait_until("is synced, with enough peers", |status| {
            let peers = status["peers"].as_array().unwrap().len();
            status["state"] == "synced" && status["number"] == block && peers >= ENOUGH_PEERS
        });
    }

    fn wait_until_it_knows_its_address(&self) {
        let address = format!("@{}:30303", Bridge::ip(self.number));
        let status = self.wait_until("knows its address and whether it is reachable", |status| {
            status["enode"].as_str().unwrap().ends_with(&address)
                && status["reachable"] == (self.number != BEHIND_NAT)
        });
        let is_warned = status["warnings"].to_string().contains(UNREACHABLE);
        assert_eq!(is_warned, self.number == BEHIND_NAT, "{status}");
    }
}

const UNREACHABLE: &str = "Other nodes cannot connect to this one";

fn bridge_or_skip(test: &str) -> Option<Bridge> {
    let bridge = Bridge::new();
    if bridge.is_none() {
        // The test runner hides what `eprintln!` prints.
        writeln!(io::stderr(), "SKIPPED, as network namespaces need root: {test}").ok();
    }
    bridge
}

/// Names `host` as the only bootnode in the network file.
fn publish_as_bootnode(place: &Place, host: &Host) {
    let status = host.wait_until("answers", |_| true);
    let bootnodes = vec![status["enr"].as_str().unwrap().to_owned()];
    place.write("network.toml", &Network { bootnodes, ..common::network() }.to_toml());
}

#[test]
fn default_nodes_form_a_mesh_from_one_bootnode_and_outlive_it() {
    let Some(mut bridge) = bridge_or_skip("a mesh of default nodes") else { return };
    let place = Place::new();
    place.write("network.toml", &common::network().to_toml());
    common::genesis(&place.path(&format!("data{BOOTNODE}/state")));
    let mut validator = common::genesis(&place.path("validator"));
    let mut submit_block_to = |host: &Host| {
        let (header, block) = common::advance(&mut validator);
        host.machine.enter(|| host.node.submit(header.signed(), &block.encode()));
    };

    let bootnode = Host::start(&place, BOOTNODE, bridge.machine(BOOTNODE));
    bootnode.wait_until("has opened its store", |status| status["number"] == 0);
    submit_block_to(&bootnode);
    publish_as_bootnode(&place, &bootnode);

    let mut join = |number| {
        let machine = match number {
            BEHIND_NAT => bridge.machine_behind_nat(number, None),
            BEHIND_FORWARDED_PORT => bridge.machine_behind_nat(number, Some(30303)),
            _ => bridge.machine(number),
        };
        Host::start(&place, number, machine)
    };
    // This one must be there before the others, to be sure that some of them dial it.
    let mut hosts = vec![join(BEHIND_FORWARDED_PORT)];
    hosts[0].wait_until_it_knows_its_address();
    hosts.extend((BEHIND_FORWARDED_PORT + 1..=HOSTS).map(join));
    hosts.iter().for_each(|host| host.wait_until_meshed_at(1));
    hosts.iter().chain([&bootnode]).for_each(Host::wait_until_it_knows_its_address);
    let host = |number| hosts.iter().find(|host| host.number == number).unwrap();
    host(BEHIND_NAT).machine.enter(|| host(BEHIND_NAT).node.wait_for_log(UNREACHABLE));
    for number in [BEHIND_FORWARDED_PORT, DUAL_STACK] {
        host(number).wait_until("has been found and dialled over IPv4", |status| {
            let addresses = status["peers"].as_array().unwrap().iter().map(|peer| &peer["addr"]);
            let mut addresses = addresses.map(|addr| addr.as_str().unwrap());
            addresses.any(|addr| addr.starts_with("203.") && !addr.ends_with(":30303"))
        });
    }

    drop(bootnode);
    let last = hosts.pop().unwrap().restart(&place);
    last.wait_until_meshed_at(1);
    // The bootnode was the only peer that could answer for its vote.
    last.wait_until("has no witness", |status| status["voting"] == "no_witness");
    last.machine.enter(|| place.go_on(&format!("data{}", last.number), 1));
    submit_block_to(&last);
    hosts.iter().for_each(|host| host.wait_until_meshed_at(2));
}

/// As in a cloud, where no machine has its public address on an interface.
#[test]
fn nodes_that_can_learn_their_addresses_only_from_the_bootnode_find_each_other_through_it() {
    let Some(mut bridge) = bridge_or_skip("nodes that are all behind NAT") else { return };
    let place = Place::new();
    place.write("network.toml", &common::network().to_toml());
    let bootnode = Host::start(&place, BOOTNODE, bridge.machine(BOOTNODE));
    publish_as_bootnode(&place, &bootnode);
    let hosts = [11, 12, 13]
        .map(|number| Host::start(&place, number, bridge.machine_behind_nat(number, Some(30303))));
    for host in &hosts {
        host.wait_until("has all the others", |status| {
            status["peers"].as_array().unwrap().len() == 3
        });
        host.wait_until_it_knows_its_address();
    }
}

#[test]
fn nodes_that_listen_on_both_families_find_each_other_by_whichever_their_machines_have() {
    let Some(bridge) = bridge_or_skip("IPv4 and IPv6 side by side") else { return };
    let place = Place::new();
    place.write("network.toml", &common::network().to_toml());
    let start = |number, has_ipv4: bool, has_ipv6: bool| {
        let machine = bridge.machine(number);
        if has_ipv6 {
            machine.shell(&format!("ip address add 2001:db8::{number}/64 dev eth0 nodad"));
            machine.shell("ip -6 route add default dev eth0");
        }
        if !has_ipv4 {
            machine.shell("ip -4 address flush dev eth0");
        }
        Host::start(&place, number, machine)
    };
    let bootnode = start(MORE_DUAL_STACK, true, true);
    publish_as_bootnode(&place, &bootnode);
    let hosts = [1, 2, 3, 4].map(|n| start(MORE_DUAL_STACK + n, n <= 2, n > 2));
    for host in &hosts {
        host.wait_until("has the bootnode and the other node of its family", |status| {
            status["peers"].as_array().unwrap().len() == 2 && status["reachable"] == true
        });
    }
}

#[test]
fn a_node_whose_clock_was_once_ahead_still_signs_newer_records() {
    let (place, first) = validating::network();
    let record = |node: &Running| node.status()["enr"].as_str().unwrap().parse::<Enr>().unwrap();
    let mut ahead = record(&first);
    first.stop();
    let saved = fs::read_to_string(place.path("data/node.larkspur-enr")).unwrap();
    assert!(saved.trim().parse::<Enr>().unwrap().seq() >= ahead.seq());

    let key = fs::read_to_string(place.path("data/node.key")).unwrap();
    let mut key = alloy_primitives::hex::decode(key.trim()).unwrap();
    let key = enr::CombinedKey::secp256k1_from_bytes(&mut key).unwrap();
    ahead.set_seq(2 * ahead.seq(), &key).unwrap();
    place.write("data/node.larkspur-enr", &ahead.to_base64());
    assert!(record(&place.start(RUN)).seq() > ahead.seq());
}

#[test]
fn a_node_that_reaches_only_one_peer_does_not_forget_the_others() {
    let (place, near) = validating::network();
    validating::set_balance(&place, "data", validating::KEPT, 1);
    let record = |node: &Running| node.status()["enr"].as_str().unwrap().to_owned();
    let away = ["a", "b"].map(|name| record(&place.start(&format!("{RUN} --datadir {name}"))));
    let near = record(&near);
    let line = format!("{RUN} --datadir node");
    place.start(&line).stop();
    place.write("node/peers.txt", &format!("{}\n{near}\n", away.join("\n")));

    let _node = place.start(&line);
    let list = || fs::read_to_string(place.path("node/peers.txt")).unwrap();
    wait_until("the list is saved", || !list().starts_with(&away[0]));
    assert!(away.iter().all(|record| list().contains(record)), "{}", list());
    assert_eq!(list().lines().count(), 3);
}
