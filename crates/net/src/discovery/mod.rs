//! Hears of nodes by discv5, and tells the peer manager of each at once.
//!
//! The `discv5` crate speaks the protocol and keeps the table from which we answer others. Whom we
//! ask is up to `crawl`, and how often to `pace`.

mod crawl;
mod pace;
mod record;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use discv5::{ConfigBuilder, Discv5, Enr, ListenConfig};
use enr::NodeId;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::warn;

use self::crawl::{Crawl, Visit};
use self::pace::Pace;
pub use self::record::record;
use crate::Error;
use crate::hub::Hub;
use crate::peer_manager::Discovered;

/// Requests in flight. Their answers fit a socket's default receive buffer many times over.
const MAX_QUESTIONS: usize = 64;

/// The records that fit one packet. The `discv5` crate hands on only the first packet of an answer
/// to a direct request, but checks the signatures in all, so a longer answer is wasted work.
const RECORDS_AN_ANSWER: usize = 7;

/// How long a request, and a handshake, may take. In a crowd the bootnodes have the fullest uplinks
/// of all, with round trips of over a second, and they are all that a joiner has.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// How often each node in the table is checked. A table of a hundred costs a packet a second.
const PING_INTERVAL: Duration = Duration::from_secs(120);

/// How many peers must agree on our address, if we were not told it.
const ADDRESS_VOTES: usize = 3;

/// What others may ask of discovery while it runs.
pub(crate) struct Discovery {
    record: Mutex<Enr>,
}

impl Discovery {
    /// Starts it on the current runtime.
    pub(crate) fn start(hub: &Arc<Hub>, socket: UdpSocket) -> Result<Arc<Self>, Error> {
        let config = &hub.config;
        let bootnodes = record::parse_all(&config.bootnodes)?;
        let recommended = config.recommend_only.as_deref().map(record::parse_all).transpose()?;
        // The time makes each run's record newer than the last one's, without a disk.
        let sequence = SystemTime::UNIX_EPOCH.elapsed().map_or(1, |time| time.as_millis() as u64);
        let addr = config.advertise.unwrap_or(config.listen);
        let local = record::build(&config.key, addr, sequence, !config.needs_peers);
        let settings = settings(socket, config.listen.is_ipv4(), addr.ip().is_unspecified());
        let discv5 = Discv5::new(local.clone(), record::signing_key(&config.key), settings)
            .expect("the record is signed with this key");

        for sighting in bootnodes.iter().filter_map(record::sighting) {
            // Its record in the network file is older than any hint.
            hub.update(|manager, now| {
                manager.on_discovered(now, Discovered { holds_state: true, ..sighting })
            });
        }
        let discovery = Arc::new(Self { record: Mutex::new(local.clone()) });
        let mut task = Task {
            hub: hub.clone(),
            discovery: discovery.clone(),
            discv5,
            crawl: Crawl::new(local.node_id(), bootnodes),
            recommended,
            says_it_holds_state: !config.needs_peers,
            pace: Pace::default(),
            started: Instant::now(),
            requests: JoinSet::new(),
            checked: HashSet::new(),
        };
        for record in config.known_peers.iter().filter_map(|text| text.parse().ok()) {
            task.learn(record);
        }
        tokio::spawn(task.run());
        Ok(discovery)
    }

    pub(crate) fn record(&self) -> Enr {
        self.record.lock().clone()
    }

    /// Where others can dial us, if we know.
    pub(crate) fn addr(&self) -> Option<SocketAddr> {
        record::sighting(&self.record()).map(|sighting| sighting.contact.addr)
    }
}

fn settings(socket: UdpSocket, is_ipv4: bool, learn_address: bool) -> discv5::Config {
    let socket = Some(Arc::new(socket));
    let (ipv4, ipv6) = if is_ipv4 { (socket, None) } else { (None, socket) };
    let mut builder = ConfigBuilder::new(ListenConfig::FromSockets { ipv4, ipv6 });
    builder.max_nodes_response(RECORDS_AN_ANSWER).ping_interval(PING_INTERVAL);
    builder.request_timeout(REQUEST_TIMEOUT).enr_peer_update_min(ADDRESS_VOTES);
    if !learn_address {
        builder.disable_enr_update();
    }
    builder.build()
}

/// Whom we asked, and the records that it sent if it answered.
type Answer = (Enr, Option<Vec<Enr>>);

