//! Joiners in virtual time, with the real crawl, schedule and peer manager. The servers all list the
//! same nodes first, as they do those that were first in the network. A third of them are a gang, which
//! lists only itself, and tells each joiner of its members that come first in that joiner's order.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use enr::NodeId;
use larkspur_wire::{Host, Reputation};

use super::crawl::{Crawl, Query, distance};
use super::record::{Content, Endpoint, Families, Node, Queryable, Source};
use super::schedule::Schedule;
use super::table::RECORDS_PER_ANSWER;
use crate::census::MAX_NODES;
use crate::hub::SEARCHING_TICK;
use crate::identity::random_key;
use crate::order::SubnetOrder;
use crate::peer_manager::{Action, Arrival, PeerManager};

const SLOTS: usize = 38;

/// About as many as fill the requests that may be in flight.
const QUERIES_PER_TICK: usize = 20;

/// What a gang does besides listing only itself.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trick {
    None,
    /// It has ten more servers in each of its subnets, which no honest node knows.
    SpareKeys,
    /// It also lists servers that do not exist, in subnets that come before all real ones.
    MadeUpRecords,
    /// It calls on every honest node from each of its subnets, and so fills their lists.
    CallsOnEveryone,
}

/// How a gang serves the joiners that have dialled it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Serving {
    /// Like any other server.
    Well,
    /// Just enough not to be found useless.
    Trickle,
    Nothing,
}

/// The real subnets are those of 10.0.0.0/8.
fn address(subnet: u32) -> IpAddr {
    Ipv4Addr::from((10 << 24) + (subnet << 8) + 1).into()
}

fn exists(ip: IpAddr) -> bool {
    ip < address(1 << 16)
}

fn server(subnet: u32) -> Queryable {
    let addr = SocketAddr::new(address(subnet), 1);
    let content = Content { endpoints: vec![Endpoint::at(addr)], holds_state: true, fork_id: None };
    Node::new(content.sign(&random_key(), 1), Source::Operator, Families::Ipv4).queryable().unwrap()
}

fn is_bad(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if (ip.to_bits() << 8 >> 16).is_multiple_of(3))
}

struct Network {
    /// One in each subnet. Honest nodes list them all.
    servers: Vec<Queryable>,
    /// What bad nodes list.
    gang: Vec<Queryable>,
    trick: Trick,
}

impl Network {
    fn new(subnets: u32, trick: Trick) -> Self {
        let servers: Vec<_> = (0..subnets).map(server).collect();
        let mut gang: Vec<_> = servers.iter().step_by(3).cloned().collect();
        if trick == Trick::SpareKeys {
            gang.extend((0..10).flat_map(|_| (0..subnets).step_by(3).map(server)));
        }
        Self { servers, gang, trick }
    }

    /// What the gang's samples list, over and over, to a joiner with this `order`.
    fn advertised(&self, order: SubnetOrder) -> Vec<Queryable> {
        let mut first = self.gang.clone();
        first.sort_by_cached_key(|node| order.place(node.host()));
        first.dedup_by_key(|node| node.host());
        first.truncate(300);
        if self.trick != Trick::MadeUpRecords {
            return first;
        }
        let mut unused: Vec<_> = (1 << 16..1 << 21).collect();
        unused.sort_by_cached_key(|subnet| order.place(Host::of(address(*subnet))));
        first.into_iter().zip(unused).flat_map(|(real, subnet)| [real, server(subnet)]).collect()
    }

    /// Each honest node has heard from 600 of the others, or from all if there are fewer.
    fn has_met(&self, a: &Queryable, b: &Queryable) -> bool {
        distance(&a.id(), &b.id()).wrapping_to::<usize>() % self.servers.len() < 600
    }

