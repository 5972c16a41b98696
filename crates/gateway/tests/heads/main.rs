//! Runs the follower in virtual time against balancers whose backends are late, forked, lying, limited, down or of another
//! chain, with restarts and long absences. `HEADS_SEEDS=FIRST..END` chooses other seeds.

mod ancestors;
mod long_walks;
mod staged;
mod standbys;
mod world;

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_gateway::{
    BlockRef, Call, Due, Follower, FollowerConfig, FollowerNotes, SourceError, Tag, Upstream,
    tagged_block,
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use self::world::{Backend, Balancer, CHAIN_ID, View, World};

const STEP: Duration = Duration::from_millis(20);
const STEPS_A_SECOND: u32 = 50;
const SECONDS: u32 = 300;
const WINDOW: u64 = 16;

/// With a good source, the node is at the head and readable at least once in so many seconds. That allows for the
/// longest walk, which is over all blocks of a run, at the pace that follows a pause.
const CATCH_UP_SECONDS: u32 = 60;

/// The same once it has caught up, unless a new branch is named whose walk takes long.
const USUAL_SECONDS: u32 = 3;

fn block_of(header: &TrustedHeader) -> BlockRef {
    BlockRef { number: header.number, hash: header.hash() }
}

fn age(header: &TrustedHeader) -> (u64, u64) {
    (header.timestamp_ms, header.number)
}

struct Source {
    backends: Vec<Backend>,
    /// The calls on their way, and when they are answered.
    round: Option<(Vec<Call>, Duration)>,
    good_since: Option<u32>,
}

/// What the run has shown so far. Two runs of one seed must give the same.
#[derive(Debug, Default, PartialEq)]
struct Record {
    heads: Vec<B256>,
    finalized: Option<BlockRef>,
    safe: Option<BlockRef>,
    refused_heads: u32,
    foreign_heads: u32,
    seconds_with_good_source: u32,
    seconds_behind_it: u32,
}

struct Run {
    /// Whether clients ask for tags. If not, there is never a floor.
    has_tags: bool,
    /// That of the network file, if it has one.
    genesis: Option<B256>,
    rng: ChaCha8Rng,
    world: World,
    sources: Vec<Source>,
    follower: Mutex<Follower>,
    now: Duration,
    saved: FollowerNotes,
    held: Vec<TrustedHeader>,
    /// The headers that the node has been given since its start, and the last of them.
    given: HashSet<B256>,
    head: Option<TrustedHeader>,
    /// No head may be older than this: the last one, or after a restart the last that the node could have read.
    least_age: (u64, u64),
    durable_age: (u64, u64),
    caught_up_at: u32,
    record: Record,
}

impl Run {
    fn play(seed: u64, has_tags: bool, names_ancestors: bool) -> Record {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let source = |_| Source { backends: vec![Backend::Good], round: None, good_since: Some(0) };
        let sources: Vec<_> = (0..rng.random_range(1..=3)).map(source).collect();
        let mut world = World::new();
        world.names_ancestors = names_ancestors;
        // A floor shows another chain's head without it.
        let genesis = (!has_tags).then(|| world.history[0].head.hash);
        let mut run = Self {
            has_tags,
            genesis,
            follower: Self::start(genesis, sources.len(), FollowerNotes::default(), Vec::new()),
            rng,
            world,
            sources,
            now: Duration::ZERO,
            saved: FollowerNotes::default(),
            held: Vec::new(),
            given: HashSet::new(),
            head: None,
            least_age: (0, 0),
            durable_age: (0, 0),
            caught_up_at: 0,
            record: Record::default(),
        };
        for second in 0..SECONDS {
            run.world.tick(&mut run.rng);
            run.change_backends(second);
            if run.rng.random_ratio(1, 40) {
                run.restart(second);
            }
            for _ in 0..STEPS_A_SECOND {
                run.step(second);
            }
            run.check_progress(second);
        }
        run.record
    }

    fn start(
        genesis: Option<B256>,
        sources: usize,
        notes: FollowerNotes,
        held: Vec<TrustedHeader>,
    ) -> Mutex<Follower> {
        let root_interval = STEP * STEPS_A_SECOND;
        let config = FollowerConfig {
            chain_id: CHAIN_ID,
            genesis,
            trusts_source: false,
            root_interval,
            window: WINDOW,
            sources,
        };
        let resumes_from = held.last().map(|it| it.number);
        Mutex::new(Follower::new(config, notes, held, resumes_from))
    }

    fn restart(&mut self, second: u32) {
        for _ in 0..*[0, 0, 3, 100].choose(&mut self.rng).unwrap() {
            self.world.tick(&mut self.rng);
        }
        self.follower =
            Self::start(self.genesis, self.sources.len(), self.saved.clone(), self.held.clone());
        self.sources.iter_mut().for_each(|source| source.round = None);
        self.given.clear();
        self.head = None;
        self.least_age = self.durable_age;
        self.caught_up_at = second;
    }

    /// A source is trusted for its head. So only a floor can tell a rebel's head, and that backend comes no sooner.
    fn change_backends(&mut self, second: u32) {
        let floor = self.record.finalized.filter(|floor| floor.number > 0);
        if let Some(floor) = floor
            && (self.world.rebel.is_none() || self.rng.random_ratio(1, 30))
        {
            let fork = self.world.ancestor(floor, floor.number - 1);
            self.world.rebel = Some(View { head: fork, finalized: fork });
            // Its first block must not be the chain's.
            self.world.tick(&mut self.rng);
        }
        for source in &mut self.sources {
            if !self.rng.random_ratio(1, 25) {
                continue;
            }
            let late = Backend::Late(*[1, 2, 5, 50].choose(&mut self.rng).unwrap());
            let mut kinds =
                vec![Backend::Good, late, Backend::Lying, Backend::Limited, Backend::Down];
            if floor.is_some() {
                kinds.extend([Backend::Rebel, Backend::Foreign]);
            } else {
                kinds.extend([Backend::Foreign; 2]);
            }
            let count = self.rng.random_range(0..=3);
            source.backends = (0..count).map(|_| *kinds.choose(&mut self.rng).unwrap()).collect();
            if source.backends.is_empty() {
                source.backends.push(Backend::Good);
            }
            let is_good = source.backends.iter().all(|it| *it == Backend::Good);
            source.good_since = is_good.then(|| source.good_since.unwrap_or(second));
        }
    }

    fn step(&mut self, second: u32) {
        self.now += STEP;
        for place in 0..self.sources.len() {
            self.serve(place);
        }
        if let Some(head) = &self.head
            && self.held.last() != Some(head)
            && self.rng.random_ratio(1, 10)
        {
            self.held.retain(|it| it.number < head.number && head.number - it.number < WINDOW);
            self.held.push(head.clone());
            self.durable_age = age(head);
            self.follower.get_mut().on_held(self.held.clone());
        }
        let status = self.follower.get_mut().status(self.now);
        let leaves_floor = |it: &_| matches!(it, Some(SourceError::LeavesFinalized(..)));
        self.record.refused_heads += u32::from(status.troubles.iter().any(leaves_floor));
        let is_foreign = |it: &_| matches!(it, Some(SourceError::OtherGenesis));
        self.record.foreign_heads += u32::from(status.troubles.iter().any(is_foreign));
        if let Some(head) = self.head.as_ref().map(block_of)
            && status.limit == Some(u64::MAX)
        {
            if head == self.world.now().head {
                self.caught_up_at = second;
            }
            if let Ok(place) = status.in_use
                && self.has_tags
                && self.rng.random_ratio(1, 400)
            {
                self.ask_tag(place, head);
            }
        }
        self.saved = self.follower.get_mut().notes(self.now);
    }

    fn serve(&mut self, place: usize) {
        let source = &mut self.sources[place];
        if let Some((calls, _)) = source.round.take_if(|(_, at)| *at <= self.now) {
            let balancer = balancer(&self.world, &source.backends, &mut self.rng);
            let answers = balancer.call_all(calls);
            let pause = Duration::from_secs(balancer.has_paused.get().into());
            if let Some(branch) =
                self.follower.get_mut().on_answers(place, answers, pause, self.now)
            {
                self.check_branch(&branch);
            }
        } else if source.round.is_none()
            && let Due::Calls(calls) = self.follower.get_mut().due(place, self.now)
        {
            source.round = Some((calls, self.now + STEP * self.rng.random_range(1..4)));
        }
    }

    fn check_branch(&mut self, branch: &[TrustedHeader]) {
        let (first, head) = (&branch[0], &branch[branch.len() - 1]);
        for header in branch {
            assert_eq!(
                header.root,
                self.world.blocks[&header.hash()].state_root,
                "a forged header"
            );
        }
        assert!(branch.is_sorted_by(|it, next| it.hash() == next.parent), "a branch with a gap");
        let genesis = self.world.history[0].head;
        assert!(self.world.descends(block_of(head), genesis), "a head of another chain");
        let is_first = self.head.is_none();
        assert!(
            age(head) > self.least_age || (is_first && age(head) == self.least_age),
            "a late head"
        );
        if let Some(floor) = self.record.finalized {
            assert!(self.world.descends(block_of(head), floor), "a head that leaves finalized");
            // Above a floor no gap is ever left to a given block that the node could still use.
            let edge = head.number.saturating_sub(WINDOW - 1);
            let mut usable = (edge..first.number).map(|it| self.world.ancestor(block_of(head), it));
            let is_linked = self.given.contains(&first.parent) || self.held.contains(first);
            let ours = self.head.as_ref().map(block_of);
            assert!(is_linked || !usable.any(|it| Some(it) == ours), "a head that is not linked");
        }
        if self.head.as_ref().is_none_or(|ours| ours.hash() != head.parent) {
            self.durable_age = age(head);
        }
        self.least_age = age(head);
        self.given.extend(branch.iter().map(TrustedHeader::hash));
        self.head = Some(head.clone());
        self.record.heads.push(head.hash());
    }

    fn ask_tag(&mut self, place: usize, head: BlockRef) {
        let tag = *[Tag::Safe, Tag::Finalized].choose(&mut self.rng).unwrap();
        let balancer = balancer(&self.world, &self.sources[place].backends, &mut self.rng);
        let Ok(Some(block)) = tagged_block(tag, &self.follower, &balancer) else { return };
        assert!(self.world.descends(head, block), "a tag of another branch");
        let Record { finalized, safe, .. } = &mut self.record;
        assert!(finalized.is_none_or(|it| self.world.descends(block, it)), "a tag below finalized");
        if tag == Tag::Finalized {
            assert!(self.world.descends(self.world.now().finalized, block), "a false finalized");
            *finalized = Some(block);
        } else {
            let earlier = safe.replace(block).filter(|it| self.world.descends(head, *it));
            assert!(earlier <= Some(block), "safe went back on one branch");
        }
    }

    fn check_progress(&mut self, second: u32) {
        let Some(since) = self.sources.iter().filter_map(|it| it.good_since).min() else { return };
        let behind = second - since.max(self.caught_up_at);
        assert!(behind < CATCH_UP_SECONDS, "it does not catch up beside a good source");
        self.record.seconds_with_good_source += 1;
        self.record.seconds_behind_it += u32::from(behind >= USUAL_SECONDS);
    }
}

fn balancer<'a>(
    world: &'a World,
    backends: &'a [Backend],
    rng: &'a mut ChaCha8Rng,
) -> Balancer<'a> {
    Balancer { world, backends, rng: RefCell::new(rng), has_paused: Cell::new(false) }
}

