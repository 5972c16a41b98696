//! The calls that clients cause. Each waits for its client's share of the source's quota.

use std::thread;
use std::time::{Duration, Instant};

use larkspur_gateway::answers::Shares;
use larkspur_gateway::{SourceError, Upstream};
use larkspur_wire::Host;
use parking_lot::Mutex;
use serde_json::Value;
use serde_json::value::RawValue;

use super::{RootSource, RootSources, call_together};

/// A node's root sources, as its clients share them.
pub(crate) struct SharedSources {
    pub sources: RootSources,
    shares: Mutex<Shares<Host>>,
    start: Instant,
}

impl SharedSources {
    /// All clients together cause at most `stated_rate` calls a second.
    pub(crate) fn new(sources: RootSources, stated_rate: Option<f64>) -> Self {
        Self { sources, shares: Mutex::new(Shares::new(stated_rate)), start: Instant::now() }
    }
}

/// The source for one call of a client.
pub(crate) struct ClientCalls<'a> {
    pub shared: &'a SharedSources,
    /// There is none for what is fetched once for everyone, such as each block's logs for all subscribers.
    pub client: Option<Host>,
    pub deadline: Instant,
    /// The place of the source to ask, unless that is the one in use.
    pub standby: Option<usize>,
}

impl ClientCalls<'_> {
    pub(super) fn source(&self) -> &RootSource {
        let sources = &self.shared.sources;
        self.standby.map_or_else(|| sources.in_use(), |place| sources.at(place))
    }

    pub(crate) fn pause_left(&self) -> Duration {
        self.source().pause_left()
    }

    fn text(&self, method: &'static str, params: Value) -> Result<Box<RawValue>, SourceError> {
        let SharedSources { sources, shares, start } = self.shared;
        if Instant::now() >= self.deadline {
            return Err(SourceError::OutOfTime);
        }
        let source = self.source();
        // During a pause the call fails without reaching the source, and so is not counted.
        while let Some(client) = self.client.filter(|_| source.pause_left().is_zero()) {
            let taken = shares.lock().take(client, start.elapsed());
            match taken {
                Ok(()) => break,
                Err(wait) if Instant::now() + wait < self.deadline => thread::sleep(wait),
                Err(_) => return Err(SourceError::OverShare),
            }
        }
        let result = sources.call_for_client(self.standby, method, params);
        if result.is_err() {
            shares.lock().note_pause(start.elapsed(), source.client.pause_left());
        }
        result
    }
}

impl Upstream for ClientCalls<'_> {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        let text = self.text(method, params)?;
        serde_json::from_str(text.get()).map_err(|_| SourceError::Malformed(method))
    }

    fn texts(&self, calls: Vec<(&'static str, Value)>) -> Vec<Result<Box<RawValue>, SourceError>> {
        call_together(|method, params| self.text(method, params), calls)
    }
}
