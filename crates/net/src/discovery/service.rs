//! The task that drives discovery: it sends the requests that the other parts decide on, and passes
//! the answers and the `discv5` crate's events back to them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use discv5::{Discv5, Enr, Event};
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::REQUEST_TIMEOUT;
use super::bootnodes::{Bootnodes, Located};
use super::crawl::{Crawl, Query};
use super::dial_back::{self, Responder};
use super::local_node::{LocalNode, Snapshot};
use super::record::{Node, Queryable, Source};
use super::sample;
use super::schedule::Schedule;
use super::table::Table;
use crate::hub::Hub;
use crate::peer_manager::{Discovered, PeerManager};

/// Requests in flight. Their answers fit a socket's default receive buffer many times over.
const MAX_REQUESTS: usize = 64;

/// Under heavy loss the `discv5` crate leaves some requests without an end, and they would use up those
/// places for good. This allows for its own timeouts, of a handshake and then of the request.
const MAX_REQUEST_TIME: Duration = REQUEST_TIMEOUT.saturating_mul(3);

/// How a request of ours ended.
enum Outcome {
    Nodes(Vec<Enr>),
    /// With the address that the node sees us at.
    Pong(SocketAddr),
    /// With whether the node could connect to us, if it tried.
    DialBack(Option<bool>),
    Timeout,
}

pub(super) struct Service {
    hub: Arc<Hub>,
    discv5: Discv5,
    local: LocalNode,
    published: Arc<Mutex<Snapshot>>,
    bootnodes: Bootnodes,
    crawl: Crawl,
    schedule: Schedule,
    table: Table,
    responder: Responder,
    requests: JoinSet<(Queryable, Outcome)>,
    started: Instant,
}

impl Service {
    pub(super) fn new(
        hub: Arc<Hub>,
        discv5: Discv5,
        local: LocalNode,
        bootnodes: Bootnodes,
        table: Table,
    ) -> Self {
        let mut service = Self {
            crawl: Crawl::new(
                local.snapshot().record.node_id(),
                hub.inspect(PeerManager::order),
                bootnodes.ids(),
            ),
            published: Arc::new(Mutex::new(local.snapshot().clone())),
            responder: Responder::new(hub.config.listen),
            schedule: Schedule::new(Duration::ZERO),
            requests: JoinSet::new(),
            started: Instant::now(),
            hub,
            discv5,
            local,
            bootnodes,
            table,
        };
        for node in service.bootnodes.records().to_vec() {
            // A record in the network file is too old for its hint to mean anything.
            service.offer(node.discovered().map(|it| Discovered { holds_state: true, ..it }));
            service.learn(&node);
        }
        for record in service.hub.config.known_peers.clone().iter().flat_map(|text| text.parse()) {
            service.learn(&service.node(record, Source::Saved));
        }
        service
    }

    /// Our own node as it is from moment to moment.
    pub(super) fn published(&self) -> Arc<Mutex<Snapshot>> {
        self.published.clone()
    }

    pub(super) async fn run(mut self) -> Result<(), discv5::Error> {
        let mut events = self.start().await?;
        let mut located = self.bootnodes.locate(self.hub.config.listen);
        let hub = self.hub.clone();
        let mut ticks = hub.ticks_by_demand();
        loop {
            tokio::select! {
                () = ticks.tick() => {
                    if self.update_local_node() {
                        events = self.restart(events).await?;
                    }
                    self.on_tick();
                }
                Some(Ok((node, outcome))) = self.requests.join_next() => self.on_outcome(node, outcome),
                Some(event) = events.recv() => self.on_event(event),
                Some(bootnode) = located.recv() => self.on_located(&bootnode),
            }
            while self.requests.len() < MAX_REQUESTS
                && let Some(query) = self.schedule.take_from_burst(|| self.crawl.next_query())
            {
                self.send_query(query);
            }
        }
    }

    async fn start(&mut self) -> Result<Receiver<Event>, discv5::Error> {
        self.discv5.start().await?;
        self.discv5.event_stream().await
    }

    /// Drops all sessions, after our address has changed. Nodes take a record into their tables
    /// only in a handshake, and they have refused ours if it named the wrong address.
    async fn restart(
        &mut self,
        mut events: Receiver<Event>,
    ) -> Result<Receiver<Event>, discv5::Error> {
        self.requests = JoinSet::new();
        self.discv5.shutdown();
        while events.recv().await.is_some() {}
        self.crawl.restart();
        self.schedule = Schedule::new(self.started.elapsed());
        self.start().await
    }

