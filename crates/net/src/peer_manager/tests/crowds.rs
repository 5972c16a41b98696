//! Many peer managers that dial each other: the graph that a crowd or a site forms, and what that costs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use larkspur_wire::Reputation::{Unknown, Useful, Useless};
use larkspur_wire::{Host, PeerId, Reputation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::world::{STEP, World, discovered};
use crate::identity::NodeId;
use crate::peer_manager::{Action, Arrival, Discovered, PeerManager, Pool};

const SERVERS: usize = 10;

/// Discovery finds this many records in each step.
const FOUND: usize = 16;

struct Crowd {
    managers: Vec<PeerManager>,
    records: Vec<(NodeId, Discovered)>,
    /// Who made each connection, and to whom.
    links: BTreeMap<PeerId, [usize; 2]>,
    is_reachable: fn(usize) -> bool,
    /// What a joiner thinks of another.
    fellows: Reputation,
    dials: u64,
    now: Duration,
    rng: StdRng,
}

impl Crowd {
    /// Ten servers, and as many `joiners`. Those in `site` share a subnet.
    fn new(joiners: usize, site: Range<usize>) -> Self {
        let (mut managers, mut records) = (Vec::new(), Vec::new());
        for n in 0..SERVERS + joiners {
            let mut record = Discovered { holds_state: n < SERVERS, ..discovered(n as u32) };
            let ip = Ipv4Addr::from(
                if site.contains(&n) { n - site.start } else { (n + 1) << 8 } as u32
            );
            record.contact.addr.set_ip(ip.into());
            let mut manager =
                PeerManager::new(record.contact.id(), 50, n >= SERVERS, None, n as u64);
            manager.set_own_addresses([ip.into()]);
            managers.push(manager);
            records.push((record.contact.id(), record));
        }
        let (links, dials, now) = Default::default();
        let rng = StdRng::seed_from_u64(0);
        Self { managers, records, links, is_reachable: |_| true, fellows: Useful, dials, now, rng }
    }

    /// Lets time pass for the `nodes` that have started.
    fn run(&mut self, nodes: Range<usize>, seconds: u32) {
        for _ in 0..4 * seconds {
            for (&peer, &[from, to]) in &self.links {
                for (own, other) in
                    [(from, to), (to, from)].into_iter().filter(|it| it.0 >= SERVERS)
                {
                    let reputation = if other < SERVERS { Useful } else { self.fellows };
                    self.managers[own].report_peer(self.now, peer, reputation);
                    self.managers[other].on_request(self.now, peer);
                }
            }
            nodes.clone().for_each(|n| self.step(n, nodes.clone()));
            self.now += STEP;
        }
    }

    fn step(&mut self, n: usize, nodes: Range<usize>) {
        for _ in 0..FOUND {
            let other = self.rng.random_range(nodes.clone());
            if (self.is_reachable)(other) {
                self.managers[n].on_discovered(self.now, self.records[other].1.clone());
            }
        }
        for action in self.managers[n].poll(self.now) {
            match action {
                Action::Dial(contact) => self.dial(n, contact.addr.port().into()),
                Action::Disconnect(peer, _) => self.close(peer),
            }
        }
    }

    fn dial(&mut self, from: usize, to: usize) {
        self.dials += 1;
        let (peer, now) = (self.dials, self.now);
        self.links.insert(peer, [from, to]);
        let is_admitted = [(to, from), (from, to)].into_iter().all(|(own, other)| {
            let (node, record) = &self.records[other];
            let host = Host::of(record.contact.addr.ip());
            self.managers[own]
                .admit(now, Arrival { peer, node: *node, host, inbound: own == to })
                .is_ok()
        });
        if !is_admitted {
            self.close(peer);
        }
        self.managers[from].dial_ended(now, self.records[to].0);
    }

    fn close(&mut self, peer: PeerId) {
        for end in self.links.remove(&peer).into_iter().flatten() {
            self.managers[end].closed(self.now, peer);
        }
    }

    /// Each node's peers.
    fn graph(&self) -> Vec<BTreeSet<usize>> {
        let mut graph = vec![BTreeSet::new(); self.managers.len()];
        for &[from, to] in self.links.values() {
            graph[from].insert(to);
            graph[to].insert(from);
        }
        graph
    }

    /// The most hops from the first of the `members` to any other, by way of members alone.
    fn hops(&self, members: impl IntoIterator<Item = usize>) -> usize {
        let (graph, mut left) = (self.graph(), BTreeSet::from_iter(members));
        let (mut reached, mut hops) = (Vec::from_iter(left.pop_first()), 0);
        while !left.is_empty() {
            reached = reached
                .iter()
                .flat_map(|n| &graph[*n])
                .copied()
                .filter(|n| left.remove(n))
                .collect();
            assert!(!reached.is_empty(), "{left:?} are cut off");
            hops += 1;
        }
        hops
    }
}

#[test]
fn a_thousand_joiners_are_well_mixed_in_a_second_though_half_are_behind_nat_and_a_third_are_left_out()
 {
    let mut crowd = Crowd::new(1000, 0..0);
    crowd.is_reachable = |n| n < SERVERS || n % 2 == 0;
    crowd.run(0..1010, 1);
    assert!(crowd.graph()[SERVERS..].iter().all(|peers| peers.len() >= 8));
    assert!(crowd.hops((SERVERS..1010).filter(|n| n % 3 > 0)) <= 5);
    assert!(crowd.dials <= 1000 * 14, "{} dials", crowd.dials);
}

#[test]
fn joiners_that_come_late_get_fellows_among_those_that_came_first() {
    let mut crowd = Crowd::new(100, 0..0);
    crowd.run(0..100, 10);
    crowd.run(0..110, 1);
    assert!(crowd.graph()[100..].iter().all(|peers| peers.range(SERVERS..100).count() >= 6));
}

#[test]
fn a_crowd_at_full_servers_dials_under_twice_a_second_even_if_no_fellow_is_of_use() {
    let mut crowd = Crowd::new(100, 0..0);
    crowd.fellows = Useless;
    crowd.run(0..110, 10);
    let at_first = crowd.dials;
    crowd.run(0..110, 20);
    assert!(crowd.dials - at_first <= 100 * 40, "{} dials", crowd.dials - at_first);
}

#[test]
fn servers_that_start_after_a_crowd_has_filled_the_others_join_their_mesh_and_stay_in_it() {
    let mut crowd = Crowd::new(200, 0..0);
    crowd.run(2..210, 10);
    crowd.run(0..210, 10);
    for _ in 0..10 {
        crowd.run(0..210, 2);
        assert!(crowd.graph()[..SERVERS].iter().all(|peers| peers.range(..SERVERS).count() >= 4));
    }
}

#[test]
fn the_joiners_of_a_site_find_each_other_in_a_crowd_keep_far_peers_and_stay_together_once_synced() {
    for site in [60..66, 60..110] {
        let mut crowd = Crowd::new(100, site.clone());
        crowd.run(0..110, 5);
        assert!(crowd.hops(site.clone()) <= 3);
        let graph = crowd.graph();
        assert!(site.clone().all(|n| graph[n].iter().filter(|it| !site.contains(it)).count() >= 6));
        assert!(
            graph[..SERVERS].iter().filter(|it| it.range(site.clone()).count() > 0).count() >= 5
        );

        site.clone().for_each(|n| crowd.managers[n].set_needs_peers(false));
        crowd.now += Duration::from_secs(600);
        crowd.run(0..110, 12);
        assert!(crowd.hops(site) <= 5);
    }
}

/// A joiner in the subnet of the nodes below 256.
fn joiner_at_a_site() -> World {
    let mut world = World::new(50, true);
    world.address = |n| if n < 256 { n } else { n << 8 };
    world.manager.set_own_addresses([Ipv4Addr::from(255).into()]);
    world
}

fn count(world: &World, pool: Pool) -> usize {
    world.manager.table.connections().filter(|(_, it)| it.pool == pool).count()
}

#[test]
fn a_joiner_with_servers_for_every_slot_makes_room_for_its_site_and_remembers_it() {
    let mut world = joiner_at_a_site();
    world.discover(1000..1100, true);
    world.run(2, |_| Some(Useful));
    world.discover(0..5, false);
    world.discover(1100..3000, true);
    world.run(1, |_| Some(Useful));
    assert!((5..15).all(|n| world.inbound(n).is_ok()));
    world.run(120, |_| Some(Useful));
    assert_eq!((world.connected().range(..15).count(), world.connected().len()), (15, 50));
}

#[test]
fn a_stranger_whose_record_names_our_subnet_gets_none_of_its_slots_and_holds_up_no_dial() {
    let mut world = joiner_at_a_site();
    for n in 10..250 {
        let relay = Some(Host::of([9, 9, 9, 9].into()));
        world.manager.on_discovered(world.now, Discovered { relay, ..discovered(n) });
    }
    (10..15).for_each(|n| _ = world.arrive(n, (1000 + n) << 8, true));
    let behaviour = |n| (!(15..256).contains(&n)).then_some(Unknown);
    world.run(10, behaviour);
    assert_eq!(count(&world, Pool::Near) + count(&world, Pool::NearCallers), 0);

    world.discover((0..4).chain(300..304), false);
    world.run(3, behaviour);
    assert!((0..4).chain(300..304).all(|n| world.connected().contains(&n)));
}

#[test]
fn a_gang_that_poses_as_a_crowd_leaves_three_quarters_of_the_slots_to_servers() {
    let mut world = joiner_at_a_site();
    world.discover(2000..2400, false);
    world.run(1, |_| Some(Unknown));
    (2400..2500).for_each(|n| _ = world.inbound(n));
    world.discover(1000..1100, true);
    world.run(1, |_| Some(Unknown));
    assert_eq!(count(&world, Pool::Servers), 38);
}

#[test]
fn a_fellow_stays_when_it_has_synced_and_for_as_long_as_it_asks_when_we_have() {
    let mut world = joiner_at_a_site();
    world.discover(1000..1003, false);
    world.run(2, |_| Some(Useful));
    world.discover([1000], true);
    let asker = *world.peers.iter().find(|(_, n)| **n == 1001).unwrap().0;
    world.manager.set_needs_peers(false);
    for _ in 0..60 {
        world.manager.on_request(world.now, asker);
        world.run(1, |_| Some(Useful));
    }
    assert_eq!(
        [1000, 1001].map(|n| (world.connected().contains(&n), world.dials_of(n))),
        [(true, 1); 2]
    );
}

#[test]
fn a_node_that_falls_behind_dials_five_more_servers_and_not_every_slot() {
    let mut world = World::new(150, false);
    world.address = |n| n << 8;
    world.discover(0..500, true);
    world.run(1, |_| Some(Useful));
    world.manager.set_needs_peers(true);
    world.run(60, |_| Some(Useful));
    assert_eq!((world.connected().len(), world.dials.len()), (17, 17 + 10));
}

#[test]
fn a_node_that_starts_on_an_old_root_dials_no_more_than_one_that_has_fallen_behind() {
    let mut world = World::new(150, true);
    world.manager.on_stale();
    world.discover(0..200, true);
    world.run(3, |_| Some(Useful));
    assert_eq!(world.dials.len(), 17);
}

#[test]
fn a_gang_of_joiners_gains_no_slots_by_turning_into_servers_during_our_dial_or_after_it() {
    let mut world = joiner_at_a_site();
    world.discover(1000..1050, true);
    world.run(10, |_| Some(Useful));
    world.discover(2000..2400, false);
    for _ in 0..240 {
        for action in world.manager.poll(world.now) {
            let Action::Dial(contact) = action else { continue };
            let n = u32::from(contact.addr.port());
            world.discover([n], n % 2 == 0);
            _ = world.arrive(n, n << 8, false);
            world.manager.dial_ended(world.now, contact.id());
            world.discover([n], true);
        }
        for peer in world.peers.keys() {
            world.manager.report_peer(world.now, *peer, Useful);
        }
        world.now += STEP;
    }
    assert_eq!(world.connected().range(2000..).count(), 6);
}

#[test]
fn a_useful_fellow_that_was_lost_comes_back_as_a_fellow_and_not_as_a_server() {
    let mut world = joiner_at_a_site();
    world.discover([1000], false);
    world.run(2, |_| Some(Useful));
    world.run(1, |_| None);
    world.run(5, |_| Some(Useful));
    assert_eq!([Pool::Fellows, Pool::Servers].map(|pool| count(&world, pool)), [1, 0]);
}

#[test]
fn a_full_joiner_gives_new_callers_only_the_slots_of_those_that_have_given_it_nothing() {
    let mut world = joiner_at_a_site();
    world.discover([1000], false);
    assert_eq!((2000..2040).filter(|n| world.inbound(*n).is_ok()).count(), 30);
    let admitted = (3000..3010).filter(|new| {
        world.run(6, |n| Some(if n == 2007 { Unknown } else { Useful }));
        world.inbound(*new).is_ok()
    });
    assert_eq!(admitted.count(), 1);
    assert!(!world.connected().contains(&2007));
}

#[test]
fn a_joiner_whose_dials_are_slow_makes_few_more_and_gets_no_more_fellows() {
    let mut world = joiner_at_a_site();
    world.discover(1000..1100, false);
    let mut dials = Vec::new();
    for _ in 0..12 {
        dials.extend(world.manager.poll(world.now));
        world.now += STEP;
    }
    for dial in &dials {
        let Action::Dial(contact) = dial else { panic!("{dial:?}") };
        let n = u32::from(contact.addr.port());
        _ = world.arrive(n, n << 8, false);
    }
    assert_eq!((dials.len(), world.connected().len()), (20, 10));
}

#[test]
fn a_gang_that_claims_state_keeps_no_server_that_delivers_out_of_the_pool_for_servers_that_call() {
    let mut world = World::new(150, false);
    world.address = |n| n << 8;
    world.rate = |n| (n >= 100).then_some(1000);
    for n in (1..=20).chain(100..120) {
        world.discover([n], true);
        world.inbound(n).unwrap();
        world.run(30, |n| Some(if n >= 100 { Useful } else { [Useless, Unknown][n as usize % 2] }));
    }
    let slots = world.manager.table.connections().filter(|(_, it)| it.pool == Pool::ServerCallers);
    let members = BTreeSet::from_iter(slots.map(|(_, it)| world.peers[&it.peer]));
    assert_eq!(members, (100..112).collect());
    assert_eq!(world.connected().len(), 40);
}