/// Plays each seed, and returns the sum of this `count`.
fn play_all(has_tags: bool, names_ancestors: bool, count: fn(&Record) -> u32) -> u32 {
    let seeds = std::env::var("HEADS_SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let play = |seed| {
        std::panic::catch_unwind(|| Run::play(seed, has_tags, names_ancestors))
            .unwrap_or_else(|_| panic!("seed {seed} fails"))
    };
    let records: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).map(play).collect();
    let sum = |count: fn(&Record) -> u32| records.iter().map(count).sum::<u32>();
    let (good, behind) = (sum(|it| it.seconds_with_good_source), sum(|it| it.seconds_behind_it));
    println!(
        "{} heads; behind a good source for {behind} of {good} s",
        sum(|it| it.heads.len() as u32)
    );
    assert!(behind * 50 < good, "it is behind a good source for {behind} of {good} s");
    sum(count)
}

#[test]
fn finalized_never_goes_back_no_late_head_returns_and_one_good_source_is_enough() {
    // Above a floor no call for an ancestor is made, but a run has no floor at first.
    for names_ancestors in [false, true] {
        let refused = play_all(true, names_ancestors, |it| it.refused_heads);
        assert!(refused > 0, "no run met the floor");
    }
}

#[test]
fn without_a_floor_no_head_of_another_chain_is_followed_and_one_good_source_is_enough() {
    for names_ancestors in [false, true] {
        let foreign = play_all(false, names_ancestors, |it| it.foreign_heads);
        assert!(foreign > 0, "no walk reached another block 0");
    }
}

