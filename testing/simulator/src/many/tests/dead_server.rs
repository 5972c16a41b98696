//! Crowds whose only server dies at the first moment at which they could do without it.

use std::ops::Range;

use alloy_primitives::B256;
use larkspur_store::Reader;
use larkspur_trie::{Account, EMPTY_CODE, Tree};

use super::*;

const JOINERS: Range<usize> = 1..9;

/// One thing that a state consists of.
enum Entry {
    Leaf(Tree, B256),
    Code(B256),
}

impl Entry {
    fn is_in(&self, store: &Reader) -> bool {
        match self {
            Self::Leaf(tree, key) => store.working().cursor().get(*tree, key).unwrap().is_some(),
            Self::Code(hash) => store.code(hash).unwrap().is_some(),
        }
    }
}

fn store(world: &World, place: usize) -> Option<Reader> {
    world.nodes.get(place)?.as_ref()?.running()?.reader()
}

fn entries(store: &Reader) -> Vec<Entry> {
    let (mut entries, mut trees) = (Vec::new(), vec![Tree::Accounts]);
    while let Some(tree) = trees.pop() {
        let visit = |key: &B256, value: &[u8]| {
            entries.push(Entry::Leaf(tree, *key));
            if tree == Tree::Accounts {
                trees.push(Tree::Storage(*key));
                let (_, code) = Account::links(value);
                if code != EMPTY_CODE {
                    entries.push(Entry::Code(code));
                }
            }
            true
        };
        store.working().cursor().scan(tree, &B256::ZERO, visit).unwrap();
    }
    entries
}

/// Runs until each leaf and code of the first state is on some joiner's disk, or has been deleted.
pub(super) fn run_until_the_crowd_has_all(world: &mut World, limit: Duration) {
    let server = store(world, 0).unwrap();
    let mut lacking = entries(&server);
    while !lacking.is_empty() {
        assert!(world.now() < limit, "the crowd does not get the state");
        world.run_until(world.now() + Duration::from_millis(100));
        let stores = Vec::from_iter(JOINERS.filter_map(|place| store(world, place)));
        let has_come =
            |it: &mut Entry| stores.iter().any(|store| it.is_in(store)) || !it.is_in(&server);
        while lacking.pop_if(has_come).is_some() {}
    }
}

/// The pivot moves every four or eight seconds. The seed also decides the links, and when in that cycle the crowd starts.
pub(super) fn plan(seed: u64) -> Plan {
    let (server_kbit, joiner_kbit) =
        [(4_000, 640), (1_000, 4_000), (2_000, 1_000)][seed as usize % 3];
    let (retained_roots, changes) = [(8, 2), (8, 20), (16, 2), (16, 20)][seed as usize % 4];
    let fellow = joiner(joiner_kbit, Duration::from_millis(seed * 700 % 8_000));
    let machines = [vec![peer(server_kbit)], vec![fellow; JOINERS.len()]].concat();
    Plan::new(seed, state(30_000), chain(1, retained_roots, changes), machines)
}

#[test]
fn a_crowd_finishes_if_its_server_dies_as_soon_as_each_leaf_has_reached_one_joiner() {
    for seed in [0, 12, 15, 39] {
        run(plan(seed), |world| {
            run_until_the_crowd_has_all(world, seconds(120));
            world.strike(0, Fault::Kill, None);
            run_until_synced(world, JOINERS, world.now() + seconds(80));
            assert_eq!(synced(world, JOINERS), JOINERS.len(), "seed {seed}");
        });
    }
}

/// Four joiners, and a state with seven large trees that change in most blocks.
fn far_plan(seed: u64, round_trip: Duration, wipes_per_root: f64) -> Plan {
    let access = Access { uplink: Some(1_000_000), downlink: Some(100_000) };
    let giants = vec![5_000, 4_000, 3_000, 3_000, 2_000, 2_000, 2_000];
    let state = spec::State {
        accounts: 2_500,
        contracts: 100,
        slots: 30_000,
        giants,
        codes: 10,
        ..state(0)
    };
    let chain = spec::Chain { hot_skew: 0.0, wipes_per_root, ..chain(1, 12, 20) };
    let fellow = Machine { access, round_trip, ..joiner(0, round_trip) };
    let machines = [vec![Machine { round_trip, ..peer(1_600) }], vec![fellow; 4]].concat();
    Plan::new(seed, state, chain, machines)
}

