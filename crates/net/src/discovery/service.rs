//! The task that drives discovery: it moves packets between the sockets and the protocol, sends the
//! requests that the other parts decide on, and passes what comes in back to them.

mod messages;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc::{Receiver, UnboundedReceiver};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::bootnodes::{Bootnodes, Located};
use super::crawl::{Crawl, Query};
use super::dial_back::Responder;
use super::directory::Directory;
use super::exchange::Exchanges;
use super::first_dials::FirstDials;
use super::flood::{PacketBudget, thread_time};
use super::local_node::{DialBack, LocalNode, Snapshot};
use super::lost::Lost;
use super::port_mapping;
use super::record::{Families, Node, Queryable, Source};
use super::sample::{self, Sample};
use super::schedule::Schedule;
use super::sockets::Sockets;
use super::table::Table;
use crate::Enr;
use crate::discv5::{Event, Protocol, Recipient, Request};
use crate::hub::{Hub, Received};
use crate::peer_manager::{Discovered, PeerManager};

/// Requests in flight. Their answers fit a socket's default receive buffer many times over.
const MAX_REQUESTS: usize = 64;

/// A request that any caller can bring about is sent only while less than this part of those is in flight.
const STRANGERS_DIVISOR: usize = 2;

/// Lost nodes seldom answer, so their pings must leave most of those places to others.
const LOST_PINGS_PER_TICK: usize = 2;

/// The same for nodes in the crawl's list that have long been silent.
pub(super) const CHECKS_PER_TICK: usize = 2;

/// After this much work, the connections that share our thread have a turn.
const TURN: Duration = Duration::from_millis(2);

/// Why we have sent a request.
enum Purpose {
    /// For the node's own record.
    Record(Recipient),
    /// The same, of a static peer. If no answer comes it is not asked by TCP: it may be behind a tunnel on purpose.
    StaticRecord(Recipient),
    /// For other nodes, by FINDNODE or by a sample.
    Query(Queryable),
    /// For a page of the first subnets.
    Page(Queryable, Sample),
    Ping(Queryable),
    DialBack(DialBack),
}

pub(super) struct Service {
    hub: Arc<Hub>,
    protocol: Protocol<Purpose>,
    families: Families,
    local: LocalNode,
    published: Arc<Mutex<Snapshot>>,
    bootnodes: Bootnodes,
    crawl: Crawl,
    schedule: Schedule,
    first_dials: FirstDials,
    table: Table,
    directory: Directory,
    lost: Lost,
    exchanges: Exchanges,
    responder: Responder,
    started: Instant,
}

impl Service {
    pub(super) fn new(
        hub: Arc<Hub>,
        families: Families,
        local: LocalNode,
        bootnodes: Bootnodes,
        table: Table,
    ) -> Self {
        let record = &local.snapshot().record;
        let order = hub.inspect(PeerManager::order);
        let mut service = Self {
            directory: Directory::new(order, bootnodes.ids().contains(&record.node_id())),
            protocol: Protocol::new(hub.config.key, record.clone()),
            crawl: Crawl::new(record.node_id(), order, bootnodes.ids()),
            published: Arc::new(Mutex::new(local.snapshot().clone())),
            responder: Responder::new(hub.config.listen, hub.sockets.dial_backs),
            schedule: Schedule::new(Duration::ZERO),
            first_dials: FirstDials::default(),
            lost: Lost::default(),
            exchanges: Exchanges::default(),
            started: Instant::now(),
            hub,
            families,
            local,
            bootnodes,
            table,
        };
        for id in service.bootnodes.ids() {
            service.hub.note(|manager, _| manager.add_bootnode(id.raw().into()));
        }
        for node in service.bootnodes.records().to_vec() {
            if let Some(contact) = node.contact() {
                service.hub.note_if_clone(contact);
            }
            // A record in the network file is too old for its hint to mean anything.
            service.offer(node.discovered().map(|it| Discovered { holds_state: true, ..it }));
            service.learn(&node);
        }
        for record in service.hub.config.known_peers.clone().iter().flat_map(|text| text.parse()) {
            let node = service.node(record, Source::Saved);
            service.offer_if_on_our_chain(&node);
            service.learn(&node);
        }
        service
    }

    /// Our own node as it is from moment to moment.
    pub(super) fn published(&self) -> Arc<Mutex<Snapshot>> {
        self.published.clone()
    }