struct Task {
    hub: Arc<Hub>,
    discovery: Arc<Discovery>,
    discv5: Discv5,
    crawl: Crawl,
    recommended: Option<Vec<Enr>>,
    says_it_holds_state: bool,
    pace: Pace,
    started: Instant,
    requests: JoinSet<Answer>,
    /// The nodes in the table that we have pinged since they came, or since our record changed.
    checked: HashSet<NodeId>,
}

impl Task {
    async fn run(mut self) {
        let started = self.discv5.start().await;
        let mut events = match started.and(self.discv5.event_stream().await) {
            Ok(events) => events,
            Err(error) => return warn!(?error, "discovery did not start"),
        };
        for record in self.recommended.iter().flatten() {
            // A full bucket is no failure.
            let _ = self.discv5.add_enr(record.clone());
        }
        let mut ticks = self.hub.ticks(pace::SHORTEST_PAUSE);
        loop {
            tokio::select! {
                _ = ticks.tick() => self.on_tick(),
                Some(Ok(answer)) = self.requests.join_next() => self.on_answer(answer),
                Some(event) = events.recv() => self.on_event(event),
            }
            while self.pace.burst > 0
                && self.requests.len() < MAX_QUESTIONS
                && let Some(visit) = self.crawl.explore()
            {
                self.pace.burst -= 1;
                self.ask(visit);
            }
        }
    }

    fn on_tick(&mut self) {
        let (appetite, fed) =
            self.hub.inspect(|manager| (manager.wanted_nodes(), manager.has_synced()));
        let now = self.started.elapsed();
        self.pace.set_appetite(appetite);
        if self.pace.take_neighbours(now) {
            self.pace.burst = self.pace.burst.max(self.crawl.revisit_neighbours());
        }
        if self.pace.take_visit(now)
            && let Some(visit) = self.crawl.wander()
        {
            self.ask(visit);
        }
        if fed && !self.says_it_holds_state {
            self.says_it_holds_state = self.discv5.enr_insert(record::HOLDS_STATE, &true).is_ok();
            self.checked.clear();
        }
        *self.discovery.record.lock() = self.discv5.local_enr();
        self.tend_table();
    }

    /// Dropping an event answers it, if it is a request in a protocol that we do not speak.
    fn on_event(&mut self, event: discv5::Event) {
        if let discv5::Event::SessionEstablished(record, _) = event {
            self.remove_if_not_recommended(record.node_id());
            self.learn(record);
        }
    }

    fn on_answer(&mut self, (teller, records): Answer) {
        let id = teller.node_id();
        let given_up = self.crawl.visited(id, records.is_some());
        let Some(records) = records else {
            self.checked.remove(&id);
            if given_up {
                self.discv5.remove_node(&id);
            }
            return;
        };
        // A node enters the table with its session, so one that was removed needs a way back.
        if self.recommends(id) && self.discv5.find_enr(&id).is_none() {
            let _ = self.discv5.add_enr(teller.clone());
        }
        for record in records.into_iter().filter(|record| record::may_relay(&teller, record)) {
            self.learn(record);
        }
    }

    fn learn(&mut self, record: Enr) {
        if let Some(sighting) = record::sighting(&record) {
            self.hub.update(|manager, now| manager.on_discovered(now, sighting));
        }
        if self.crawl.learn(record) {
            self.pace.quicken();
        }
    }

    fn ask(&mut self, Visit { record, questions }: Visit) {
        for distances in questions {
            let answer = self.discv5.find_node_designated_peer(record.clone(), distances);
            let teller = record.clone();
            self.requests.spawn(async move { (teller, answer.await.ok()) });
        }
    }

    /// Keeps the table to nodes that answer. A ping also makes a node fetch our record if it has
    /// an older one.
    fn tend_table(&mut self) {
        let table: HashSet<NodeId> = self.discv5.table_entries_id().into_iter().collect();
        self.checked.retain(|id| table.contains(id));
        for id in table {
            if self.remove_if_not_recommended(id) || self.requests.len() >= MAX_QUESTIONS {
                continue;
            }
            if self.checked.insert(id)
                && let Some(record) = self.discv5.find_enr(&id)
            {
                let pong = self.discv5.send_ping(record.clone());
                self.requests.spawn(async move { (record, pong.await.ok().map(|_| Vec::new())) });
            }
        }
    }

    fn remove_if_not_recommended(&self, id: NodeId) -> bool {
        !self.recommends(id) && self.discv5.remove_node(&id)
    }

    fn recommends(&self, id: NodeId) -> bool {
        let listed = |records: &Vec<Enr>| records.iter().any(|record| record.node_id() == id);
        self.recommended.as_ref().is_none_or(listed)
    }
}
