//! `larkspur-lab project`: the joins of a network that is too large to run.
//!
//! This is a model of flows, and none of the node's code runs in it. Its costs were measured on
//! one-core machines, and `docs/results/scale.md` holds it against those runs. A joiner keeps the peers that
//! it drew, bad ones too, and a share that it leaves unused is lost. What its servers leave of its
//! downlink, other joiners fill as far as their uplinks go. Round trips, disks, faults and the
//! differences between machines are left out.

mod join;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use larkspur::units::{parse_size, size, time};
use larkspur_state::Genesis;
use rand::SeedableRng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;

use crate::report::Spread;
use crate::scenario::{self, Behaviour, Joiners, Rate, Scenario};
use join::{Join, World};

/// What a link with no limit is taken to carry, in bytes a second: 1 Gbit/s.
const OPEN_LINK: f64 = 125e6;

/// How long a joiner takes to find fellows that have something to pass on, and the share of a link
/// that they then fill with state. Both are fitted to `testing/scenarios/fleet/thousand.toml`.
const TIME_TO_TRADE: Duration = Duration::from_secs(14);
const TRADED_SHARE: f64 = 0.9;

/// Works out how long a scenario's joins would take.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// The size of the state, if its leaves are not like the lab's
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_size(text, 1))]
    flat_bytes: Option<u64>,
    /// Multiply the state's leaves and bytes by this
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    grow: u32,
}

/// Prints the projection.
pub fn main(args: &Args) -> Result<(), scenario::Error> {
    let scenario = Scenario::load(&args.scenario, 1.0)?;
    scenario.refuse_real_machines()?;
    let estimate = || Genesis::new(scenario.seed, &scenario.state).flat_bytes_estimate();
    let world = World {
        leaves: scenario.state.leaves() as f64 * f64::from(args.grow),
        flat_bytes: args.flat_bytes.unwrap_or_else(estimate) as f64 * f64::from(args.grow),
        chain: scenario.chain.clone(),
    };
    println!("{}", Projection::of(&scenario, world));
    Ok(())
}

fn rate(link: Option<Rate>) -> f64 {
    link.map_or(OPEN_LINK, |rate| rate.bytes_per_second() as f64)
}

fn rolls_forward(group: &Joiners) -> bool {
    !group.args.join("=").contains("--roll-forward=never")
}

/// An honest peer. Rates are in bytes a second.
#[derive(Clone, Default)]
struct Server {
    uplink: f64,
    guests: u32,
    sending: f64,
    most_sending: f64,
    sent_bytes: f64,
}

struct Joiner<'a> {
    group: &'a Joiners,
    start: Duration,
    /// The honest ones among its peers.
    servers: Vec<usize>,
    join: Join,
    seconds: Option<f64>,
}

/// What a joiner can get in one interval, in bytes a second.
struct Offer {
    by_servers: f64,
    /// How much more it could take from fellows.
    room: f64,
}

struct Projection<'a> {
    scenario: &'a Scenario,
    world: World,
    servers: Vec<Server>,
    joiners: Vec<Joiner<'a>>,
}

impl<'a> Projection<'a> {
    fn of(scenario: &'a Scenario, world: World) -> Self {
        let honest = scenario.peers.iter().filter(|group| group.behaviour == Behaviour::Honest);
        let servers = honest.flat_map(|group| {
            vec![Server { uplink: rate(group.uplink), ..Server::default() }; group.count as usize]
        });
        let servers: Vec<_> = servers.collect();
        let peers: usize = scenario.peers.iter().map(|group| group.count as usize).sum();
        let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
        let each = scenario.joiners.iter().flat_map(|it| (0..it.count).map(move |n| (it, n)));
        let joiners = each.map(|(group, n)| {
            let drawn = sample(rng, peers, peers.min(group.max_peers as usize)).into_iter();
            Joiner {
                group,
                start: group.start_of(n),
                servers: drawn.filter(|peer| *peer < servers.len()).collect(),
                join: Join::new(group.cores.unwrap_or(1), rolls_forward(group)),
                seconds: None,
            }
        });
        let joiners = joiners.collect();

        let mut projection = Self { scenario, world, servers, joiners };
        let mut now = Duration::ZERO;
        while now < scenario.timeout && projection.joiners.iter().any(|it| it.seconds.is_none()) {
            projection.step(now);
            now += scenario.chain.root_interval;
        }
        projection
    }

