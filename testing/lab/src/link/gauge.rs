//! Measures the links with plain copies: how close they come to their rates, how evenly they are
//! shared, and what they cost.

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::{Layout, Links, Shape};

/// Long enough that a connection's first and last turn are lost in the rounding.
const LENGTH: Duration = Duration::from_secs(10);
const MBIT: u64 = 125_000;

/// So many nodes, each with a link of so many Mbit/s.
type Side = (usize, Option<u64>);

/// Sources, their round trip in milliseconds, and sinks: the extremes of the scenarios.
const CASES: [(Side, u64, Side); 9] = [
    ((1, None), 0, (1, Some(15))),
    ((1, None), 150, (1, Some(1000))),
    ((3, None), 0, (1, Some(1000))),
    ((50, Some(100)), 80, (1, Some(1000))),
    ((50, Some(10)), 100, (1, Some(1000))),
    ((45, Some(50)), 60, (100, Some(100))),
    ((8, Some(2000)), 10, (1, Some(10_000))),
    ((8, Some(5000)), 10, (1, Some(25_000))),
    ((16, None), 0, (1, None)),
];

/// Runs copies from every source to every sink of each case, and prints a table.
pub fn gauge() -> io::Result<()> {
    println!("| sources | rtt | sinks | Mbit/s in all | of one connection | cores |");
    println!("|---|---|---|---|---|---|");
    let side = |(count, mbit): Side| match mbit {
        Some(mbit) => format!("{count} x {mbit} Mbit/s"),
        None => format!("{count} unlimited"),
    };
    for (sources, rtt_ms, sinks) in CASES {
        let figures = measure(sources, Duration::from_millis(rtt_ms), sinks)?;
        println!("| {} | {rtt_ms} ms | {} | {figures} |", side(sources), side(sinks));
    }
    Ok(())
}

fn measure((sources, up): Side, rtt: Duration, (sinks, down): Side) -> io::Result<String> {
    let source = Shape { uplink: up.map(|mbit| mbit * MBIT), rtt, ..Shape::default() };
    let sink = Shape { downlink: down.map(|mbit| mbit * MBIT), ..Shape::default() };
    let shapes = [vec![source; sources], vec![sink; sinks]].concat();
    let links = Links::start(Layout::of(&shapes))?;
    let mut copies = Vec::new();
    for source in 0..sources {
        links.offer_copies(source, 2 * LENGTH)?;
        copies.extend((sources..shapes.len()).map(|sink| links.start_copy(source, sink, LENGTH)));
    }

    // The total is taken in the middle, when all copies are under way.
    let received = || (sources..shapes.len()).map(|sink| links.bytes_in(sink)).sum::<u64>();
    sleep(LENGTH / 5);
    let (began, bytes, cpu) = (Instant::now(), received(), cpu_seconds());
    sleep(LENGTH * 3 / 5);
    let seconds = began.elapsed().as_secs_f64();
    let total = (received() - bytes) as f64 / seconds / MBIT as f64;
    let cores = (cpu_seconds() - cpu) / seconds;

    let (mut least, mut most) = (f64::MAX, 0.0_f64);
    for copy in copies {
        let rate = links.runtime.block_on(copy)??.bytes_per_second() / MBIT as f64;
        (least, most) = (least.min(rate), most.max(rate));
    }
    Ok(format!("{total:.2} | {least:.2} to {most:.2} | {cores:.2}"))
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
