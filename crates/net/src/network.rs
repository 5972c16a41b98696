//! The handle through which the rest of the node uses the network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::thread;
use std::time::Duration;

use larkspur_queue::{Class, Service};
use larkspur_wire::{Answer, Encoding, PeerId, Raw, Reputation, Request, Subnet, eth};
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};
use tokio::sync::mpsc;

use crate::close_reasons::CloseReason;
use crate::config::{Config, Error};
use crate::discovery::Discovery;
use crate::event::{Event, PeerInfo};
use crate::handle::Refill;
use crate::helpers::Helpers;
use crate::hub::Hub;
use crate::identity::{Contact, NodeId};
use crate::node_url::NodeUrl;
use crate::peer_manager::PeerManager;
use crate::rlpx::{DisconnectReason, Layout, Sealer};
use crate::waking::Waking;
use crate::{bind, dialler, listener};

/// One thread receives more than this many cores can verify.
const CORES_PER_HELPER: usize = 4;

/// So many send 25 Gbit/s.
const MAX_HELPERS: usize = 4;

/// Tasks stop at once, unless [`NetworkHandle::stop`] was called from one of them.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// A running network. It stops when [`stop`](Self::stop) is called or the last clone is dropped.
///
/// No other call blocks, and a call about a peer that has gone does nothing.
#[derive(Clone)]
pub struct NetworkHandle {
    hub: Arc<Hub>,
    discovery: Discovery,
    threads: Arc<Threads>,
    waking: Arc<Waking>,
}

impl NetworkHandle {
    /// Binds the sockets and starts to look for peers, on threads of its own. `on_event` is called
    /// on those threads, and must not block.
    pub fn start(
        mut config: Config,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = Arc::new(Threads::default());
        let waking = Arc::new(Waking::default());
        let builder = |count| {
            let waking = waking.clone();
            let mut builder = runtime::Builder::new_multi_thread();
            builder.worker_threads(count).thread_name("net").on_thread_park(move || waking.apply());
            builder
        };
        let handle = threads.start(builder(1).enable_all())?;
        let helpers = match (cores / CORES_PER_HELPER).min(MAX_HELPERS) {
            0 | 1 => None,
            count => Some(threads.start(&mut builder(count))?),
        };
        let _inside = handle.enter();

        let addr = config.listen;
        let (tcp, udp) = bind::listen(addr, config.discovers)
            .map_err(|source| Error::Listen { addr, source })?;
        config.listen = tcp.local_addr()?;
        if let Some(advertise) = config.advertise.as_mut().filter(|addr| addr.port() == 0) {
            advertise.set_port(config.listen.port());
        }
        let (to_discovery, exchanges) = mpsc::unbounded_channel();
        let hub =
            Arc::new(Hub::new(config, Helpers::new(helpers), to_discovery, Box::new(on_event)));
        let discovery = Discovery::start(&hub, udp, exchanges)?;
        tokio::spawn(listener::run(hub.clone(), tcp));
        tokio::spawn(dialler::run(hub.clone()));
        tokio::spawn(hub.uplink.clone().run());
        Ok(Self { hub, discovery, threads, waking })
    }

    /// Tells each peer that we are stopping, once it has been sent all that was queued for it. It waits a moment for
    /// that, and for the connections to end.
    pub fn take_leave(&self) {
        let handles = self.hub.peers().into_iter().filter_map(|(peer, _)| self.hub.handle(peer));
        let mut open = Vec::from_iter(handles.map(|handle| Arc::downgrade(&handle)));
        let began = std::time::Instant::now();
        while !open.is_empty() && began.elapsed() < STOP_TIMEOUT {
            for handle in open.iter().filter_map(|handle| handle.upgrade()) {
                if handle.outbox.unsent_bytes() == 0 {
                    handle.outbox.close(DisconnectReason::QUITTING);
                }
            }
            thread::sleep(Duration::from_millis(1));
            open.retain(|handle| handle.strong_count() > 0);
        }
    }

    /// Closes every socket, and returns when the threads have ended. No event follows.
    pub fn stop(&self) {
        self.threads.stop();
    }

