//! `larkspur-lab chain`: the process that makes a block each root interval.
//!
//! One thread makes blocks and another talks to peers, so a slow disk delays no answer.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use larkspur_net::NetworkHandle;
use larkspur_state::recipients::Role;

use super::announcer::{Announcer, News};
use super::pace::Pace;
use super::producer::Producer;
use crate::actor::{Actor, Error, contact, lines};
use crate::scenario::Scenario;

/// Makes, signs and announces a scenario's blocks.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    actor: Actor,
    /// The first state, which is cloned again if that clone is lost or damaged.
    #[arg(long)]
    first_state: Option<PathBuf>,
    /// The log of roots, outside the data folder.
    #[arg(long)]
    log: PathBuf,

    /// A log whose roots need not be worked out again. The first state is then the one at its last root.
    #[arg(long)]
    known_roots: Option<PathBuf>,

    /// A file with the enode URL of each honest peer, one a line.
    #[arg(long)]
    honest: Option<PathBuf>,
    /// The same, of the bad peers.
    #[arg(long)]
    bad: Option<PathBuf>,
    /// The same, of the joiners.
    #[arg(long)]
    joiners: Option<PathBuf>,
}

/// Runs the chain until it is killed.
pub fn main(args: Args) -> Result<(), Error> {
    let (scenario, datadir) = (args.actor.scenario()?, args.actor.datadir());
    let lists =
        [(Role::Honest, &args.honest), (Role::Bad, &args.bad), (Role::Joiner, &args.joiners)];
    let mut guests = Vec::new();
    for (role, list) in lists {
        let Some(list) = list else { continue };
        for url in lines(list)? {
            guests.push((role, contact(&url)?));
        }
    }

    // It talks only to those whom it dials, and takes no part in discovery.
    let config = args.actor.config(&args.actor.network()?, 0)?;
    let (news, heard) = channel();
    let events = news.clone();
    let network = NetworkHandle::start(config, move |event| {
        events.send(News::Net(event)).ok();
    })?;
    let validators = super::Validators::new(scenario.seed, &scenario.chain);
    let announcer = Announcer::new(network, guests, &scenario.chain, validators);
    thread::spawn(move || announcer.run(&heard));

    let was_paused = Arc::default();
    signal_hook::flag::register(signal_hook::consts::SIGCONT, Arc::clone(&was_paused))?;
    loop {
        let Err(error) = produce(&scenario, &datadir.state(), &args, &news, &was_paused);
        eprintln!("{error}");
        let lost =
            matches!(error, Error::NoState | Error::Store(larkspur_store::Error::Damaged(_)));
        match &args.first_state {
            Some(first_state) if lost => match renew(&datadir.state(), first_state) {
                Ok(()) => continue,
                Err(error) => eprintln!("cannot clone the first state: {error}"),
            },
            _ if matches!(error, Error::Store(_)) => {}
            _ => return Err(error),
        }
        thread::sleep(scenario.chain.root_interval);
    }
}

/// Replaces the store in `dir` by a new clone of `first_state`.
fn renew(dir: &Path, first_state: &Path) -> io::Result<()> {
    fs::remove_dir_all(dir)?;
    larkspur_state::clone_store(first_state, dir)
}

/// Makes blocks until the store fails.
fn produce(
    scenario: &Scenario,
    dir: &Path,
    args: &Args,
    news: &Sender<News>,
    was_paused: &AtomicBool,
) -> Result<std::convert::Infallible, Error> {
    let announce = |made| {
        news.send(News::Made(made)).ok();
    };
    let mut producer = Producer::open(scenario, dir, &args.log, args.known_roots.as_deref())?;
    for handover in producer.handovers() {
        news.send(News::Handover(handover)).ok();
    }
    producer.recent(scenario.chain.retained_roots).for_each(announce);

    let interval = scenario.chain.root_interval;
    let age = Duration::from_millis(crate::now_ms().saturating_sub(producer.head().timestamp_ms));
    let mut pace = Pace::new(interval, Instant::now() + interval.saturating_sub(age));
    loop {
        thread::sleep(pace.next().saturating_duration_since(Instant::now()));
        pace.begin(Instant::now(), was_paused.swap(false, Relaxed));
        producer.make(announce)?;
    }
}