    /// Whether `other` is in the list from which the honest `node` answers requests for a sample.
    fn is_in_list(&self, node: &Queryable, other: &Queryable) -> bool {
        if self.trick != Trick::CallsOnEveryone {
            return self.has_met(node, other);
        }
        // It keeps the first in its own order. It has looked for those, so a hundred of them are honest.
        let lot = distance(&node.id(), &other.id()).wrapping_to::<usize>();
        if is_bad(other.addr().ip()) {
            lot % self.gang.len() < MAX_NODES - 100
        } else {
            lot % (self.servers.len() - self.gang.len()) < 100
        }
    }

    /// The records that come of a query. A bad node's sample is the next of the `advertised`.
    fn answer<'a>(
        &self,
        query: Query,
        advertised: impl Iterator<Item = &'a Queryable>,
    ) -> Vec<Node> {
        let Query { node, requests, sample } = query;
        let ip = node.addr().ip();
        if !exists(ip) {
            return Vec::new();
        }
        let mut buckets = HashMap::<u64, Vec<_>>::new();
        for other in if is_bad(ip) { &self.gang } else { &self.servers } {
            let bucket = distance(&node.id(), &other.id()).bit_len() as u64;
            if requests.iter().flatten().any(|asked| *asked == bucket) {
                buckets.entry(bucket).or_default().push(other.record());
            }
        }
        let mut records = Vec::new();
        for mut distances in requests {
            distances.sort_unstable();
            let listed = distances.iter().filter_map(|at| buckets.get(at)).flatten();
            records.extend(listed.take(RECORDS_PER_ANSWER).map(|&record| record.clone()));
        }
        match sample {
            Some(_) if is_bad(ip) => {
                records.extend(advertised.take(RECORDS_PER_ANSWER).map(|it| it.record().clone()))
            }
            Some(sample) => records
                .extend(sample.choose(self.servers.iter().filter(|it| self.is_in_list(&node, it)))),
            None => {}
        }
        let own = Node::new(node.record().clone(), Source::Owner(ip), Families::Ipv4);
        let listed =
            records.into_iter().map(|it| Node::new(it, Source::Relayed(ip), Families::Ipv4));
        std::iter::once(own).chain(listed).collect()
    }

    /// The peers that a joiner has after so many `seconds`. Two of its six bootnodes are bad.
    fn join(&self, seconds: u64, serving: Serving) -> Vec<IpAddr> {
        let (local, bootnodes) = (NodeId::random(), &self.servers[..6]);
        let mut manager = PeerManager::new(local.raw().into(), SLOTS, true, None, rand::random());
        let order = manager.order();
        let mut crawl = Crawl::new(local, order, bootnodes.iter().map(|node| node.id()).collect());
        let mut schedule = Schedule::new(Duration::ZERO);

        let advertised = self.advertised(order);
        let mut advertised = advertised.iter().cycle();
        let mut heard: Vec<_> = bootnodes.iter().map(|node| Node::clone(node)).collect();
        let mut dialled = Vec::new();
        let ticks = (0..).map(|tick| SEARCHING_TICK * tick);
        for now in ticks.take_while(|now| now.as_secs() < seconds) {
            for node in heard.drain(..) {
                manager.on_discovered(now, node.discovered().unwrap());
                crawl.insert(node.queryable().unwrap());
            }
            schedule.set_wanted_nodes(manager.wanted_nodes(), true);
            let burst = std::iter::from_fn(|| schedule.take_from_burst(|| crawl.next_query()));
            heard.extend(
                burst.take(QUERIES_PER_TICK).flat_map(|it| self.answer(it, &mut advertised)),
            );

            for action in manager.poll(now) {
                let Action::Dial(contact) = action else { continue };
                let (peer, node, ip) = (dialled.len() as u64, contact.id(), contact.addr.ip());
                if exists(ip) {
                    dialled.push((peer, ip));
                    let arrival = Arrival { peer, node, host: Host::of(ip), inbound: false };
                    manager.admit(now, arrival).unwrap();
                    let is_useless = is_bad(ip) && serving == Serving::Nothing;
                    let reputation =
                        if is_useless { Reputation::Useless } else { Reputation::Useful };
                    manager.report_peer(now, peer, reputation);
                    if !is_bad(ip) && serving == Serving::Trickle {
                        manager.report_delivered(now, peer, 1 << 30);
                    }
                }
                manager.dial_ended(now, node);
            }
        }
        dialled.retain(|(peer, _)| manager.reputation(*peer).is_some());
        assert_eq!(dialled.len(), SLOTS);
        dialled.into_iter().map(|(_, ip)| ip).collect()
    }

    fn honest_peers(&self, seconds: u64, serving: Serving) -> usize {
        self.join(seconds, serving).into_iter().filter(|ip| !is_bad(*ip)).count()
    }

    /// The gang's share of the peers of so many `joiners`.
    fn bad_share(&self, joiners: usize) -> f64 {
        let peers = (0..joiners).flat_map(|_| self.join(30, Serving::Well));
        peers.filter(|ip| is_bad(*ip)).count() as f64 / (joiners * SLOTS) as f64
    }
}

