mod crowds;
mod dead_server;
mod few_fellows;
mod shared_heals;

use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_state::spec;

use super::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A state of about 50 bytes for each of so many `leaves`.
fn state(leaves: u32) -> spec::State {
    spec::State {
        accounts: leaves / 5,
        contracts: leaves / 33,
        slots: leaves * 4 / 5,
        giants: vec![leaves / 7],
        codes: leaves / 2_000,
        ..spec::State::default()
    }
}

fn chain(interval_seconds: u64, retained_roots: u32, changes_per_root: u32) -> spec::Chain {
    let root_interval = seconds(interval_seconds);
    spec::Chain { root_interval, retained_roots, changes_per_root, ..spec::Chain::default() }
}

fn peer(uplink_kbit: u64) -> Machine {
    let access = Access { uplink: Some(uplink_kbit * 125), downlink: None };
    Machine { access, round_trip: Duration::from_millis(100), ..Machine::default() }
}

fn joiner(uplink_kbit: u64, joins_at: Duration) -> Machine {
    Machine { joins_at: Some(joins_at), has_first_state: false, ..peer(uplink_kbit) }
}

/// Runs `plan`, which must break no promise.
fn run(plan: Plan, script: impl FnOnce(&mut World) + Send) -> Figures {
    let figures = simulate(plan, script).unwrap();
    assert_eq!(figures.violations, []);
    figures
}

fn synced(world: &World, places: std::ops::Range<usize>) -> usize {
    places.filter(|place| world.status(*place).is_some_and(|status| status.is_synced)).count()
}

/// Runs until all of `places` are synced, or the clock shows `limit`.
fn run_until_synced(world: &mut World, places: std::ops::Range<usize>, limit: Duration) {
    while world.now() < limit && synced(world, places.clone()) < places.len() {
        world.run_until(world.now() + seconds(1));
    }
}

#[test]
fn a_network_with_bad_peers_joins_and_faults_repeats_by_its_seed_and_all_its_nodes_come_back() {
    use Behaviour::{Corrupt, Forger, Freeloader, Gang, Garbage, Laggard, Leech, Stale, Waster};
    let faults = [Fault::Kill, Fault::PowerLoss, Fault::Wipe, Fault::Pause, Fault::Cut];
    let figures = |seed| {
        let bad = [Corrupt, Forger, Freeloader, Gang, Gang, Garbage, Laggard, Leech, Stale, Waster];
        let bad = bad.map(|behaviour| Machine { behaviour, ..peer(2_000) }).to_vec();
        let machines = [vec![peer(2_000); 8], vec![joiner(2_000, seconds(1)); 2], bad].concat();
        run(Plan::new(seed, state(4_000), chain(1, 8, 20), machines), |world| {
            world.run_until(seconds(3));
            for (place, fault) in faults.into_iter().enumerate() {
                world.strike(place, fault, Some(seconds(12)));
            }
            world.run_until(seconds(14));
            assert_eq!(synced(world, 0..faults.len()), 0);
            run_until_synced(world, 0..10, seconds(120));
            assert_eq!(synced(world, 0..10), 10);
        })
    };
    let first = figures(1);
    assert!(first == figures(1) && first != figures(2));
}

#[test]
fn a_node_that_loses_power_at_the_end_of_a_pause_has_had_no_time_for_a_checkpoint() {
    for millis in (0..400).step_by(20) {
        let slow = Machine { cores: 0.01, ..peer(15_000) };
        let plan = Plan::new(1, state(2_000), chain(1, 128, 100), vec![slow, peer(15_000)]);
        run(plan, |world| {
            world.run_until(seconds(3) + Duration::from_millis(millis));
            world.strike(0, Fault::Pause, Some(seconds(3)));
            world.strike(0, Fault::PowerLoss, Some(seconds(1)));
            world.run_until(seconds(8));
            run_until_synced(world, 0..2, seconds(60));
            assert_eq!(synced(world, 0..2), 2);
        });
    }
}

#[test]
fn a_hundred_nodes_apply_each_block_before_the_next_and_fetch_about_one_copy() {
    let plan = Plan::new(1, state(4_000), chain(2, 128, 20), vec![peer(15_000); 100]);
    let figures = run(plan, |world| world.run_until(seconds(20)));
    assert_eq!((figures.worst_lag(), figures.audits), (1, 100));
    let copies = figures.steady().map(|node| figures.copies(node, node.block_bytes_in).unwrap());
    let mean = copies.sum::<f64>() / 100.0;
    assert!((1.0..1.3).contains(&mean), "{mean} copies");
}

#[test]
fn the_side_of_a_partition_without_the_chain_keeps_its_own_peers_and_says_that_it_is_syncing() {
    let plan = Plan::new(1, state(4_000), chain(1, 8, 20), vec![peer(15_000); 10]);
    run(plan, |world| {
        (0..4).for_each(|place| world.strike(place, Fault::Partition(0), Some(seconds(20))));
        world.run_until(seconds(19));
        assert_eq!((synced(world, 0..4), synced(world, 4..10)), (0, 6));
        assert!((0..4).all(|place| (1..4).contains(&world.status(place).unwrap().peers)));
        run_until_synced(world, 0..10, seconds(90));
        assert_eq!(synced(world, 0..10), 10);
    });
}

#[test]
fn only_the_node_whose_processor_is_too_slow_for_the_blocks_falls_behind() {
    let machines = [vec![peer(15_000); 4], vec![Machine { cores: 0.002, ..peer(15_000) }]];
    let plan = Plan::new(1, state(4_000), chain(1, 128, 300), machines.concat());
    let figures = run(plan, |world| world.run_until(seconds(30)));
    let head = figures.blocks.last().unwrap().number;
    let are_behind = Vec::from_iter(figures.nodes.iter().map(|node| node.lag(head) > 2));
    assert_eq!(are_behind, [false, false, false, false, true]);
}

