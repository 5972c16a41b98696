//! A client of one node's HTTP interface. A call that fails in transit simply has no answer.

use std::net::SocketAddr;
use std::time::Duration;

use alloy_primitives::{Address, B256, U64};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::visit::Answer;

/// Long enough for a crowded machine, and short enough that calls keep arriving at a paused node
/// and are among the first that it answers when it wakes.
const TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Client {
    agent: ureq::Agent,
    url: String,
}

impl Client {
    pub(crate) fn new(http: SocketAddr) -> Self {
        // One timeout for the whole call would cover finding the address too, which ureq then does
        // on a new thread each time.
        let config = ureq::Agent::config_builder()
            .timeout_connect(Some(TIMEOUT))
            .timeout_send_request(Some(TIMEOUT))
            .timeout_send_body(Some(TIMEOUT))
            .timeout_recv_response(Some(TIMEOUT))
            .timeout_recv_body(Some(TIMEOUT))
            .http_status_as_error(false)
            .proxy(None);
        Self { agent: config.build().into(), url: format!("http://{http}/") }
    }

    pub(crate) fn status<Status: DeserializeOwned>(&self) -> Option<Status> {
        self.agent.get(format!("{}status", self.url)).call().ok()?.body_mut().read_json().ok()
    }

    pub(crate) fn ready(&self) -> Option<bool> {
        let mut response = self.agent.get(format!("{}ready", self.url)).call().ok()?;
        // The connection is used again only if its body has been read.
        response.body_mut().read_to_vec().ok()?;
        Some(response.status() == 200)
    }

    /// Whether it answers a read, rightly or not.
    pub(crate) fn reads(&self) -> bool {
        matches!(self.call("eth_getBalance", &json!([Address::ZERO, "latest"])), Answer::Result(_))
    }

    pub(super) fn number(&self) -> Option<u64> {
        let Answer::Result(number) = self.call("eth_blockNumber", &json!([])) else { return None };
        U64::deserialize(number).ok().map(|number| number.to())
    }

    pub(super) fn hash(&self, number: u64) -> Option<B256> {
        let params = json!([U64::from(number), false]);
        let Answer::Result(block) = self.call("eth_getBlockByNumber", &params) else { return None };
        B256::deserialize(&block["hash"]).ok()
    }

    pub(super) fn call(&self, method: &str, params: &Value) -> Answer {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let reply = self.agent.post(&self.url).send_json(call);
        let Ok(reply) = reply.and_then(|mut reply| reply.body_mut().read_json::<Value>()) else {
            return Answer::Lost;
        };
        match reply["error"]["code"].as_i64() {
            Some(code) => Answer::Error { code, message: reply["error"]["message"].to_string() },
            None => Answer::Result(reply["result"].clone()),
        }
    }
}
