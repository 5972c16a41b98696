//! Watches a node's `/status`, as an operator would, and stops a joiner's clock.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::checker::Client;
use crate::now_ms;
use crate::report::Stage;

/// How often a status is fetched: often enough for the plots, and no load worth counting.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a joiner is asked the far cheaper `/ready`. This is the error of a join time.
const READY_INTERVAL: Duration = Duration::from_millis(20);
/// That begins only once it expects to take less than this, since it costs a slow core several percent.
const NEARLY_SYNCED_SECONDS: f64 = 15.0;
/// Of more nodes of a kind than this, each is asked more rarely, so that the load stays the same.
const FULL_PACE_NODES: f64 = 16.0;

/// What the lab reads of a status. All is optional, so that other builds of the node can be run.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub(super) struct Observation {
    /// When it was asked for.
    #[serde(skip)]
    pub(super) at_ms: u64,
    /// When the first answer came that had this number.
    #[serde(skip)]
    pub(super) number_since_ms: u64,
    state: String,
    pub(super) reason: String,
    pub(super) number: Option<u64>,
    pub(super) root: Option<B256>,
    pub(super) progress: f64,
    seconds_left: Option<f64>,
    pub(super) pivots: u64,
    pub(super) verified_bytes: u64,
    pub(super) heal_bytes: u64,
    pub(super) heal_seconds: f64,
    pub(super) phase: Stage,
    pub(super) limit: Option<String>,
    pub(super) disk_wait_seconds: f64,
    pub(super) request_p50_ms: Option<u64>,
    pub(super) request_p99_ms: Option<u64>,
    pub(super) liars: Vec<Liar>,
}

/// A peer that the node has dropped for a lie, or for a breach of the protocol.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Liar {
    pub(super) id: B256,
}

impl Observation {
    pub(super) fn synced(&self) -> bool {
        self.state == "synced"
    }

    fn is_far_from_synced(&self) -> bool {
        self.seconds_left.is_some_and(|seconds| seconds > NEARLY_SYNCED_SECONDS)
    }
}

/// The moment at which a joiner first was synced and answered a read.
#[derive(Clone, Debug)]
pub(super) struct Arrival {
    pub(super) at_ms: u64,
    pub(super) observation: Observation,
    /// The read and its answer.
    pub(super) read: String,
}

#[derive(Default)]
struct Seen {
    latest: Option<Observation>,
    arrival: Option<Arrival>,
}

/// Makes one checked read, and describes it if it was answered.
type FirstRead = Box<dyn Fn() -> Option<String> + Send>;

/// What stops the clock of a node.
pub(super) enum Awaited {
    /// It is no joiner, or has arrived.
    Nothing,
    /// A status that says `synced`.
    Synced,
    /// That, and an answer to a read.
    Read(FirstRead),
}

/// Watches one process, on a thread that ends when this is dropped.
pub(super) struct Watch(Arc<Mutex<Seen>>);

impl Watch {
    /// Watches one of `alike` joiners, or peers.
    pub(super) fn start(http: SocketAddr, alike: usize, awaited: Awaited) -> Self {
        let seen = Arc::default();
        let weak = Arc::downgrade(&seen);
        thread::spawn(move || watch(&weak, http, alike, awaited));
        Self(seen)
    }

    pub(super) fn latest(&self) -> Option<Observation> {
        self.0.lock().latest.clone()
    }

    pub(super) fn take_arrival(&self) -> Option<Arrival> {
        self.0.lock().arrival.take()
    }
}

fn watch(seen: &Weak<Mutex<Seen>>, http: SocketAddr, alike: usize, mut awaited: Awaited) {
    let client = Client::new(http);
    let slower = (alike as f64 / FULL_PACE_NODES).max(1.0);
    let [status_interval, ready_interval] =
        [STATUS_INTERVAL, READY_INTERVAL].map(|time| time.mul_f64(slower));
    let mut asked_ms = 0;
    while let Some(seen) = seen.upgrade() {
        let is_far = seen.lock().latest.as_ref().is_some_and(Observation::is_far_from_synced);
        let awaits_read = matches!(awaited, Awaited::Read(_)) && !is_far;
        let ready = awaits_read && client.ready() == Some(true);
        if ready || now_ms() >= asked_ms + status_interval.as_millis() as u64 {
            asked_ms = now_ms();
            if let Some(observation) = client.status::<Observation>() {
                let same =
                    seen.lock().latest.clone().filter(|last| last.number == observation.number);
                let number_since_ms = same.map_or_else(now_ms, |last| last.number_since_ms);
                let observation = Observation { at_ms: asked_ms, number_since_ms, ..observation };
                seen.lock().latest = Some(observation.clone());
                if let Some(arrival) = arrival(&client, observation, &awaited) {
                    seen.lock().arrival = Some(arrival);
                    awaited = Awaited::Nothing;
                }
            }
        }
        thread::sleep(if awaits_read { ready_interval } else { status_interval });
    }
}

/// The clock stops at a bare read, as the checker's model may take a while to catch up for its own.
fn arrival(client: &Client, observation: Observation, awaited: &Awaited) -> Option<Arrival> {
    match awaited {
        Awaited::Synced if observation.synced() => {
            Some(Arrival { at_ms: now_ms(), observation, read: "nothing was read".into() })
        }
        Awaited::Read(first_read) if observation.synced() && client.reads() => {
            Some(Arrival { at_ms: now_ms(), observation, read: first_read()? })
        }
        _ => None,
    }
}
