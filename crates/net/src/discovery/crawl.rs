//! Which nodes discovery queries, and for which buckets of their tables. It has no I/O and no clock.
//!
//! A Kademlia lookup finds the sixteen nodes nearest to one id, a few at a time. We want fifty nodes
//! of any id, at once. So each node that we hear of is asked for the buckets in which we know
//! nobody. Every node that we lack lies in such a bucket of the known node nearest to it, so a small
//! network is found whole in a few rounds, and with few records that we have already.
//!
//! A large one cannot be found whole, and each step through nodes that list only each other would
//! leave more of what we know to them. So we look for a fixed part of it: the first subnets in our
//! [order](crate::order). We query those, and ask each for more of them. A bootnode
//! [knows them all](super::directory), so each is asked for all the first few.
//!
//! Places in the list and turns to be queried are shared out by subnet, so that many identities on
//! a few addresses cannot become all that we know. A node that has not answered yet counts for the
//! subnet that told us of it, since a made-up record can name any.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::U256;
use alloy_rlp::Header;
use enr::NodeId;
use larkspur_wire::Host;
use rand::seq::IteratorRandom;

use super::record::Queryable;
use super::sample::Sample;
use crate::Enr;
use crate::census::{Census, MAX_NODES};
use crate::discv5::REQUEST_TIMEOUT;
use crate::order::{FIRST_FEW, SOUGHT, SubnetOrder};

/// A node is forgotten when it has failed to answer this many times in a row.
const MAX_FAILURES: u32 = 3;

/// A node that has answered nothing for this long is asked whether it is still there. Random queries
/// would take days to go through a list that a gang has filled and left.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// A starting node hears of each neighbour dozens of times. The peer manager needs a reminder only now and then.
const NEWS_PAUSE: Duration = Duration::from_secs(10);

/// One random query in this many goes to a bootnode, so that nodes which list only each other cannot
/// become all that we know.
const BOOTNODE_TURN: u32 = 3;

/// How many of the nodes nearest to us we keep in touch with.
const NEIGHBOURS: usize = 4;

/// Distances are logarithms. Among 40,000 nodes, hardly any two are nearer than this.
const NEAREST: usize = 236;
const FARTHEST: usize = 256;

/// The buckets that cover a half, a quarter and an eighth of all ids.
const WIDEST: [u64; 3] = [256, 255, 254];

/// A bucket in which we know fewer nodes than this is asked for too: they may all be dead or lying.
const ENOUGH_KNOWN: usize = 3;

/// A joiner that knows fewer fellows than this asks every node for more. It dials a third as many.
const ENOUGH_FELLOWS: usize = 32;

/// The requests for one node.
pub(super) struct Query {
    pub(super) node: Queryable,
    /// Each is a FINDNODE: a list of distances from the node. Distance 0 is its own latest record.
    pub(super) requests: Vec<Vec<u64>>,
    /// For servers.
    pub(super) samples: Vec<Sample>,
    /// For fellow joiners. Only a joiner sends it.
    pub(super) fellows: Option<Sample>,
}

impl Query {
    /// Asks `node` for nothing but its own record.
    pub(super) fn of_record(node: Queryable) -> Self {
        Self { node, requests: vec![vec![0]], samples: Vec::new(), fellows: None }
    }
}

/// A record that we have already.
pub(super) enum Known {
    /// Its signature need not be checked again.
    Checked(Enr),
    /// It was listed a moment ago too, and needs no attention at all.
    Lately(NodeId),
}

struct Entry {
    node: Queryable,
    /// The host that it counts for.
    sponsor: Host,
    is_bootnode: bool,
    is_queried: bool,
    has_sent_page: bool,
    /// The bootnodes that have named it as one of the first few.
    paged_by: Vec<NodeId>,
    /// When it is news again that somebody lists it.
    next_news: Duration,
    failures: u32,
    last_failure: Option<Duration>,
    /// Set by the first look for due checks after it was inserted, or has answered.
    next_check: Option<Duration>,
}

pub(super) struct Crawl {
    local: NodeId,
    order: SubnetOrder,
    bootnodes: HashSet<NodeId>,
    entries: HashMap<NodeId, Entry>,
    random_queries: u32,
    /// How many more queries go to the nodes nearest to us.
    neighbour_queries: usize,
}