    /// Queues a message. Responses leave in order, and all other messages overtake them.
    ///
    /// A message of a protocol that the peer does not speak is dropped. A peer that lets its
    /// [`unsent`](Self::unsent) bytes pass 16 MiB is disconnected.
    pub fn send(&self, peer: PeerId, raw: Raw) {
        let Some(handle) = self.hub.handle(peer) else { return };
        if let Some(notice) = handle.compression.notice_before(&raw, self.has_spare_cpu()) {
            handle.send(notice);
        }
        handle.send(raw);
    }

    /// [Sends](Self::send) `answer` to the `request` that came under `id` and in `encoding`. A server
    /// should answer so, or new blocks do not go before state, and a peer that asks for very small codes is read
    /// as slowly as a flood.
    ///
    /// Of a large answer that [cannot be cut](Request::may_have_large_answer), only as much is kept as there is room for.
    /// `ask_again` is called whenever more is needed, on one of the network's threads, and must not block.
    pub fn answer(
        &self,
        peer: PeerId,
        id: u64,
        encoding: Encoding,
        request: &Request,
        mut answer: Answer,
        ask_again: impl Fn(Refill) + Send + Sync + 'static,
    ) {
        let Some(handle) = self.hub.handle(peer) else { return };
        if request.is_for_leaves_by_hash() {
            self.hub.uplink.queue().handle_piece(peer, answer.bytes());
        }
        let mut class = Class::State;
        if let Answer::Plain(response) = &answer {
            let bonus_bytes = self.hub.code_bonus.take(peer, request, response);
            handle.bonus_bytes.fetch_add(bonus_bytes, Ordering::Relaxed);
            class = self.hub.uplink.queue().classify(peer, response);
        }
        let is_large =
            request.may_have_large_answer(encoding) && answer.bytes() > self.hub.max_answer_bytes();
        if encoding == Encoding::Packed && self.has_spare_cpu() {
            answer = handle.compression.apply(answer);
        }
        let answer = answer.into_outgoing(id, encoding);
        if is_large {
            handle.send_large_answer(class, answer, id, encoding, Box::new(ask_again));
        } else {
            handle.send_answer(class, answer);
        }
    }

    /// The bytes queued for `peer` that its socket has not taken yet.
    pub fn unsent(&self, peer: PeerId) -> u64 {
        self.hub.handle(peer).map_or(0, |handle| handle.outbox.unsent_bytes() as u64)
    }

    /// Whether `peer` has read enough of its answers to be given another by `service`, for a request that
    /// `allows_busy` or not. If not, `waker` is woken when it may have, on one of the network's threads.
    pub fn has_room(
        &self,
        peer: PeerId,
        service: Service,
        allows_busy: bool,
        waker: &Waker,
    ) -> bool {
        let room = self.hub.uplink.queue().room(peer, service, allows_busy);
        let has_spare_memory = self.hub.budgets.has_spare_memory();
        self.hub
            .handle(peer)
            .is_none_or(|handle| handle.outbox.has_room(room, has_spare_memory, waker))
    }

    /// How large an answer to `peer` should be at most. It shrinks as messages fill the memory, and on a
    /// slow uplink.
    pub fn max_answer_bytes(&self, peer: PeerId) -> u64 {
        let by_memory = self.hub.max_answer_bytes() as u64;
        by_memory.min(self.hub.uplink.queue().max_reply_bytes(peer))
    }

    /// How large a piece for `peer` should be at most. It is small while a crowd asks of a slow uplink.
    pub fn max_piece_bytes(&self, peer: PeerId) -> u64 {
        self.hub.uplink.queue().max_piece_bytes(peer)
    }

    /// The bytes read from `peer` so far, with those of a message that is still arriving.
    pub fn received(&self, peer: PeerId) -> u64 {
        self.hub.handle(peer).map_or(0, |handle| handle.traffic.received())
    }

    /// How much has come of the message that `peer` is in the middle of, if it owes a reply.
    pub fn arriving_bytes(&self, peer: PeerId) -> Option<usize> {
        let handle = self.hub.handle(peer).filter(|it| it.budget.max_reply_bytes() > 0)?;
        Some(handle.traffic.unfinished_bytes()).filter(|bytes| *bytes > 0)
    }

    /// Whether we have stopped reading from `peer`, as while its large reply waits for memory.
    pub fn is_paused(&self, peer: PeerId) -> bool {
        self.hub.handle(peer).is_some_and(|handle| handle.traffic.is_paused())
    }