fn far_joiners_that_finish(seed: u64, round_trip: Duration, wipes_per_root: f64) -> usize {
    let mut count = 0;
    run(far_plan(seed, round_trip, wipes_per_root), |world| {
        run_until_the_crowd_has_all(world, seconds(300));
        world.strike(0, Fault::Kill, None);
        run_until_synced(world, 1..5, world.now() + seconds(80));
        count = synced(world, 1..5);
    });
    count
}

/// They are so far apart that passes outlast pivots, which has a joiner end its download alone with its server.
#[test]
fn a_crowd_that_keeps_losing_its_passes_finishes_without_its_server_too() {
    for seed in 1..4 {
        assert_eq!(
            far_joiners_that_finish(seed, Duration::from_millis(700), 0.0),
            4,
            "seed {seed}"
        );
    }
}

/// About one run in thirty ends with ranges that only one joiner can prove, a skipped block, or a wiped tree.
/// Any change in the node's timing makes it another run.
#[test]
fn a_crowd_finishes_without_its_server_whichever_pivots_its_pieces_came_from() {
    for (round_trip_ms, wipes_per_root) in [(700, 0.1), (400, 0.1), (400, 0.0)] {
        let round_trip = Duration::from_millis(round_trip_ms);
        let finish = move |seed| (seed, far_joiners_that_finish(seed, round_trip, wipes_per_root));
        let mut counts = std::thread::scope(|scope| {
            let seeds = (1..=40).chain([114, 144]);
            let runs = Vec::from_iter(seeds.map(|seed| scope.spawn(move || finish(seed))));
            Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
        });
        counts.retain(|(_, finished)| *finished < 4);
        assert_eq!(counts, [], "at {round_trip:?}, with {wipes_per_root} wipes");
    }
}

/// Kills the server, and then has the `restarted` ones of four joiners meet `fault`.
fn restart_without_the_server(world: &mut World, restarted: Range<usize>, fault: Fault) {
    world.strike(0, Fault::Kill, None);
    // All that they have becomes durable meanwhile.
    (1..5).for_each(|place| world.strike(place, Fault::Cut, Some(seconds(5))));
    restarted.for_each(|place| world.strike(place, fault, Some(seconds(1))));
}

#[test]
fn a_crowd_finishes_without_its_server_after_a_restart() {
    for (restarted, fault) in [(1..5, Fault::Kill), (1..3, Fault::Kill), (1..5, Fault::PowerLoss)] {
        for seed in [1, 4, 16, 29] {
            run(far_plan(seed, Duration::from_millis(400), 0.0), |world| {
                run_until_the_crowd_has_all(world, seconds(300));
                restart_without_the_server(world, restarted.clone(), fault);
                world.run_until(world.now() + seconds(89));
                assert_eq!(synced(world, 1..5), 4, "seed {seed}, {fault:?} of {restarted:?}");
            });
        }
    }
}

/// No root is fresh, and nobody but the joiners has a header.
#[test]
fn so_it_does_if_the_chain_has_halted_with_that_server() {
    for seed in [1, 4, 16, 29] {
        let plan = far_plan(seed, Duration::from_millis(400), 0.0);
        let feed = plan.feed();
        run(plan, |world| {
            run_until_the_crowd_has_all(world, seconds(300));
            world.strike(feed, Fault::Kill, None);
            restart_without_the_server(world, 1..5, Fault::Kill);
            world.run_until(world.now() + seconds(89));
            let is_complete = |place| store(world, place).unwrap().latest().is_some();
            assert!((1..5).all(is_complete), "seed {seed}");
            assert_eq!(synced(world, 1..5), 0, "a stale root is read");
        });
    }
}

/// Ranges outlast a kill, and their proofs only if a checkpoint came between. Rare checkpoints make that likely.
#[test]
#[should_panic = "they wait for the server"]
fn known_issue_a_crowd_that_is_killed_together_with_its_server_finishes() {
    let is_stranded = |seed: &u64| {
        let mut plan = far_plan(*seed, Duration::from_millis(400), 0.0);
        for machine in &mut plan.machines {
            machine.checkpoint_interval = Some(seconds(60));
        }
        let mut finished = 0;
        run(plan, |world| {
            run_until_the_crowd_has_all(world, seconds(300));
            world.strike(0, Fault::Kill, None);
            (1..5).for_each(|place| world.strike(place, Fault::Kill, Some(seconds(1))));
            run_until_synced(world, 1..5, world.now() + seconds(89));
            finished = synced(world, 1..5);
        });
        finished < 4
    };
    let stranded = (1..=30).filter(is_stranded).count();
    assert!(stranded <= 21, "it has become worse: {stranded} of 30");
    assert_eq!(stranded, 0, "they wait for the server");
}
