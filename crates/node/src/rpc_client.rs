//! Calls to a JSON-RPC endpoint over HTTP or HTTPS: a root source, or a running node.
//!
//! A server's certificate is checked against the system's trusted roots, or against those that
//! `SSL_CERT_FILE` names.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alloy_primitives::B256;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::{HeaderMap, StatusCode, Uri, header};
use ureq::tls::{RootCerts, TlsConfig};

/// A header takes milliseconds to look up, so an endpoint that needs this long is down.
pub(crate) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// A node passes on answers of up to 17 MiB, and the endpoint may write them with more spaces.
const MAX_REPLY_BYTES: u64 = 20 << 20;

/// How long an endpoint is left alone after HTTP 429, whatever it asks for. A daily quota may be raised at any time.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// These are about the caller or the moment, and say nothing of the call, whatever their body has.
const PASSING_STATUSES: [StatusCode; 3] =
    [StatusCode::UNAUTHORIZED, StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS];

/// Why a call has no result. Each message continues a sentence whose subject is the endpoint.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The connection failed or timed out.
    #[error("does not answer: {0}")]
    Unreachable(ureq::Error),
    /// The endpoint answered with an error.
    #[error("refuses {method}: {message}")]
    Refused {
        /// What was called.
        method: &'static str,
        /// The error's code, if it has one.
        code: Option<i64>,
        /// Its message, or else the whole error.
        message: String,
    },
    /// The reply to this method is not JSON, has no result, or has one of another shape than expected.
    #[error("answers {0} in an unexpected way: {1}")]
    Malformed(&'static str, serde_json::Error),
    /// The reply to this method was not read to its end.
    #[error("answers {0} with more than {MAX_REPLY_BYTES} bytes")]
    TooLarge(&'static str),
}

#[derive(Deserialize)]
struct Reply<'a> {
    #[serde(borrow, default, deserialize_with = "present")]
    result: Option<&'a RawValue>,
    #[serde(default)]
    error: Value,
}

/// Reads a field for which `null` is not the same as being left out.
pub(crate) fn present<'de, D: Deserializer<'de>>(
    json: D,
) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(json).map(Some)
}

/// A blocking client of one endpoint. Clones share their connections.
#[derive(Clone)]
pub struct RpcClient {
    agent: Arc<Mutex<Agent>>,
    url: Uri,
    token: Option<B256>,
    clock_lead: Arc<Mutex<Duration>>,
    /// Until when the endpoint wants no more calls.
    paused_until: Arc<Mutex<Option<Instant>>>,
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
            .http_status_as_error(false)
            // A closed connection takes a port for a minute. There are never more than calls at once.
            .max_idle_connections(usize::MAX)
            .max_idle_connections_per_host(usize::MAX)
            .proxy(None);
        Self {
            agent: Arc::new(Mutex::new(config.build().into())),
            url,
            token: None,
            clock_lead: Arc::default(),
            paused_until: Arc::default(),
        }
    }

    /// The same, but it sends a Larkspur node's [token](crate::admin_token) with each call.
    pub fn with_token(self, token: B256) -> Self {
        Self { token: Some(token), ..self }
    }

    pub(crate) fn host(&self) -> &str {
        self.url.host().unwrap_or_default()
    }

    /// The least that our clock was ahead of the endpoint's at its last reply. Zero if that had no date.
    pub(crate) fn clock_lead(&self) -> Duration {
        *self.clock_lead.lock()
    }

    /// Calls `method`, and returns its result.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, CallError> {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        match result_in(&self.send(method, &call)?, method) {
            // Some providers give their 429 as the code of the call.
            Err(CallError::Refused { code: Some(429), .. }) => {
                Err(CallError::Unreachable(self.pause(MIN_PAUSE)))
            }
            outcome => outcome,
        }
    }

    fn send(&self, method: &'static str, request: &Value) -> Result<Vec<u8>, CallError> {
        self.post(request).map_err(|error| match error {
            ureq::Error::BodyExceedsLimit(_) => CallError::TooLarge(method),
            error => CallError::Unreachable(error),
        })
    }

    /// Leaves the endpoint alone for that `time`. Returns what calls fail with meanwhile.
    fn pause(&self, time: Duration) -> ureq::Error {
        *self.paused_until.lock() = Some(Instant::now() + time.clamp(MIN_PAUSE, MAX_PAUSE));
        ureq::Error::StatusCode(StatusCode::TOO_MANY_REQUESTS.into())
    }

    /// For how much longer the endpoint wants no calls.
    pub(crate) fn pause_left(&self) -> Duration {
        let until = *self.paused_until.lock();
        until.map_or(Duration::ZERO, |until| until.saturating_duration_since(Instant::now()))
    }

    /// The body of the reply to `call`. While the endpoint wants no more calls, its refusal is repeated instead.
    fn post(&self, call: &Value) -> Result<Vec<u8>, ureq::Error> {
        if !self.pause_left().is_zero() {
            return Err(ureq::Error::StatusCode(StatusCode::TOO_MANY_REQUESTS.into()));
        }
        let sent = SystemTime::now();
        let agent = self.agent.lock().clone();
        let mut request = agent.post(&self.url);
        if let Some(token) = self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = request.send_json(call);
        if matches!(response, Err(ureq::Error::Timeout(_))) {
            // After a failover all kept connections are silent, and each would cost a timeout.
            *self.agent.lock() = agent.config().clone().into();
        }
        let mut response = response?;
        let status = response.status();
        if status == StatusCode::TOO_MANY_REQUESTS {
            return Err(self.pause(retry_after(response.headers()).unwrap_or_default()));
        }
        if status.is_server_error() || PASSING_STATUSES.contains(&status) {
            return Err(ureq::Error::StatusCode(status.into()));
        }
        *self.clock_lead.lock() = clock_lead(sent, response.headers()).unwrap_or_default();
        let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec();
        // Some providers send their JSON-RPC errors with HTTP 400 or 403.
        if status.is_client_error() && !body.as_deref().is_ok_and(is_refusal) {
            return Err(ureq::Error::StatusCode(status.into()));
        }
        body
    }
}