    pub(super) async fn run(
        mut self,
        mut sockets: Sockets,
        mut exchanges: UnboundedReceiver<Received>,
        mut static_peers: Receiver<Located>,
    ) {
        let mut pace = PacketBudget::start(sockets.all());
        let mut located = self.bootnodes.locate(self.hub.config.listen);
        let mut mappings = port_mapping::start(&self.hub.config);
        let hub = self.hub.clone();
        let mut ticks = hub.ticks_by_demand();
        let mut turn_began = Instant::now();
        loop {
            let deadline = self.protocol.next_deadline().map(|it| self.started + it);
            let mut unasked_since = None;
            tokio::select! {
                () = ticks.tick() => self.on_tick(),
                () = sleep_until(deadline.unwrap_or(self.started)), if deadline.is_some() => {
                    self.protocol.expire(self.now());
                }
                (sender, packet) = async { pace.wait().await; sockets.receive().await } => {
                    let began = thread_time();
                    if !hub.config.allows(sender.ip()) {
                        unasked_since = Some(began);
                    } else if !self.protocol.receive(self.now(), sender, &packet) {
                        unasked_since = Some(began);
                        self.local.on_unasked_packet(self.now(), sender);
                    }
                }
                Some((asker, response)) = self.responder.next_response() => {
                    self.protocol.respond(self.now(), asker, response);
                }
                Some(outside) = mappings.recv() => self.local.on_mapped(self.now(), outside),
                Some(bootnode) = located.recv() => self.on_located(&bootnode),
                Some(peer) = static_peers.recv() => self.ask_for_record(&peer, Purpose::StaticRecord),
                Some(received) = exchanges.recv() => self.on_exchange(received),
            }
            self.step(&sockets);
            if let Some(began) = unasked_since {
                pace.charge(thread_time().saturating_sub(began));
            }
            if turn_began.elapsed() >= TURN {
                yield_now().await;
                turn_began = Instant::now();
            }
        }
    }