#[test]
fn a_seed_gives_the_same_run_twice() {
    assert_eq!(Run::play(1, true, true), Run::play(1, true, true));
}

#[test]
fn a_head_is_not_noted_for_the_disk_before_its_chain_id_is_checked() {
    let mut follower = Run::start(None, 1, FollowerNotes::default(), Vec::new()).into_inner();
    let hash = B256::repeat_byte(9);
    let head = json!({ "number": "0x9", "hash": hash, "parentHash": hash, "stateRoot": hash, "timestamp": "0x9" });
    for answer in [head, json!("0x8")] {
        assert!(matches!(follower.due(0, Duration::ZERO), Due::Calls(_)));
        follower.on_answers(0, vec![Ok(answer)], Duration::ZERO, Duration::ZERO);
        assert_eq!(follower.notes(Duration::ZERO), FollowerNotes::default());
    }
}

#[test]
fn a_follower_that_gains_on_the_chain_after_a_pause_asks_for_one_block_in_each_poll_interval() {
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    let (mut world, mut rng) = (World::new(), ChaCha8Rng::seed_from_u64(0));
    let config = FollowerConfig {
        chain_id: CHAIN_ID,
        genesis: Some(world.now().head.hash),
        trusts_source: false,
        root_interval: POLL_INTERVAL * 10,
        window: 32,
        sources: 1,
    };
    let mut follower = Follower::new(config, FollowerNotes::default(), Vec::new(), None);
    // The chain grows while each head is being linked. The second poll meets the pause.
    let mut heads = [2, 2, 30, 42, 47].into_iter().enumerate();
    let (mut now, mut head, mut times) = (Duration::ZERO, 0, Vec::new());
    while head < 47 {
        now += STEP;
        assert!(now < Duration::from_secs(CATCH_UP_SECONDS.into()), "it is at block {head}");
        let Due::Calls(calls) = follower.due(0, now) else { continue };
        let mut backend = Backend::Good;
        if calls[0].1[0] == "latest" {
            let (poll, number) = heads.next().expect("each poll brings its head");
            world.grow_to(number);
            if poll == 1 {
                backend = Backend::Limited;
            }
        }
        let pause = Duration::from_secs(if backend == Backend::Limited { 3 } else { 0 });
        if head > 0 {
            times.extend(calls.iter().filter(|it| it.0 != "eth_chainId").map(|_| now));
        }
        let answers = balancer(&world, &[backend], &mut rng).call_all(calls);
        if let Some(branch) = follower.on_answers(0, answers, pause, now) {
            head = branch[branch.len() - 1].number;
            follower.on_held(branch);
        }
    }
    assert!(times.len() > 32, "only {} calls", times.len());
    assert!(times.is_sorted_by(|it, next| *next - *it >= POLL_INTERVAL), "{times:?}");
}
