//! What the lab's commands take.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, value_parser};

use super::copy::PlainCopy;
use super::{Error, Result};
use crate::report::Outputs;
use crate::scenario::Scenario;

/// Which scenario.
#[derive(Debug, Args)]
pub struct Source {
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// Multiply the state's accounts, contracts, slots, giants and codes by this
    #[arg(long, value_name = "F", default_value = "1", allow_negative_numbers = true)]
    scale: f64,
    /// Use this seed in place of the file's
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=i64::MAX as u64))]
    seed: Option<u64>,
}

impl Source {
    pub(super) fn load(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario, self.scale)?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }

    /// A file that the scenario names: from the scenario's folder, or else from the current one.
    pub(super) fn find(&self, name: &Path) -> Result<PathBuf, String> {
        let places = [self.scenario.with_file_name("").join(name), name.into()];
        let found =
            places.iter().filter(|path| path.is_file()).find_map(|path| path.canonicalize().ok());
        found.ok_or_else(|| {
            format!("there is no {} beside the scenario or in the current folder", name.display())
        })
    }

    pub(super) fn title(&self) -> String {
        self.scenario.file_stem().unwrap_or_default().to_string_lossy().into()
    }
}

/// Which scenario, and where and with what it is run.
#[derive(Debug, Args)]
pub struct Setting {
    #[command(flatten)]
    pub(super) source: Source,
    /// The folder for network.toml, nodes.json and the nodes' data [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    pub(super) dir: Option<PathBuf>,
    /// Keep the first state here, and use it again
    #[arg(long, value_name = "DIR", env = "LARKSPUR_LAB_CACHE")]
    pub(super) cache: Option<PathBuf>,
    /// The node's program [default: `larkspur` beside this one]
    #[arg(long, value_name = "FILE")]
    larkspur: Option<PathBuf>,
    /// Write the nodes' logs here, and keep them
    #[arg(long, value_name = "DIR")]
    pub(super) logs: Option<PathBuf>,
    /// Remove nothing at the end: keep the nodes' data too
    #[arg(long)]
    pub(super) keep: bool,
    /// Log the requests served even if no fault is aimed at a joiner
    #[arg(long)]
    pub(super) log_requests: bool,
}

impl Setting {
    pub(super) fn larkspur(&self, lab: &Path) -> Result<PathBuf> {
        let path = self.larkspur.clone().unwrap_or_else(|| lab.with_file_name("larkspur"));
        path.canonicalize().ok().filter(|path| path.is_file()).ok_or_else(|| {
            let path = path.display();
            Error::Input(format!("there is no {path}: run `make build`, or give --larkspur"))
        })
    }
}

/// The machines of a run on more than one. All are given the same values, but for the index.
#[derive(Debug, Args)]
#[command(next_help_heading = "On many machines")]
#[group(requires_all = ["hosts", "index", "start", "dir", "report"], conflicts_with = "html")]
pub struct Fleet {
    /// All machines, as NAME or NAME:PORT, with commas between
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = false)]
    pub(super) hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, value_name = "N", required = false)]
    pub(super) index: usize,
    /// When the run begins, in Unix seconds; every machine should be up by then
    #[arg(long, value_name = "TIME", required = false)]
    pub(super) start: u32,
    /// The TCP and UDP port of hosts that name none [default: 7400]
    #[arg(long, value_name = "PORT")]
    port: Option<u16>,
    /// How many machines, at the end of the list, run joiners [default: one each, up to half]
    #[arg(long, value_name = "N")]
    pub(super) joiner_machines: Option<usize>,
}

impl Fleet {
    const DEFAULT_PORT: u16 = 7400;

    /// Where each machine's lab listens.
    pub(super) fn tunnels(&self) -> Result<Vec<SocketAddr>> {
        let count = self.hosts.len();
        if count < 2 {
            return Err(Error::Input("--hosts must name at least two machines".into()));
        }
        if self.index >= count {
            return Err(Error::Input(format!(
                "--index must be below {count}, the number of hosts"
            )));
        }
        if self.joiner_machines.is_some_and(|machines| !(1..count).contains(&machines)) {
            return Err(Error::Input(format!("--joiner-machines must be 1 to {}", count - 1)));
        }
        self.hosts.iter().map(|host| self.resolve(host)).collect()
    }

    fn resolve(&self, host: &str) -> Result<SocketAddr> {
        let port = self.port.unwrap_or(Self::DEFAULT_PORT);
        let full = if host.contains(':') { host.into() } else { format!("{host}:{port}") };
        let found = full.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        found.ok_or_else(|| Error::Input(format!("--hosts: {host:?} has no IPv4 address")))
    }
}

/// What `run` takes.
#[derive(Debug, Args)]
pub struct Run {
    #[command(flatten)]
    pub(super) setting: Setting,
    #[command(flatten)]
    pub(super) outputs: Outputs,
    /// First time a plain copy over the first joiner's link: of the whole state, or for this long
    /// [default: 10s on many machines, else none]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    plain_copy: Option<Option<Duration>>,
    #[command(flatten)]
    pub(super) fleet: Option<Fleet>,
}

impl Run {
    pub(super) fn plain_copy(&self) -> PlainCopy {
        match self.plain_copy {
            None => PlainCopy::Unasked,
            Some(None) => PlainCopy::Whole,
            Some(Some(length)) => PlainCopy::For(length),
        }
    }
}

/// What `prepare` takes.
#[derive(Debug, Args)]
pub struct Prepare {
    #[command(flatten)]
    pub(super) source: Source,
    /// Where to keep the state
    #[arg(long, value_name = "DIR", env = "LARKSPUR_LAB_CACHE")]
    pub(super) cache: PathBuf,
}

/// What `merge` takes.
#[derive(Debug, Args)]
pub struct Merge {
    /// The files that the machines wrote with --report
    #[arg(value_name = "PART.json", required = true)]
    pub(super) parts: Vec<PathBuf>,
    /// The --logs folders of all machines, from which refetched bytes are worked out
    #[arg(long, value_name = "DIR", num_args = 1..)]
    pub(super) request_logs: Vec<PathBuf>,
    #[command(flatten)]
    pub(super) outputs: Outputs,
}
