//! Finding peers.

use std::collections::HashSet;

use larkspur_net::{Config, Enr, Reputation, random_key, record};

use crate::support::{Node, config, until};

/// Servers that have found each other, the first being the bootnode.
fn servers(count: usize) -> Vec<Node> {
    let mut nodes = vec![Node::start(Config { needs_peers: false, ..config() })];
    let bootnodes = vec![nodes[0].network.enr()];
    let server =
        |_| Node::start(Config { needs_peers: false, bootnodes: bootnodes.clone(), ..config() });
    nodes.extend((1..count).map(server));
    until("all have peers", || nodes.iter().all(|node| !node.network.peers().is_empty()));
    nodes
}

#[test]
fn a_joiner_finds_every_server_from_one_bootnode_and_again_after_a_restart() {
    let servers = servers(30);
    let mut joiner = Config { bootnodes: vec![servers[0].network.enr()], ..config() };
    for _ in 0..2 {
        let node = Node::start(joiner.clone());
        until("it has every server", || node.network.peers().len() == servers.len());
        joiner.listen = node.network.local_addr();
    }
}

#[test]
fn one_acquaintance_leads_back_to_the_network_when_the_bootnode_is_gone() {
    let mut servers = servers(8);
    let bootnodes = vec![servers[0].network.enr()];
    let first = Node::start(Config { bootnodes: bootnodes.clone(), ..config() });
    until("it knows every server", || first.network.known_peers().len() == servers.len());
    let survivor = first.network.known_peers().into_iter().find(|it| *it != bootnodes[0]);
    drop((first, servers.remove(0)));

    let known_peers = vec!["enr:damaged".to_owned(), survivor.unwrap()];
    let second = Node::start(Config { bootnodes, known_peers, ..config() });
    until("it has the others", || second.network.peers().len() == servers.len());
}

#[test]
fn a_joiner_with_three_slots_swaps_useless_peers_until_it_has_seen_every_server() {
    let servers = servers(10);
    let bootnodes = vec![servers[0].network.enr()];
    let joiner = Node::start(Config { bootnodes, max_peers: 3, ..config() });
    let mut seen = HashSet::new();
    until("it has seen them all", || {
        let peers = joiner.network.peers();
        peers.iter().for_each(|(peer, _)| joiner.network.report_peer(*peer, Reputation::Useless));
        seen.extend(peers.iter().map(|(_, info)| info.node));
        seen.len() == servers.len()
    });
}

#[test]
fn a_node_recommends_the_nodes_that_it_is_told_to() {
    let hidden = Node::start(config());
    let recommend_only = Some(vec![hidden.network.enr()]);
    let bootnode = Node::start(Config { recommend_only, max_peers: 0, ..config() });
    let joiner = Node::start(Config { bootnodes: vec![bootnode.network.enr()], ..config() });
    assert_eq!(joiner.connected().1.node, hidden.contact().id());
}

#[test]
fn a_record_names_the_advertised_address_and_says_when_the_node_has_synced() {
    let (key, addr) = (random_key(), "127.1.2.3:4".parse().unwrap());
    let node = Node::start(Config { key, advertise: Some(addr), ..config() });
    let current = || node.network.enr().parse::<Enr>().unwrap();
    assert_eq!(node.contact().addr, addr);
    assert!(current().seq() > record(&key, addr).seq());
    assert!(current().get_raw_rlp("lark").is_none());
    node.network.set_needs_peers(false);
    until("it says so", || current().get_raw_rlp("lark").is_some());
}
