//! Joiners that have plenty of servers, and so must lose nothing by having a fellow.

use larkspur_sync::RollForward;

use super::*;

/// When the last of `count` joiners is synced, with this `uplink` and these `servers`. The join lasts three windows.
fn join_time(count: usize, uplink: u64, servers: &[Machine]) -> Duration {
    let access = Access { uplink: Some(uplink), downlink: Some(200_000) };
    let joiner = Machine { access, roll_forward: RollForward::Never, ..joiner(0, Duration::ZERO) };
    let machines = [&vec![joiner; count], servers].concat();
    let mut time = Duration::MAX;
    run(Plan::new(1, state(100_000), chain(1, 128, 10), machines), |world| {
        run_until_synced(world, 0..count, seconds(120));
        time = world.now();
    });
    time
}

fn quick_servers() -> Vec<Machine> {
    vec![Machine { retained_roots: Some(8), ..peer(20_000) }; 6]
}

#[test]
fn one_slow_server_cannot_keep_two_joiners_at_a_pivot_that_all_others_have_dropped() {
    let servers = [quick_servers(), vec![peer(200)]].concat();
    let [alone, together] = [1, 2].map(|count| join_time(count, 200_000, &servers));
    assert!(together < alone.mul_f64(1.25), "{together:?}, and {alone:?} alone");
}

#[test]
fn two_joiners_do_not_fill_each_others_thin_uplinks_while_their_servers_are_idle() {
    let [alone, together] = [1, 2].map(|count| join_time(count, 20_000, &quick_servers()));
    assert!(together < alone.mul_f64(1.25), "{together:?}, and {alone:?} alone");
}
