//! `larkspur-lab peer`: a bad peer or joiner, as a process of its own.
//!
//! It has a real store, follows the real chain and speaks the real protocols, so nothing but its
//! conduct gives it away. What it says is decided in [`lies`](larkspur_adversary::lies); this module carries it
//! out. Bad peers recommend only each other, and tell each other the true headers.
//!
//! It works each block out from the scenario rather than fetch it. So it keeps up however the
//! honest peers treat it, and after any fault it is soon as dangerous as before.

mod acts;
mod bad_peer;
mod boast;
mod connection;
mod flood;
mod follower;
mod gang;
mod phantoms;
mod records;
mod sybil;

use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::time::Duration;
use std::{fs, io, thread};

use larkspur_adversary::SeededRng;
use larkspur_adversary::lies::Replica;
use larkspur_net::{Contact, Enr, NetworkHandle, NodeId, node_id};
use larkspur_serve::RequestLog;
use larkspur_state::clone_store;
use larkspur_store::{Options, Store};
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::runtime::{self, Runtime};

use crate::actor::{Actor, Error, contact, lines};
use crate::chain::Validators;
use crate::scenario::{Behaviour, Peers, Rate, Scenario};
use bad_peer::{BadPeer, BadPeerConfig};
use flood::Flood;
use follower::Follower;
use gang::GangMember;
use records::Records;
pub(crate) use sybil::Identity;

/// How many honest peers it stays connected to for headers. One may be down, or tired of it.
const SOURCES: usize = 2;

/// How often a disk that has failed is tried again.
const RETRY: Duration = Duration::from_millis(500);

/// How often it reads and writes its files.
const TICK: Duration = Duration::from_millis(200);

/// The most threads of an attacker with many identities. Each makes a few thousand handshakes a
/// second.
const MAX_THREADS: usize = 6;

/// Serves, and lies, as a scenario's behaviour says.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What it does.
    #[arg(long)]
    behaviour: Behaviour,
    /// How many milliseconds after the first block it stops being honest.
    #[arg(long, default_value_t = 0)]
    turns_after_ms: u64,
    #[command(flatten)]
    actor: Actor,
    /// The first state, which is cloned again if that clone is lost or damaged.
    #[arg(long)]
    first_state: PathBuf,

    /// How many roots and blocks it keeps.
    #[arg(long)]
    retained_roots: u32,
    /// How many peers it takes.
    #[arg(long)]
    max_peers: usize,
    /// A file with the record of each bad peer, one a line.
    #[arg(long)]
    allies: PathBuf,
    /// A file with the enode URL of each honest peer, one a line.
    #[arg(long)]
    honest: PathBuf,
    /// The same, of those that can be dialled.
    #[arg(long)]
    sources: PathBuf,
    /// A file with the record of each real node, honest peer or joiner, one a line.
    #[arg(long)]
    victims: PathBuf,
    /// For a sybil group, a file with each identity that this process plays, one a line.
    #[arg(long, required_if_eq_any([("behaviour", "sybil"), ("behaviour", "noisy")]))]
    identities: Option<PathBuf>,
    /// For a gang, a file with the record of each member, one a line.
    #[arg(long, required_if_eq("behaviour", "gang"), requires = "strategy")]
    members: Option<PathBuf>,
    /// For a gang, the file of its strategy.
    #[arg(long)]
    strategy: Option<PathBuf>,
    /// Where it keeps the count of what it has done, as JSON.
    #[arg(long)]
    tally: PathBuf,
    /// A JSON file that gives, by node id, the share of the state that each joiner has received.
    #[arg(long)]
    progress: Option<PathBuf>,
    /// Where it logs the requests that it answers truthfully.
    #[arg(long)]
    request_log: Option<PathBuf>,
}

/// Runs the peer until it is killed.
pub fn main(args: &Args) -> Result<(), Error> {
    loop {
        match run(args) {
            Err(Error::Store(error)) => eprintln!("{error}; starting again"),
            ended => return ended,
        }
        thread::sleep(RETRY);
    }
}

/// Runs it until its store fails, which a disk fault can cause.
fn run(args: &Args) -> Result<(), Error> {
    let (chain, scenario) = (args.actor.network()?, args.actor.scenario()?);
    let store = open(&args.actor.datadir().state(), chain.id, args)?;
    let replica =
        Replica::new(store, args.retained_roots, Validators::new(scenario.seed, &scenario.chain));
    let (model, turns_after) = (scenario.model(), Duration::from_millis(args.turns_after_ms));
    let follower = Follower::new(chain.clone(), model, replica, args.behaviour, turns_after);
    let log = args.request_log.as_ref().map(RequestLog::open).transpose()?;
    let records = Records::open(args.tally.clone(), args.progress.clone(), log);

    let Some(identities) = &args.identities else {
        return run_rogue(args, chain, &scenario, follower, records);
    };
    let group = sybil::Group {
        identities: lines(identities)?.iter().map(|line| line.parse()).collect::<Result<_, _>>()?,
        victims: read_records(&args.victims)?,
        allies: read_records(&args.allies)?,
        network: chain.id,
        seed: scenario.seed,
        is_noisy: args.behaviour == Behaviour::Noisy,
    };
    sybil::run(group, follower, records)
}