#[test]
fn a_synced_node_whose_disk_is_wrong_is_found_out() {
    let plan = Plan::new(1, state(4_000), chain(1, 8, 20), vec![peer(15_000); 3]);
    let figures = simulate(plan, |world| {
        let disk = world.nodes[1].as_ref().unwrap().disk.clone();
        let earlier = disk.copy();
        world.run_until(seconds(3));
        disk.restore(&earlier);
    });
    let violations = figures.unwrap().violations;
    assert!(matches!(&violations[..], [(1, what)] if what.contains("promise 1")), "{violations:?}");
}

/// One copy of a block takes 13% of an interval on each uplink.
#[test]
fn large_blocks_reach_every_home_node_before_the_next() {
    let mut plan = Plan::new(1, state(4_000), chain(12, 128, 20), vec![peer(1_500); 48]);
    plan.padding_bytes = 300_000;
    let lag = run(plan, |world| world.run_until(seconds(61))).worst_lag();
    assert!(lag <= 4, "it has become worse: {lag} roots");
    assert_eq!(lag, 1, "a block took longer than an interval");
}

/// No honest relay may be called a liar, which `run` checks.
#[test]
fn chunks_that_are_forged_repeated_or_withheld_hold_up_no_block_and_cost_no_honest_relay() {
    use Behaviour::{Corrupt, Forger, Gang, Gappy, Garbage, Silent, Slow, Sly, Trickle, WrongRoot};
    for sign_chunks in [true, false] {
        let bad = [Corrupt, Forger, Gang, Gappy, Garbage, Silent, Slow, Sly, Trickle, WrongRoot];
        let bad = bad.map(|behaviour| Machine { behaviour, ..peer(8_000) }).to_vec();
        let machines = [vec![peer(8_000); 16], bad].concat();
        let chain = spec::Chain { sign_chunks, ..chain(4, 128, 20) };
        let plan = Plan { padding_bytes: 100_000, ..Plan::new(1, state(4_000), chain, machines) };
        let figures = run(plan, |world| world.run_until(seconds(33)));
        assert!(figures.worst_lag() <= if sign_chunks { 1 } else { 2 }, "{}", figures.worst_lag());
        assert_eq!(figures.audits, 16);
    }
}

/// The one server's uplink carries three copies of each block.
#[test]
fn joiners_get_their_blocks_from_each_other() {
    let machines = [vec![peer(1_200)], vec![joiner(4_000, Duration::ZERO); 12]].concat();
    let plan = Plan::new(1, state(4_000), chain(2, 128, 5), machines);
    let figures = run(Plan { padding_bytes: 100_000, ..plan }, |world| {
        world.run_until(seconds(80));
        assert_eq!(synced(world, 1..13), 12);
    });
    let sum = |bytes: fn(&NodeFigures) -> u64| figures.nodes[1..13].iter().map(bytes).sum::<u64>();
    let (received, sent) = (sum(|node| node.block_bytes_in), sum(|node| node.block_bytes_out));
    assert!(sent * 2 > received, "they sent each other {sent} of {received} bytes");
}

#[test]
fn such_joiners_do_not_fall_ever_further_behind() {
    let machines = [vec![peer(1_200)], vec![joiner(4_000, Duration::ZERO); 12]].concat();
    let plan = Plan::new(2, state(4_000), chain(2, 128, 5), machines);
    run(Plan { padding_bytes: 100_000, ..plan }, |world| {
        for time in (30..=150).step_by(10) {
            world.run_until(seconds(time));
            assert_eq!(synced(world, 1..13), 12, "after {time} s");
        }
    });
}

/// The joiners' uplinks could carry a copy for each in about the time that the servers need for one.
#[test]
#[should_panic = "the crowd took over 1.5 times its bound"]
fn known_issue_a_crowd_joins_from_two_servers_in_about_the_time_of_one_copy() {
    let machines = [vec![peer(1_000); 2], vec![joiner(2_000, Duration::ZERO); 24]].concat();
    let plan = Plan::new(1, state(20_000), chain(2, 128, 5), machines);
    let figures = run(plan, |world| run_until_synced(world, 2..26, seconds(200)));
    let slowest = figures.nodes.iter().map(|node| node.synced_at.expect("all join")).max().unwrap();
    let ratio = slowest.as_secs_f64() / (figures.flat_bytes as f64 / 250_000.0);
    assert!(ratio <= 5.0, "it has become worse: {ratio}");
    assert!(ratio <= 1.5, "the crowd took over 1.5 times its bound: {ratio}");
}

/// A third of the nodes is cut off for two windows. All share a processor that is 60% busy before that.
#[test]
fn nodes_that_all_heal_at_once_are_back_in_half_a_minute_and_hold_up_no_others() {
    let chain = spec::Chain { hot_skew: 0.0, ..chain(2, 8, 200) };
    let mut plan = Plan::new(1, state(80_000), chain, vec![peer(15_000); 18]);
    plan.shared_cores = Some(0.12);
    let mut back = 0;
    let figures = run(plan, |world| {
        (12..18).for_each(|place| world.strike(place, Fault::Cut, Some(seconds(34))));
        world.run_until(seconds(64));
        back = synced(world, 12..18);
        run_until_synced(world, 12..18, seconds(34 + 60));
    });
    let lag = figures.worst_lag();
    assert!(
        lag <= 3 && back == 6,
        "the network has not recovered: {back} back, {lag} roots behind"
    );
}