    /// Says how good a peer has been, which decides whether it keeps its slot. A liar is
    /// disconnected, and its address must wait longer for its next handshake.
    pub fn report_peer(&self, peer: PeerId, reputation: Reputation) {
        self.hub.report_peer(peer, reputation);
    }

    /// Takes back the report that `peer` has lied. Its node and its address wait no longer for that.
    pub fn pardon(&self, peer: PeerId) {
        self.hub.update(|manager, now| manager.pardon(now, peer));
    }

    /// Says how many verified bytes each peer has delivered in all. They add to what it may send
    /// unasked, and it is sent to first. While we need peers the fastest half keep their slots.
    pub fn report_delivered(&self, totals: impl IntoIterator<Item = (PeerId, u64)>) {
        for (peer, bytes) in totals {
            self.hub.note(|manager, now| manager.report_delivered(now, peer, bytes));
            self.hub.uplink.report_delivered(peer, bytes);
        }
    }

    /// Says which header is the newest and how large it is, so that peers may announce it. The blocks just
    /// before it count as new.
    pub fn report_head(&self, number: u64, header_bytes: usize) {
        self.hub.note(|manager, now| manager.report_head(now, number, header_bytes));
        self.hub.uplink.queue().handle_head(number);
        if self.hub.inspect(|manager| manager.has_synced()) {
            self.hub.uplink.queue().handle_synced();
        }
    }

    /// A node that needs peers, because it is syncing or has fallen behind, dials more of them and
    /// swaps useless peers quickly. Any other dials few, and leaves the rest of its slots to joiners.
    /// Once a node has not needed peers, its record says that it holds state.
    pub fn set_needs_peers(&self, needs_peers: bool) {
        self.hub.update(|manager, _| manager.set_needs_peers(needs_peers));
    }

    /// Swaps each dialled peer for another server once it has delivered `quota_bytes`, which spreads a
    /// download over more of them. It gives up fast peers, so lift it when they are needed.
    pub fn set_peer_quota(&self, quota_bytes: Option<u64>) {
        self.hub.note(|manager, _| manager.set_peer_quota(quota_bytes));
    }

    /// Says whether the node has processor time to spare, which at first it has not. Only then does it ask for
    /// compressed ranges, and compress them for peers that ask.
    pub fn set_has_spare_cpu(&self, has_spare_cpu: bool) {
        self.hub.has_spare_cpu.store(has_spare_cpu, Ordering::Relaxed);
    }

    fn has_spare_cpu(&self) -> bool {
        self.hub.has_spare_cpu.load(Ordering::Relaxed)
    }

    /// Dials the bootnodes that are not connected, whether or not there is room. It may be called often.
    pub fn invite_bootnodes(&self) {
        self.hub.update(|manager, now| manager.invite_bootnodes(now));
    }

    /// Says that the node has a complete root, but an old one. While it needs peers, it then swaps them as
    /// often as one that has fallen behind.
    pub fn on_stale(&self) {
        self.hub.update(|manager, _| manager.on_stale());
    }

    /// Says that the node has begun to offer roots, whether or not it still needs peers.
    pub fn on_serving(&self) {
        self.hub.update(|manager, _| manager.on_serving());
        self.waking.on_serving();
    }

    /// Offers eth with this Status on every later connection. The first Status ends the earlier connections,
    /// since they could never carry an access list.
    pub fn set_eth(&self, status: eth::Status) {
        let is_first = self.hub.eth.lock().replace(status).is_none();
        if is_first {
            for (peer, _) in self.hub.peers() {
                self.hub.disconnect(peer, DisconnectReason::REQUESTED);
            }
        }
    }

    /// Changes the Ethereum headers that peers are served.
    pub fn change_eth_headers(&self, change: impl FnOnce(&mut eth::Headers)) {
        change(&mut self.hub.eth_headers.lock());
    }

    /// Says that the chain has a new Ethereum block of `bytes`, so that peers may push it.
    pub fn report_eth_block(&self, bytes: u64) {
        self.hub.note(|manager, now| manager.report_eth_block(now, bytes));
    }