impl Crawl {
    /// The nodes with the ids `bootnodes` are never forgotten once they have been inserted.
    pub(super) fn new(local: NodeId, order: SubnetOrder, bootnodes: HashSet<NodeId>) -> Self {
        Self {
            local,
            order,
            bootnodes,
            entries: HashMap::new(),
            random_queries: 0,
            neighbour_queries: 0,
        }
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = &Queryable> {
        self.entries.values().map(|entry| &entry.node)
    }

    /// The nodes that we have heard from ourselves, and that have not failed us since.
    fn live_nodes(&self) -> impl Iterator<Item = &Queryable> {
        let is_live = |entry: &&Entry| entry.sponsor == entry.node.host() && entry.failures == 0;
        self.entries.values().filter(is_live).map(|entry| &entry.node)
    }

    pub(super) fn is_bootnode(&self, id: NodeId) -> bool {
        self.bootnodes.contains(&id)
    }

    /// Whether we have the node's record, and it does not count as dead.
    pub(super) fn is_alive(&self, id: NodeId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.failures < MAX_FAILURES)
    }

    /// What we know of the record that is `encoded` so, which another node has just listed.
    pub(super) fn on_listed(&mut self, now: Duration, encoded: &[u8]) -> Option<Known> {
        let mut fields = Header::decode_bytes(&mut &*encoded, true).ok()?;
        let signature = Header::decode_bytes(&mut fields, false).ok()?;
        let is_it =
            |record: &Enr| record.signature() == signature && alloy_rlp::encode(record) == encoded;
        let entry = self.entries.values_mut().find(|entry| is_it(entry.node.record()))?;
        if now < entry.next_news {
            return Some(Known::Lately(entry.node.id()));
        }
        entry.next_news = now + NEWS_PAUSE;
        Some(Known::Checked(entry.node.record().clone()))
    }

    /// That of the record which we have of node `id`.
    pub(super) fn sequence(&self, id: NodeId) -> Option<u64> {
        Some(self.entries.get(&id)?.node.sequence())
    }

    /// Whether we know many more nodes than we choose among.
    pub(super) fn is_large(&self) -> bool {
        self.entries.len() >= 2 * FIRST_FEW
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= MAX_NODES
    }

    /// Takes note of a node, and says whether it is new to us.
    pub(super) fn insert(&mut self, node: Queryable) -> bool {
        let id = node.id();
        if let Some(entry) = self.entries.get_mut(&id) {
            let is_direct = node.relay().is_none();
            if is_direct {
                entry.sponsor = node.host();
            }
            // The same record may have been proved at its address in the other family.
            if (node.sequence(), is_direct) > (entry.node.sequence(), false) {
                entry.node = node;
            }
            return false;
        }
        if id == self.local {
            return false;
        }
        if self.is_full() {
            self.forget_one();
        }
        let is_bootnode = self.is_bootnode(id);
        let sponsor = node.relay().unwrap_or(node.host());
        self.entries.insert(
            id,
            Entry {
                node,
                sponsor,
                is_bootnode,
                is_queried: false,
                has_sent_page: false,
                paged_by: Vec::new(),
                next_news: Duration::ZERO,
                failures: 0,
                last_failure: None,
                next_check: None,
            },
        );
        true
    }

    /// Forgets a node of the subnet and host that have the most: the last in our order.
    fn forget_one(&mut self) {
        let census = self.census(|_| true);
        let candidates = self.entries.values().filter(|entry| !entry.is_bootnode);
        let by_share =
            |entry: &&Entry| (census.share(entry.sponsor), self.order.place(entry.node.host()));
        if let Some(id) = candidates.max_by_key(by_share).map(|entry| entry.node.id()) {
            self.entries.remove(&id);
        }
    }

    pub(super) fn on_answer(&mut self, id: NodeId) {
        self.entries.entry(id).and_modify(|entry| (entry.failures, entry.next_check) = (0, None));
    }

    /// Takes note of a page from `bootnode`, once the nodes that it has `listed` are inserted.
    pub(super) fn on_page(&mut self, bootnode: NodeId, listed: &[NodeId]) {
        self.entries.entry(bootnode).and_modify(|entry| entry.has_sent_page = true);
        for id in listed {
            if let Some(entry) = self.entries.get_mut(id)
                && !entry.paged_by.contains(&bootnode)
            {
                entry.paged_by.push(bootnode);
            }
        }
    }

