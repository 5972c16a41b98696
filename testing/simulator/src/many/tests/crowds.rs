//! Joiners that pass on what they have.

use std::ops::Range;

use larkspur_sync::RollForward;

use super::*;

/// The places of the joiners. The only honest server is before them.
const JOINERS: Range<usize> = 1..9;

/// Eight joiners, and a server that needs twelve seconds for one copy. A root lasts for eight.
fn crowd(seed: u64, joiner: Machine) -> Plan {
    let machines = [vec![peer(1_000)], vec![joiner; JOINERS.len()]].concat();
    Plan::new(seed, state(30_000), chain(1, 8, 2), machines)
}

fn fellow() -> Machine {
    joiner(4_000, Duration::ZERO)
}

fn finish(world: &mut World) {
    run_until_synced(world, JOINERS, seconds(120));
    assert_eq!(synced(world, JOINERS), JOINERS.len());
}

fn copies_from_server(figures: &Figures) -> f64 {
    figures.nodes[0].bytes_out as f64 / figures.flat_bytes as f64
}

#[test]
fn a_server_sends_a_crowd_under_two_copies_while_the_pivot_moves_with_blocks_or_without() {
    for roll_forward in [RollForward::Always, RollForward::Never] {
        let copies =
            copies_from_server(&run(crowd(1, Machine { roll_forward, ..fellow() }), finish));
        assert!(copies < 2.0, "{copies} copies with {roll_forward:?}");
    }
}

#[test]
fn joiners_that_get_no_slot_at_the_server_join_through_those_that_do() {
    let mut plan = crowd(1, fellow());
    plan.machines[0].max_peers = 3;
    let copies = copies_from_server(&run(plan, finish));
    assert!(copies < 1.5, "{copies} copies");
}

/// Kills the server of a crowd that has every piece, and has that finish. Returns whether none of it had by then.
fn outlives_its_server(seed: u64, start: Duration) -> bool {
    // The rest takes longer than a root lasts.
    let mut plan = crowd(seed, joiner(640, start));
    plan.machines[0] = peer(4_000);
    let mut had_finished = 0;
    run(plan, |world| {
        while copies_from_server(world.figures()) < 2.5 && world.now() < seconds(60) {
            world.run_until(world.now() + Duration::from_millis(100));
        }
        // It may have sent some pieces many times, and others not yet.
        dead_server::run_until_the_crowd_has_all(world, seconds(120));
        had_finished = synced(world, JOINERS);
        world.strike(0, Fault::Kill, None);
        finish(world);
    });
    had_finished == 0
}

#[test]
fn a_crowd_that_has_every_piece_finishes_without_its_server_whenever_in_a_move_that_dies() {
    for start in 0..4 {
        // In about a third of the seeds the last piece completes the joiner that gets it.
        let mut seeds = (start..64).step_by(4);
        assert!(
            seeds.any(|seed| outlives_its_server(seed, seconds(start))),
            "not staged at {start} s"
        );
    }
}

#[test]
fn a_crowd_finishes_among_bad_joiners_while_some_of_it_crash() {
    use Behaviour::{Boaster, Freeloader, Poisoner};
    let mut plan = crowd(1, fellow());
    let bad = [Boaster, Boaster, Freeloader, Poisoner];
    plan.machines.extend(bad.map(|behaviour| Machine { behaviour, ..fellow() }));
    run(plan, |world| {
        world.run_until(seconds(8));
        for (place, fault) in
            JOINERS.zip([Fault::Kill, Fault::PowerLoss, Fault::Wipe, Fault::Pause])
        {
            world.strike(place, fault, Some(seconds(5)));
        }
        finish(world);
    });
}

/// The servers stall three times, each for longer than a pivot lasts, and the joiners lose up to four passes in a row.
#[test]
fn lost_heal_passes_do_not_end_the_trade_of_a_long_join() {
    let machines = [vec![peer(500); 3], vec![fellow(); 3]].concat();
    let figures = run(Plan::new(1, state(200_000), chain(1, 8, 5), machines), |world| {
        for second in [8, 20, 32] {
            world.run_until(seconds(second));
            (0..3).for_each(|place| world.strike(place, Fault::Pause, Some(seconds(5))));
        }
        run_until_synced(world, 3..6, seconds(300));
        assert_eq!(synced(world, 3..6), 3);
    });
    let sent_bytes: u64 = figures.nodes[..3].iter().map(|server| server.bytes_out).sum();
    let copies = sent_bytes as f64 / figures.flat_bytes as f64;
    assert!(copies <= 1.5, "{copies} copies");
}