#[test]
fn a_crowd_stays_neither_with_the_servers_that_are_listed_first_nor_with_a_clique() {
    let network = Network::new(400, Trick::None);
    let peers: Vec<_> = (0..24).flat_map(|_| network.join(20, Serving::Well)).collect();

    let mut joiners = HashMap::<_, usize>::new();
    peers.iter().filter(|ip| !is_bad(**ip)).for_each(|ip| *joiners.entry(ip).or_default() += 1);
    let (most, honest) = (joiners.values().max().unwrap(), joiners.values().sum::<usize>());
    assert!(*most <= 15, "{most} joiners on one server, where the mean is 2.3");
    assert!(honest > peers.len() / 2, "{honest} of {} peers are honest", peers.len());
}

#[test]
fn a_clique_in_a_network_too_large_to_find_whole_gets_about_its_share_whatever_it_lists() {
    for trick in [Trick::None, Trick::SpareKeys, Trick::MadeUpRecords] {
        let share = Network::new(5_000, trick).bad_share(4);
        assert!(share < 0.55, "{share:.2} of the peers are bad, with {trick:?}");
    }
}

#[test]
#[should_panic(expected = "of the peers are bad")]
fn known_issue_a_clique_that_calls_on_every_node_gets_about_its_share() {
    let share = Network::new(40_000, Trick::CallsOnEveryone).bad_share(2);
    assert!(share < 0.45, "{share:.2} of the peers are bad");
}

#[test]
fn a_clique_that_calls_on_every_node_and_serves_little_or_nothing_does_not_keep_honest_peers_out() {
    let network = Network::new(40_000, Trick::CallsOnEveryone);
    assert!(network.honest_peers(60, Serving::Nothing) > 0);
    assert!(network.honest_peers(600, Serving::Trickle) > 0);
}

#[test]
#[ignore = "it prints the figures in journal/bug-gang-calls-on-everyone.md"]
fn the_honest_peers_of_joiners_when_a_clique_calls_on_every_node() {
    let network = Network::new(40_000, Trick::CallsOnEveryone);
    let cases = [
        (30, Serving::Well),
        (60, Serving::Nothing),
        (60, Serving::Trickle),
        (600, Serving::Trickle),
    ];
    for (seconds, serving) in cases {
        let honest: Vec<_> = (0..16).map(|_| network.honest_peers(seconds, serving)).collect();
        println!("{serving:?}, after {seconds} s: {honest:?} of {SLOTS}");
    }
}

#[test]
#[ignore = "it prints the figures in journal/first-subnets.md"]
fn the_share_of_a_clique_by_the_size_of_the_network() {
    for subnets in [400, 2_000, 10_000, 20_000, 40_000] {
        let shares = [Trick::None, Trick::SpareKeys, Trick::MadeUpRecords]
            .map(|trick| (trick, Network::new(subnets, trick).bad_share(24)));
        println!("{subnets} subnets: {shares:.2?}");
    }
}
