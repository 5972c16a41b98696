//! Several nodes that have only each other, on a chain that stands still.

use std::path::PathBuf;
use std::time::Duration;

use larkspur_serve::{RecentPieces, answer_while_joining};
use larkspur_simfs::{Holds, SimFs, StoreFile};
use larkspur_sync::{Event, PeerId, Reputation};
use larkspur_trie::{NodeName, Span, Tree};
use larkspur_wire::{Class, Encoding, Raw, Request, Response};

use crate::chain::Chain;
use crate::joiner::{Joiner, TURN};

type Tamper = Box<dyn FnMut(usize, &Request, &mut Response)>;

/// The clock, long after the last header.
const LATER_MS: u64 = 3_600_000;

/// Each node's number is its id as a peer of the others.
pub(super) struct Group {
    pub nodes: Vec<Joiner>,
    /// It may change what the node with this number answers.
    pub tamper: Tamper,
}

/// A node with pages of this size that is complete at the chain's head.
pub(super) fn node(chain: &Chain, page_bytes: usize) -> Joiner {
    let mut node = Joiner::with(chain, 2, |config| config.seed = page_bytes as u64);
    node.options.page_bytes = page_bytes;
    node.crash();
    node.finish(chain);
    node
}

/// Cuts its power, does `harm` to its disk, and starts it on what a repair leaves.
pub(super) fn damage(node: &mut Joiner, harm: impl FnOnce(&SimFs)) {
    let options = node.options.clone();
    node.restart(|disk| {
        harm(disk);
        disk.repair_store(options.clone()).unwrap();
        disk.open_store(options).unwrap()
    });
    assert!(node.store().head().is_none(), "it needs no peer");
}

/// Spoils every record of the log that `is_lost`, by what it holds and whether it is a delta.
pub(super) fn lose(disk: &SimFs, is_lost: impl Fn(Holds, bool) -> bool) {
    for (file, at) in last_bytes(disk, is_lost) {
        disk.flip_bit(&file, at);
    }
}

/// The last byte of each such record, in the order of the log.
pub(super) fn last_bytes(
    disk: &SimFs,
    is_lost: impl Fn(Holds, bool) -> bool,
) -> Vec<(PathBuf, usize)> {
    let mut places = Vec::new();
    for file in disk.files().iter().filter(|file| file.extension() == Some("log".as_ref())) {
        for record in StoreFile::sound_records(disk, file) {
            if is_lost(record.holds(), record.payload[0] == larkspur_simfs::Record::DELTA) {
                places.push((file.clone(), record.at.end - 1));
            }
        }
    }
    places
}

pub(super) fn lose_blocks(disk: &SimFs) {
    disk.block_log_files().iter().for_each(|file| disk.replace(file, None));
}

impl Group {
    pub(super) fn new(nodes: impl Into<Vec<Joiner>>) -> Self {
        let mut group = Self { nodes: nodes.into(), tamper: Box::new(|_, _, _| {}) };
        group.restart();
        group
    }

    /// Cuts the power of all, and connects each to every other.
    pub(super) fn restart(&mut self) {
        let count = self.nodes.len() as PeerId;
        for (number, node) in (0..).zip(&mut self.nodes) {
            node.disconnect(0);
            node.disconnect(1);
            node.unix_ms = LATER_MS;
            node.crash();
            node.sent = Some(Vec::new());
            (0..count).filter(|peer| *peer != number).for_each(|peer| node.connect_quietly(peer));
        }
    }

    pub(super) fn turn(&mut self, chain: &Chain) {
        for from in 0..self.nodes.len() {
            self.nodes[from].turn(chain, |_| false);
            assert!(self.nodes[from].synced_at().is_none());
            for (to, raw) in self.nodes[from].sent.replace(Vec::new()).unwrap() {
                if (to as usize) < self.nodes.len() {
                    self.carry(from, to as usize, raw);
                }
            }
        }
    }

    fn carry(&mut self, from: usize, to: usize, raw: Raw) {
        if raw.class() != Ok(Class::Request) {
            return self.nodes[to].handle(Event::Message(from as PeerId, raw));
        }
        let (id, encoding, request) = Request::decode(&raw).unwrap();
        let mut response = answer(&self.nodes[to], &request, encoding);
        (self.tamper)(to, &request, &mut response);
        self.nodes[from].handle(Event::Message(to as PeerId, response.encode(id, encoding)));
    }

    pub(super) fn run(&mut self, chain: &Chain, until: impl Fn(&[Joiner]) -> bool) {
        let mut waited = Duration::ZERO;
        while !until(&self.nodes) {
            let heads = self.nodes.iter().map(|node| node.store().head().map(|it| it.number));
            assert!(waited.as_secs() < 180, "stuck at {:?}", Vec::from_iter(heads));
            self.turn(chain);
            waited += TURN;
        }
    }

    /// Runs until all are complete at root `number`, and checks all of it. Nobody may have been called a liar,
    /// and nobody answers a request that names that root.
    pub(super) fn finish_at(&mut self, chain: &Chain, number: u64) {
        self.run(chain, |nodes| nodes.iter().all(|node| is_at(node, number)));
        for node in &self.nodes {
            chain.assert_is(number, &node.store().reader().latest().unwrap().1);
            node.store().audit(|_| {}).unwrap();
            assert!(!node.has_judged(Reputation::Liar));
            let (root, span, bytes) = (node.store().root(), Span::ALL, 1000);
            let by_root = Request::GetAccountRange { root, span, bytes, known: 0 };
            let by_top =
                Request::GetPiece { node: NodeName::top(Tree::Accounts, root), span, bytes };
            assert!(
                [by_root, by_top].iter().all(|it| answer(node, it, Encoding::Packed).is_refusal())
            );
        }
    }

    pub(super) fn finish(&mut self, chain: &Chain) {
        self.finish_at(chain, chain.head().number);
    }
}

pub(super) fn is_at(node: &Joiner, number: u64) -> bool {
    node.store().head().is_some_and(|head| head.number == number)
}

/// What a node answers that has not caught up.
fn answer(node: &Joiner, request: &Request, encoding: Encoding) -> Response {
    node.engine.chain().answer(request).unwrap_or_else(|| {
        let (reader, recent) = (node.store().reader(), RecentPieces::default());
        let answer = answer_while_joining(&reader, &recent, request, encoding, Duration::MAX);
        answer.unwrap().into_response()
    })
}
