//! The operator's root sources, in order of preference. This is where the gateway's calls reach a socket.
//!
//! A source's URL may hold a key, which its refusals may quote in any form. So a source is named by its place in the
//! list, and no error here repeats a word of what the source sent, nor any part of the URL.

mod clients;
mod forks;
mod metrics;
mod probe;
mod refusals;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use larkspur_gateway::{SourceError, Upstream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;
use ureq::http::Uri;

pub(crate) use self::clients::{ClientCalls, SharedSources};
pub use self::forks::Forks;
pub(crate) use self::metrics::CALLS;
pub(crate) use self::probe::is_refusal;
use self::refusals::refusal;
use crate::{CallError, RpcClient};

/// The most calls that one [`Upstream::call_all`] has on their way.
const CALLS_AT_ONCE: usize = 16;

/// How long clients are told to wait while the node itself needs the source's quota.
const FOLLOWERS_TURN: Duration = Duration::from_millis(100);

/// A node's root sources. Clients' calls go first to the source that the node follows.
/// Clones share their connections.
#[derive(Clone)]
pub struct RootSources {
    sources: Arc<[RootSource]>,
    /// The place of the source in use. If all are on other chains there is none, and this says which chain.
    in_use: Arc<Mutex<Result<usize, SourceError>>>,
}

impl RootSources {
    /// The sources at `urls`, if there are any. The first is in use.
    pub fn new(urls: impl IntoIterator<Item = Uri>) -> Option<Self> {
        let source = |url| RootSource {
            client: RpcClient::new(url),
            is_reserved: false.into(),
            has_trouble: false.into(),
            runs_probes: false.into(),
        };
        let sources: Arc<[_]> = urls.into_iter().map(source).collect();
        (!sources.is_empty()).then(|| Self { sources, in_use: Arc::new(Mutex::new(Ok(0))) })
    }

    pub(crate) fn count(&self) -> usize {
        self.sources.len()
    }

    pub(crate) fn at(&self, place: usize) -> &RootSource {
        &self.sources[place]
    }

    pub(crate) fn place_in_use(&self) -> Option<usize> {
        self.in_use.lock().as_ref().ok().copied()
    }

    pub(crate) fn set_in_use(&self, place: Result<usize, SourceError>) {
        *self.in_use.lock() = place;
    }

    /// The source in use, or else the first.
    pub(crate) fn in_use(&self) -> &RootSource {
        self.at(self.place_in_use().unwrap_or(0))
    }

    /// The places of the sources that are not in use, in order of preference.
    pub(crate) fn standbys(&self) -> impl Iterator<Item = usize> {
        let in_use = self.place_in_use();
        (0..self.count()).filter(move |place| in_use.is_some_and(|it| it != *place))
    }

    /// Asks a `standby`, or else the source in use.
    fn call_for_client(
        &self,
        standby: Option<usize>,
        method: &'static str,
        params: Value,
    ) -> Result<Box<RawValue>, SourceError> {
        let source = self.at(standby.map_or_else(|| self.in_use.lock().clone(), Ok)?);
        if source.is_reserved.load(SeqCst) {
            return Err(SourceError::Paused);
        }
        source.call_for("clients", method, params).map_err(|failure| match failure {
            CallError::Unreachable(ureq::Error::StatusCode(429)) => SourceError::Paused,
            // That is how a proxy with a list of allowed methods, or a limit on requests, refuses one.
            CallError::Unreachable(ureq::Error::StatusCode(400 | 403..=405 | 413 | 501))
                if method == "eth_call" =>
            {
                SourceError::Refused(method, None)
            }
            failure => source.explain(failure),
        })
    }
}

/// For a command that asks by itself, with no clients beside it.
impl Upstream for RootSources {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        self.in_use().call(method, params)
    }
}

/// One of them. As an [`Upstream`] it makes the node's own calls.
pub(crate) struct RootSource {
    pub client: RpcClient,
    /// Whether the source has asked for a pause, and the node has not had its head since. Clients wait until then, so
    /// that they cannot use up the quota that everyone's reads depend on.
    is_reserved: AtomicBool,
    /// Whether the follower finds anything wrong with it.
    pub has_trouble: AtomicBool,
    /// Whether it has run the probe at any block. A refusal then does not mean that it runs no calls.
    runs_probes: AtomicBool,
}

impl RootSource {
    /// For how much longer a client's call would fail without reaching it.
    pub(crate) fn pause_left(&self) -> Duration {
        let least = if self.is_reserved.load(SeqCst) { FOLLOWERS_TURN } else { Duration::ZERO };
        self.client.pause_left().max(least)
    }

    /// Keeps clients from it once it has asked for a pause, and for as long after that as the node links its head.
    pub(crate) fn reserve(&self, is_paused: bool, is_linking: bool) {
        self.is_reserved.store(is_paused || (is_linking && self.is_reserved.load(SeqCst)), SeqCst);
    }

    fn call_for<T: DeserializeOwned>(
        &self,
        purpose: &str,
        method: &'static str,
        params: Value,
    ) -> Result<T, CallError> {
        if self.client.pause_left().is_zero() {
            CALLS.with_label_values(&[method, purpose]).inc();
        }
        self.client.call(method, params)
    }

    pub(crate) fn explain(&self, failure: CallError) -> SourceError {
        match failure {
            CallError::Unreachable(why @ ureq::Error::Timeout(_)) => {
                SourceError::TimedOut(self.describe(&why))
            }
            CallError::Unreachable(why) => SourceError::Unreachable(self.describe(&why)),
            CallError::Refused { method, code, message } => refusal(method, code, &message),
            CallError::Malformed(method, _) => SourceError::Malformed(method),
            CallError::TooLarge(method) => SourceError::TooLarge(method),
        }
    }

    fn describe(&self, error: &ureq::Error) -> String {
        use ureq::Error::{ConnectionFailed, HostNotFound, Io, Rustls, StatusCode, Timeout, Tls};
        match error {
            StatusCode(_) | Timeout(_) | HostNotFound | ConnectionFailed => error.to_string(),
            // A complaint about a certificate names the host.
            Io(_) | Tls(_) | Rustls(_) => error.to_string().replace(self.client.host(), "its host"),
            _ => "its reply is not HTTP, or redirects to where we do not follow".to_owned(),
        }
    }
}

impl Upstream for RootSource {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        self.call_for("following", method, params).map_err(|failure| self.explain(failure))
    }

    fn call_all(&self, calls: Vec<(&'static str, Value)>) -> Vec<Result<Value, SourceError>> {
        call_together(|method, params| self.call(method, params), calls)
    }
}

fn call_together<T: Send>(
    call: impl Fn(&'static str, Value) -> Result<T, SourceError> + Sync,
    calls: Vec<(&'static str, Value)>,
) -> Vec<Result<T, SourceError>> {
    let call = |(method, params): &(&'static str, Value)| call(method, params.clone());
    let round = |calls: &[_]| match calls {
        [only] => vec![call(only)],
        _ => thread::scope(|scope| {
            let threads: Vec<_> = calls.iter().map(|it| scope.spawn(|| call(it))).collect();
            threads.into_iter().map(|it| it.join().expect("a call does not panic")).collect()
        }),
    };
    calls.chunks(CALLS_AT_ONCE).flat_map(round).collect()
}
