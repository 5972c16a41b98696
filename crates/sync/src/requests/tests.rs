//! The scheduler's rules, each on one small piece of work.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Network, ValidatorHistory};
use larkspur_trie::{Leaves, Span};
use larkspur_wire::{Class, Encoding, PeerId, Raw, Response, Subnet};

use super::Scheduler;
use crate::chain::Chain;
use crate::clock::TICK;
use crate::config::{Config, MAX_REPLY_DELAY, REPLY_TIMEOUT};
use crate::jobs::{Backlog, Verdict};
use crate::peers::{Connection, Peers};
use crate::task::{Assignment, Capacity, Pivot, Task, TaskSource};

const CODE_BYTES: usize = 50_000;

/// One task that is wanted for ever.
struct OneTask {
    task: fn() -> Task,
    is_free: bool,
}

impl TaskSource for OneTask {
    fn is_hurried(&self) -> bool {
        matches!((self.task)(), Task::Prefetch { .. })
    }

    fn is_sharing(&self) -> bool {
        false
    }

    fn take(&mut self, peer: &Capacity) -> Option<Assignment> {
        if self.is_hurried() && !peer.takes_prefetches {
            return None;
        }
        let task = (self.task)();
        let assignment = Assignment::new(task, Pivot::default(), CODE_BYTES, CODE_BYTES);
        (peer.roots.is_some() && std::mem::take(&mut self.is_free)).then_some(assignment)
    }

    fn release(&mut self, _: &Task) {
        assert!(!std::mem::replace(&mut self.is_free, true), "it was released twice");
    }

    fn pivot(&self) -> Option<Pivot> {
        Some(Pivot::default())
    }

    fn free_bytes(&self) -> Option<f64> {
        None
    }
}

/// A request's peer and id.
type Sent = (PeerId, u64);

struct Bench {
    scheduler: Scheduler,
    peers: Peers,
    work: OneTask,
    now: Duration,
    stalls: Vec<PeerId>,
}

impl Bench {
    /// Peers are numbered from zero, and each is given as its subnet and whether we dialled it.
    fn new(seed: u64, connections: impl IntoIterator<Item = (u8, bool)>) -> Self {
        let network = Network::parse("id = 1\nroot_interval = '2s'\nretained_roots = 16").unwrap();
        let mut peers = Peers::new(usize::MAX);
        for (id, (subnet, dialled)) in (0..).zip(connections) {
            let subnet = Subnet::of([10, 0, subnet, 1].into());
            peers.add(id, Connection { lark: true, subnet, dialled }, Duration::ZERO);
            peers[id].announced(Some(0..=0), None, None);
        }
        let config = Config { seed, ..Config::new(network) };
        let chain = Chain::new(&config, ValidatorHistory::new(config.network.clone()));
        let scheduler = Scheduler::new(&config, chain.reader().clone());
        let work = OneTask { task: || Task::ByteCodes(vec![B256::ZERO]), is_free: true };
        Self { scheduler, peers, work, now: Duration::ZERO, stalls: Vec::new() }
    }

    fn with_peers(count: u8) -> Self {
        Self::new(0, (0..count).map(|subnet| (subnet, true)))
    }

    /// Lets time pass until requests are sent, and returns them.
    fn next_round(&mut self) -> Vec<Sent> {
        loop {
            self.scheduler.expire(&mut self.peers, self.now);
            let backlog = Backlog::new(128 << 20, TICK).usage();
            let sent = self.scheduler.dispatch(&mut self.peers, &mut self.work, backlog, self.now);
            self.stalls.extend(sent.stalls.iter().map(|(peer, _)| peer));
            if !sent.requests.is_empty() {
                let id = |raw| larkspur_wire::Request::decode(raw).unwrap().0;
                return sent.requests.iter().map(|(peer, raw)| (*peer, id(raw))).collect();
            }
            self.now += Duration::from_millis(10);
        }
    }

    fn refuse(&mut self, (peer, id): Sent) {
        let raw = Response::ByteCodes(Vec::new()).encode(id, Encoding::Snap);
        assert_eq!(raw.class(), Ok(Class::Response { id }));
        self.scheduler.on_reply((peer, &mut self.peers[peer]), id, raw, self.now).unwrap();
        self.scheduler.next_to_verify(Backlog::new(1, TICK).usage()).unwrap();
        self.scheduler.on_verified(id, &Verdict::Refusal, &mut self.peers, self.now).unwrap();
    }

    /// Answers `Busy`, as if the request had been of a kind that allows that.
    fn say_busy(&mut self, (peer, id): Sent) {
        self.scheduler.table.unanswered_mut().for_each(|request| request.allows_busy = true);
        self.scheduler
            .on_reply((peer, &mut self.peers[peer]), id, Raw::busy(id), self.now)
            .unwrap();
    }