/// Runs a peer that has one lasting identity.
fn run_rogue(
    args: &Args,
    chain: larkspur_chain::Network,
    scenario: &Scenario,
    follower: Follower,
    records: Records,
) -> Result<(), Error> {
    let mut config = args.actor.config(&chain, args.max_peers)?;
    let own =
        u64::from_be_bytes(*node_id(&config.key.public_key()).first_chunk().unwrap_or(&[0; 8]));
    let seed = scenario.seed ^ own;
    let (allies, honest) = (lines(&args.allies)?, lines(&args.honest)?);
    let mut character = BadPeerConfig {
        behaviour: args.behaviour,
        seed,
        allies: allies.iter().map(|record| id_of(record)).collect::<Result<_, _>>()?,
        honest: honest.iter().map(|url| Ok(contact(url)?.id())).collect::<Result<_, Error>>()?,
        victims: read_records(&args.victims)?.iter().filter_map(connection::contact).collect(),
        partners: Vec::new(),
        is_outrun: is_outrun(args.behaviour, scenario),
    };

    config.bootnodes.clone_from(&chain.bootnodes);
    let sources = if args.behaviour == Behaviour::Leech { honest.len() } else { SOURCES };
    let rng = &mut SeededRng::seed_from_u64(seed);
    config.static_peers = lines(&args.sources)?.choose_multiple(rng, sources).cloned().collect();
    if args.behaviour.is_of_bad_joiner() {
        character.partners = partners(&character, args.max_peers, rng);
    }
    // What it recommends is fixed when it starts, so one that turns later makes up nothing.
    let is_haunting = args.behaviour == Behaviour::Waster && args.turns_after_ms == 0;
    let own_id = node_id(&config.key.public_key());
    let phantoms = if is_haunting { phantoms::make(own_id, rng) } else { Vec::new() };
    let made_up = phantoms.iter().map(|(record, _port)| record.clone());
    config.recommend_only = Some(allies.into_iter().chain(made_up).collect());
    // Only plain snap/1 is compressed, so only there can a message be a compression bomb.
    let plain = args.behaviour == Behaviour::Garbage && args.turns_after_ms == 0;
    config.lark = !(plain && seed.is_multiple_of(3));

    let flood = (args.behaviour == Behaviour::Flood).then(|| {
        // All flooders draw the same order, so that they bear down on the same node together.
        let mut victims = character.victims.clone();
        victims.shuffle(&mut SeededRng::seed_from_u64(scenario.seed));
        Ok::<_, Error>(Flood::new(config.listen.ip(), chain, victims)?)
    });
    let flood = flood.transpose()?;
    let gang = join_gang(args, own_id, &character)?;
    let (events, heard) = channel();
    let network = NetworkHandle::start(config, move |event| {
        events.send(event).ok();
    })?;
    // Compressed answers cost a server more.
    network.set_has_spare_cpu(args.behaviour == Behaviour::Leech);
    BadPeer::new(character, network, follower, records, flood, gang).run(&heard)
}

/// The nodes with which a bad joiner fills its slots: the servers first if it takes, and else the
/// joiners that it cheats.
fn partners(character: &BadPeerConfig, slots: usize, rng: &mut SeededRng) -> Vec<Contact> {
    let takes = character.behaviour == Behaviour::Freeloader;
    let mut nodes = character.victims.clone();
    nodes.shuffle(rng);
    nodes.sort_by_cached_key(|node| character.honest.contains(&node.id()) != takes);
    nodes.truncate(slots);
    nodes
}

/// Whether some honest peers have a faster uplink than some with this behaviour.
fn is_outrun(behaviour: Behaviour, scenario: &Scenario) -> bool {
    let uplinks = |behaviour| {
        let groups = scenario.peers.iter().filter(move |group| group.behaviour == behaviour);
        groups.map(|group: &Peers| group.uplink.map_or(u64::MAX, Rate::bytes_per_second))
    };
    uplinks(behaviour).min() < uplinks(Behaviour::Honest).max()
}

/// Its part in its gang, if it has one.
fn join_gang(
    args: &Args,
    own: NodeId,
    character: &BadPeerConfig,
) -> Result<Option<GangMember>, Error> {
    let (Some(members), Some(strategy)) = (&args.members, &args.strategy) else { return Ok(None) };
    let strategy = fs::read_to_string(strategy)?.parse().map_err(io::Error::other)?;
    let contacts = |file| {
        Ok::<Vec<_>, Error>(read_records(file)?.iter().filter_map(connection::contact).collect())
    };
    let (honest, joiners): (Vec<_>, Vec<_>) =
        character.victims.iter().copied().partition(|node| character.honest.contains(&node.id()));
    Ok(GangMember::new(strategy, &contacts(members)?, own, [&joiners, &honest], character.seed))
}

/// The threads of an attacker with many identities.
fn runtime() -> io::Result<Runtime> {
    let threads = thread::available_parallelism()?.get().min(MAX_THREADS);
    runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

/// Opens its store, or a new clone of the first state if that has been wiped or damaged.
fn open(dir: &Path, network: u64, args: &Args) -> Result<Store, Error> {
    let options = Options { network, retained_roots: args.retained_roots, ..Options::default() };
    let sound = |store: Store| {
        // Reading every file takes long, and only a peer that has run before can have been harmed.
        let checked = !args.tally.exists() || store.reader().scrub(|| true)?;
        Ok((checked && store.head().is_some()).then_some(store))
    };
    match Store::open(dir, options.clone()).and_then(sound) {
        Ok(Some(store)) => return Ok(store),
        Ok(None) | Err(larkspur_store::Error::Damaged(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let cloned = fs::remove_dir_all(dir).and_then(|()| clone_store(&args.first_state, dir));
    cloned.map_err(larkspur_store::Error::from)?;
    Ok(Store::open(dir, options)?)
}

fn id_of(record: &str) -> Result<NodeId, larkspur_net::Error> {
    Ok(parse_record(record)?.node_id().raw().into())
}

fn read_records(file: &Path) -> Result<Vec<Enr>, Error> {
    lines(file)?.iter().map(|record| Ok(parse_record(record)?)).collect()
}

fn parse_record(text: &str) -> Result<Enr, larkspur_net::Error> {
    text.parse().map_err(|_| larkspur_net::Error::Record(text.into()))
}
