//! Paying the visits: a thread for each node, so that one that hangs holds up no other.
//!
//! The load is fixed for the whole machine. The more nodes there are, the more rarely each is seen.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use alloy_primitives::U256;
use larkspur_net::Contact;
use larkspur_state::{Genesis, SplitMix, Topic};
use larkspur_wire::{Encoding, Request, Response};
use parking_lot::Mutex;
use serde::Deserialize;

use super::client::Client;
use super::judge::Judge;
use super::plan::{self, Window};
use super::snap::{Call, Prober};
use super::visit::{Answer, Probe, State, Status, Visit};
use super::{Findings, Note, Target, ranges};
use crate::now_ms;
use crate::scenario::Scenario;

/// The time from one visit to the next, over all joiners and over all servers.
const JOINER_PACE: Duration = Duration::from_millis(50);
const SERVER_PACE: Duration = Duration::from_millis(150);

/// No node is seen more often than this, so that what it is measured to cost is its own work.
const MIN_PERIOD: Duration = Duration::from_millis(300);

/// A node that restarts can answer too soon for only a moment. So it is seen this often, this many
/// times, unless it is synced sooner.
const EAGER_PERIOD: Duration = Duration::from_millis(50);
const EAGER_VISITS: u32 = 60;

/// One visit in so many also calls as a peer, which costs a handshake.
const PROBE_EVERY: u32 = 4;

/// A node that has not synced bans an address that asks it too much. So it is called from so many, by chance.
const PROBERS: u8 = 16;

/// A joiner's pivot is nearly always among this many of the newest roots.
const PIVOT_ROOTS: usize = 24;

/// Why the checker cannot start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A target's enode URL is malformed.
    #[error("{0} is not an enode URL")]
    Enode(String),
    /// Its own end of the network cannot start.
    #[error(transparent)]
    Network(#[from] larkspur_net::Error),
}

/// Visits nodes until it is finished or dropped.
pub struct Checker {
    shared: Arc<Shared>,
    /// Wakes each node's thread when the node restarts. Dropping it ends the thread.
    restarts: Vec<Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    nodes: Vec<Node>,
    genesis: Genesis,
    judge: Mutex<Judge>,
    probers: Vec<Prober>,
    client_reads: bool,
    seed: u64,
}

struct Node {
    name: String,
    client: Client,
    contact: Contact,
}

impl Checker {
    /// Starts to visit `targets`, each from when it is noted as started.
    pub fn start(scenario: &Scenario, targets: Vec<Target>) -> Result<Self, Error> {
        let node = |Target { name, http, enode, .. }: &Target| {
            let contact = enode.parse().map_err(|_| Error::Enode(enode.clone()))?;
            Ok(Node { name: name.clone(), client: Client::new(*http), contact })
        };
        let cases = targets.iter().map(|target| (target.name.clone(), target.joiner)).collect();
        let judge = Judge::new(scenario, cases, now_ms());
        let shared = Arc::new(Shared {
            nodes: targets.iter().map(node).collect::<Result<_, Error>>()?,
            genesis: judge.model.genesis().clone(),
            judge: Mutex::new(judge),
            probers: (0..PROBERS).map(Prober::start).collect::<Result<_, _>>()?,
            client_reads: scenario.client_reads,
            seed: scenario.seed,
        });
        let spawn = |(node, target): (usize, &Target)| {
            let pace = if target.joiner { JOINER_PACE } else { SERVER_PACE };
            let alike = targets.iter().filter(|other| other.joiner == target.joiner).count();
            let period = (pace * alike as u32).max(MIN_PERIOD);
            let (shared, (restart, restarts)) = (shared.clone(), channel());
            (restart, std::thread::spawn(move || shared.watch(node, period, &restarts)))
        };
        let (restarts, threads) = targets.iter().enumerate().map(spawn).unzip();
        Ok(Self { shared, restarts, threads })
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.shared.nodes.iter().position(|node| node.name == name)
    }

    /// Takes note of what is done to a node. One that is not a target is ignored.
    pub fn note(&self, name: &str, note: Note) {
        let Some(node) = self.find(name) else { return };
        let mut judge = self.shared.judge.lock();
        judge.note(node, note, now_ms());
        if note == Note::Started && judge.model.number() > judge.model.past_blocks() {
            self.restarts[node].send(()).ok();
        }
    }

    /// Whether it asks nodes for more than their status.
    pub fn reads(&self) -> bool {
        self.shared.client_reads
    }

    /// Visits a node now. If it answers a read rightly, returns that read in words.
    pub fn first_read(&self, name: &str) -> Option<String> {
        let node = self.find(name)?;
        let mut rng = SplitMix::new(self.shared.seed, Topic::Visit, node as u32, 1);
        let visit = self.shared.visit(node, false, &mut rng);
        let number = self.shared.judge.lock().hear(node, &visit)?;
        let (read, Answer::Result(balance)) = visit.reads.first()? else { return None };
        let (address, balance) =
            (self.shared.genesis.address(read.account), U256::deserialize(balance).ok()?);
        Some(format!("{}({address}) at block {number} = {balance}", read.method.name()))
    }

    /// Whether a node sends a peer the block with this `number`.
    pub fn sends_block(&self, name: &str, number: u64) -> bool {
        let contact = self.find(name).map(|node| &self.shared.nodes[node].contact);
        // The visits call from the same addresses, and a node takes one connection from each.
        let call =
            contact.and_then(|it| self.shared.probers.iter().take(3).find_map(|by| by.call(it)));
        let request = Request::GetBlocks { first: number, count: 1, bytes: 1 };
        let answers = call.map(|mut call| call.ask(vec![request], Encoding::Packed));
        answers.is_some_and(|answers| answers.iter().any(|(_, answer)| !answer.is_refusal()))
    }

