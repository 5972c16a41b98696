//! `larkspur-lab relay`: a process that carries the connections to some of the doors.
//!
//! A process may have only so many descriptors, and a connection takes two. So the doors are dealt
//! to as many relays as a run needs, and none of those descriptors is the lab's own.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io, thread};

use rustix::process::{Resource, getrlimit};
use tokio::runtime::Builder;

use super::route::Routes;
use super::table::Table;
use super::{Layout, Links, Shape, streams};

/// The connections that come to a door, on average and at worst. A node has about a hundred peers,
/// and a crowd that finds no server keeps as many again being opened and closed.
const CONNECTIONS_PER_DOOR: usize = 250;

/// Half of the turns that one thread can relay among thousands of connections, so that its timers
/// are not late. A turn costs much the same whatever its size.
const THREAD_TURNS_PER_SECOND: u64 = 4_000;

/// Where nothing is limited, more threads than this would only take cores from the nodes.
const UNLIMITED_THREADS: usize = 6;

/// Every run has links without limits that carry little: the chain's, and those of the plain copy.
const IDLE_OPEN_LINKS: usize = 3;

/// Carries its share of a run's connections.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The file with the links' layout, as JSON.
    layout: PathBuf,
    /// The lab's table of links.
    table: PathBuf,
    /// Which relay this is.
    index: usize,
    /// How many there are.
    count: usize,
}

/// Relays until it is killed.
pub fn main(args: &Args) -> io::Result<()> {
    let layout: Layout = serde_json::from_slice(&fs::read(&args.layout)?)?;
    let threads = layout.threads().div_ceil(args.count);
    // Threads that share their tasks spend much of their time waking each other.
    let mut runtime =
        if threads == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    let table = Table::open(&layout, Some(&args.table))?;
    let routes = Arc::new(Routes::new(layout, table));
    runtime.worker_threads(threads).enable_all().build()?.block_on(async {
        streams::start(&routes, args.index, args.count)?;
        routes.table.relays_ready().fetch_add(1, Relaxed);
        std::future::pending().await
    })
}

impl Layout {
    /// How many threads it takes to carry all that the links allow at once.
    pub(super) fn threads(&self) -> usize {
        let sum = |rate: fn(&Shape) -> Option<u64>| {
            self.shapes.iter().filter_map(rate).reduce(u64::saturating_add)
        };
        let total = sum(|shape| shape.downlink).max(sum(|shape| shape.uplink));
        let is_open = |shape: &&Shape| shape.uplink.is_none() && shape.downlink.is_none();
        let is_bounded =
            self.sites.is_empty() && self.shapes.iter().filter(is_open).count() <= IDLE_OPEN_LINKS;
        let turns = total.zip(self.turn_bytes()).map_or(0, |(total, turn)| total / turn as u64);
        let needed = turns.div_ceil(THREAD_TURNS_PER_SECOND) as usize;
        let threads = if is_bounded { needed } else { needed.max(UNLIMITED_THREADS) };
        threads.clamp(1, thread::available_parallelism().map_or(1, usize::from))
    }

    /// How many relays it takes if each may have `descriptors`.
    fn relays(&self, descriptors: usize) -> usize {
        if self.addresses.is_direct() {
            return 0;
        }
        let here = self.shapes.iter().filter(|shape| shape.machine == self.machines.here).count();
        let connections = here * self.shapes.len().min(CONNECTIONS_PER_DOOR);
        (2 * connections).div_ceil(descriptors).max(1)
    }
}

impl Links {
    /// The commands of the relays that these links need. `lab` is this program, and the layout is
    /// written to `file`.
    pub fn relay_commands(&self, lab: &Path, file: &Path) -> io::Result<Vec<Command>> {
        fs::write(file, serde_json::to_vec(&self.layout)?)?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count = self.layout.relays(descriptors as usize);
        let command = |index: usize| {
            let mut command = Command::new(lab);
            command.arg("relay").arg(file).arg(self.routes.table.path());
            command.args([index.to_string(), count.to_string()]);
            command
        };
        Ok((0..count).map(command).collect())
    }

    /// How many relays are listening.
    pub fn relays_ready(&self) -> usize {
        self.routes.table.relays_ready().load(Relaxed) as usize
    }
}