    /// Whether half of them have. Other clients send no pages.
    pub(super) fn have_most_bootnodes_answered(&self) -> bool {
        let entries = self.bootnodes.iter().filter_map(|id| self.entries.get(id));
        let answered = entries.filter(|entry| entry.has_sent_page || !entry.node.is_larkspur());
        2 * answered.count() >= self.bootnodes.iter().filter(|id| **id != self.local).count()
    }

    /// Whether they crowd the start of our order as over five hundred subnets would.
    pub(super) fn pages_show_large_network(&self) -> bool {
        let paged = self.entries.values().filter(|entry| !entry.paged_by.is_empty());
        let places = self.places(paged.map(|entry| &entry.node));
        places.get(25).is_some_and(|place| *place < u64::MAX / 20)
    }

    pub(super) fn bootnodes(&self) -> impl Iterator<Item = &Queryable> {
        self.bootnodes.iter().filter_map(|id| Some(&self.entries.get(id)?.node))
    }

    /// At most `limit` silent nodes that are to be asked now: bootnodes, which would forget us, and then those
    /// that have been due for longest.
    pub(super) fn take_due_checks(&mut self, now: Duration, limit: usize) -> Vec<Queryable> {
        let mut due = Vec::new();
        for entry in self.entries.values_mut() {
            if *entry.next_check.get_or_insert(now + CHECK_INTERVAL) <= now {
                due.push(entry);
            }
        }
        due.sort_by_key(|entry| (!entry.is_bootnode, entry.next_check));
        let take = |entry: &mut Entry| {
            entry.next_check = Some(now + CHECK_INTERVAL);
            entry.node.clone()
        };
        due.into_iter().take(limit).map(take).collect()
    }

