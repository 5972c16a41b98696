//! Takes trusted roots from Ethereum JSON-RPC endpoints, in place of signed headers.
//!
//! The gateway's [`Follower`] decides everything. Here are its clock, a thread for the calls to each source, and the way
//! from its decisions to the engine, the reads and the disk.

mod notes;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{io, thread};

use alloy_primitives::B256;
use crossbeam_channel::{Sender, bounded};
use larkspur_chain::{Network, TrustedHeader};
use larkspur_gateway::{Description, Due, Follower, FollowerConfig, FollowerStatus, Upstream};
use larkspur_net::NetworkHandle as Net;
use larkspur_sync::{Event, Now};
use parking_lot::Mutex;
use tracing::{info, warn};

pub(super) use self::notes::{save_notes, tagged_block};
use super::eth_status;
use super::shared::Shared;
use crate::{Reason, RootSources, Settings};

/// How often the start looks whether the store is open.
const STORE_POLL: Duration = Duration::from_millis(20);

/// A root source looks up a header in milliseconds.
const SLOW_LINK: Duration = Duration::from_secs(2);

/// What the root sources' heads mean for the rest of the node.
pub(super) struct SourceState {
    /// The highest number that may be read, if any may.
    pub limit: Option<u64>,
    /// A head that may not descend from the engine's. Nothing is read until the engine has it.
    pub awaited: Option<B256>,
    /// Why no source can be used, if none can.
    pub trouble: Option<String>,
    /// See [`FollowerStatus::walk`].
    pub walk: Option<(Duration, u64)>,
}

impl Default for SourceState {
    fn default() -> Self {
        Self { limit: Some(u64::MAX), awaited: None, trouble: None, walk: None }
    }
}

impl SourceState {
    /// Why the sources keep the node from being synced, unless that is only for a moment.
    pub(super) fn reason(&self, uptime: Duration) -> Option<Reason> {
        let slow = self
            .walk
            .filter(|(began, _)| self.limit.is_none() && uptime > *began + SLOW_LINK)
            .map(|(_, passed)| {
                format!(
                    "it is slow to link its new head to ours, and has given {passed} headers so far"
                )
            });
        self.trouble.clone().or(slow).map(Reason::RootSource)
    }
}

struct Shell {
    shared: Arc<Shared>,
    sources: RootSources,
    net: Net,
    /// Told the time of each new head, in seconds.
    new_heads: Sender<u64>,
    wake_saver: Sender<()>,
    /// What was last logged: which source was in use, and whether none could be.
    logged: Mutex<(Option<usize>, bool)>,
}

/// Follows the `sources` until the node stops. Nobody waits for these threads, because a call may hang for longer than a
/// stop may take.
pub(super) fn start(
    sources: RootSources,
    network: &Network,
    settings: &Settings,
    shared: Arc<Shared>,
    net: Net,
) -> io::Result<()> {
    let config = FollowerConfig {
        chain_id: network.id,
        genesis: Description::of(network).genesis,
        trusts_source: settings.source.trust_root_source,
        root_interval: network.root_interval,
        window: network.retained_roots.into(),
        sources: sources.count(),
    };
    shared.forks.list.lock().chosen = settings.calls.evm_fork;
    // The network file may list other forks than at the last start.
    shared.forks.save();
    let new_heads =
        eth_status::keep_current(sources.clone(), shared.forks.clone(), network, net.clone())?;
    // Reads wait while a head is being linked, and must not wait for the disk.
    let (wake_saver, woken) = bounded(1);
    let saver = shared.clone();
    let keep_saving = move || {
        while woken.recv().is_ok() {
            save_notes(&saver).ok();
            saver.forks.save();
        }
    };
    thread::Builder::new().name("source-notes".into()).spawn(keep_saving)?;
    let logged = Mutex::new((Some(0), false));
    let shell = Arc::new(Shell { shared, sources, net, new_heads, wake_saver, logged });
    for place in 0..config.sources {
        let shell = shell.clone();
        let forgotten = settings.forget_finalized;
        let follow = move || {
            if let Some(follower) = shell.follower(config, forgotten) {
                shell.follow(follower, place);
            }
        };
        thread::Builder::new().name("root-source".into()).spawn(follow)?;
    }
    Ok(())
}

