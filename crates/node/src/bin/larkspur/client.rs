//! Finding a running node, and calling it.
//!
//! A node keeps a locked file in its data folder, with its HTTP address in the name. The file is empty,
//! so that a node on a full disk can be found too. The lock ends with the process, so the file that
//! is left never leads to another node that has since taken the port.

use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, FromArgMatches};
use larkspur::http::PinnedStatus;
use larkspur::{ADDRESS_PREFIX, CallError, Report, RpcClient, units};
use serde_json::Value;
use ureq::Agent;

/// Where a node serves HTTP unless it is told otherwise. It is go-ethereum's port.
pub(crate) const DEFAULT_HTTP: &str = "127.0.0.1:8545";

/// Longer than the node lets any call run.
const TIMEOUT: Duration = Duration::from_secs(35);

/// Which running node a command is for. Of its two flags, the one from the higher source counts: the
/// command line, then the environment, then the file. If both are on the command line, they must agree.
pub(crate) struct NodeChoice {
    flags: TargetFlags,
    must_agree: bool,
}

#[derive(clap::Args)]
struct TargetFlags {
    /// The node's data folder, in which its address is found
    #[arg(long, value_name = "DIR")]
    datadir: Option<PathBuf>,

    /// The node's HTTP address [default: the data folder's node, or else 127.0.0.1:8545]
    #[arg(long, value_name = "IP:PORT", value_parser = units::parse_socket_address)]
    http: Option<SocketAddr>,
}

impl FromArgMatches for NodeChoice {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let mut flags = TargetFlags::from_arg_matches(matches)?;
        let datadir = matches.value_source("datadir");
        let http = matches.value_source("http");
        if datadir > http {
            flags.http = None;
        }
        Ok(Self { flags, must_agree: datadir == Some(ValueSource::CommandLine) })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

impl clap::Args for NodeChoice {
    fn augment_args(command: Command) -> Command {
        TargetFlags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        TargetFlags::augment_args_for_update(command)
    }
}

impl NodeChoice {
    pub(crate) fn client(&self) -> Result<Client> {
        match (self.flags.http, &self.flags.datadir) {
            (Some(addr), Some(datadir)) if self.must_agree => {
                let Client(found) = Client::of_folder(datadir)?;
                let name = datadir.display();
                ensure!(
                    found == reachable(addr),
                    "the node in {name} is at {found}, and --http names {addr}; give only one of the two"
                );
                Ok(Client(found))
            }
            (Some(addr), _) => Ok(Client(addr)),
            (None, Some(datadir)) => Client::of_folder(datadir),
            (None, None) => Ok(Client(DEFAULT_HTTP.parse()?)),
        }
    }
}

/// What is found at an address.
#[derive(serde::Serialize)]
#[serde(untagged)]
pub(crate) enum Answer {
    Node(Box<Report>),
    Pinned(PinnedStatus),
}

/// Calls the node at one address.
pub(crate) struct Client(pub SocketAddr);

impl Client {
    /// The node that is running in `datadir`.
    pub(crate) fn of_folder(datadir: &Path) -> Result<Self> {
        let absent = || anyhow!("no node is running in {}", datadir.display());
        let context = || format!("cannot read {}", datadir.display());
        let (path, addr) = match AddressFile::find(datadir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(absent()),
            found => found.with_context(context)?.ok_or_else(absent)?,
        };
        let file = File::open(path).with_context(context)?;
        ensure!(file.try_lock_shared().is_err(), absent());
        Ok(Self(addr))
    }

    pub(crate) fn status(&self) -> Result<Answer> {
        let agent: Agent =
            Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().into();
        let response = agent.get(format!("http://{}/status", self.0)).call();
        let status = response.and_then(|mut response| response.body_mut().read_json());
        let status: Value = status.context(self.no_answer())?;
        let answer = if status["state"] == "pinned" {
            serde_json::from_value(status).map(Answer::Pinned)
        } else {
            serde_json::from_value(status).map(Answer::Node)
        };
        answer.context(self.no_answer())
    }

    pub(crate) fn call(&self, method: &'static str, params: Value) -> Result<Value> {
        self.rpc()?.call(method, params).map_err(|error| match error {
            CallError::Refused { message, .. } => anyhow!("the node at {} says: {message}", self.0),
            error => anyhow!(error).context(self.no_answer()),
        })
    }

    pub(crate) fn rpc(&self) -> Result<RpcClient> {
        Ok(RpcClient::with_timeout(format!("http://{}/", self.0).parse()?, TIMEOUT))
    }

    fn no_answer(&self) -> String {
        format!("no Larkspur node answers at {} (name another with --datadir or --http)", self.0)
    }
}

/// Where this machine reaches a node that listens on `addr`.
fn reachable(mut addr: SocketAddr) -> SocketAddr {
    match addr.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => addr.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => addr.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    addr
}

/// A running node's address in its data folder, until this is dropped.
pub(crate) struct AddressFile {
    _locked: File,
}

impl AddressFile {
    /// The caller must have the data folder to itself.
    pub(crate) fn write(datadir: &Path, addr: SocketAddr) -> io::Result<Self> {
        let path = datadir.join(format!("{ADDRESS_PREFIX}{}", reachable(addr)));
        // A disk can be too full even for a new empty file, so the last run's file is renamed.
        if let Some((old, _)) = Self::find(datadir)? {
            fs::rename(old, &path)?;
            // A copy of the folder by hard links would share the lock.
            if path.metadata()?.nlink() > 1 {
                fs::remove_file(&path)?;
            }
        }
        // Another user who could open it could hold its lock.
        let file = File::options().append(true).create(true).mode(0o600).open(path)?;
        file.lock()?;
        Ok(Self { _locked: file })
    }

    /// The file in `datadir`, locked or not, and the address in its name.
    fn find(datadir: &Path) -> io::Result<Option<(PathBuf, SocketAddr)>> {
        Ok(fs::read_dir(datadir)?.flatten().find_map(|entry| {
            let addr = entry.file_name().to_str()?.strip_prefix(ADDRESS_PREFIX)?.parse().ok()?;
            Some((entry.path(), addr))
        }))
    }
}