    /// One root interval, in which each server divides its uplink evenly among its joiners,
    /// and the joiners divide theirs by need.
    fn step(&mut self, now: Duration) {
        let Self { world, servers, joiners, .. } = self;
        let interval = world.chain.root_interval.as_secs_f64();
        let trades = |joiner: &Joiner| now >= joiner.start + TIME_TO_TRADE;
        let uplinks: f64 =
            joiners.iter().filter(|it| trades(it)).map(|it| rate(it.group.uplink)).sum();
        let mut busy: Vec<_> =
            joiners.iter_mut().filter(|it| it.start <= now && it.seconds.is_none()).collect();
        busy.iter().flat_map(|it| &it.servers).for_each(|at| servers[*at].guests += 1);
        let share = |server: &Server| server.uplink / f64::from(server.guests);
        // Only the servers bring anything new into the crowd.
        let inflow: f64 = servers.iter().filter(|it| it.guests > 0).map(|it| it.uplink).sum();
        let offers = Vec::from_iter(busy.iter().map(|joiner| {
            let by_servers: f64 = joiner.servers.iter().map(|at| share(&servers[*at])).sum();
            let room = (rate(joiner.group.downlink).min(inflow) - by_servers).max(0.0);
            Offer { by_servers, room: if trades(joiner) { room } else { 0.0 } }
        }));
        let all_room: f64 = offers.iter().map(|it| it.room).sum();
        let filled = TRADED_SHARE * if all_room > uplinks { uplinks / all_room } else { 1.0 };
        for (joiner, offer) in busy.iter_mut().zip(offers) {
            let offered = offer.by_servers + filled * offer.room;
            let bytes = joiner.join.step(world, offered.min(rate(joiner.group.downlink)));
            for at in &joiner.servers {
                servers[*at].sending += share(&servers[*at]) / offered * bytes / interval;
            }
            joiner.seconds = joiner.join.seconds(world);
        }
        for at in busy.iter().flat_map(|it| &it.servers) {
            let server = &mut servers[*at];
            server.most_sending = server.most_sending.max(server.sending);
            server.sent_bytes += server.sending * interval;
            (server.guests, server.sending) = (0, 0.0);
        }
    }

    /// A join that has not ended by the timeout takes for ever.
    fn seconds(&self, group: &Joiners) -> Spread {
        let joiners = self.joiners.iter().filter(|joiner| joiner.group.name == group.name);
        Spread::of(joiners.map(|joiner| joiner.seconds.unwrap_or(f64::INFINITY)))
    }
}

/// The median, the 99th percentile and the most, each written by `show`.
fn three(Spread { p50, p99, max }: Spread, show: impl Fn(f64) -> String) -> String {
    let [p50, p99, max] = [p50, p99, max].map(|value| value.map_or("none".into(), &show));
    format!("p50 {p50}, p99 {p99}, most {max}")
}

impl fmt::Display for Projection<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let span = |seconds| Duration::try_from_secs_f64(seconds).map_or("never".into(), time);
        let bytes = |bytes: f64| size(bytes as u64);
        writeln!(f, "A projection, not a measurement, for {}", bytes(self.world.flat_bytes))?;
        for group in &self.scenario.joiners {
            let copy = span(self.world.flat_bytes / rate(group.downlink));
            let joins = three(self.seconds(group), span);
            writeln!(f, "{} x {} (a plain copy takes {copy}): {joins}", group.count, group.name)?;
            let joiners = self.joiners.iter().filter(|joiner| joiner.group.name == group.name);
            let healed = Spread::of(joiners.map(|joiner| joiner.join.heal_bytes));
            writeln!(f, "  healed: {}", three(healed, bytes))?;
        }
        let over = |figure: fn(&Server) -> f64| Spread::of(self.servers.iter().map(figure));
        let used = over(|server| 100.0 * server.most_sending / server.uplink);
        writeln!(f, "An honest peer sends: {}", three(over(|server| server.sent_bytes), bytes))?;
        write!(f, "  of its uplink, at its peak: {}", three(used, |share| format!("{share:.0}%")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The median join of 10 GB, in seconds.
    fn median(uplink: &str, joiners: u32, chain: &str, roll_forward: &str) -> f64 {
        let text = format!(
            r#"timeout = "10h"
            state = {{ accounts = 200_000_000 }}
            chain = {{ {chain} }}
            peers = [{{ count = 10, uplink = "{uplink}" }}]
            joiners = [{{ count = {joiners}, downlink = "10MB", uplink = "2MB", args = ["--roll-forward", "{roll_forward}"] }}]"#
        );
        let scenario = Scenario::parse(&text, 1.0).unwrap();
        let world = World { leaves: 2e8, flat_bytes: 1e10, chain: scenario.chain.clone() };
        Projection::of(&scenario, world).seconds(&scenario.joiners[0]).p50.unwrap()
    }

    #[test]
    fn a_state_that_stands_still_takes_as_long_as_its_packed_bytes_over_the_narrower_side() {
        let still = |uplink| median(uplink, 4, "changes_per_root = 0", "always");
        assert!((890.0..910.0).contains(&still("10MB")));
        // Each gets 5 MB a second from the servers, and 1.8 from its fellows.
        assert!((1310.0..1340.0).contains(&still("2MB")));
    }

    #[test]
    fn a_crowd_waits_for_the_servers_to_send_one_copy() {
        let seconds = median("100kB", 50, "changes_per_root = 0", "always");
        assert!((8_980.0..10_000.0).contains(&seconds), "{seconds}");
    }

    #[test]
    fn healing_takes_longer_the_more_changes_and_never_ends_if_it_is_outrun() {
        let with = |changes| median("10MB", 1, &format!("changes_per_root = {changes}"), "never");
        assert!(with(0) < with(1_000) && with(1_000) < with(4_000));
        assert_eq!(with(200_000), f64::INFINITY);
    }

    #[test]
    fn blocks_cost_less_than_healing_until_they_fill_the_link() {
        let with = |changes, how| median("10MB", 1, &format!("changes_per_root = {changes}"), how);
        assert!(with(0, "always") < with(2_000, "always"));
        assert!(with(2_000, "always") < with(2_000, "never"));
        assert_eq!(with(300_000, "always"), f64::INFINITY);
    }
}