fn result_in<T: DeserializeOwned>(reply: &[u8], method: &'static str) -> Result<T, CallError> {
    let malformed = |why| CallError::Malformed(method, why);
    let Reply { result, error } = serde_json::from_slice(reply).map_err(malformed)?;
    if !error.is_null() {
        let message = error["message"].as_str().map_or_else(|| error.to_string(), Into::into);
        return Err(CallError::Refused { method, code: error["code"].as_i64(), message });
    }
    // A missing result is not `null`, which would say that what was asked for does not exist.
    let result = result.ok_or_else(|| malformed(serde_json::Error::missing_field("result")))?;
    serde_json::from_str(result.get()).map_err(malformed)
}

fn is_refusal(body: &[u8]) -> bool {
    serde_json::from_slice(body).is_ok_and(|reply: Reply| reply.error["code"].is_i64())
}

/// The pause that a `reply` asks for, in seconds or by a date.
fn retry_after(reply: &HeaderMap) -> Option<Duration> {
    let value = reply.get(header::RETRY_AFTER)?.to_str().ok()?;
    match value.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).ok(),
    }
}

/// By how much the time at which a request was `sent` is after the date of its reply. No delay can cause that.
fn clock_lead(sent: SystemTime, reply: &HeaderMap) -> Option<Duration> {
    let date = httpdate::parse_http_date(reply.get(header::DATE)?.to_str().ok()?).ok()?;
    // A date is rounded down to the second.
    sent.duration_since(date + Duration::from_secs(1)).ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::SocketAddr;
    use std::thread;

    use axum::extract::ConnectInfo;
    use axum::{Json, Router};
    use tokio::sync::Barrier;

    use super::*;

    const CALLS: usize = 32;

    /// An endpoint that answers once it has that many calls, each with the port that it came from.
    fn endpoint() -> (tokio::runtime::Runtime, Uri) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let all_have_come = Arc::new(Barrier::new(CALLS));
        let name_the_port = async move |ConnectInfo(from): ConnectInfo<SocketAddr>,
                                        call: String| {
            if call.contains("hang") {
                std::future::pending::<()>().await;
            }
            all_have_come.wait().await;
            Json(json!({ "id": 1, "result": from.port() }))
        };
        let service = Router::new()
            .fallback(name_the_port)
            .into_make_service_with_connect_info::<SocketAddr>();
        runtime.spawn(axum::serve(listener, service).into_future());
        (runtime, url.parse().unwrap())
    }

    fn ports(client: &RpcClient) -> HashSet<u16> {
        thread::scope(|scope| {
            let calls = [(); CALLS].map(|()| scope.spawn(|| client.call("port", json!([]))));
            HashSet::from(calls.map(|call| call.join().unwrap().unwrap()))
        })
    }

    #[test]
    fn calls_that_are_made_together_keep_their_connections_until_one_times_out() {
        let (_runtime, url) = endpoint();
        let client = RpcClient::with_timeout(url, Duration::from_secs(10));
        let kept = ports(&client);
        assert_eq!(ports(&client), kept);
        client.call::<u16>("hang", json!([])).unwrap_err();
        // The kernel may give a few of the ports out again.
        assert!(ports(&client).intersection(&kept).count() < CALLS / 2);
    }
}