    /// Makes `peer` look as if it had delivered at `rate`.
    fn measure(&mut self, peer: PeerId, rate: f64) {
        let pace = self.peers[peer].pace_mut();
        let timing = pace.on_reply(Duration::ZERO, Duration::from_secs_f64(64_000.0 / rate));
        pace.on_verified(64_000, 64_000, timing);
    }
}

#[test]
fn a_task_that_is_held_refused_or_dropped_goes_to_twice_as_many_new_peers_each_time() {
    let mischiefs: [fn(&mut Bench, Sent); 3] = [
        |_, _| {},
        Bench::refuse,
        |bench, (peer, _)| {
            bench.scheduler.on_disconnected(peer);
            bench.peers.remove(peer, bench.now);
        },
    ];
    for mischief in mischiefs {
        let (mut bench, mut asked) = (Bench::with_peers(40), BTreeSet::new());
        for width in [1, 2, 4, 8, 16] {
            let round = bench.next_round();
            assert_eq!(round.len(), width);
            assert!(round.iter().all(|(peer, _)| asked.insert(*peer)));
            round.into_iter().for_each(|request| mischief(&mut bench, request));
        }
        assert_eq!(bench.stalls.len(), 1 + 2 + 4 + 8);
    }
}

#[test]
fn slow_holders_do_not_lengthen_the_deadline_even_if_they_alone_offer_the_data() {
    let second_round_at = |slow_peers| {
        let mut bench = Bench::with_peers(30);
        (0..slow_peers).for_each(|peer| bench.measure(peer, 2_000.0));
        (1..30).for_each(|peer| bench.peers[peer].announced(None, None, None));
        bench.next_round();
        (1..30).for_each(|peer| bench.peers[peer].announced(Some(0..=0), None, None));
        bench.next_round();
        bench.now
    };
    assert_eq!(second_round_at(10), second_round_at(0));
    assert!(second_round_at(29) < second_round_at(0) * 2);
}

#[test]
fn a_task_that_gets_busy_goes_at_once_to_one_other_peer_and_nobody_is_blamed() {
    let (mut bench, mut asked) = (Bench::with_peers(10), BTreeSet::new());
    for _ in 0..10 {
        let [request] = bench.next_round()[..] else { panic!("it was duplicated") };
        assert!(asked.insert(request.0));
        bench.say_busy(request);
        assert!(bench.peers[request.0].conduct().is_good());
    }
    assert_eq!((bench.now, bench.stalls), (Duration::ZERO, Vec::new()));
}

#[test]
fn a_peer_that_keeps_saying_busy_is_asked_ever_more_seldom() {
    let mut bench = Bench::with_peers(1);
    let asked_at = [(); 8].map(|()| {
        let request = bench.next_round()[0];
        bench.say_busy(request);
        bench.now.as_millis()
    });
    assert_eq!(asked_at, [0, 100, 300, 700, 1500, 3100, 5100, 7100]);
}

#[test]
fn busy_is_a_failure_if_it_comes_late_and_a_lie_if_the_request_does_not_allow_it() {
    let mut bench = Bench::with_peers(10);
    let request = bench.next_round()[0];
    bench.now += REPLY_TIMEOUT;
    bench.say_busy(request);
    let [(peer, id), _] = bench.next_round()[..] else { panic!("the round is no wider") };
    bench.scheduler.on_reply((peer, &mut bench.peers[peer]), id, Raw::busy(id), bench.now).unwrap();
    let job = bench.scheduler.next_to_verify(Backlog::new(1, TICK).usage()).unwrap();
    assert!(matches!(job.run(&reader()).verdict, Verdict::Lie(_)));
}

#[test]
fn a_quick_refusal_earns_no_rank() {
    let mut bench = Bench::with_peers(2);
    bench.measure(1, 10_000.0);
    assert_eq!(bench.next_round()[0].0, 1);
    let [request] = bench.next_round()[..] else { panic!() };
    bench.refuse(request);
    assert!(!bench.peers[0].has_delivered());
}

#[test]
fn a_random_draw_gives_each_subnet_the_same_chance_and_begins_with_a_peer_that_we_dialled() {
    let first_drawn = |seed, last_is_dialled| {
        let crowd = std::iter::repeat_n((0, false), 40);
        let mut bench = Bench::new(seed, crowd.chain([(1, last_is_dialled)]));
        bench.next_round();
        bench.next_round()[0].0
    };
    let alone_in_its_subnet = (0..200).filter(|seed| first_drawn(*seed, false) == 40).count();
    assert!((75..125).contains(&alone_in_its_subnet), "{alone_in_its_subnet}");
    assert!((0..20).all(|seed| first_drawn(seed, true) == 40));
}

