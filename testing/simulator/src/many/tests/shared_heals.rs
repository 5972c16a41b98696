//! Nodes that heal at the same time, from one server with a thin uplink.

use super::*;

/// What the server sends while so many `healers` come back. They left at different roots, and return over two
/// root intervals.
fn served_bytes(healers: usize) -> u64 {
    let chain = spec::Chain { hot_skew: 0.0, ..chain(1, 16, 200) };
    let near = |machine| Machine { round_trip: Duration::from_millis(40), ..machine };
    let machines = [vec![near(peer(4_000))], vec![near(peer(10_000)); healers]].concat();
    let mut bytes = 0;
    run(Plan::new(1, state(40_000), chain, machines), |world| {
        for place in 1..=healers {
            world.run_until(Duration::from_millis(300) * place as u32);
            let back_at = seconds(30) + Duration::from_millis(150) * place as u32;
            world.strike(place, Fault::Kill, Some(back_at - world.now()));
        }
        world.run_until(seconds(30));
        let before = world.figures().nodes[0].bytes_out;
        run_until_synced(world, 1..healers + 1, seconds(90));
        assert_eq!(synced(world, 1..healers + 1), healers);
        bytes = world.figures().nodes[0].bytes_out - before;
    });
    bytes
}

#[test]
fn twelve_nodes_that_heal_together_take_under_six_heals_from_their_server() {
    let [one, twelve] = [1, 12].map(served_bytes);
    assert!(twelve < 6 * one, "the server has sent too much: {twelve} bytes, and {one} for one");
}