    /// Notes whether every new root takes a heal. Later connections then keep snap/1 wherever they can.
    pub fn set_follows_by_healing(&self, by_healing: bool) {
        self.hub.follows_by_healing.store(by_healing, Ordering::SeqCst);
    }

    /// Lets the dials go ahead that [`Config::hold_dials`] has held. Later calls do nothing.
    pub fn start_dialling(&self) {
        self.hub.may_dial.set(()).ok();
    }

    /// Dials `contact` once. If it answers it is kept like a static peer, but not dialled again.
    pub fn dial(&self, contact: Contact) {
        self.hub.update(|manager, now| manager.invite(now, contact));
    }

    /// Adds a [static peer](Config::static_peers), or gives one a new address.
    pub fn add_peer(&self, url: NodeUrl) -> Result<(), Error> {
        self.discovery.static_peers.ensure_is_allowed(&url)?;
        self.discovery.static_peers.add(url)
    }

    /// Disconnects node `id`, and if it is a static peer, makes it a stranger.
    pub fn remove_peer(&self, id: NodeId) {
        self.discovery.static_peers.remove(id);
    }

    /// Closes a connection, and holds nothing against the peer.
    pub fn disconnect(&self, peer: PeerId) {
        self.hub.disconnect(peer, DisconnectReason::REQUESTED);
    }

    /// Closes a connection. After the frame that is being written come the bytes that
    /// `final_bytes` returns, in place of a Disconnect.
    pub fn close_with(
        &self,
        peer: PeerId,
        final_bytes: impl FnOnce(&mut Sealer, &Layout) -> Vec<u8> + Send + 'static,
    ) {
        if let Some(handle) = self.hub.handle(peer) {
            let layout = handle.layout.clone();
            handle.outbox.close_with(Box::new(move |sealer| final_bytes(sealer, &layout)));
        }
    }

    /// How the latest dials and connections ended, each with its number of nodes, commonest first.
    pub fn close_reasons(&self) -> Vec<(CloseReason, usize)> {
        self.hub.close_reasons.lock().tally()
    }

    /// Who is at the other end of `peer`, or was until lately.
    pub fn peer_info(&self, peer: PeerId) -> Option<PeerInfo> {
        self.hub.peer_info(peer)
    }

    /// Who is connected, oldest first.
    pub fn peers(&self) -> Vec<(PeerId, PeerInfo)> {
        self.hub.peers()
    }

    /// The records of the best nodes that we know, to start the next run with.
    pub fn known_peers(&self) -> Vec<String> {
        self.hub.inspect(PeerManager::known_peers)
    }

    /// How far a node with few slots has got in trying every subnet, for [`Config::tried_subnets`].
    pub fn tried_subnets(&self) -> Vec<Subnet> {
        self.hub.inspect(PeerManager::tried_subnets)
    }

    /// The address that we listen on.
    pub fn local_addr(&self) -> SocketAddr {
        self.hub.config.listen
    }

    /// Our enode URL. Unless it was configured, the address in it is our best guess so far.
    pub fn enode(&self) -> String {
        let query = if self.hub.config.discovers { "" } else { "?discport=0" };
        format!("{}{query}", self.discovery.local_node().contact)
    }

    /// Our current record, as text.
    pub fn enr(&self) -> String {
        self.discovery.local_node().record.to_base64()
    }

    /// Whether other nodes can connect to the address in our record, once we can tell.
    pub fn is_reachable(&self) -> Option<bool> {
        self.discovery.local_node().reachable
    }
}

/// Owns the runtimes, and can end them from anywhere.
#[derive(Default)]
struct Threads(Mutex<Vec<Runtime>>);

impl Threads {
    fn start(&self, builder: &mut runtime::Builder) -> std::io::Result<runtime::Handle> {
        let runtime = builder.build()?;
        let handle = runtime.handle().clone();
        self.0.lock().push(runtime);
        Ok(handle)
    }

    /// The first ends last, since the tasks of all use its timers.
    fn stop(&self) {
        let runtimes = std::mem::take(&mut *self.0.lock());
        for runtime in runtimes.into_iter().rev() {
            // Tokio refuses to wait on a thread that runs tasks, and the caller's may be one.
            let _ = thread::spawn(|| runtime.shutdown_timeout(STOP_TIMEOUT)).join();
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop();
    }
}
