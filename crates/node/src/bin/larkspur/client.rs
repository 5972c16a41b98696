//! Finding a running node, and calling it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, FromArgMatches};
use larkspur::http::PinnedStatus;
use larkspur::{AddressFile, CallError, Report, RpcClient, units};
use serde_json::Value;
use ureq::Agent;
use ureq::http::Uri;

/// Where a node serves HTTP unless it is told otherwise. It is go-ethereum's port.
pub(crate) const DEFAULT_HTTP: &str = "127.0.0.1:8545";

/// Longer than the node lets any call run.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(35);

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
                    found == AddressFile::reachable(addr),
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
        let addr = AddressFile::read(datadir)
            .with_context(|| format!("cannot read {}", datadir.display()))?;
        addr.map(Self).ok_or_else(|| anyhow!("no node is running in {}", datadir.display()))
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
        Ok(RpcClient::with_timeout(self.url()?, TIMEOUT))
    }

    pub(crate) fn url(&self) -> Result<Uri> {
        Ok(format!("http://{}/", self.0).parse()?)
    }

    fn no_answer(&self) -> String {
        format!("no Larkspur node answers at {} (name another with --datadir or --http)", self.0)
    }
}
