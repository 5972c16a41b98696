//! Calls to a running node.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use larkspur::{Report, units};
use serde_json::{Value, json};
use ureq::Agent;

/// Longer than the node lets any call run.
const TIMEOUT: Duration = Duration::from_secs(35);

/// Where a node's HTTP interface is.
#[derive(clap::Args)]
pub(crate) struct Http {
    /// The node's HTTP address: JSON-RPC, the status page and metrics
    #[arg(long = "http", value_name = "IP:PORT", default_value = "127.0.0.1:8545")]
    #[arg(value_parser = units::parse_address)]
    pub addr: SocketAddr,
}

impl Http {
    pub(crate) fn report(&self) -> Result<Report> {
        let response = agent().get(format!("http://{}/status", self.addr)).call();
        response.and_then(|mut response| response.body_mut().read_json()).context(self.silence())
    }

    pub(crate) fn call(&self, method: &str, params: Value) -> Result<()> {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let response = agent().post(format!("http://{}/", self.addr)).send_json(call);
        let answer: Value = response
            .and_then(|mut response| response.body_mut().read_json())
            .context(self.silence())?;
        match answer["error"]["message"].as_str() {
            Some(message) => bail!("the node at {} says: {message}", self.addr),
            None => Ok(()),
        }
    }

    fn silence(&self) -> String {
        format!("no Larkspur node answers at {} (name another address with --http)", self.addr)
    }
}

fn agent() -> Agent {
    Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build().into()
}
