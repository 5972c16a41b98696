//! Joiners in virtual time, with the real crawl, schedule, directories and peer manager. The servers all list the
//! same nodes first, as they do those that were first in the network. A third of them are a gang, which
//! lists only itself, and tells each joiner of its members that come first in that joiner's order.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use enr::NodeId;
use larkspur_wire::{Host, Reputation};

use super::crawl::{Crawl, Query, distance};
use super::directory::{Directory, Listing};
use super::first_dials::FirstDials;
use super::record::{Content, Endpoint, Families, Node, Queryable, Source};
use super::schedule::Schedule;
use super::table::RECORDS_PER_ANSWER;
use crate::hub::SEARCHING_TICK;
use crate::identity::random_key;
use crate::order::SubnetOrder;
use crate::peer_manager::{Action, Arrival, PeerManager};

const SLOTS: usize = 38;

/// The first servers. Two of them are bad.
const BOOTNODES: usize = 6;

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
    /// It calls on every honest node from each of its subnets, and so fills their lists. Honest nodes call on
    /// the bootnodes. Under the other tricks those know no more than any node, as if they had just been started.
    CallsOnEveryone,
    /// The same, but it has called on the bootnodes before most honest nodes have.
    CallsOnEveryoneFirst,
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

/// What the node of `query` is asked next, if it answers.
fn following_pages(Query { node, samples, .. }: &Query) -> Option<Query> {
    let samples = Vec::from_iter(samples.iter().filter_map(|sample| sample.next_page()));
    let query = Query { node: node.clone(), requests: Vec::new(), samples, fellows: None };
    (!query.samples.is_empty()).then_some(query)
}

struct Network {
    /// One in each subnet. Honest nodes list them all.
    servers: Vec<Queryable>,
    /// What bad nodes list.
    gang: Vec<Queryable>,
    trick: Trick,
    /// How many have joined. It seeds the order of the next: a few dozen peers are too small a sample to leave to chance.
    joiners: Cell<u64>,
    /// The servers that they have dialled.
    dials: RefCell<Vec<IpAddr>>,
    listings: HashMap<NodeId, (Listing, Queryable)>,
}

