//! A crowd of joiners in virtual time, with the real crawl, schedule and peer manager. The servers all
//! list the same nodes first, as they do those that were first in the network, and a third of them
//! list only each other.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use discv5::IpMode;
use enr::NodeId;
use larkspur_wire::{Host, Reputation};

use super::crawl::{Crawl, Query, distance};
use super::record::{Content, Endpoint, Node, Queryable, Source};
use super::schedule::Schedule;
use super::table::RECORDS_PER_ANSWER;
use crate::hub::SEARCHING_TICK;
use crate::identity::random_key;
use crate::peer_manager::{Action, Arrival, PeerManager};

const SERVERS: u32 = 400;
const BOOTNODES: usize = 6;
const JOINERS: usize = 24;
const SLOTS: usize = 38;

/// About as many as fill the requests that may be in flight.
const QUERIES_PER_TICK: usize = 20;

/// Server `n` has a subnet of its own.
fn server(n: u32) -> Queryable {
    let addr = SocketAddr::new(Ipv4Addr::from((10 << 24) + (n << 8) + 1).into(), 1);
    let content = Content { endpoints: vec![Endpoint::at(addr)], holds_state: true, fork_id: None };
    Node::new(content.sign(&random_key(), 1), Source::Operator, IpMode::Ip4).queryable().unwrap()
}

fn is_bad(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if (ip.to_bits() >> 8).is_multiple_of(3))
}

/// The records that come of a query: the node's own, and those that it lists.
fn answer(servers: &[Queryable], Query { node, requests }: Query) -> Vec<Node> {
    let ip = node.addr().ip();
    let heard = |node: &Queryable, source| Node::new(node.record().clone(), source, IpMode::Ip4);
    let bucket = |other: &Queryable| distance(&node.id(), &other.id()).bit_len() as u64;
    let mut table: Vec<_> =
        servers.iter().filter(|other| !is_bad(ip) || is_bad(other.addr().ip())).collect();
    table.sort_by_cached_key(|other| bucket(other));
    let mut records = vec![heard(&node, Source::Owner(ip))];
    for buckets in requests {
        let listed = table.iter().filter(|other| buckets.contains(&bucket(other)));
        records.extend(listed.take(RECORDS_PER_ANSWER).map(|it| heard(it, Source::Relayed(ip))));
    }
    records
}

/// The peers that a joiner has after twenty seconds.
fn join(servers: &[Queryable]) -> Vec<IpAddr> {
    let (local, bootnodes) = (NodeId::random(), &servers[..BOOTNODES]);
    let mut crawl = Crawl::new(local, bootnodes.iter().map(|node| node.id()).collect());
    let mut schedule = Schedule::new(Duration::ZERO);
    let mut manager = PeerManager::new(local.raw().into(), SLOTS, true, None, rand::random());
    let mut heard: Vec<_> = bootnodes.iter().map(|node| Node::clone(node)).collect();
    let mut dialled = Vec::new();
    for now in (0..80).map(|tick| SEARCHING_TICK * tick) {
        for node in heard.drain(..) {
            manager.on_discovered(now, node.discovered().unwrap());
            crawl.insert(node.queryable().unwrap());
        }
        schedule.set_wanted_nodes(manager.wanted_nodes(), true);
        let burst = std::iter::from_fn(|| schedule.take_from_burst(|| crawl.next_query(true)));
        heard.extend(burst.take(QUERIES_PER_TICK).flat_map(|query| answer(servers, query)));

        for action in manager.poll(now) {
            let Action::Dial(contact) = action else { continue };
            let (peer, node, ip) = (dialled.len() as u64, contact.id(), contact.addr.ip());
            dialled.push((peer, ip));
            manager.admit(now, Arrival { peer, node, host: Host::of(ip), inbound: false }).unwrap();
            manager.report_peer(now, peer, Reputation::Useful);
            manager.dial_ended(now, node);
        }
    }
    dialled.retain(|(peer, _)| manager.reputation(*peer).is_some());
    dialled.into_iter().map(|(_, ip)| ip).collect()
}

#[test]
fn a_crowd_stays_neither_with_the_servers_that_are_listed_first_nor_with_a_clique() {
    let servers: Vec<_> = (0..SERVERS).map(server).collect();
    let peers: Vec<_> = (0..JOINERS).flat_map(|_| join(&servers)).collect();
    assert_eq!(peers.len(), JOINERS * SLOTS);

    let mut joiners = HashMap::<_, usize>::new();
    peers.iter().filter(|ip| !is_bad(**ip)).for_each(|ip| *joiners.entry(ip).or_default() += 1);
    let (most, honest) = (joiners.values().max().unwrap(), joiners.values().sum::<usize>());
    assert!(*most <= 15, "{most} joiners on one server, where the mean is 2.3");
    assert!(honest > peers.len() / 2, "{honest} of {} peers are honest", peers.len());
}
