//! Joiners whose servers have plenty to spare, and which so must lose little by having fellows.

use larkspur_sync::RollForward;

use super::*;

const DOWNLINK: u64 = 200_000;

fn fellow(uplink: u64, roll_forward: RollForward) -> Machine {
    let access = Access { uplink: Some(uplink), downlink: Some(DOWNLINK) };
    Machine { access, roll_forward, ..joiner(0, Duration::ZERO) }
}

/// A join lasts three of their windows.
fn quick_servers(count: usize) -> Vec<Machine> {
    vec![Machine { retained_roots: Some(8), ..peer(20_000) }; count]
}

/// Compares the slowest of the `joiners` with one that joins alone.
fn assert_fellows_cost_little(joiners: &[Machine], servers: &[Machine], changes_per_root: u32) {
    let chain = spec::Chain { hot_skew: 0.3, ..chain(1, 128, changes_per_root) };
    assert_they_cost_little_on(&chain, joiners, servers);
}

fn assert_they_cost_little_on(chain: &spec::Chain, joiners: &[Machine], servers: &[Machine]) {
    let [alone, together] = [&joiners[..1], joiners].map(|joiners| {
        let mut time = Duration::MAX;
        run(Plan::new(1, state(100_000), chain.clone(), [joiners, servers].concat()), |world| {
            run_until_synced(world, 0..joiners.len(), seconds(90));
            time = world.now();
        });
        time
    });
    assert!(alone < seconds(40) && together < alone.mul_f64(1.25), "{together:?}, {alone:?} alone");
}

#[test]
fn one_slow_server_cannot_keep_joiners_at_a_pivot_that_all_others_have_dropped() {
    let servers = [quick_servers(2), vec![peer(200)]].concat();
    assert_fellows_cost_little(&vec![fellow(DOWNLINK, RollForward::Never); 5], &servers, 10);
}

#[test]
fn joiners_do_not_fill_each_others_thin_uplinks_while_their_servers_are_idle() {
    let joiners = vec![fellow(DOWNLINK / 10, RollForward::Always); 2];
    assert_fellows_cost_little(&joiners, &quick_servers(6), 10);
}

#[test]
fn joiners_do_not_wait_for_each_other_in_a_window_that_is_too_short_to_trade_in() {
    let chain =
        spec::Chain { root_interval: Duration::from_millis(400), hot_skew: 0.3, ..chain(1, 4, 10) };
    let joiners = vec![fellow(DOWNLINK, RollForward::Always); 5];
    assert_they_cost_little_on(&chain, &joiners, &vec![peer(20_000); 6]);
}

#[test]
fn joiners_without_blocks_do_not_heal_at_every_pivot_for_each_others_sake() {
    let joiners = vec![fellow(DOWNLINK, RollForward::Never); 3];
    assert_fellows_cost_little(&joiners, &quick_servers(3), 300);
}

#[test]
fn two_joiners_without_blocks_lose_little_to_one_slow_server_among_seven() {
    let servers = [quick_servers(6), vec![peer(200)]].concat();
    let joiners = vec![fellow(DOWNLINK, RollForward::Never); 2];
    assert_they_cost_little_on(&chain(1, 128, 10), &joiners, &servers);
}

#[test]
fn two_joiners_without_blocks_lose_little_to_each_others_thin_uplinks() {
    let joiners = vec![fellow(DOWNLINK / 10, RollForward::Never); 2];
    assert_they_cost_little_on(&chain(1, 128, 10), &joiners, &quick_servers(6));
}

#[test]
fn a_dozen_joiners_that_can_hardly_upload_take_their_state_from_idle_servers() {
    let access = Access { uplink: Some(32_000), downlink: Some(500_000) };
    let near = Duration::from_millis(30);
    let joiners = vec![Machine { access, round_trip: near, ..joiner(0, Duration::ZERO) }; 12];
    let servers = vec![Machine { round_trip: near, ..peer(400_000) }; 4];
    let plan = Plan::new(1, state(200_000), chain(12, 128, 10), [joiners, servers].concat());
    let figures = run(plan, |world| run_until_synced(world, 0..12, seconds(120)));
    let copy_time = Duration::from_secs_f64(figures.flat_bytes as f64 / 500_000.0);
    for joiner in &figures.nodes[..12] {
        let time = joiner.synced_at.unwrap();
        assert!(time < copy_time.mul_f64(1.5), "{time:?}, and a copy takes {copy_time:?}");
    }
}
