//! Finding a running node, and calling it.
//!
//! A node writes its HTTP address to a file in its data folder, and keeps that file locked. The
//! lock ends with the process, so the file that a killed node leaves never leads to another node
//! that has since taken its port.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use larkspur::http::PinnedStatus;
use larkspur::{CallError, DataDir, Report, RpcClient, units};
use serde_json::Value;
use tempfile::NamedTempFile;
use ureq::Agent;

/// Where a node serves HTTP unless it is told otherwise. It is go-ethereum's port.
pub(crate) const DEFAULT_HTTP: &str = "127.0.0.1:8545";

/// Longer than the node lets any call run.
const TIMEOUT: Duration = Duration::from_secs(35);

/// Which running node a command is for.
#[derive(clap::Args)]
pub(crate) struct Target {
    /// The node's data folder, in which its address is found
    #[arg(long, value_name = "DIR")]
    datadir: Option<PathBuf>,

    /// The node's HTTP address [default: the data folder's node, or else 127.0.0.1:8545]
    #[arg(long, value_name = "IP:PORT", value_parser = units::parse_address)]
    http: Option<SocketAddr>,
}

impl Target {
    pub(crate) fn client(&self) -> Result<Client> {
        match (self.http, &self.datadir) {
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
        let path = DataDir::from(datadir).http_address();
        let absent = || anyhow!("no node is running in {}", datadir.display());
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(absent()),
            file => file.with_context(|| format!("cannot read {}", path.display()))?,
        };
        ensure!(file.try_lock_shared().is_err(), absent());
        let addr = io::read_to_string(file)?.trim().parse();
        Ok(Self(addr.with_context(|| format!("cannot read {}", path.display()))?))
    }

    pub(crate) fn status(&self) -> Result<Answer> {
        let agent: Agent =
            Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().into();
        let response = agent.get(format!("http://{}/status", self.0)).call();
        let status = response.and_then(|mut response| response.body_mut().read_json());
        let status: Value = status.context(self.silence())?;
        let answer = if status["state"] == "pinned" {
            serde_json::from_value(status).map(Answer::Pinned)
        } else {
            serde_json::from_value(status).map(Answer::Node)
        };
        answer.context(self.silence())
    }

    pub(crate) fn call(&self, method: &'static str, params: Value) -> Result<Value> {
        let url = format!("http://{}/", self.0).parse()?;
        RpcClient::with_timeout(url, TIMEOUT).call(method, params).map_err(|error| match error {
            CallError::Refused(_, message) => anyhow!("the node at {} says: {message}", self.0),
            error => anyhow!(error).context(self.silence()),
        })
    }

    fn silence(&self) -> String {
        format!("no Larkspur node answers at {} (name another with --datadir or --http)", self.0)
    }
}

/// A running node's address in its data folder, until this is dropped.
pub(crate) struct AddressFile {
    path: PathBuf,
    _locked: File,
}

impl AddressFile {
    pub(crate) fn write(datadir: &DataDir, mut addr: SocketAddr) -> io::Result<Self> {
        match addr.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => addr.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => addr.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        // It gets its name last, so that nobody finds it half written or not yet locked.
        let mut file = NamedTempFile::new_in(datadir.path())?;
        writeln!(file, "{addr}")?;
        file.as_file().lock()?;
        let path = datadir.http_address();
        Ok(Self { _locked: file.persist(&path)?, path })
    }
}

impl Drop for AddressFile {
    fn drop(&mut self) {
        // Without its lock the file is ignored anyway.
        fs::remove_file(&self.path).ok();
    }
}
