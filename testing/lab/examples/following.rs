//! What following the chain costs a store: CPU, writes, memory and disk use a root.
//!
//!     cargo run --release --example following -- testing/scenarios/standard.toml STATE --roots 1000
//!
//! `STATE` is the scenario's first state, and is made if it is missing. The blocks are applied to a
//! copy of it, one after another without a pause. They are drawn by a second process, so that every
//! figure is the store's alone. Linux only.

use std::io::{Read, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result};
use clap::Parser;
use larkspur_chain::Block;
use larkspur_lab::chain::Validators;
use larkspur_lab::scenario::Scenario;
use larkspur_state::clone_store;
use larkspur_store::{Options, Store};
use rustix::time::{ClockId, clock_gettime};

/// The node's own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    first_state: PathBuf,
    /// How many blocks to apply.
    #[arg(long, default_value_t = 1000)]
    roots: u32,
    /// How many of them make one line of figures.
    #[arg(long, default_value_t = 256)]
    every: u32,
    /// Multiplies the scenario's state.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Give the copy files of its own, as a node that has joined has. Shared ones are not cleaned.
    #[arg(long)]
    unshared: bool,
    /// Be the process that draws the blocks.
    #[arg(long, hide = true)]
    draw: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let scenario = Scenario::load(&args.scenario, args.scale)?;
    if args.draw {
        return draw(&scenario, args.roots);
    }
    if !args.first_state.exists() {
        scenario.generate(&args.first_state, &drop)?;
        println!("made {}; run this again to measure", args.first_state.display());
        return Ok(());
    }
    let mut drawer = Command::new(env::current_exe()?);
    let mut drawer =
        drawer.args(env::args().skip(1)).arg("--draw").stdout(Stdio::piped()).spawn()?;
    let copy = tempfile::tempdir()?;
    clone_store(&args.first_state, copy.path())?;
    if args.unshared {
        unshare(copy.path())?;
    }
    follow(&args, &scenario, copy.path(), drawer.stdout.take().context("no pipe")?)?;
    drawer.wait()?;
    Ok(())
}

fn unshare(dir: &Path) -> Result<()> {
    for file in fs::read_dir(dir)?.collect::<Result<Vec<_>, _>>()? {
        fs::copy(file.path(), dir.join("copy"))?;
        fs::rename(dir.join("copy"), file.path())?;
    }
    Ok(())
}

fn draw(scenario: &Scenario, roots: u32) -> Result<()> {
    let (mut model, mut out) = (scenario.model(), stdout().lock());
    for _ in 0..roots {
        let block = model.advance().encode();
        out.write_all(&[&block.len().to_le_bytes()[..], &block].concat())?;
    }
    Ok(out.flush()?)
}

fn follow(args: &Args, scenario: &Scenario, dir: &Path, mut blocks: impl Read) -> Result<()> {
    let retained_roots = scenario.chain.retained_roots;
    let mut store = Store::open(dir, Options { retained_roots, ..Options::default() })?;
    let validators = Validators::new(scenario.seed, &scenario.chain);
    let mut head = store.head().context("the first state is not complete")?;
    let start = Spent::so_far()?;
    let (mut since, mut slowest) = (start, Duration::ZERO);
    for number in 1..=args.roots {
        let mut len = [0; size_of::<usize>()];
        blocks.read_exact(&mut len)?;
        let mut block = vec![0; usize::from_le_bytes(len)];
        blocks.read_exact(&mut block)?;
        let began = Instant::now();
        let prepared = store.prepare(&[Block::decode(&block)?])?;
        head = validators.next(&head, number.into(), prepared.root(), &block);
        store.commit(prepared, head.clone())?;
        slowest = slowest.max(began.elapsed());
        if number % args.every == 0 {
            let slowest = std::mem::take(&mut slowest);
            println!("to {number}: {}, slowest {slowest:.0?}", since.report(args.every, dir)?);
            since = Spent::so_far()?;
        }
    }
    println!("{:?}, flat {}\nroot {}", store.reader().sizes()?, store.stored_bytes(), head.root);
    println!("in all: {}", start.report(args.roots, dir)?);
    Ok(())
}

/// What this process has used.
#[derive(Clone, Copy)]
struct Spent {
    cpu: Duration,
    written_bytes: f64,
}

impl Spent {
    fn so_far() -> Result<Self> {
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
        Ok(Self { cpu, written_bytes: figure("/proc/self/io", "write_bytes:")? })
    }

    /// What each of the `roots` since then has cost, and the memory and disk in use.
    fn report(self, roots: u32, dir: &Path) -> Result<String> {
        let now = Self::so_far()?;
        let files = fs::read_dir(dir)?.flatten().filter_map(|file| file.metadata().ok());
        Ok(format!(
            "{:.1} ms and {:.2} MB written a root, peak memory {:.0} MB, disk {} MB",
            (now.cpu - self.cpu).as_secs_f64() * 1e3 / f64::from(roots),
            (now.written_bytes - self.written_bytes) / 1e6 / f64::from(roots),
            figure("/proc/self/status", "VmHWM:")? * 1024.0 / 1e6,
            files.map(|file| file.len()).sum::<u64>() / 1_000_000,
        ))
    }
}

/// The number after `name` in one of the kernel's files.
fn figure(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(file)?;
    let figure = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(figure.with_context(|| format!("{file} has no {name}"))?.parse()?)
}
