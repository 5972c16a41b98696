//! What following the chain costs a store: processor time, reads, writes, memory and disk for a change.
//!
//!     cargo run --release --example following -- testing/scenarios/standard.toml STATE BLOCKS --roots 1000
//!
//! `STATE` is the scenario's first state, and `BLOCKS` a file of its blocks with their roots. Each is made if it
//! is missing. The blocks are applied to a copy of the state as a node applies them, one after another without a
//! pause, and each must give its root. Linux only.

use std::fs::{self, File};
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use larkspur_chain::{Block, TrustedHeader};
use larkspur_lab::chain::Validators;
use larkspur_lab::scenario::Scenario;
use larkspur_state::clone_store;
use larkspur_store::{Applied, Options, Sender, Store};
use rustix::time::{ClockId, clock_gettime};

/// The node's own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    first_state: PathBuf,
    blocks: PathBuf,
    /// How many blocks to apply.
    #[arg(long, default_value_t = 1000)]
    roots: u32,
    /// How many of them make one line of figures.
    #[arg(long, default_value_t = 256)]
    every: u32,
    /// Multiplies the scenario's state.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Give the copy files of its own, as a node that has joined has. Shared ones are not compacted.
    #[arg(long)]
    unshared: bool,
    /// How many blocks are applied as one run, as in a node that is behind.
    #[arg(long, default_value_t = 1)]
    merged: u32,
    /// The memory that one write may take, in MiB. A node gives it a tenth of its shared memory.
    #[arg(long, default_value_t = 80)]
    write_mib: usize,
    /// The memory for deltas, with that of the history and the write, in MiB. A node gives them 8/15 of its shared memory.
    #[arg(long, default_value_t = 452)]
    delta_mib: usize,
    /// Before each run, drop all but this share of the store from the page cache. The newest files stay.
    #[arg(long)]
    cached: Option<f64>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let scenario = Scenario::load(&args.scenario, args.scale)?;
    if !args.first_state.exists() {
        scenario.generate(&args.first_state, &drop)?;
    }
    let copy = tempfile::tempdir()?;
    clone_store(&args.first_state, copy.path())?;
    if !args.blocks.exists() {
        draw(&args, &scenario, copy.path())?;
        println!("made {}; run this again to measure", args.blocks.display());
        return Ok(());
    }
    if args.unshared {
        unshare(copy.path())?;
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 15_000);
    follow(&args, &scenario, copy.path())
}

fn unshare(dir: &Path) -> Result<()> {
    for file in fs::read_dir(dir)?.collect::<Result<Vec<_>, _>>()? {
        fs::copy(file.path(), dir.join("copy"))?;
        fs::rename(dir.join("copy"), file.path())?;
    }
    Ok(())
}

fn draw(args: &Args, scenario: &Scenario, dir: &Path) -> Result<()> {
    let mut store = Store::open(dir, Options { retained_roots: 1, ..Options::default() })?;
    let validators = Validators::new(scenario.seed, &scenario.chain);
    let mut model = scenario.model();
    let mut out = File::create(&args.blocks)?;
    for number in 1..=args.roots {
        let head = store.head().context("the first state is not complete")?;
        let block = model.advance().encode();
        let prepared = store.prepare(&[Block::decode(&block)?])?;
        let header = validators.next(&head, number.into(), prepared.root(), &block);
        out.write_all(&[&header.root[..], &block.len().to_le_bytes(), &block].concat())?;
        store.commit(prepared, header)?;
    }
    Ok(())
}

/// The block after `head`, which moves on to it.
fn read_block(
    blocks: &mut impl Read,
    validators: &Validators,
    head: &mut TrustedHeader,
) -> Result<(TrustedHeader, Bytes)> {
    let mut root = B256::ZERO;
    blocks.read_exact(&mut root.0)?;
    let mut len = [0; size_of::<usize>()];
    blocks.read_exact(&mut len)?;
    let mut block = vec![0; usize::from_le_bytes(len)];
    blocks.read_exact(&mut block)?;
    *head = validators.next(head, head.number + 1, root, &block);
    Ok((head.clone(), block.into()))
}

