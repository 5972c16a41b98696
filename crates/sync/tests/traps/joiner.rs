//! A joining node in virtual time, whose peers answer as the test says.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Header, TrustedHeader, ValidatorHistory};
use larkspur_simfs::{SimFs, Survives};
use larkspur_store::{Error, Options, Store};
use larkspur_sync::{
    Action, Config, Connection, Engine, Event, Job, Now, PeerId, Ready, Reputation, Resume, Subnet,
};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Fingerprints, Kind, Tree};
use larkspur_wire::{
    Class, Credentials, Encoding, Gossip, MAX_HEADERS, Raw, Request, Response, Tip,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::chain::{Chain, leaves, tip_of};

pub(crate) const ENCODINGS: [Encoding; 2] = [Encoding::Snap, Encoding::Packed];

/// The time between two turns, and so every peer's round trip.
pub(crate) const TURN: Duration = Duration::from_millis(20);

/// A join here takes a few virtual seconds, and one that waits out a timeout about thirty.
const STUCK_AFTER: Duration = Duration::from_secs(300);

/// So small that the accounts and the giant each take a dozen requests or more.
pub(crate) const REQUEST_BYTES: usize = 2000;

/// The largest message that a node of any release takes unasked before it has synced.
const RELEASED_LIMIT_BYTES: usize = 96 << 10;

/// A request, and its honest answer at the time when it was made.
#[derive(Clone, Debug)]
pub(crate) struct Exchange {
    pub peer: PeerId,
    pub id: u64,
    pub encoding: Encoding,
    pub request: Request,
    pub response: Response,
}

impl Exchange {
    pub(crate) fn is_storage_of(&self, account: B256) -> bool {
        matches!(&self.request, Request::GetStorageRanges { accounts, .. } if accounts.contains(&account))
    }

    pub(crate) fn is_accounts_with(&self, key: B256) -> bool {
        matches!(&self.request, Request::GetAccountRange { span, .. } if span.contains(&key))
    }

    /// Sends every answer, but has no code. The store is then never declared complete, and goes on
    /// taking what it is sent.
    pub(crate) fn without_code(&mut self) -> bool {
        if let Response::ByteCodes(codes) = &mut self.response {
            codes.clear();
        }
        true
    }

    /// Answers only a request for the tip, with `tip` and no header.
    pub(crate) fn show_tip(&mut self, tip: Tip) -> bool {
        self.show_tip_as(tip, crate::chain::VETERAN)
    }

    /// The same, from a peer with these `credentials`.
    pub(crate) fn show_tip_as(&mut self, tip: Tip, credentials: Credentials) -> bool {
        let is_asked = matches!(self.request, Request::GetTip { .. });
        if is_asked {
            self.response = Response::Tip(tip, Some(credentials), None);
        }
        is_asked
    }

    /// Answers only a request for a header or for the tip, as a peer that has these `headers`.
    pub(crate) fn show_header(&mut self, headers: &[TrustedHeader]) -> bool {
        if let Request::GetTip { number, .. } = self.request {
            self.response = tip_of(headers, number);
            return true;
        }
        let Request::GetBlocks { first, bytes: 0, .. } = self.request else { return false };
        let known = headers.iter().filter(|it| it.number == first);
        self.response =
            Response::Blocks(known.map(|it| (it.signed().clone(), Default::default())).collect());
        true
    }

    /// The places of the trie nodes or diffs that it asks for.
    pub(crate) fn nodes_asked(&self) -> Vec<(Tree, larkspur_trie::Path)> {
        match &self.request {
            Request::GetTrieNodes { paths, .. } => paths.iter().flatten().copied().collect(),
            Request::GetTrieDiffs { sketches, .. } => {
                let path = |sketch| Fingerprints::decode(sketch).unwrap().path();
                sketches.iter().map(|(tree, sketch)| (*tree, path(sketch))).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(crate) fn is_nodes(&self) -> bool {
        matches!(self.request, Request::GetTrieNodes { .. } | Request::GetTrieDiffs { .. })
    }
}

/// Those of a store in which even this small state has many pages, and a heal can be too large to
/// keep the held roots.
pub(crate) fn options() -> Options {
    Options { network: 1, page_bytes: 1200, heal_bytes: 1 << 16, ..Options::default() }
}

pub(crate) struct Joiner {
    pub engine: Engine,
    pub now: Duration,
    /// Exchanges whose answers were sent, and those whose answers were kept back.
    pub answered: Vec<Exchange>,
    pub withheld: Vec<Exchange>,
    pub judged: Vec<(PeerId, Reputation)>,
    /// Peers that claim other roots than the chain's window.
    pub claims: BTreeMap<PeerId, RangeInclusive<u64>>,
    /// The peers that connect without lark/3.
    pub released: Vec<PeerId>,
    /// The peers that it names or remembers, if its settings say that there are any.
    pub witnesses: Vec<PeerId>,
    /// The wall clock. The chain's headers are all of time zero.
    pub unix_ms: u64,
    /// The headers that it has announced, and to whom.
    pub announced: Vec<(PeerId, Header)>,
    pub needs_peers: bool,
    pub was_stale: bool,
    ready: Option<Ready>,
    pub disk_stalled: bool,
    /// Whether the [invariant](Self::assert_invariant) is checked after each write, which reads the whole state.
    pub checks_each_write: bool,
    /// While this is set, jobs that read the store for a heal are put here and not run.
    pub held_sketches: Option<Vec<Job>>,
    /// The same for jobs that read the pages of a block.
    pub held_reads: Option<Vec<Job>>,
    /// While this is set, all that it sends is put here, for the test to carry.
    pub sent: Option<Vec<(PeerId, Raw)>>,
    /// How many answers its link carries in a turn.
    pub answers_per_turn: usize,
    /// Each peer, and what it last said that it holds.
    peers: BTreeMap<PeerId, Option<RangeInclusive<u64>>>,
    asked: Vec<(PeerId, Raw)>,
    events: Vec<Event>,
    for_disk: VecDeque<Action>,
    /// For the next restart.
    pub config: Config,
    pub options: Options,
    /// The record of validators that it is to find, if any.
    pub validators: Option<Vec<u8>>,
    store: Option<Store>,
    pub disk: SimFs,
}

impl Joiner {
    /// An empty node with the peers 0 and 1.
    pub(crate) fn new(chain: &Chain, encoding: Encoding) -> Self {
        Self::with(chain, 2, |config| config.packed = encoding == Encoding::Packed)
    }

    pub(crate) fn with(chain: &Chain, peers: u64, configure: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(chain.network.clone());
        (config.max_request_bytes, config.seed) = (REQUEST_BYTES, 0);
        configure(&mut config);
        let mut joiner = Self {
            engine: Engine::new(config.clone()),
            now: Duration::ZERO,
            answered: Vec::new(),
            withheld: Vec::new(),
            judged: Vec::new(),
            claims: BTreeMap::new(),
            released: Vec::new(),
            witnesses: vec![0, 5],
            unix_ms: 0,
            announced: Vec::new(),
            needs_peers: true,
            was_stale: false,
            ready: None,
            disk_stalled: false,
            checks_each_write: true,
            held_sketches: None,
            held_reads: None,
            sent: None,
            answers_per_turn: usize::MAX,
            peers: (0..peers).map(|peer| (peer, None)).collect(),
            asked: Vec::new(),
            events: Vec::new(),
            for_disk: VecDeque::new(),
            config,
            options: options(),
            validators: None,
            store: None,
            disk: SimFs::default(),
        };
        joiner.crash();
        joiner
    }

    /// A node that is complete at the chain's head, and has forgotten how it got there.
    pub(crate) fn synced(chain: &Chain, encoding: Encoding) -> Self {
        let mut joiner = Self::new(chain, encoding);
        joiner.finish(chain);
        joiner.answered.clear();
        joiner
    }

    pub(crate) fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    /// The last of the blocks that are saved because they wait to be applied.
    pub(crate) fn last_waiting_block(&self) -> Option<alloy_primitives::Bytes> {
        self.store().reader().waiting_blocks().unwrap().pop().map(|saved| saved.block)
    }

    /// Starts again from the disk, which has lost all that came after the last checkpoint.
    pub(crate) fn crash(&mut self) {
        let options = self.options.clone();
        self.restart(|disk| disk.open_store(options).unwrap());
    }

    /// Crashes once it has saved its history of validators, which has any proof of two chains.
    pub(crate) fn crash_with_its_history(&mut self) {
        self.validators = Some(self.engine.chain().validators().to_record());
        self.crash();
    }

    /// Starts again with its operator's word that `block` is given up.
    pub(crate) fn give_up(&mut self, block: &TrustedHeader) {
        self.config.give_up_blocks.push(block.hash());
        self.crash_with_its_history();
    }

    /// Has the store of a node that has just started open only after all that has been handed in since.
    pub(crate) fn open_late(&mut self) {
        self.events.rotate_left(2);
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.engine.chain().validators().equivocation().is_some()
    }

    /// Starts again after a clean stop.
    pub(crate) fn stop_and_start(&mut self) {
        self.store.take().unwrap().close().unwrap();
        self.crash();
    }

    /// Crashes, and forgets how far the validators have got, as when the end of its block log is lost.
    pub(crate) fn crash_and_forget_the_head(&mut self) {
        self.store().reader().save_chain_notes(Default::default()).unwrap();
        self.crash();
    }

    /// Cuts the power, and starts again on the store that `reopen` makes of the disk.
    pub(crate) fn restart(&mut self, reopen: impl FnOnce(&SimFs) -> Store) {
        self.store = None;
        self.disk.cut_power(Survives::None, &mut StdRng::seed_from_u64(0));
        self.store = Some(reopen(&self.disk));
        let network = self.config.network.clone();
        let validators = match &self.validators {
            Some(record) => ValidatorHistory::restore(network, record).unwrap().0,
            None => ValidatorHistory::new(network),
        };
        self.engine = Engine::with_validators(validators, self.config.clone());
        (self.asked, self.events, self.for_disk, self.ready) = Default::default();
        self.handle(Event::Opened(Resume::of(self.store()).unwrap()));
        self.handle(Event::FilesChecked);
        for peer in Vec::from_iter(self.peers.keys().copied()) {
            self.connect(peer);
        }
    }

    /// Compacts the store as the supervisor does, and then finds room.
    fn on_full_disk(&mut self) {
        self.store = None;
        self.disk
            .open_store(self.options.clone())
            .and_then(|mut store| store.recover_room(|| true))
            .ok();
        self.disk.set_capacity(None);
        self.reopen();
    }

    /// Has the store repaired after `harm` to its files. The engine goes on.
    pub(crate) fn repair_after(&mut self, harm: impl FnOnce(&SimFs)) {
        self.store = None;
        harm(&self.disk);
        self.disk.repair_store(self.options.clone()).unwrap();
        self.reopen();
    }

    /// Closes the store, and opens it again. The engine goes on.
    pub(crate) fn reopen(&mut self) {
        self.store = None;
        (self.for_disk, self.ready) = Default::default();
        self.handle(Event::Closed);
        self.store = Some(self.disk.open_store(self.options.clone()).unwrap());
        self.handle(Event::Opened(Resume::of(self.store()).unwrap()));
        self.handle(Event::FilesChecked);
    }

    pub(crate) fn connect(&mut self, peer: PeerId) {
        self.peers.insert(peer, None);
        self.connect_quietly(peer);
    }

    /// Connects a peer that announces only what the test has it announce.
    pub(crate) fn connect_quietly(&mut self, peer: PeerId) {
        let subnet = Subnet::of([10, 0, peer as u8, 1].into());
        self.handle(Event::Connected(peer, Connection { lark: true, subnet, dialled: true }));
        let is_released = self.released.contains(&peer);
        if !is_released {
            self.handle(Event::SpeaksLark3(peer));
        }
        if self.witnesses.contains(&peer) {
            let node = B256::with_last_byte(peer as u8);
            self.handle(Event::Witness { peer, node, speaks_lark_4: !is_released });
        }
    }

    /// Connects a peer that speaks only snap/1.
    pub(crate) fn connect_snap(&mut self, peer: PeerId) {
        let subnet = Subnet::of([10, 0, peer as u8, 1].into());
        self.handle(Event::Connected(peer, Connection { lark: false, subnet, dialled: true }));
    }

    /// Connects a peer that speaks only snap/2.
    pub(crate) fn connect_snap_2(&mut self, peer: PeerId) {
        let subnet = Subnet::of([10, 0, peer as u8, 1].into());
        self.handle(Event::ConnectedBySnap2(
            peer,
            Connection { lark: false, subnet, dialled: true },
        ));
    }

    pub(crate) fn gossip(&mut self, peer: PeerId, gossip: &Gossip) {
        self.handle(Event::Message(peer, gossip.encode()));
    }

    /// The header that it answers reads at, if it is synced.
    pub(crate) fn synced_at(&self) -> Option<TrustedHeader> {
        Some(self.ready.as_ref()?.synced(&self.store().reader(), self.unix_ms)?.0)
    }

    pub(crate) fn disconnect(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
        self.asked.retain(|(asked, _)| *asked != peer);
        self.handle(Event::Disconnected(peer));
    }

    /// Lets a [`TURN`] pass. `send` may alter each answer, and says whether it is sent.
    pub(crate) fn turn(&mut self, chain: &Chain, mut send: impl FnMut(&mut Exchange) -> bool) {
        self.now += TURN;
        self.hear_of(chain);
        let later = self.asked.split_off(self.asked.len().min(self.answers_per_turn));
        for (peer, raw) in std::mem::replace(&mut self.asked, later) {
            let (id, encoding, request) = Request::decode(&raw).unwrap();
            let response = chain.answer(&request, encoding);
            let mut exchange = Exchange { peer, id, encoding, request, response };
            if send(&mut exchange) { self.deliver(exchange) } else { self.withheld.push(exchange) }
        }
        self.act(chain);
    }

    /// Lets a stalled disk do its oldest job.
    pub(crate) fn do_one_disk_job(&mut self, chain: &Chain) {
        if let Some(action) = self.for_disk.pop_front() {
            self.disk_stalled = false;
            self.perform(action, chain);
            self.disk_stalled = true;
        }
    }

    /// Lets it do all that it has now.
    pub(crate) fn do_disk_jobs(&mut self, chain: &Chain) {
        (0..self.for_disk.len()).for_each(|_| self.do_one_disk_job(chain));
    }

    pub(crate) fn deliver(&mut self, exchange: Exchange) {
        let Exchange { peer, id, encoding, response, .. } = &exchange;
        self.handle(Event::Message(*peer, response.encode(*id, *encoding)));
        self.answered.push(exchange);
    }

    pub(crate) fn deliver_withheld(&mut self) {
        assert!(!self.withheld.is_empty(), "nothing was withheld");
        std::mem::take(&mut self.withheld).into_iter().for_each(|late| self.deliver(late));
    }

    pub(crate) fn run(
        &mut self,
        chain: &Chain,
        mut send: impl FnMut(&mut Exchange) -> bool,
        until: impl Fn(&Self) -> bool,
    ) {
        let deadline = self.now + STUCK_AFTER;
        while !until(self) {
            assert!(self.now < deadline, "stuck at {:?}", self.engine.report().peers);
            self.turn(chain, &mut send);
        }
    }

    pub(crate) fn run_for(
        &mut self,
        chain: &Chain,
        time: Duration,
        send: impl FnMut(&mut Exchange) -> bool,
    ) {
        let end = self.now + time;
        self.run(chain, send, |joiner| joiner.now >= end);
    }

    /// Runs until the store is complete at the newest root that peers hold, and checks all of it.
    pub(crate) fn finish_with(&mut self, chain: &Chain, send: impl FnMut(&mut Exchange) -> bool) {
        let number = *chain.window.end();
        self.run(chain, send, |joiner| {
            joiner.store().head().is_some_and(|head| head.number == number)
        });
        chain.assert_is(number, &self.store().reader().latest().unwrap().1);
        self.store().audit(|_| {}).unwrap();
    }

    /// Finishes with honest peers, none of whom may ever have been called a liar.
    pub(crate) fn finish(&mut self, chain: &Chain) {
        self.finish_with(chain, |_| true);
        assert!(!self.has_judged(Reputation::Liar), "{:?}", self.judged);
    }

    /// Whether it has every leaf of the chain's head, if not all of its code.
    pub(crate) fn has_all_leaves(&self, chain: &Chain) -> bool {
        self.store().root() == chain.head().root
            && self.store().debts().all(|(_, debt)| !debt.owes_storage())
    }

    /// Whether it has done so in the last turn.
    pub(crate) fn has_asked_for_a_header(&self) -> bool {
        let mut requests = self.asked.iter().map(|(_, raw)| Request::decode(raw).unwrap().2);
        requests.any(|request| {
            matches!(request, Request::GetBlocks { bytes: 0, .. } | Request::GetTip { .. })
        })
    }

    pub(crate) fn has_judged(&self, reputation: Reputation) -> bool {
        self.judged.iter().any(|(_, judged)| *judged == reputation)
    }

    /// How many leaves of `tree` are stored.
    pub(crate) fn stored(&self, tree: Tree) -> usize {
        leaves(&self.store().reader().working(), tree).len()
    }

    /// The size of the answers that were sent.
    pub(crate) fn received(&self) -> usize {
        self.answered.iter().map(|exchange| exchange.response.bytes()).sum()
    }

    /// Roots are those of the stored leaves, debts are exactly the mismatches, and no slot has
    /// outlived its account.
    pub(crate) fn assert_invariant(&self, chain: &Chain) {
        let (store, reader) = (self.store(), self.store().reader());
        let view = reader.working();
        let accounts = leaves(&view, Tree::Accounts);
        assert_eq!(store.root(), larkspur_trie::root(Kind::Account, &accounts));
        let links: BTreeMap<_, _> =
            accounts.iter().map(|(key, slim)| (*key, Account::links(slim))).collect();
        let contracts = chain.keys.iter().filter(|(_, keys)| !keys.is_empty());
        let contracts = contracts.filter_map(|(tree, _)| tree.account());
        let roots: BTreeMap<_, _> = contracts
            .map(|key| (key, larkspur_trie::root(Kind::Slot, &leaves(&view, Tree::Storage(key)))))
            .collect();
        assert!(roots.iter().all(|(key, root)| *root == EMPTY_ROOT || links.contains_key(key)));
        let owing = links.iter().filter(|(key, (storage_root, code))| {
            storage_root != roots.get(*key).unwrap_or(&EMPTY_ROOT)
                || (*code != EMPTY_CODE && reader.code(code).unwrap().is_none())
        });
        assert!(store.debts().map(|(key, _)| key).eq(owing.map(|(key, _)| key)));
    }

    pub(crate) fn handle(&mut self, event: Event) {
        self.events.push(event);
    }

    fn hear_of(&mut self, chain: &Chain) {
        for (peer, said) in self.peers.clone() {
            let roots = Some(self.claims.get(&peer).unwrap_or(&chain.window).clone());
            if roots != said {
                self.peers.insert(peer, roots.clone());
                let headers = chain.headers.iter().rev().take(MAX_HEADERS);
                let headers =
                    Gossip::Headers(headers.map(|header| header.signed().clone()).collect());
                self.handle(Event::Message(peer, headers.encode()));
                let blocks = roots.clone().filter(|_| chain.offers_blocks);
                self.handle(Event::Message(
                    peer,
                    Gossip::Holding { roots, blocks, state_bytes: None }.encode(),
                ));
            }
        }
    }

    /// Does what the engine says, until it has no more to say.
    fn act(&mut self, chain: &Chain) {
        loop {
            let now = Now { monotonic: self.now, unix_ms: self.unix_ms };
            let mut actions = self.engine.step(now, self.events.drain(..));
            if !self.disk_stalled {
                actions.splice(..0, self.for_disk.drain(..));
            }
            if actions.is_empty() {
                return;
            }
            for action in actions {
                // The jobs of an opening end with it.
                let is_closed = self.events.iter().any(|event| matches!(event, Event::Closed));
                if !(is_closed && matches!(action, Action::Run(_))) {
                    self.perform(action, chain);
                }
            }
        }
    }

    fn perform(&mut self, action: Action, chain: &Chain) {
        if let Action::Send(_, raw) = &action {
            let bytes = raw.payload.len();
            assert!(bytes <= RELEASED_LIMIT_BYTES, "a joiner would ban it for {bytes} bytes");
        }
        match action {
            Action::Run(Job::Write(_) | Job::Checkpoint(_)) if self.disk_stalled => {
                self.for_disk.push_back(action)
            }
            Action::Run(job @ Job::Sketch(_)) if self.held_sketches.is_some() => {
                self.held_sketches.get_or_insert_default().push(job)
            }
            Action::Run(job @ Job::ReadAhead(_)) if self.held_reads.is_some() => {
                self.held_reads.get_or_insert_default().push(job)
            }
            Action::Send(peer, raw) if self.sent.is_some() => {
                self.sent.get_or_insert_default().push((peer, raw))
            }
            Action::Send(peer, raw) if raw.class() == Ok(Class::Request) => {
                self.asked.push((peer, raw))
            }
            Action::Send(peer, raw) => {
                if let Ok(Gossip::Headers(headers)) = Gossip::decode(&raw) {
                    self.announced.extend(headers.iter().map(|signed| (peer, signed.header)));
                }
            }
            Action::Ready(ready) => self.ready = Some(ready),
            Action::NeedPeers(needs_peers) => self.needs_peers = needs_peers,
            Action::Share { pivot, nodes } => self.store().reader().share(pivot, nodes),
            Action::Stale => self.was_stale = true,
            Action::Blame(..) => {}
            Action::Pardon(peer) => self.judged.push((peer, Reputation::Unknown)),
            Action::ReportPeer(peer, reputation) => self.judged.push((peer, reputation)),
            Action::Run(job) => {
                let event = match job.run(self.store.as_mut().unwrap()) {
                    Err(Error::Full) => return self.on_full_disk(),
                    event => event.unwrap(),
                };
                if self.checks_each_write && matches!(event, Event::Written(_)) {
                    self.assert_invariant(chain);
                }
                self.handle(event);
                if self.store().must_reopen() {
                    self.store.take().unwrap().close().unwrap();
                    self.reopen();
                }
            }
        }
    }
}
