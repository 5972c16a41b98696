//! Making blocks: the model draws each, a store works out its root, and the validators sign it.
//!
//! The log is written before the store and before anyone is told, and all else follows from the log
//! and the seed. So after any crash the chain goes on where it was, and never signs a number twice.

use std::path::Path;
use std::thread;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Block, Header, TrustedHeader};
use larkspur_state::{FlatGrowth, Model};
use larkspur_store::{Options, Store};

use super::{Entry, Log, NETWORK_ID, Validators};
use crate::actor::Error;
use crate::scenario::Scenario;

/// A header and its encoded block.
pub(super) type Made = (TrustedHeader, Bytes);

/// A block whose root is not known yet.
struct Drawn {
    block: Block,
    encoded: Bytes,
    growth_bytes: i64,
}

pub(super) struct Producer {
    validators: Validators,
    model: Model,
    growth: FlatGrowth,
    drawn: Option<Drawn>,
    store: Store,
    log: Log,
    head: TrustedHeader,
}

impl Producer {
    /// Opens the store in `dir`, and brings it up to the log's last root.
    pub(super) fn open(scenario: &Scenario, dir: &Path, log: &Path) -> Result<Self, Error> {
        let options = Options { network: NETWORK_ID, retained_roots: 1, ..Options::default() };
        let store = Store::open(dir, options)?;
        let head = store.head().ok_or(Error::NoState)?;
        let mut log = Log::open(log)?;
        if log.entries().is_empty() {
            log.append(Entry::new(&head, 0))?;
        }
        if log.entries().get(head.number as usize).is_none_or(|entry| entry.hash != head.hash()) {
            return Err(Error::OtherChain);
        }
        let validators = Validators::new(scenario.seed, &scenario.chain);
        let (model, growth) = (scenario.model(), FlatGrowth::default());
        let mut producer = Self { validators, model, growth, drawn: None, store, log, head };

        let last = producer.log.entries().len() as u64 - 1;
        producer.model.reach(last);
        let missed: Vec<_> =
            (producer.head.number + 1..=last).map(|n| producer.model.block(n)).collect();
        if !missed.is_empty() {
            producer.head = producer.remake(last).0;
            let prepared = producer.store.prepare(&missed)?;
            producer.store.commit(prepared, producer.head.clone())?;
        }
        Ok(producer)
    }

    pub(super) fn head(&self) -> &TrustedHeader {
        &self.head
    }

    /// The last `count` blocks, oldest first.
    pub(super) fn recent(&self, count: u32) -> impl Iterator<Item = Made> {
        let first = self.head.number.saturating_sub(count.into()) + 1;
        (first..=self.head.number).map(|number| self.remake(number))
    }

    /// Every handover so far, oldest first.
    pub(super) fn handovers(&self) -> impl Iterator<Item = TrustedHeader> {
        let is_handover =
            |number: &u64| self.validators.handover_before(number + 1) == Some(*number);
        (1..=self.head.number).filter(is_handover).map(|number| self.remake(number).0)
    }

    /// A block of the log, other than the first. Signing is deterministic, so it is as it was.
    fn remake(&self, number: u64) -> Made {
        let [parent, entry] = [number - 1, number].map(|at| self.log.entries()[at as usize]);
        let block = self.model.block(number).encode();
        let handover = self.validators.handover_before(number);
        let header = Header {
            network: NETWORK_ID,
            number,
            parent: parent.hash,
            timestamp_ms: entry.timestamp_ms,
            root: entry.root,
            genesis: self.head.genesis,
            handover: handover.map_or(B256::ZERO, |at| self.log.entries()[at as usize].hash),
            ..Header::default()
        };
        (self.validators.sign(header.with_block(&block)), block)
    }

    /// Makes the next block, and hands it to `announce` before waiting for the store to write it.
    /// Meanwhile another thread draws the block after it.
    pub(super) fn make(&mut self, announce: impl FnOnce(Made)) -> Result<(), Error> {
        let Self { validators, model, growth, drawn, store, log, head } = self;
        let mut draw = || {
            let block = model.advance();
            Drawn { encoded: block.encode(), block, growth_bytes: growth.catch_up(model) }
        };
        let Drawn { block, encoded, growth_bytes } = drawn.take().unwrap_or_else(&mut draw);
        thread::scope(|scope| {
            scope.spawn(|| *drawn = Some(draw()));
            let prepared = store.prepare(&[block])?;
            let timestamp_ms = crate::now_ms().max(head.timestamp_ms + 1);
            *head = validators.next(head, timestamp_ms, prepared.root(), &encoded);
            log.append(Entry::new(head, growth_bytes))?;
            announce((head.clone(), encoded));
            Ok(store.commit(prepared, head.clone())?)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCENARIO: &str = "
        state = { accounts = 300, contracts = 40, slots = 3_000, giants = [1_500], clustered = 0.2 }
        chain = { changes_per_root = 60, wipes_per_root = 1.5, handover_every = 5 }";

    #[test]
    fn a_chain_that_lost_its_disk_goes_on_with_the_same_headers_and_the_models_roots() {
        let (scenario, dir) =
            (Scenario::parse(SCENARIO, 1.0).unwrap(), tempfile::tempdir().unwrap());
        let open = |name| {
            scenario.generate(&dir.path().join(name), &|_| {}).unwrap();
            Producer::open(&scenario, &dir.path().join(name), &dir.path().join("log")).unwrap()
        };
        let (mut made, mut first) = (Vec::new(), open("first"));
        (0..20).for_each(|_| first.make(|block| made.push(block)).unwrap());

        let mut second = open("second");
        assert_eq!(second.recent(8).collect::<Vec<_>>(), made[12..]);
        assert!(second.handovers().eq([4, 9, 14, 19].map(|at| made[at].0.clone())));
        second.make(|(header, _)| assert_eq!(header.parent, made[19].0.hash())).unwrap();
        assert_eq!(second.log.entries().len(), 22);
        for entry in second.log.entries() {
            assert_eq!(entry.root, second.model.root(entry.number));
        }
    }
}
