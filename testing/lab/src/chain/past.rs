//! The chain's past: the blocks from before a run, which age the state, and which backups have missed.
//!
//! They are made once. A real node is then told them one by one, so that its store is what that build of the node
//! would have after following the chain for so long.

use std::net::IpAddr;
use std::path::Path;
use std::sync::mpsc::{Sender, channel};
use std::thread;

use larkspur_net::{Config, Contact, NetworkHandle, random_key};
use larkspur_state::Model;
use larkspur_state::recipients::Role;

use super::announcer::{Announcer, News};
use super::producer::{Producer, remake};
use super::{Log, NETWORK_ID, Validators};
use crate::actor::Error;
use crate::scenario::Scenario;

/// Makes the blocks up to the number `last` in `store`, which holds the first state, and writes their `log`.
/// `progress` is told how many are made.
pub(crate) fn make_blocks(
    scenario: &Scenario,
    last: u64,
    store: &Path,
    log: &Path,
    progress: &mut dyn FnMut(u64),
) -> Result<(), Error> {
    let mut producer = Producer::open(scenario, store, log, None)?;
    while producer.head().number < last {
        producer.make(|(header, _)| progress(header.number))?;
    }
    producer.close()
}

/// Tells one node the blocks of a log.
pub(crate) struct Recital {
    log: Log,
    model: Model,
    validators: Validators,
    network: NetworkHandle,
    news: Sender<News>,
}

impl Recital {
    /// Dials `node` from `source`, now and whenever the node has restarted.
    pub(crate) fn start(
        scenario: &Scenario,
        log: &Path,
        source: IpAddr,
        node: Contact,
    ) -> Result<Self, Error> {
        let config = Config::new(random_key(), NETWORK_ID, (source, 0).into());
        let config =
            Config { max_peers: 0, needs_peers: false, memory_bytes: usize::MAX, ..config };
        let (news, heard) = channel();
        let events = news.clone();
        let network = NetworkHandle::start(config, move |event| {
            events.send(News::Net(event)).ok();
        })?;
        let validators = Validators::new(scenario.seed, &scenario.chain);
        let guests = vec![(Role::Honest, node)];
        let announcer =
            Announcer::new(network.clone(), guests, &scenario.chain, validators.clone());
        thread::spawn(move || announcer.run(&heard));
        Ok(Self { log: Log::open(log)?, model: scenario.model(), validators, network, news })
    }

    /// Announces the block with this `number`, once `is_ready` has returned. The block is drawn before that, while
    /// the node applies the last one.
    pub(crate) fn tell<E>(
        &mut self,
        number: u64,
        is_ready: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        self.model.reach(number);
        let made = remake(&self.log, &self.model, &self.validators, number);
        is_ready()?;
        self.news.send(News::Made(made)).ok();
        Ok(())
    }
}

impl Drop for Recital {
    fn drop(&mut self) {
        self.network.stop();
    }
}
