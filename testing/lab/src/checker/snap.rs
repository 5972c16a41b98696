//! Calling on a node as a peer. A call holds one of the node's slots for a few milliseconds.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use larkspur_net::{Config, Contact, Error, Event, NetworkHandle, NodeId, PeerId, random_key};
use larkspur_wire::{Class, Encoding, Request, Response};
use parking_lot::Mutex;

use crate::chain::NETWORK_ID;

/// How long a node has to take a call, and then to answer all of it. One that is full or busy is
/// not at fault, and the rest of the visit should not wait for it.
const TIMEOUT: Duration = Duration::from_secs(1);

/// The checker's end of the network.
pub(super) struct Prober {
    network: NetworkHandle,
    router: Arc<Mutex<Router>>,
}

/// Who waits for which node's events.
#[derive(Default)]
struct Router {
    dialling: HashMap<NodeId, Sender<Event>>,
    connected: HashMap<PeerId, Sender<Event>>,
    /// Connections that came after their caller had given up.
    strays: Vec<PeerId>,
}

impl Router {
    fn route(&mut self, event: Event) {
        let caller = match &event {
            Event::Connected { peer, info } => {
                let Some(caller) = self.dialling.remove(&info.node) else {
                    return self.strays.push(*peer);
                };
                Some(self.connected.entry(*peer).or_insert(caller).clone())
            }
            Event::Message { peer, .. } => self.connected.get(peer).cloned(),
            Event::Disconnected { peer, .. } => self.connected.remove(peer),
        };
        if let Some(caller) = caller {
            caller.send(event).ok();
        }
    }
}

impl Prober {
    /// It calls from the `nth` loopback address: a checker is on the machine of its nodes.
    pub(super) fn start(nth: u8) -> Result<Self, Error> {
        let address = Ipv4Addr::new(127, 0, 0, nth + 1);
        let mut config = Config::new(random_key(), NETWORK_ID, (address, 0).into());
        (config.max_peers, config.needs_peers) = (0, false);
        let router = Arc::new(Mutex::new(Router::default()));
        let events = router.clone();
        let network = NetworkHandle::start(config, move |event| events.lock().route(event))?;
        Ok(Self { network, router })
    }

    /// Connects to a node, if it lets us in.
    pub(super) fn call(&self, contact: &Contact) -> Option<Call<'_>> {
        let strays = std::mem::take(&mut self.router.lock().strays);
        strays.into_iter().for_each(|peer| self.network.disconnect(peer));

        let (caller, events) = channel();
        self.router.lock().dialling.insert(contact.id(), caller);
        self.network.dial(*contact);
        let first = events.recv_timeout(TIMEOUT).ok();
        self.router.lock().dialling.remove(&contact.id());
        let Event::Connected { peer, info } = first.or_else(|| events.try_recv().ok())? else {
            return None;
        };
        let deadline = Instant::now() + TIMEOUT;
        let has_pieces = info.protocols.iter().any(|it| it.starts_with("lark/") && it != "lark/1");
        Some(Call { has_pieces, network: &self.network, peer, events, deadline, next_id: 0 })
    }
}

/// A connection to one node, which is closed when this is dropped.
pub(super) struct Call<'a> {
    /// Whether the node knows the requests by hash.
    pub(super) has_pieces: bool,
    network: &'a NetworkHandle,
    peer: PeerId,
    events: Receiver<Event>,
    deadline: Instant,
    next_id: u64,
}

impl Call<'_> {
    /// Sends each request after the last one's answer, until one gets none.
    pub(super) fn ask(
        &mut self,
        requests: Vec<Request>,
        encoding: Encoding,
    ) -> Vec<(Request, Response)> {
        let mut exchanges = Vec::new();
        for request in requests {
            self.next_id += 1;
            self.network.send(self.peer, request.encode(self.next_id, encoding));
            let Some(response) = self.answer() else { break };
            exchanges.push((request, response));
        }
        exchanges
    }

    fn answer(&self) -> Option<Response> {
        loop {
            let left = self.deadline.checked_duration_since(Instant::now())?;
            let Event::Message { raw, .. } = self.events.recv_timeout(left).ok()? else {
                return None;
            };
            if raw.class() == Ok(Class::Response { id: self.next_id }) {
                return Response::decode(&raw).ok();
            }
            // A node that is joining may take us for a source, and should not wait for us.
            if let Ok((id, encoding, request)) = Request::decode(&raw) {
                self.network.send(self.peer, Response::refusal(&request).encode(id, encoding));
            }
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.network.disconnect(self.peer);
    }
}
