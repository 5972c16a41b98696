//! Calls to a JSON-RPC endpoint over HTTP or HTTPS: a root source, or a running node.
//!
//! A server's certificate is checked against the system's trusted roots, or against those that
//! `SSL_CERT_FILE` names. No error message contains the URL, which may hold an API key.

use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};

/// A header takes milliseconds to look up, so an endpoint that needs this long is down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a call has no result. Each message continues a sentence whose subject is the endpoint.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The connection failed or timed out, or the reply was not JSON.
    #[error("does not answer: {0}")]
    Unreachable(ureq::Error),
    /// The endpoint answered this method with this error message.
    #[error("refuses {0}: {1}")]
    Refused(&'static str, String),
    /// The result of this method has another shape than expected.
    #[error("answers {0} in an unexpected way: {1}")]
    Malformed(&'static str, serde_json::Error),
}

/// A blocking client of one endpoint. Clones share their connections.
#[derive(Clone)]
pub struct RpcClient {
    agent: Agent,
    url: Uri,
}

impl RpcClient {
    /// A client for lookups, such as of a header.
    pub fn new(url: Uri) -> Self {
        Self::with_timeout(url, LOOKUP_TIMEOUT)
    }

    /// A client whose calls fail after `timeout`.
    pub fn with_timeout(url: Uri, timeout: Duration) -> Self {
        #[expect(deprecated, reason = "the other provider is a second, large C library to build")]
        let cryptography = rustls::crypto::ring::default_provider();
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(cryptography))
            .root_certs(RootCerts::PlatformVerifier);
        let config = Agent::config_builder()
            .tls_config(tls.build())
            // A redirect must not take a call from HTTPS to plain HTTP.
            .https_only(url.scheme_str() == Some("https"))
            .timeout_global(Some(timeout))
            .proxy(None);
        Self { agent: config.build().into(), url }
    }

    /// Calls `method`, and returns its result.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, CallError> {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let response = self.agent.post(&self.url).send_json(call);
        let reply: Value = response
            .and_then(|mut response| response.body_mut().read_json())
            .map_err(CallError::Unreachable)?;
        match reply["error"]["message"].as_str() {
            Some(message) => Err(CallError::Refused(method, message.into())),
            None => {
                T::deserialize(&reply["result"]).map_err(|why| CallError::Malformed(method, why))
            }
        }
    }
}