#[test]
fn a_peer_gets_a_second_request_only_once_it_has_delivered_as_much_as_the_first_asks_for() {
    let mut bench = Bench::with_peers(1);
    bench.measure(0, 1e6);
    bench.next_round();
    assert!(!bench.peers[0].has_room(bench.now));
    bench.peers[0].on_answer(CODE_BYTES, 0, bench.now);
    assert!(bench.peers[0].has_room(bench.now));
}

#[test]
fn a_reply_that_comes_after_its_request_has_been_forgotten_is_charged_as_waste() {
    let mut bench = Bench::with_peers(4);
    for peer in 0..4 {
        bench.measure(peer, 1e6);
        bench.peers[peer].review(true, REPLY_TIMEOUT, bench.now);
    }
    let [(late, id)] = bench.next_round()[..] else { panic!() };
    bench.scheduler.expire(&mut bench.peers, REPLY_TIMEOUT * 2);
    let now = REPLY_TIMEOUT + MAX_REPLY_DELAY;
    bench.scheduler.expire(&mut bench.peers, now);
    let raw = Response::ByteCodes(vec![vec![0; CODE_BYTES].into()]).encode(id, Encoding::Snap);
    bench.scheduler.on_reply((late, &mut bench.peers[late]), id, raw, now).unwrap();
    bench.peers.review_allowances(now);
    assert_eq!(bench.peers[late].capacity(0.0, bench.now).roots, None);
}

#[test]
fn a_reply_waits_unverified_while_the_backlog_has_no_room_for_it() {
    let mut bench = Bench::with_peers(1);
    let (peer, id) = bench.next_round()[0];
    let raw = Response::ByteCodes(vec![vec![1; CODE_BYTES].into()]).encode(id, Encoding::Snap);
    bench.scheduler.on_reply((peer, &mut bench.peers[peer]), id, raw, bench.now).unwrap();
    let empty = Backlog::new(2 * CODE_BYTES, TICK).usage();
    assert!(bench.scheduler.next_to_verify(empty.plus(CODE_BYTES + 1)).is_none());
    assert!(bench.scheduler.next_to_verify(empty.plus(CODE_BYTES / 2)).is_some());
}

#[test]
fn a_peer_that_was_late_with_prefetches_does_not_get_the_next_ones_by_being_quick_with_all_else() {
    let mut bench = Bench::with_peers(2);
    bench.work.task = || Task::Prefetch { pass: 1, places: Vec::new() };
    for (peer, rate) in [(0, 1e6), (1, 1e5)] {
        bench.measure(peer, rate);
        bench.peers[peer].on_answer(CODE_BYTES, 0, bench.now);
    }
    bench.now = Duration::from_secs(1);
    let [late @ (0, _)] = bench.next_round()[..] else { panic!("rank has no say") };
    let [prompt] = bench.next_round()[..] else { panic!() };
    bench.refuse(late);
    bench.refuse(prompt);
    for _ in 0..50 {
        bench.peers[0].pace_mut().on_reply(bench.now, bench.now);
    }
    assert_eq!(bench.next_round()[0].0, 1);
}

#[test]
fn a_node_that_is_damaged_in_the_cache_of_proofs_gets_no_peer_blamed_and_is_dropped() {
    let mut bench = Bench::with_peers(1);
    bench.work.task = || Task::AccountRange(Span::ALL);
    bench.scheduler.proof_cache.insert(Pivot::default().root, Bytes::from([0xc0]));
    let mut verdict_of_a_proof_without_its_top = || {
        let (peer, id) = bench.next_round()[0];
        let response = Response::AccountRange {
            accounts: Leaves::default(),
            inline: Vec::new(),
            slots: Leaves::default(),
            proof: vec![Bytes::from([0xc2, 0x20, 0x01])],
        };
        let raw = response.encode(id, Encoding::Snap);
        bench.scheduler.on_reply((peer, &mut bench.peers[peer]), id, raw, bench.now).unwrap();
        let job = bench.scheduler.next_to_verify(Backlog::new(1, TICK).usage()).unwrap();
        let verdict = job.run(&reader()).verdict;
        bench.scheduler.on_verified(id, &verdict, &mut bench.peers, bench.now).unwrap();
        verdict
    };
    assert!(matches!(verdict_of_a_proof_without_its_top(), Verdict::OwnFault));
    assert!(matches!(verdict_of_a_proof_without_its_top(), Verdict::Lie(_)));
}

fn reader() -> larkspur_store::Reader {
    larkspur_simfs::SimFs::default().open_store(Default::default()).unwrap().reader()
}