    /// Does all that follows from what has just happened.
    fn step(&mut self, sockets: &Sockets) {
        let mut has_news = false;
        while let Some(event) = self.protocol.poll_event() {
            has_news |= !matches!(event, Event::Request(..));
            match event {
                Event::Handshake(record, sender) => self.on_own_record(record, sender),
                Event::Request(asker, request) => self.on_request(asker, request),
                Event::Response(purpose, response) => self.on_response(purpose, response),
                Event::Timeout(purpose) => self.on_timeout(purpose),
            }
        }
        if has_news {
            self.end_first_dials();
            self.send_burst();
        }
        while let Some((to, packet)) = self.protocol.poll_packet() {
            if self.hub.config.allows(to.ip()) {
                sockets.send(to, &packet);
            }
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Publishes what has changed about us.
    fn update_local_node(&mut self) {
        let changes = self.local.update(self.now(), &self.hub);
        if changes.record {
            self.protocol.set_record(self.local.snapshot().record.clone());
            // A ping makes a node fetch our record if it has an older one.
            self.table.ping_soon(|_| true);
        }
        if changes.chain {
            self.crawl.nodes().for_each(|node| self.offer_if_on_our_chain(node));
        }
        // Other clients take a record into their tables only in a handshake, and they have refused
        // ours if it named the wrong address.
        if changes.address {
            self.protocol.restart();
            self.crawl.restart();
            self.schedule = Schedule::new(self.now());
        }
        // The bootnodes name us to newcomers, and need not be in the table.
        if changes.record {
            for node in Vec::from_iter(self.crawl.bootnodes().cloned()) {
                if self.table.sequence(node.id()).is_none() {
                    self.ping(node);
                }
            }
        }
        let mut published = self.published.lock();
        if changes.record || published.reachable != self.local.snapshot().reachable {
            published.clone_from(self.local.snapshot());
        }
    }

    fn on_tick(&mut self) {
        self.update_local_node();
        let now = self.now();
        self.protocol.expire(now);
        self.directory.expire(now);
        let is_joiner = !self.hub.inspect(PeerManager::has_synced);
        self.schedule.set_wanted_nodes(self.hub.inspect(PeerManager::wanted_nodes), is_joiner);
        if self.schedule.take_neighbour_refresh(now) {
            self.schedule.allow_burst(self.crawl.refresh_neighbours());
        }
        if self.schedule.take_random_query(now)
            && let Some(query) = self.crawl.random_query()
        {
            self.send_query(query);
        }
        let room = MAX_REQUESTS.saturating_sub(self.protocol.requests());
        let mut due = self.table.take_due_pings(now, room);
        due.extend(self.lost.take_due(now, LOST_PINGS_PER_TICK));
        for node in due {
            self.ping(node);
        }
        for node in self.crawl.take_due_checks(now, CHECKS_PER_TICK) {
            self.send_query(Query::of_record(node));
        }
        if let Some((asked, request)) =
            self.local.take_dial_back(now, || self.table.random_larkspur_node())
        {
            self.protocol.request(now, asked.witness.target(), request, Purpose::DialBack(asked));
        }
        self.end_first_dials();
        self.send_burst();
    }

    fn ping(&mut self, node: Queryable) {
        let ping = Request::Ping(self.local.snapshot().record.seq());
        self.protocol.request(self.now(), node.target(), ping, Purpose::Ping(node));
    }

    fn on_located(&mut self, bootnode: &Located) {
        self.hub.update(|manager, now| manager.on_located(now, bootnode.contact));
        self.hub.note_if_clone(bootnode.contact);
        self.ask_for_record(bootnode, Purpose::Record);
    }

    fn ask_for_record(&mut self, node: &Located, purpose: fn(Recipient) -> Purpose) {
        if !self.crawl.is_alive(node.id())
            && let Some(target) = node.target()
        {
            self.protocol.request(self.now(), target, Request::FindNode(vec![0]), purpose(target));
        }
    }

    fn node(&self, record: Enr, source: Source) -> Node {
        let is_barred = record.ip4().is_some_and(|ip| !self.hub.config.allows(ip.into()));
        match self.families {
            Families::Both if is_barred => Node::new(record, source, Families::Ipv6),
            families => Node::new(record, source, families),
        }
    }

    /// A node of another chain is not dialled, but it is queried: it may list nodes of ours.
    fn learn(&mut self, node: &Node) {
        if node.queryable().is_some_and(|it| !self.hub.config.allows(it.addr().ip())) {
            return;
        }
        if self.crawl.is_bootnode(node.id()) || self.first_dials.admits(node) {
            self.offer_if_on_our_chain(node);
        }
        // In a large network there would be news for ever.
        if node.queryable().is_some_and(|node| self.crawl.insert(node)) && !self.crawl.is_large() {
            self.schedule.on_new_node();
        }
    }

    /// Until a root source has said which chain is ours, no Ethereum client is dialled.
    fn offer_if_on_our_chain(&self, node: &Node) {
        if self.local.fork_id().map_or_else(|| !node.needs_eth(), |ours| node.may_be_on(ours)) {
            self.offer(node.discovered());
        }
    }

    /// Tells the peer manager of a node that it may dial.
    fn offer(&self, discovered: Option<Discovered>) {
        let config = &self.hub.config;
        if let Some(discovered) = discovered
            && config.discovers
            && config.allows(discovered.contact.addr.ip())
        {
            self.hub.update(|manager, now| manager.on_discovered(now, discovered));
        }
    }

    fn end_first_dials(&mut self) {
        if self.first_dials.take_end(self.now(), &self.crawl) {
            self.crawl.nodes().for_each(|node| self.offer_if_on_our_chain(node));
        }
    }

    fn send_burst(&mut self) {
        while self.protocol.requests() < MAX_REQUESTS
            && let Some(query) = self.schedule.take_from_burst(|| self.crawl.next_query())
        {
            self.send_query(query);
        }
    }

    fn send_query(&mut self, Query { node, requests, samples, fellows }: Query) {
        for sample in samples {
            self.ask_for_servers(node.clone(), sample);
        }
        let mut requests = Vec::from_iter(requests.into_iter().map(Request::FindNode));
        if let Some(fellows) = fellows.filter(|_| !self.hub.inspect(PeerManager::has_synced)) {
            requests.push(fellows.request(sample::FELLOWS));
        }
        for request in requests {
            self.protocol.request(self.now(), node.target(), request, Purpose::Query(node.clone()));
        }
    }

    fn ask_for_servers(&mut self, node: Queryable, sample: Sample) {
        let target = node.target();
        let purpose =
            if sample.is_page() { Purpose::Page(node, sample) } else { Purpose::Query(node) };
        self.protocol.request(self.now(), target, sample.request(sample::SERVERS), purpose);
    }
}