    /// Publishes what has changed about us, and says whether our address has.
    fn update_local_node(&mut self) -> bool {
        let changes = self.local.update(self.started.elapsed(), &self.hub);
        if changes.record {
            *self.discv5.external_enr().write() = self.local.snapshot().record.clone();
            // A ping makes a node fetch our record if it has an older one.
            self.table.ping_soon(|_| true);
        }
        if changes.chain {
            self.crawl.nodes().for_each(|node| self.offer_if_on_our_chain(node));
        }
        let mut published = self.published.lock();
        if changes.record || published.reachable != self.local.snapshot().reachable {
            published.clone_from(self.local.snapshot());
        }
        changes.address
    }

    fn on_tick(&mut self) {
        let now = self.started.elapsed();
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
        for node in self.table.reconcile(&self.discv5) {
            self.learn(&node);
        }
        for node in self.table.take_due_pings(now, MAX_REQUESTS.saturating_sub(self.requests.len()))
        {
            let pong = self.discv5.send_ping(node.record().clone());
            self.send(node, pong, |pong| Outcome::Pong((pong.ip, pong.port).into()));
        }
        if let Some((witness, us)) =
            self.local.take_dial_back(now, || self.table.random_larkspur_node())
        {
            let connected = dial_back::request(&self.discv5, &witness, us);
            self.requests.spawn(async { (witness, Outcome::DialBack(connected.await)) });
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::SessionEstablished(record, sender) => {
                self.responder.on_session(record.node_id(), sender.ip());
                let node = self.node(record, Source::Owner(sender.ip()));
                if let Some(node) = node.queryable() {
                    self.table.insert(&self.discv5, node);
                }
                self.learn(&node);
            }
            // Its record names another address than the one that it sends from.
            Event::UnverifiableEnr { enr, socket, node_id } => {
                self.responder.on_session(node_id, socket.ip());
                // A bootnode's host name may lead to its private address, and its record to the public.
                if self.crawl.is_bootnode(node_id)
                    && let Some(node) = self.node(enr, Source::Relayed(socket.ip())).queryable()
                {
                    self.crawl.insert(node);
                }
            }
            Event::TalkRequest(request) if request.protocol() == sample::PROTOCOL => {
                match self.table.recommended() {
                    Some(nodes) => sample::respond(request, nodes),
                    None => sample::respond(request, self.crawl.live_nodes()),
                }
            }
            Event::TalkRequest(request) => self.responder.on_request(request),
            _ => {}
        }
    }

    fn on_located(&mut self, bootnode: &Located) {
        let discovered = self.bootnodes.discovered(bootnode);
        self.offer(Some(discovered));
        if !self.crawl.is_alive(bootnode.id()) {
            bootnode.open_session(&self.discv5);
        }
    }

    fn on_outcome(&mut self, node: Queryable, outcome: Outcome) {
        let (now, id) = (self.started.elapsed(), node.id());
        match outcome {
            Outcome::Timeout if self.crawl.on_timeout(now, id) => {
                return self.table.remove(&self.discv5, id);
            }
            Outcome::Timeout => return self.table.ping_soon(|other| other == id),
            Outcome::DialBack(None) => return,
            Outcome::DialBack(Some(connected)) => {
                self.local.on_dial_back(now, node.host(), connected)
            }
            Outcome::Pong(seen) => self.local.on_pong(now, &node, seen),
            Outcome::Nodes(records) => {
                for record in records {
                    self.learn(&self.node(record, Source::Relayed(node.addr().ip())));
                }
            }
        }
        self.crawl.on_answer(id);
        // A node enters the table with its session, so one that was removed needs a way back.
        self.table.insert(&self.discv5, node);
    }

    fn node(&self, record: Enr, source: Source) -> Node {
        Node::new(record, source, self.discv5.ip_mode())
    }

    /// A node of another chain is not dialled, but it is queried: it may list nodes of ours.
    fn learn(&mut self, node: &Node) {
        self.offer_if_on_our_chain(node);
        // Once the list is full, nodes that it has forgotten would be news for ever.
        if node.queryable().is_some_and(|node| self.crawl.insert(node)) && !self.crawl.is_full() {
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

    fn send_query(&mut self, Query { node, requests, sample }: Query) {
        if let Some(sample) = sample {
            self.send(node.clone(), sample.request(&self.discv5, &node), Outcome::Nodes);
        }
        for distances in requests {
            let records = self.discv5.find_node_designated_peer(node.record().clone(), distances);
            self.send(node.clone(), records, Outcome::Nodes);
        }
    }

    fn send<T: 'static>(
        &mut self,
        node: Queryable,
        answer: impl Future<Output = Result<T, discv5::RequestError>> + Send + 'static,
        outcome: fn(T) -> Outcome,
    ) {
        self.requests.spawn(async move {
            match timeout(MAX_REQUEST_TIME, answer).await {
                Ok(Ok(answer)) => (node, outcome(answer)),
                _ => (node, Outcome::Timeout),
            }
        });
    }
}
