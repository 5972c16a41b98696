//! The task that drives discovery: it moves packets between the sockets and the protocol, sends the
//! requests that the other parts decide on, and passes what comes in back to them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use enr::NodeId;
use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::bootnodes::{Bootnodes, Located};
use super::crawl::{Crawl, Known, Query};
use super::dial_back::{self, Responder};
use super::directory::{Directory, Listing};
use super::exchange::Exchanges;
use super::first_dials::FirstDials;
use super::flood::{Pace, thread_time};
use super::local_node::{DialBack, LocalNode, Snapshot};
use super::lost::Lost;
use super::port_mapping;
use super::record::{self, Families, Node, Queryable, Source};
use super::sample::{self, Sample};
use super::schedule::Schedule;
use super::sockets::Sockets;
use super::table::{RECORDS_PER_ANSWER, Table};
use crate::Enr;
use crate::discv5::{Asker, Event, Protocol, Request, Response, Target};
use crate::hub::{Hub, Received};
use crate::identity::{key_of_record, node_id};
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
    Record(Target),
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
            responder: Responder::new(hub.config.listen),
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
    ) {
        let mut pace = Pace::start(sockets.all());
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
                    if !self.protocol.receive(self.now(), sender, &packet) {
                        unasked_since = Some(began);
                        self.local.on_unasked_packet(self.now(), sender);
                    }
                }
                Some((asker, response)) = self.responder.next_response() => {
                    self.protocol.respond(self.now(), asker, response);
                }
                Some(outside) = mappings.recv() => self.local.on_mapped(self.now(), outside),
                Some(bootnode) = located.recv() => self.on_located(&bootnode),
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
            sockets.send(to, &packet);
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
        let discovered = self.bootnodes.discovered(bootnode);
        self.offer(Some(discovered));
        if !self.crawl.is_alive(bootnode.id())
            && let Some(target) = bootnode.target()
        {
            let purpose = Purpose::Record(target);
            self.protocol.request(self.now(), target, Request::FindNode(vec![0]), purpose);
        }
    }

    fn on_exchange(&mut self, received: Received) {
        let began = thread_time();
        let now = self.now();
        let ours = &self.local.snapshot().record;
        for (record, source) in self.exchanges.receive(now, &self.hub, &received, ours) {
            self.learn(&self.node(record, source));
        }
        received.permit.handled(thread_time().saturating_sub(began));
    }

    fn on_request(&mut self, asker: Asker, request: Request) {
        let ours = &self.local.snapshot().record;
        let response = match request {
            Request::Ping(_) => Response::Pong { sequence: ours.seq(), seen: asker.remote.addr },
            Request::FindNode(distances) => {
                let ours = distances.contains(&0).then_some(ours);
                let records = record::one_answer(ours.into_iter().chain(self.table.at(&distances)));
                Response::Nodes(records.iter().map(|it| alloy_rlp::encode(it).into()).collect())
            }
            Request::Talk { protocol, body }
                if protocol == sample::SERVERS || protocol == sample::FELLOWS =>
            {
                let sample = alloy_rlp::decode_exact(body);
                Response::Talk(
                    sample.map(|it| self.answer_sample(&protocol, it, &asker)).unwrap_or_default(),
                )
            }
            Request::Talk { protocol, body } => {
                if protocol == dial_back::PROTOCOL && self.responder.try_start(&asker, &body) {
                    return;
                }
                Response::Talk(Bytes::new())
            }
        };
        self.protocol.respond(self.now(), asker, response);
    }

    fn answer_sample(&self, protocol: &[u8], sample: Sample, asker: &Asker) -> Bytes {
        if let Some(nodes) = self.table.recommended() {
            let nodes = Vec::from_iter(nodes.map(Listing::of));
            return sample::encode(sample.choose(nodes.iter()));
        }
        let host = Host::of(asker.remote.addr.ip());
        let fellows =
            || sample.choose_fellows(self.directory.fellows_of(host), asker.remote.id, host);
        if protocol == sample::FELLOWS {
            return sample::encode(fellows());
        }
        let mut nodes = sample.choose(self.directory.servers());
        // The first release has no other way to ask for joiners.
        if nodes.len() < RECORDS_PER_ANSWER && !sample.is_page() {
            for fellow in fellows() {
                if nodes.iter().all(|node| node.host.subnet() != fellow.host.subnet()) {
                    nodes.push(fellow);
                }
            }
            nodes.truncate(RECORDS_PER_ANSWER);
        }
        sample::encode(nodes)
    }

    fn on_response(&mut self, purpose: Purpose, response: Response) {
        let now = self.now();
        match (purpose, response) {
            (Purpose::Record(target), Response::Nodes(records)) => {
                if let Some(record) = records.first().and_then(record::decode)
                    && key_of_record(&record) == Some(target.key)
                {
                    self.on_own_record(record, target.addr);
                }
            }
            (Purpose::Query(node), Response::Nodes(records)) => {
                self.on_listed(&node, &records);
            }
            (Purpose::Query(node), Response::Talk(body)) => {
                self.on_listed(&node, &sample::decode(&body));
            }
            (Purpose::Page(node, page), Response::Talk(body)) => {
                let records = sample::decode(&body);
                let listed = self.on_listed(&node, &records);
                self.crawl.on_page(node.id(), &listed);
                if let Some(next) = page.next_page().filter(|_| !listed.is_empty()) {
                    self.ask_for_servers(node, next);
                }
            }
            (Purpose::Ping(node), Response::Pong { sequence, seen }) => {
                self.on_answer(&node);
                self.local.on_pong(now, &node, seen);
                if sequence > node.sequence() {
                    let purpose = Purpose::Record(node.target());
                    self.protocol.request(now, node.target(), Request::FindNode(vec![0]), purpose);
                }
            }
            (Purpose::DialBack(asked), Response::Talk(body)) => {
                if let Some(outcome) = dial_back::decode_response(&body) {
                    self.on_answer(&asked.witness);
                    self.local.on_dial_back(now, &asked, outcome);
                }
            }
            // The protocol passes on only a response of the type that the request calls for.
            _ => {}
        }
    }

    fn on_timeout(&mut self, purpose: Purpose) {
        let now = self.now();
        let ours = &self.local.snapshot().record;
        let id = match purpose {
            Purpose::Query(node) | Purpose::Page(node, _) | Purpose::Ping(node) => {
                self.directory.remove(node.id(), node.host());
                node.id()
            }
            Purpose::Record(target) => {
                return self.exchanges.ask(now, &self.hub, node_id(&target.key), ours);
            }
            Purpose::DialBack(_) => return,
        };
        self.exchanges.ask(now, &self.hub, id.raw().into(), ours);
        if !self.crawl.on_timeout(now, id) {
            self.table.ping_soon(|other| other == id);
        } else if let Some(node) = self.table.remove(id) {
            self.lost.insert(now, node);
        }
    }

    /// `node` has answered a query with these `records`. Each may cost a signature check, so a long answer
    /// is cut short. Returns the ids of the valid ones.
    fn on_listed(&mut self, node: &Queryable, records: &[impl AsRef<[u8]>]) -> Vec<NodeId> {
        self.on_answer(node);
        let mut listed = Vec::new();
        for encoded in records.iter().take(RECORDS_PER_ANSWER) {
            let record = match self.crawl.on_listed(self.now(), encoded.as_ref()) {
                Some(Known::Lately(id)) => {
                    listed.push(id);
                    continue;
                }
                Some(Known::Checked(record)) => Some(record),
                None => record::decode(encoded),
            };
            let Some(record) = record else { continue };
            listed.push(record.node_id());
            self.learn(&self.node(record.clone(), Source::Relayed(node.addr().ip())));
            if record.node_id() == node.id() && record.seq() > node.sequence() {
                self.on_own_record(record, node.addr());
            }
        }
        listed
    }

    fn on_answer(&mut self, node: &Queryable) {
        self.on_proved(
            node.heard_from(Source::Owner(node.addr().ip()), self.families),
            node.addr(),
        );
        self.crawl.on_answer(node.id());
    }

    fn on_own_record(&mut self, record: Enr, sender: SocketAddr) {
        self.on_proved(self.node(record, Source::Owner(sender.ip())), sender);
    }

    /// `node` has shown that it is at `sender`. This is the only way into the table and the directory.
    fn on_proved(&mut self, node: Node, sender: SocketAddr) {
        let id = node.id();
        match node.queryable() {
            Some(node) if node.addr() == sender => {
                self.learn(&node);
                self.lost.remove(id);
                // An answer may come to a request that was made under an older record.
                if self.crawl.sequence(id) <= Some(node.sequence()) {
                    self.directory.insert(self.now(), Listing::of(&node));
                }
                return self.table.insert(node);
            }
            // Its address in the other family is only its word, and counts for the sender.
            Some(node) if node.relay().is_some() => self.learn(&node),
            // Its router may forward the port that it names, and send from another.
            Some(node) if self.protocol.requests() < MAX_REQUESTS / STRANGERS_DIVISOR => {
                self.ping(node)
            }
            _ => {}
        }
        if self.table.sequence(id) < Some(node.sequence()) {
            self.table.remove(id);
        }
        // A bootnode's host name may lead to its private address, and its record to the public.
        if self.crawl.is_bootnode(id)
            && let Some(node) =
                node.heard_from(Source::Relayed(sender.ip()), self.families).queryable()
        {
            self.crawl.insert(node);
        }
    }

    fn node(&self, record: Enr, source: Source) -> Node {
        Node::new(record, source, self.families)
    }

    /// A node of another chain is not dialled, but it is queried: it may list nodes of ours.
    fn learn(&mut self, node: &Node) {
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
        if let Some(discovered) = discovered {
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