fn follow(args: &Args, scenario: &Scenario, dir: &Path) -> Result<()> {
    let retained_roots = scenario.chain.retained_roots;
    let write_bytes = args.write_mib << 20;
    let began = Instant::now();
    let delta_bytes = args.delta_mib << 20;
    let options = Options { retained_roots, write_bytes, delta_bytes, ..Options::default() };
    let mut store = Store::open(dir, options)?;
    println!("opened in {:.2?}, {}", began.elapsed(), in_use(dir)?);
    let validators = Validators::new(scenario.seed, &scenario.chain);
    let mut head = store.head().context("the first state is not complete")?;
    let mut blocks = BufReader::new(File::open(&args.blocks)?);
    let mut spent = Spent::default();
    let mut changes = 0;
    let mut slowest = Duration::ZERO;
    for number in (args.merged..=args.roots).step_by(args.merged as usize) {
        let run = (0..args.merged).map(|_| read_block(&mut blocks, &validators, &mut head));
        let run = run.collect::<Result<Vec<_>>>()?;
        changes +=
            (0..args.merged).map(|back| scenario.chain.changes_of(number - back)).sum::<u32>();
        if let Some(share) = args.cached {
            drop_from_cache(dir, share)?;
        }
        let began = Instant::now();
        let applied = spent.on(|| store.apply(&run, Sender::Peer))??;
        ensure!(matches!(applied, Applied::Checked), "block {number}: {applied:?}");
        slowest = slowest.max(began.elapsed());
        if number % args.every == 0 {
            let spent = std::mem::take(&mut spent).report(std::mem::take(&mut changes));
            let slowest = std::mem::take(&mut slowest);
            println!("to {number}: {spent}; {}, slowest {slowest:.0?}", in_use(dir)?);
        }
    }
    println!("{:?}, flat {}", store.reader().sizes()?, store.stored_bytes());
    Ok(())
}

fn drop_from_cache(dir: &Path, kept_share: f64) -> Result<()> {
    let mut logs = Vec::new();
    for file in fs::read_dir(dir)? {
        let path = file?.path();
        if path.extension().is_some_and(|it| it == "log") {
            logs.push((path.clone(), path.metadata()?.len() as f64));
        }
    }
    logs.sort_by(|a, b| b.0.cmp(&a.0));
    let mut room_bytes = kept_share * logs.iter().map(|(_, bytes)| bytes).sum::<f64>();
    for (path, bytes) in logs {
        room_bytes -= bytes;
        if room_bytes < 0.0 {
            rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

/// Seconds of the clock, and what [`Self::counters`] have grown by.
#[derive(Default)]
struct Spent {
    seconds: f64,
    counted: [f64; 5],
}

impl Spent {
    fn counters() -> Result<[f64; 5]> {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
        let io = |name| figure("/proc/self/io", name);
        Ok([
            cpu.as_secs_f64() * 1e6,
            io("syscr:")?,
            io("rchar:")?,
            io("read_bytes:")?,
            io("wchar:")?,
        ])
    }

    fn on<T>(&mut self, work: impl FnOnce() -> T) -> Result<T> {
        let before = Self::counters()?;
        let began = Instant::now();
        let done = work();
        self.seconds += began.elapsed().as_secs_f64();
        for (at, after) in Self::counters()?.into_iter().enumerate() {
            self.counted[at] += after - before[at];
        }
        Ok(done)
    }

    fn report(self, changes: u32) -> String {
        let [cpu_us, reads, read, device, written] = self.counted.map(|it| it / f64::from(changes));
        format!(
            "{:.0} changes a second; each {cpu_us:.1} µs, {reads:.2} reads of {read:.0} B \
             ({device:.0} from the device), {written:.0} written",
            f64::from(changes) / self.seconds
        )
    }
}

fn in_use(dir: &Path) -> Result<String> {
    let files = fs::read_dir(dir)?.flatten().filter_map(|file| file.metadata().ok());
    Ok(format!(
        "peak memory {:.0} MB, disk {} MB",
        figure("/proc/self/status", "VmHWM:")? * 1024.0 / 1e6,
        files.map(|file| file.len()).sum::<u64>() / 1_000_000,
    ))
}

/// The number after `name` in one of the kernel's files.
fn figure(file: &str, name: &str) -> Result<f64> {
    let text = fs::read_to_string(file)?;
    let figure = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(figure.with_context(|| format!("{file} has no {name}"))?.parse()?)
}