/// Here the grid has a root every 16 s, and they start 10 s after one. That is no longer fresh.
#[test]
fn joiners_that_start_at_different_roots_trade_before_the_grid_has_a_fresh_one() {
    let joiners = [0, 1_200, 2_400].map(|ms| joiner(4_000, Duration::from_millis(ms)));
    let plan =
        Plan::new(1, state(30_000), chain(1, 128, 2), [&[peer(1_000)][..], &joiners].concat());
    run(plan, |world| {
        world.run_until(Duration::from_millis(5_900));
        let pivots = [1, 2, 3].map(|place| {
            let progress = world.status(place).unwrap().report.progress;
            assert!(progress.from_joiners_bytes > 0);
            progress.map.iter().filter_map(|cell| cell.pivot).min().unwrap()
        });
        assert_eq!(pivots, [pivots[0]; 3]);
    });
}

/// So many `members` of a site, after four servers. The site's link needs twelve seconds for one copy.
fn site(member: Machine, members: usize) -> Plan {
    let member = Machine { site: Some(0), access: Access::default(), ..member };
    let machines = [vec![peer(100_000); 4], vec![member; members]].concat();
    let mut plan = Plan::new(1, state(120_000), chain(2, 8, 20), machines);
    plan.sites = vec![Access { uplink: Some(500_000), downlink: Some(500_000) }];
    plan
}

#[test]
fn little_more_than_one_copy_crosses_the_link_of_a_site_of_eight() {
    let figures = run(site(fellow(), 8), |world| {
        run_until_synced(world, 4..12, seconds(120));
        assert_eq!(synced(world, 4..12), 8);
    });
    let (_, copies) = figures.site_copies();
    assert!(copies <= 1.3, "{copies} copies");
}

/// The copies of each block that enter a site of synced `members`, of which the one that fetches most is killed.
fn copies_of_blocks(members: usize, padding_bytes: usize) -> f64 {
    let plan = Plan { padding_bytes, state: state(4_000), ..site(peer(0), members) };
    let figures = run(plan, |world| {
        world.run_until(seconds(61));
        let fetched = |place: &usize| world.figures().nodes[*place].site_block_bytes_in;
        world.strike((4..4 + members).max_by_key(fetched).unwrap(), Fault::Kill, None);
        world.run_until(seconds(181));
    });
    assert_eq!(figures.worst_lag(), 1);
    figures.site_copies().0
}

#[test]
fn at_most_two_copies_of_each_block_enter_a_site_even_if_the_one_that_fetches_them_dies() {
    for (members, padding_bytes) in [(6, 0), (6, 100_000), (30, 0)] {
        let copies = copies_of_blocks(members, padding_bytes);
        assert!(copies <= 2.0, "{copies} copies among {members}, padded by {padding_bytes}");
    }
}

#[test]
fn under_one_and_a_half_copies_of_a_tiny_state_cross_the_link_of_a_site_of_eight() {
    let member = Machine { site: Some(0), access: Access::default(), ..fellow() };
    let mut plan = crowd(1, member);
    plan.machines[0] = peer(100_000);
    plan.sites = vec![Access { uplink: Some(125_000), downlink: Some(125_000) }];
    let copies = copies_from_server(&run(plan, finish));
    assert!(copies < 1.5, "{copies} copies");
}

/// The gang is the first to offer anything, so every joiner begins with one of its slow answers.
#[test]
fn a_gang_of_slow_fellows_does_not_keep_joiners_from_trading() {
    let mut plan = crowd(1, fellow());
    plan.gang = r#"
        dialling = 100
        claims = [{ roots = [{ newest = 0 }, { newest = -1 }], pieces = { pivot = 0 } }]
        rules = [{ kinds = ["accounts", "storage", "codes"], answer = "refuse", wait_ms = 700 }]
    "#
    .parse()
    .unwrap();
    plan.machines.extend(vec![Machine { behaviour: Behaviour::Gang, ..fellow() }; 2]);
    let copies = copies_from_server(&run(plan, finish));
    assert!(copies < 2.0, "{copies} copies");
}
