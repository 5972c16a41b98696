//! The operator's choice of peers.

use std::io::Read;
use std::net::UdpSocket;

use larkspur_net::{CloseReason, Config, random_key, record};

use crate::support::{Client, Node, PATIENCE, config, socket_from, until};

fn server_at(ip: [u8; 4], bootnodes: &[&Node]) -> Node {
    let bootnodes = bootnodes.iter().map(|it| it.network.enr()).collect();
    Node::start(Config { needs_peers: false, listen: (ip, 0).into(), bootnodes, ..config() })
}

/// Servers that take part in discovery, and dial nobody.
fn quiet_servers(ips: &[[u8; 4]]) -> Vec<Node> {
    let mut nodes = vec![server_at([127, 0, 1, 1], &[])];
    let bootnodes = vec![nodes[0].network.enr()];
    let quiet = Config { needs_peers: false, hold_dials: true, bootnodes, ..config() };
    nodes.extend(ips.iter().map(|ip| {
        Node::start(Config { key: random_key(), listen: (*ip, 0).into(), ..quiet.clone() })
    }));
    until("the first knows the others", || nodes[0].network.peers().len() == ips.len());
    nodes
}

fn has_peer(node: &Node, other: &Node) -> bool {
    node.network.peers().iter().any(|(_, info)| info.key == other.contact().key)
}

#[test]
fn a_static_peer_leads_into_discovery_by_its_url_or_its_record_and_when_added_later() {
    let servers = quiet_servers(&[[127, 0, 2, 1]]);
    let first = &servers[0].network;
    for url in [first.enode(), first.enr()] {
        let joiner = Node::start(Config { static_peers: vec![url], ..config() });
        until("it has the other server", || has_peer(&joiner, &servers[1]));
    }
    let joiner = Node::start(config());
    joiner.network.add_peer(first.enode().parse().unwrap()).unwrap();
    until("it has the other server", || has_peer(&joiner, &servers[1]));
}

#[test]
fn without_discovery_only_static_peers_are_dialled_and_one_that_is_removed_no_more() {
    let [bootnode, saved, first, second] = [1, 2, 3, 4].map(|it| server_at([127, 0, it, 1], &[]));
    let node = Node::start(Config {
        discovers: false,
        bootnodes: vec![bootnode.network.enr()],
        known_peers: vec![saved.network.enr()],
        static_peers: vec![first.network.enode(), second.network.enode()],
        ..config()
    });
    until("it has both", || has_peer(&node, &first) && has_peer(&node, &second));
    node.network.remove_peer(first.contact().id());
    until("the first has gone", || !has_peer(&node, &first));
    // The first would have been dialled again before the second has been three times.
    for _ in 0..3 {
        let (peer, _) = node.network.peers()[0];
        node.network.disconnect(peer);
        until("the second is back", || node.network.peers().iter().any(|(it, _)| *it > peer));
    }
    assert!(node.network.peers().len() == 1 && has_peer(&node, &second));
}

#[test]
fn nodes_outside_the_allowed_subnets_are_not_dialled_accepted_or_sent_a_packet() {
    let servers = quiet_servers(&[[127, 0, 1, 2], [127, 0, 2, 1]]);
    let outside = UdpSocket::bind("127.0.2.2:0").unwrap();
    let outside_record = record(&random_key(), outside.local_addr().unwrap()).to_base64();
    let node = Node::start(Config {
        listen: ([127, 0, 1, 9], 0).into(),
        allowed_subnets: vec!["127.0.1.0/24".parse().unwrap()],
        bootnodes: vec![outside_record.clone(), servers[0].network.enr()],
        static_peers: vec![outside_record],
        ..config()
    });
    until("it has found the server inside", || has_peer(&node, &servers[1]));
    until("it says why not the static peer", || {
        node.network.close_reasons().contains(&(CloseReason::NotAllowed, 1))
    });
    let mut refused = socket_from([127, 0, 2, 3], &node);
    refused.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(refused.read(&mut [0]).unwrap(), 0);
    Client::in_subnet(1, &node);
    servers[2].network.start_dialling();
    servers[2].network.dial(node.contact());
    until("a caller outside is turned away", || {
        servers[2].network.close_reasons().contains(&(CloseReason::HungUpInHandshake, 1))
    });
    assert!(!has_peer(&node, &servers[2]));
    outside.set_nonblocking(true).unwrap();
    assert!(outside.recv(&mut [0]).is_err());
}
