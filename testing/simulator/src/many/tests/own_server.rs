//! Joiners at a site that has a synced node.

use super::*;

/// The place of that node. Four far servers are before it, and the joiners after it.
const OWN: usize = 4;

/// The site's link carries a copy of the state in about eight seconds.
fn site(joiners: usize) -> Plan {
    let at_site = |machine| Machine { site: Some(0), access: Access::default(), ..machine };
    let members = vec![at_site(joiner(0, Duration::ZERO)); joiners];
    let machines = [vec![peer(10_000); OWN], vec![at_site(peer(0))], members].concat();
    let mut plan = Plan::new(1, state(400_000), chain(2, 128, 20), machines);
    plan.sites = vec![Access { uplink: Some(2_500_000), downlink: Some(2_500_000) }];
    // So that the joins outlast their first requests.
    plan.machines[OWN + 1..].iter_mut().for_each(|joiner| joiner.cores = 0.25);
    plan
}

#[test]
fn joiners_take_under_a_twentieth_of_the_state_from_outside_a_site_that_has_it() {
    for joiners in [1, 3] {
        let places = OWN + 1..OWN + 1 + joiners;
        let figures = run(site(joiners), |world| {
            run_until_synced(world, places.clone(), seconds(60));
            assert_eq!(synced(world, places), joiners);
        });
        let (_, copies) = figures.site_copies();
        assert!(copies < 0.05, "{copies} copies for {joiners} joiners");
    }
}

#[test]
fn far_servers_take_over_within_a_second_when_the_server_of_the_site_hangs() {
    run(site(1), |world| {
        while world.figures().progress(OWN + 1) < 0.3 {
            world.run_until(world.now() + Duration::from_millis(10));
        }
        world.strike(OWN, Fault::Pause, None);
        let from_afar = |world: &World| world.figures().nodes[OWN + 1].site_bytes_in;
        let before = from_afar(world);
        world.run_until(world.now() + seconds(1));
        assert!(from_afar(world) > before + 100_000);
        run_until_synced(world, OWN + 1..OWN + 2, seconds(30));
        assert_eq!(synced(world, OWN + 1..OWN + 2), 1);
    });
}