impl Shell {
    /// Waits for the store. Without its blocks and notes, the first answer after a start could take the node back.
    fn follower(
        &self,
        config: FollowerConfig,
        forgotten: Option<B256>,
    ) -> Option<&Mutex<Follower>> {
        let shared = &self.shared;
        while !shared.is_stopping() {
            if shared.has_reported_store.load(SeqCst)
                && let Some(reader) = shared.store.reader()
                && let Some(held) = self.held()
            {
                return Some(shared.follower.get_or_init(|| {
                    let notes = notes::load(&reader, &held, forgotten);
                    Mutex::new(Follower::new(config, notes, held, shared.chain.resumes_from(0)))
                }));
            }
            thread::sleep(STORE_POLL);
        }
        None
    }

    fn held(&self) -> Option<Vec<TrustedHeader>> {
        let mut held = self.shared.store.reader()?.held();
        held.retain(TrustedHeader::is_from_root_source);
        Some(held)
    }

    fn follow(&self, follower: &Mutex<Follower>, place: usize) {
        let source = self.sources.at(place);
        while !self.shared.is_stopping() {
            let due = follower.lock().due(place, self.shared.uptime());
            let answers = match due {
                Due::Calls(calls) => Some(source.call_all(calls)),
                Due::Wait(time) => {
                    self.publish(&follower.lock(), None);
                    thread::sleep(time);
                    None
                }
            };
            let Some(answers) = answers else { continue };
            let held = self.held();
            let pause = source.client.pause_left();
            let mut follower = follower.lock();
            if let Some(held) = held {
                follower.on_held(held);
            }
            follower.on_clock(Now::unix_ms() + self.shared.freshness.0.as_millis() as u64);
            let branch = follower.on_answers(place, answers, pause, self.shared.uptime());
            source.reserve(!pause.is_zero(), follower.is_linking(place));
            self.publish(&follower, branch);
            drop(follower);
            self.wake_saver.try_send(()).ok();
            self.log();
        }
    }

    /// The caller holds the follower's lock, so the engine gets the branches in their order.
    fn publish(&self, follower: &Follower, branch: Option<Vec<TrustedHeader>>) {
        let status = follower.status(self.shared.uptime());
        self.sources.set_in_use(status.in_use.clone());
        for (place, trouble) in status.troubles.iter().enumerate() {
            self.sources.at(place).has_trouble.store(trouble.is_some(), SeqCst);
        }
        *self.shared.lead_over_source.lock() = Some(self.sources.in_use().client.clock_lead());
        let engines_head = self.shared.chain.head_hash();
        let mut state = self.shared.source_state.lock();
        state.limit = status.limit;
        state.walk = status.walk;
        state.trouble = trouble(&status);
        let Some(branch) = branch else { return };
        let Some(head) = branch.last() else { return };
        let is_next = branch.len() == 1 && engines_head == Some(head.parent);
        state.awaited = (!is_next).then(|| head.hash());
        drop(state);
        self.net.set_follows_by_healing(!head.has_access_list());
        eth_status::announce(&self.net, &branch);
        *self.shared.forks.head.lock() = Some(head.clone());
        self.new_heads.try_send(head.timestamp_ms / 1_000).ok();
        self.shared.tell(Event::Branch(branch));
    }

    fn log(&self) {
        let trouble = self.shared.source_state.lock().trouble.clone();
        let in_use = self.sources.place_in_use();
        let now = (in_use, trouble.is_some());
        let (was_in_use, had_trouble) = std::mem::replace(&mut *self.logged.lock(), now);
        match trouble {
            Some(why) if !had_trouble => warn!("the root source cannot be used: {why}"),
            None if had_trouble => info!("the root source can be used again"),
            _ => {}
        }
        if let Some(place) = in_use.filter(|_| in_use != was_in_use && self.sources.count() > 1) {
            info!("root source {} is in use", place + 1);
        }
    }
}

/// What is wrong with the sources, if something is wrong with each.
fn trouble(status: &FollowerStatus) -> Option<String> {
    let troubles: Vec<_> = status.troubles.iter().map(Option::as_ref).collect::<Option<_>>()?;
    if let [only] = troubles[..] {
        return Some(format!("it {only}"));
    }
    let each = (1..).zip(troubles).map(|(place, why)| format!("source {place} {why}"));
    Some(each.collect::<Vec<_>>().join("; "))
}