    /// Takes note of a request that got no answer, and says whether the node counts as dead.
    pub(super) fn on_timeout(&mut self, now: Duration, id: NodeId) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else { return true };
        // Requests that were under way together are one failure: one lost handshake fails them all.
        if entry.last_failure.is_none_or(|last| now >= last + REQUEST_TIMEOUT) {
            entry.failures += 1;
            entry.last_failure = Some(now);
            entry.node.switch_family();
        }
        let is_dead = entry.failures >= MAX_FAILURES;
        if is_dead && !entry.is_bootnode {
            self.entries.remove(&id);
        }
        is_dead
    }

    /// Has all nodes queried again, as if they were new.
    pub(super) fn restart(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_queried = false);
    }

    /// Has the nodes nearest to us queried again, and says how many queries that may take.
    pub(super) fn refresh_neighbours(&mut self) -> usize {
        let mut entries: Vec<_> = self.entries.iter_mut().collect();
        entries.sort_by_key(|(id, _)| distance(&self.local, id));
        // An id near ours takes only a search to make, so the nearest must differ in subnet if any do.
        let mut counted = Census::default();
        entries.sort_by_cached_key(|(_, entry)| {
            counted.add(entry.node.host(), 1);
            counted.share(entry.node.host())
        });
        entries.into_iter().take(NEIGHBOURS).for_each(|(_, entry)| entry.is_queried = false);
        // They may list nearer ones.
        self.neighbour_queries = 2 * NEIGHBOURS;
        self.neighbour_queries
    }

    /// A query of a node that has had none: a bootnode, one that the most bootnodes have named, or else one from the
    /// subnets that have had the fewest. It is among the first in our order, or the nearest to us while we look
    /// for our neighbours.
    pub(super) fn next_query(&mut self) -> Option<Query> {
        let wants_neighbour = self.neighbour_queries > 0;
        let mut waiting: Vec<_> = self.entries.values().filter(|entry| !entry.is_queried).collect();
        if !wants_neighbour && !waiting.is_empty() {
            waiting.retain(self.may_be_among_the_first());
        }
        if waiting.is_empty() {
            return None;
        }
        let queried = self.census(|entry| entry.is_queried);
        let turn = |entry: &Entry| {
            let named = if wants_neighbour { 0 } else { entry.paged_by.len() };
            (!entry.is_bootnode, Reverse(named), queried.share(entry.sponsor))
        };
        let next = if wants_neighbour {
            waiting.iter().min_by_key(|it| (turn(it), distance(&self.local, &it.node.id())))
        } else {
            waiting.sort_by_cached_key(|it| (turn(it), self.order.place(it.node.host())));
            waiting.iter().take(FIRST_FEW).min_by_key(|it| (turn(it), rand::random::<u32>()))
        };
        let id = next?.node.id();
        self.neighbour_queries = self.neighbour_queries.saturating_sub(1);
        self.query(id, wants_neighbour)
    }

    /// Tells whether a node is worth a query. Those after the first few subnets that have answered are not, so a start
    /// costs the same however large the network is. Joiners do not count against servers, or a crowd would hide those.
    fn may_be_among_the_first(&self) -> impl Fn(&&Entry) -> bool {
        let end =
            |places: Vec<u64>, count: usize| places.get(count - 1).copied().unwrap_or(u64::MAX);
        let servers = self.live_nodes().filter(|node| node.holds_state());
        let of_servers = end(self.places(servers), SOUGHT);
        let of_all = end(self.places(self.live_nodes()), FIRST_FEW);
        move |entry| {
            let end = if entry.node.holds_state() { of_servers } else { of_all };
            entry.is_bootnode || self.order.place(entry.node.host()) <= end
        }
    }

    /// Those of the subnets of `nodes`, ascending.
    fn places<'a>(&self, nodes: impl Iterator<Item = &'a Queryable>) -> Vec<u64> {
        let mut places: Vec<_> = nodes.map(|node| self.order.place(node.host())).collect();
        places.sort_unstable();
        places.dedup();
        places
    }

    /// A query of any node, in case it has news.
    pub(super) fn random_query(&mut self) -> Option<Query> {
        self.random_queries += 1;
        let preferred = match self.random_queries % BOOTNODE_TURN {
            1 => self.random(|entry| entry.is_bootnode),
            2 => match self.next_query() {
                Some(query) => return Some(query),
                None => self.random(|entry| !entry.is_queried),
            },
            _ => None,
        };
        self.query(preferred.or_else(|| self.random(|_| true))?, false)
    }

    fn query(&mut self, id: NodeId, wants_neighbour: bool) -> Option<Query> {
        let entry = self.entries.get_mut(&id)?;
        // A bootnode is all that we have at first, and a second query is for what the first missed.
        let is_thorough = std::mem::replace(&mut entry.is_queried, true) || entry.is_bootnode;
        let wants_pages = entry.is_bootnode && !entry.has_sent_page;
        let node = entry.node.clone();
        // Where bootnodes agree they know the whole network, and we need only see that the node is there.
        if !is_thorough
            && !wants_neighbour
            && entry.paged_by.len() > (self.bootnodes.len() / 2).max(1)
        {
            return Some(Query::of_record(node));
        }
        let sample = (node.is_larkspur() && !wants_neighbour).then(|| self.sample());
        // In a large network, nodes that were not picked by our order would be checked and never used.
        let requests = if sample.is_some() && self.is_large() && !is_thorough {
            vec![vec![0]]
        } else {
            self.buckets_to_ask(id, is_thorough, wants_neighbour)
        };
        let mut query = Query { node, requests, samples: Vec::from_iter(sample), fellows: None };
        if query.node.is_larkspur() {
            if wants_pages {
                query.samples.extend(Sample::first_pages(self.order));
            }
            let fellows = self.nodes().filter(|node| !node.holds_state()).take(ENOUGH_FELLOWS);
            if self.is_bootnode(id) || fellows.count() < ENOUGH_FELLOWS {
                query.fellows = Some(Sample::new(self.order, rand::random()));
            }
        }
        Some(query)
    }

    /// A request for the subnets around one of the first that we know. Made-up records can take all
    /// the first places, so half of the time only live nodes count.
    fn sample(&self) -> Sample {
        let places =
            if rand::random() { self.places(self.live_nodes()) } else { self.places(self.nodes()) };
        let place = places.into_iter().take(FIRST_FEW).choose(&mut rand::rng());
        Sample::new(self.order, place.unwrap_or(0))
    }

    fn buckets_to_ask(
        &self,
        id: NodeId,
        is_thorough: bool,
        wants_neighbour: bool,
    ) -> Vec<Vec<u64>> {
        let known = self.known_by_distance_from(id);
        let buckets_with = |count: Range<usize>| {
            (NEAREST..=FARTHEST).filter(move |&at| count.contains(&known[at])).map(|at| at as u64)
        };
        let mut requests = vec![buckets_with(0..1).chain([0]).collect::<Vec<_>>()];
        if is_thorough {
            // The widest buckets would each fill an answer, so they are asked for singly.
            requests[0].retain(|at| !WIDEST.contains(at));
            requests.extend(WIDEST.map(|at| vec![at]));
        } else {
            requests.push(buckets_with(1..ENOUGH_KNOWN).collect());
            // The bucket that we are in ourselves leads to our neighbours.
            let toward_us = distance(&id, &self.local).bit_len();
            if wants_neighbour && known[toward_us] >= ENOUGH_KNOWN {
                requests.push(vec![toward_us as u64]);
            }
        }
        requests.retain(|distances| !distances.is_empty());
        requests
    }

    /// How many nodes we know in each bucket of node `id`. No subnet counts with more nodes than the
    /// median subnet has, or a few addresses could make every bucket look known.
    fn known_by_distance_from(&self, id: NodeId) -> [usize; FARTHEST + 1] {
        let mut subnets = HashMap::<_, Vec<NodeId>>::new();
        for (id, entry) in &self.entries {
            subnets.entry(entry.sponsor.subnet()).or_default().push(*id);
        }
        let mut sizes: Vec<_> = subnets.values().map(Vec::len).collect();
        sizes.sort_unstable();
        let median = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        let mut known = [0; FARTHEST + 1];
        for other in subnets.values().flat_map(|ids| ids.iter().take(median)) {
            known[distance(&id, other).bit_len()] += 1;
        }
        known
    }

    /// One of the `wanted` nodes, with the same chance for every subnet.
    fn random(&self, wanted: impl Fn(&Entry) -> bool) -> Option<NodeId> {
        let entries = || self.entries.values().filter(|entry| wanted(entry));
        let subnets: HashSet<_> = entries().map(|entry| entry.sponsor.subnet()).collect();
        let subnet = subnets.into_iter().choose(&mut rand::rng())?;
        let of_subnet = entries().filter(|entry| entry.sponsor.subnet() == subnet);
        of_subnet.map(|entry| entry.node.id()).choose(&mut rand::rng())
    }

    fn census(&self, counts: impl Fn(&Entry) -> bool) -> Census {
        Census::count(
            self.entries.values().filter(|entry| counts(entry)).map(|entry| entry.sponsor),
        )
    }
}