impl Network {
    fn new(subnets: u32, trick: Trick) -> Self {
        let servers: Vec<_> = (0..subnets).map(server).collect();
        let mut gang: Vec<_> = servers.iter().step_by(3).cloned().collect();
        if trick == Trick::SpareKeys {
            gang.extend((0..10).flat_map(|_| (0..subnets).step_by(3).map(server)));
        }
        let listed = |node: &Queryable| (node.id(), (Listing::of(node), node.clone()));
        let listings = servers.iter().map(listed).collect();
        Self { servers, gang, trick, joiners: Cell::new(0), dials: RefCell::default(), listings }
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

    /// That of the honest `node`, once all those have called on it who would.
    fn directory_of(&self, node: &Queryable) -> Directory {
        let is_bootnode = self.servers[..BOOTNODES].iter().any(|it| it.id() == node.id());
        let has_called = |other: &&Queryable| match self.trick {
            Trick::CallsOnEveryone if is_bootnode => true,
            Trick::CallsOnEveryone | Trick::CallsOnEveryoneFirst if is_bad(other.addr().ip()) => {
                true
            }
            _ => self.has_met(node, other),
        };
        let order = SubnetOrder(distance(&node.id(), &self.servers[0].id()).wrapping_to());
        let mut directory = Directory::new(order, is_bootnode);
        for other in self.servers.iter().filter(has_called) {
            directory.insert(Duration::ZERO, self.listings[&other.id()].0.clone());
        }
        directory
    }

    /// The records that come of a query. A bad node's sample is the next of the `advertised`.
    fn answer<'a>(
        &self,
        query: Query,
        advertised: impl Iterator<Item = &'a Queryable>,
    ) -> Vec<Node> {
        let Query { node, requests, samples, .. } = query;
        let ip = node.addr().ip();
        if !exists(ip) {
            return Vec::new();
        }
        let mut buckets = HashMap::<u64, Vec<_>>::new();
        let known = if is_bad(ip) { &self.gang } else { &self.servers };
        let asks_for_others = requests.iter().flatten().any(|asked| *asked > 0);
        for other in if asks_for_others { &known[..] } else { &[] } {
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
        if is_bad(ip) {
            let listed = advertised.take(samples.len() * RECORDS_PER_ANSWER);
            records.extend(listed.map(|it| it.record().clone()));
        } else if !samples.is_empty() {
            let directory = self.directory_of(&node);
            let listed = samples.iter().flat_map(|sample| sample.choose(directory.servers()));
            records.extend(listed.map(|it| self.listings[&it.id].1.record().clone()));
        }
        let own = Node::new(node.record().clone(), Source::Owner(ip), Families::Ipv4);
        let listed =
            records.into_iter().map(|it| Node::new(it, Source::Relayed(ip), Families::Ipv4));
        std::iter::once(own).chain(listed).collect()
    }

    /// The peers that a joiner has after so many `seconds`. Two of its six bootnodes are bad.
    fn join(&self, seconds: u64, serving: Serving) -> Vec<IpAddr> {
        let (local, bootnodes) = (NodeId::random(), &self.servers[..BOOTNODES]);
        let mut manager = PeerManager::new(
            local.raw().into(),
            SLOTS,
            true,
            None,
            self.joiners.replace(self.joiners.get() + 1),
        );
        let order = manager.order();
        let mut crawl = Crawl::new(local, order, bootnodes.iter().map(|node| node.id()).collect());
        let mut first_dials = FirstDials::default();
        let mut schedule = Schedule::new(Duration::ZERO);

        let advertised = self.advertised(order);
        let mut advertised = advertised.iter().cycle();
        let mut heard: Vec<_> = bootnodes.iter().map(|node| Node::clone(node)).collect();
        let mut pages: Vec<(NodeId, Vec<NodeId>)> = Vec::new();
        let mut next_pages = Vec::new();
        let mut dialled = Vec::new();
        let ticks = (0..).map(|tick| SEARCHING_TICK * tick);
        for now in ticks.take_while(|now| now.as_secs() < seconds) {
            for node in heard.drain(..) {
                if crawl.is_bootnode(node.id()) || first_dials.admits(&node) {
                    manager.on_discovered(now, node.discovered().unwrap());
                }
                crawl.insert(node.queryable().unwrap());
            }
            pages.drain(..).for_each(|(bootnode, listed)| crawl.on_page(bootnode, &listed));
            if first_dials.take_end(now, &crawl) {
                crawl.nodes().for_each(|it| manager.on_discovered(now, it.discovered().unwrap()));
            }
            schedule.set_wanted_nodes(manager.wanted_nodes(), true);
            let burst = std::iter::from_fn(|| schedule.take_from_burst(|| crawl.next_query()));
            let queries = Vec::from_iter(next_pages.drain(..).chain(burst).take(QUERIES_PER_TICK));
            next_pages.extend(queries.iter().filter_map(following_pages));
            for mut query in queries {
                let samples = Vec::from_iter(query.samples.extract_if(.., |it| it.is_page()));
                if !samples.is_empty() {
                    let node = query.node.clone();
                    let listed = self.answer(
                        Query { node, requests: Vec::new(), samples, fellows: None },
                        &mut advertised,
                    );
                    pages.push((query.node.id(), Vec::from_iter(listed.iter().map(Node::id))));
                    heard.extend(listed);
                }
                heard.extend(self.answer(query, &mut advertised));
            }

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
        self.dials.borrow_mut().extend(dialled.iter().map(|(_, ip)| ip));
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
fn a_clique_that_calls_on_every_node_gets_about_its_share() {
    let share = Network::new(40_000, Trick::CallsOnEveryone).bad_share(2);
    assert!(share < 0.45, "{share:.2} of the peers are bad");
}

#[test]
fn a_clique_that_calls_on_every_node_gets_about_its_share_of_the_first_dials_too() {
    let network = Network::new(40_000, Trick::CallsOnEveryone);
    (0..8).for_each(|_| _ = network.join(5, Serving::Well));
    let dials = network.dials.take();
    let bad = dials.iter().filter(|ip| is_bad(**ip)).count();
    assert!(100 * bad <= 45 * dials.len(), "{bad} of {} dials are bad", dials.len());
}

#[test]
#[should_panic(expected = "of the peers are bad")]
fn known_issue_a_clique_that_calls_on_new_bootnodes_before_honest_nodes_do_gets_about_its_share() {
    let share = Network::new(40_000, Trick::CallsOnEveryoneFirst).bad_share(2);
    assert!(share < 0.98, "it has become worse: {share:.2}");
    assert!(share < 0.45, "{share:.2} of the peers are bad");
}

#[test]
fn a_clique_that_calls_on_every_node_and_serves_little_or_nothing_does_not_keep_honest_peers_out() {
    let network = Network::new(40_000, Trick::CallsOnEveryoneFirst);
    assert!(network.honest_peers(60, Serving::Nothing) > 0);
    assert!(network.honest_peers(600, Serving::Trickle) > 0);
}

#[test]
#[ignore = "it prints the figures in journal/bugs/discovery/gang-calls-on-everyone.md"]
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
    use Trick::{CallsOnEveryone, CallsOnEveryoneFirst, MadeUpRecords, SpareKeys};
    let measure = |trick| {
        for subnets in [400, 2_000, 10_000, 40_000] {
            let network = Network::new(subnets, trick);
            let (peers, dials) = (network.bad_share(24), network.dials.take());
            let dials = dials.iter().filter(|ip| is_bad(**ip)).count() as f64 / dials.len() as f64;
            println!(
                "{subnets} subnets, {trick:?}: {peers:.2} of the peers, {dials:.2} of the dials"
            );
        }
    };
    std::thread::scope(|scope| {
        for trick in [Trick::None, SpareKeys, MadeUpRecords, CallsOnEveryone, CallsOnEveryoneFirst]
        {
            scope.spawn(move || measure(trick));
        }
    });
}
