//! What discovery does with each request, response and timeout.

use std::net::SocketAddr;

use bytes::Bytes;
use enr::NodeId;
use larkspur_wire::Host;

use super::{MAX_REQUESTS, Purpose, STRANGERS_DIVISOR, Service};
use crate::Enr;
use crate::discovery::crawl::Known;
use crate::discovery::dial_back;
use crate::discovery::directory::Listing;
use crate::discovery::flood::thread_time;
use crate::discovery::record::{self, Node, Queryable, Source};
use crate::discovery::sample::{self, Sample};
use crate::discovery::table::RECORDS_PER_ANSWER;
use crate::discv5::{Asker, Request, Response};
use crate::hub::Received;
use crate::identity::{key_of_record, node_id};

impl Service {
    pub(super) fn on_exchange(&mut self, received: Received) {
        if !self.hub.config.discovers {
            return;
        }
        let began = thread_time();
        let now = self.now();
        let ours = &self.local.snapshot().record;
        for (record, source) in self.exchanges.receive(now, &self.hub, &received, ours) {
            self.learn(&self.node(record, source));
        }
        received.permit.handled(thread_time().saturating_sub(began));
    }

    pub(super) fn on_request(&mut self, asker: Asker, request: Request) {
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

    pub(super) fn on_response(&mut self, purpose: Purpose, response: Response) {
        let now = self.now();
        match (purpose, response) {
            (Purpose::Record(target) | Purpose::StaticRecord(target), Response::Nodes(records)) => {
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

    pub(super) fn on_timeout(&mut self, purpose: Purpose) {
        let now = self.now();
        let id = match purpose {
            Purpose::Query(node) | Purpose::Page(node, _) | Purpose::Ping(node) => {
                self.directory.remove(node.id(), node.host());
                node.id()
            }
            Purpose::Record(target) => {
                return self.turn_to_tcp(node_id(&target.key));
            }
            Purpose::StaticRecord(_) | Purpose::DialBack(_) => return,
        };
        self.turn_to_tcp(id.raw().into());
        if !self.crawl.on_timeout(now, id) {
            self.table.ping_soon(|other| other == id);
        } else if let Some(node) = self.table.remove(id) {
            self.lost.insert(now, node);
        }
    }

    /// A packet to node `id` has got no answer.
    fn turn_to_tcp(&mut self, id: crate::NodeId) {
        if self.hub.inspect(|manager| manager.is_bootnode(id)) {
            self.exchanges.on_unreached(id);
        }
        self.exchanges.ask(self.now(), &self.hub, id, &self.local.snapshot().record);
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

    pub(super) fn on_own_record(&mut self, record: Enr, sender: SocketAddr) {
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
}