/// Kademlia's distance. Its length in bits is the number of a bucket.
pub(super) fn distance(a: &NodeId, b: &NodeId) -> U256 {
    U256::from_be_bytes(a.raw()) ^ U256::from_be_bytes(b.raw())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::directory;
    use crate::discovery::record::tests::{node_at, signed};
    use crate::discovery::record::{Families, Node, Source};
    use crate::discovery::service::CHECKS_PER_TICK;
    use crate::hub::RESTING_TICK;

    #[test]
    fn a_flood_of_records_neither_grows_the_list_nor_keeps_us_from_the_bootnode() {
        let bootnode = node_at("127.0.0.1");
        let mut crawl = Crawl::new(NodeId::random(), SubnetOrder(0), [bootnode.id()].into());
        crawl.insert(bootnode.clone());
        (0..2 * MAX_NODES).for_each(|_| assert!(crawl.insert(node_at("127.0.0.1"))));
        (0..MAX_FAILURES).for_each(|n| _ = crawl.on_timeout(n * REQUEST_TIMEOUT, bootnode.id()));
        assert_eq!(crawl.entries.len(), MAX_NODES);
        assert!(
            (0..BOOTNODE_TURN).any(|_| crawl.random_query().unwrap().node.id() == bootnode.id())
        );
    }

    #[test]
    fn requests_that_time_out_together_do_not_make_a_node_dead() {
        let (mut crawl, node) =
            (Crawl::new(NodeId::random(), SubnetOrder(0), HashSet::new()), node_at("10.0.0.1"));
        crawl.insert(node.clone());
        assert!((0..10).all(|_| !crawl.on_timeout(Duration::ZERO, node.id())));
        assert!((1..MAX_FAILURES).any(|n| crawl.on_timeout(n * REQUEST_TIMEOUT, node.id())));
    }

    #[test]
    fn nodes_that_have_left_are_no_longer_named_and_then_forgotten_without_any_query() {
        let (mut crawl, honest) =
            (Crawl::new(NodeId::random(), SubnetOrder(0), HashSet::new()), node_at("10.0.0.1"));
        crawl.insert(honest.clone());
        (1..=200).for_each(|subnet| _ = crawl.insert(node_at(&format!("10.0.{subnet}.1"))));
        let mut run = |minutes: Range<u64>| {
            for now in (60 * minutes.start..60 * minutes.end).map(Duration::from_secs) {
                for node in crawl.take_due_checks(now, 1) {
                    if node.id() == honest.id() {
                        crawl.on_answer(node.id());
                    } else {
                        crawl.on_timeout(now, node.id());
                    }
                }
            }
            (crawl.live_nodes().count(), crawl.nodes().count())
        };
        assert_eq!(run(0..15), (1, 201));
        assert_eq!(run(15..35), (1, 1));
    }

    #[test]
    fn a_resting_node_with_a_full_list_calls_on_its_bootnode_before_that_forgets_it() {
        let bootnode = node_at("10.9.0.1");
        let mut crawl = Crawl::new(NodeId::random(), SubnetOrder(0), [bootnode.id()].into());
        crawl.insert(bootnode.clone());
        (0..MAX_NODES).for_each(|_| _ = crawl.insert(node_at("10.0.0.1")));
        let mut last_call = Duration::ZERO;
        for now in (0..4_000).map(|tick| RESTING_TICK * tick) {
            if crawl.take_due_checks(now, CHECKS_PER_TICK).iter().any(|it| it.id() == bootnode.id())
            {
                last_call = now;
            }
            assert!(now < last_call + directory::LIFETIME);
        }
    }

    #[test]
    fn a_bootnode_that_does_not_answer_in_one_family_is_queried_in_the_other() {
        let record = signed(&["192.0.2.1:7", "[2001:db8::1]:7"], None);
        let node = Node::new(record, Source::Operator, Families::Both).queryable().unwrap();
        let mut crawl = Crawl::new(NodeId::random(), SubnetOrder(0), [node.id()].into());
        crawl.insert(node.clone());
        let first = crawl.random_query().unwrap().node.addr();
        crawl.on_timeout(Duration::ZERO, node.id());
        assert_ne!(crawl.random_query().unwrap().node.addr().is_ipv4(), first.is_ipv4());
    }

    #[test]
    fn each_node_is_queried_once_and_our_neighbours_first() {
        let mut crawl = Crawl::new(NodeId::random(), SubnetOrder(0), HashSet::new());
        (0..20).for_each(|_| assert!(crawl.insert(node_at("127.0.0.1"))));
        let (local, nearest) = (crawl.local, crawl.refresh_neighbours());
        let queries = std::iter::from_fn(|| crawl.next_query());
        let distances: Vec<_> = queries.map(|query| distance(&local, &query.node.id())).collect();
        assert_eq!(distances.len(), 20);
        assert!((0..nearest).all(|at| distances[at..].iter().min() == Some(&distances[at])));
    }

    #[test]
    fn many_identities_on_three_addresses_push_out_nobody_else_and_take_three_turns() {
        let mut crawl = Crawl::new(NodeId::random(), SubnetOrder(0), HashSet::new());
        let honest: Vec<_> = (0..20).map(|subnet| node_at(&format!("10.0.{subnet}.1"))).collect();
        honest.iter().for_each(|node| _ = crawl.insert(node.clone()));
        (0..2 * MAX_NODES).for_each(|n| _ = crawl.insert(node_at(&format!("10.1.{}.1", n % 3))));

        assert_eq!(crawl.known_by_distance_from(crawl.local).iter().sum::<usize>(), 23);
        let queried: Vec<_> = (0..23).map(|_| crawl.next_query().unwrap().node.id()).collect();
        assert!(honest.iter().all(|node| queried.contains(&node.id())));
    }
}