    /// What has been found so far.
    pub fn findings(&self) -> Findings {
        // A checker that has crashed must not pass for one that found nothing.
        assert!(!self.threads.iter().any(JoinHandle::is_finished), "the checker has crashed");
        self.shared.judge.lock().findings()
    }

    /// Waits for the visits under way, and says what was found. Call it before nodes are stopped.
    pub fn finish(self) -> Findings {
        drop(self.restarts);
        for thread in self.threads {
            // A checker that has crashed must not pass for one that found nothing.
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
        self.shared.judge.lock().findings()
    }
}

impl Shared {
    fn watch(&self, node: usize, period: Duration, restarts: &Receiver<()>) {
        let mut rng = SplitMix::new(self.seed, Topic::Visit, node as u32, 0);
        let mut eager_visits = 0;
        loop {
            // Uneven waits keep the visits out of step with the roots, and with each other.
            let wait = if eager_visits > 0 { EAGER_PERIOD } else { period };
            match restarts.recv_timeout(wait.mul_f64(0.5 + rng.unit())) {
                Ok(()) => eager_visits = EAGER_VISITS,
                Err(RecvTimeoutError::Timeout) => eager_visits = eager_visits.saturating_sub(1),
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if self.judge.lock().started_ms(node).is_none() {
                continue;
            }
            let as_peer = eager_visits > 0 || rng.below(PROBE_EVERY) == 0;
            let visit = self.visit(node, as_peer, &mut rng);
            self.judge.lock().hear(node, &visit);
            if visit.synced_at().next().is_some() {
                eager_visits = 0;
            }
        }
    }

    fn visit(&self, node: usize, as_peer: bool, rng: &mut SplitMix) -> Visit {
        let Node { client, contact, .. } = &self.nodes[node];
        let mut visit = Visit { sent_ms: now_ms(), ..Visit::default() };
        visit.before = client.status();
        visit.status_ms = now_ms().saturating_sub(visit.sent_ms);
        let Some(status) = visit.before.clone() else { return visit };
        if !self.client_reads {
            return visit;
        }
        let window = Window { oldest: visit.oldest(), newest: status.number.unwrap_or(0) };

        visit.first = client.number();
        let ready_ms = now_ms();
        visit.ready = client.ready();
        visit.answered_ms = if visit.ready == Some(true) { ready_ms } else { visit.sent_ms };
        if status.state == State::Synced {
            let number = window.any(rng);
            visit.named = client.hash(number).map(|hash| (number, hash));
        }
        let mut reads = {
            let mut judge = self.judge.lock();
            judge.reach(window.newest, visit.sent_ms);
            plan::reads(&judge.model, window, visit.named, rng)
        };
        if visit.synced_at().next().is_none() {
            // Refusals are all alike, and a joiner's time is being measured.
            reads.truncate(2);
        }
        for read in reads {
            let sent_ms = now_ms();
            let answer = client.call(read.method.name(), &read.params(&self.genesis));
            if matches!(answer, Answer::Result(_)) {
                visit.answered_ms = sent_ms;
            }
            visit.reads.push((read, answer));
            if matches!(visit.reads.last(), Some((_, Answer::Lost))) {
                break;
            }
        }
        visit.last = client.number();

        // A node that holds no root and passes nothing on has nothing to mix up, and needs every slot
        // for its sources.
        if as_peer
            && (status.root.is_some() || status.to_joiners_bytes > 0)
            && let Some(mut call) = self.probers[rng.below(PROBERS.into()) as usize].call(contact)
        {
            if status.root.is_some() {
                visit.probes = self.probe(&mut call, &status, window, rng);
            }
            if call.has_pieces {
                visit.pieces = self.probe_by_hash(&mut call, rng);
            }
        }
        visit.after = client.status();
        visit.ended_ms = now_ms();
        visit
    }

    /// Asks for a root that the node holds, one that it has dropped, and one that never was. Then it asks by hash.
    fn probe(
        &self,
        call: &mut Call<'_>,
        status: &Status,
        window: Window,
        rng: &mut SplitMix,
    ) -> Vec<Probe> {
        let mut plans = Vec::new();
        {
            let judge = self.judge.lock();
            let newest_before =
                |end| judge.roots.range(..end).next_back().map(|(n, root)| (Some(*n), *root));
            let held = newest_before(window.any(rng).saturating_add(1))
                .filter(|(n, _)| *n >= status.oldest);
            let held = held.or(status.root.map(|root| (status.number, root)));
            let invented = (None, rng.bytes().into());
            for (number, root) in
                held.into_iter().chain(newest_before(window.oldest)).chain([invented])
            {
                let leaf = plan::leaf(&judge.model, window, rng);
                let requests = ranges::requests(&judge.model, leaf, root, number.unwrap_or(0));
                plans.push((number, root, requests));
            }
        }
        let encoding = if rng.below(2) == 0 { Encoding::Snap } else { Encoding::Packed };
        let probe = |(number, root, requests)| Probe {
            number,
            root,
            exchanges: call.ask(requests, encoding),
        };
        plans.into_iter().map(probe).collect()
    }

    fn probe_by_hash(&self, call: &mut Call<'_>, rng: &mut SplitMix) -> Vec<(Request, Response)> {
        let roots =
            Vec::from_iter(self.judge.lock().roots.values().rev().take(PIVOT_ROOTS).copied());
        let ask = |request| call.ask(vec![request], Encoding::Packed).pop();
        super::pieces::exchanges(&roots, rng.bytes().into(), ask)
    }
}
