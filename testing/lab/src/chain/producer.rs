//! Making blocks: the model draws each, a store works out its root, and the validators sign it.
//!
//! The log is written before the store and before anyone is told, and all else follows from the log
//! and the seed. So after any crash the chain goes on where it was, and never signs a number twice.
//!
//! A root follows from the seed alone, so a heavy chain's are worked out before the run. Its store then waits at the
//! last of those, and the chain's pace does not depend on a store's.

use std::path::Path;
use std::thread;

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{Block, Header, TrustedHeader};
use larkspur_state::{FlatGrowth, Model};
use larkspur_store::{Options, Prepared, Store};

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
    /// The roots that were worked out before the run, from block zero on.
    known_roots: Vec<B256>,
    head: TrustedHeader,
}

impl Producer {
    /// Opens the store in `dir`, and brings it up to the log's last root.
    pub(super) fn open(
        scenario: &Scenario,
        dir: &Path,
        log: &Path,
        known: Option<&Path>,
    ) -> Result<Self, Error> {
        let options = Options { network: NETWORK_ID, retained_roots: 1, ..Options::default() };
        let mut store = Store::open(dir, options)?;
        let head = store.head().ok_or(Error::NoState)?;
        let known = known.map(Log::open).transpose()?;
        let known = known.as_ref().map_or(&[][..], Log::entries);
        let mut log = Log::open(log)?;
        if log.entries().is_empty() {
            log.append(known.first().copied().unwrap_or(Entry::new(&head, 0)))?;
        }
        let is_at_head = |entries: &[Entry]| {
            entries.get(head.number as usize).is_some_and(|entry| entry.root == head.root)
        };
        if !is_at_head(log.entries()) && !is_at_head(known) {
            return Err(Error::OtherChain);
        }
        let (stored, last) = (head.number, log.entries().len() as u64 - 1);
        let validators = Validators::new(scenario.seed, &scenario.chain);
        let mut model = scenario.model();
        let aged = log.entries().get(scenario.state.ageing_blocks() as usize);
        let mut growth = aged
            .map(|aged| FlatGrowth::after_ageing(&model, aged.growth_bytes))
            .unwrap_or_default();
        model.reach(last);
        growth.catch_up(&model);
        let head = match last {
            0 => validators.first(log.entries()[0].root),
            _ => remake(&log, &model, &validators, last).0,
        };
        let missed: Vec<_> = (stored + 1..=last).map(|number| model.block(number)).collect();
        if !missed.is_empty() {
            let prepared = store.prepare(&missed)?;
            commit(&mut store, prepared, &head, &validators)?;
        }
        let known_roots = known.iter().map(|entry| entry.root).collect();
        Ok(Self { validators, model, growth, drawn: None, store, log, known_roots, head })
    }

    /// Leaves the store so that it opens quickly.
    pub(super) fn close(self) -> Result<(), Error> {
        Ok(self.store.close()?)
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

    fn remake(&self, number: u64) -> Made {
        remake(&self.log, &self.model, &self.validators, number)
    }

    /// Makes the next block, and hands it to `announce` before waiting for the store to write it.
    /// Meanwhile another thread draws the block after it.
    pub(super) fn make(&mut self, announce: impl FnOnce(Made)) -> Result<(), Error> {
        let Self { validators, model, growth, drawn, store, log, known_roots, head } = self;
        let past_blocks = model.past_blocks();
        let mut draw = || {
            let block = model.advance();
            Drawn { encoded: block.encode(), block, growth_bytes: growth.catch_up(model) }
        };
        let Drawn { block, encoded, growth_bytes } = drawn.take().unwrap_or_else(&mut draw);
        thread::scope(|scope| {
            scope.spawn(|| *drawn = Some(draw()));
            let (root, prepared) = match known_roots.get(head.number as usize + 1) {
                Some(root) => (*root, None),
                None => {
                    store.prepare(&[block]).map(|prepared| (prepared.root(), Some(prepared)))?
                }
            };
            // Like header 0, the blocks from before the run date from 1970, and are the same everywhere.
            let now_ms = if head.number < past_blocks { 0 } else { crate::now_ms() };
            let timestamp_ms = now_ms.max(head.timestamp_ms + 1);
            *head = validators.next(head, timestamp_ms, root, &encoded);
            log.append(Entry::new(head, growth_bytes))?;
            announce((head.clone(), encoded));
            prepared.map_or(Ok(()), |prepared| commit(store, prepared, head, validators))
        })
    }
}

/// Commits the blocks that lead to `header`. A store whose roots were worked out ahead has headers with other
/// timestamps than the chain's, so that store gets a header of its own, which nobody else sees.
fn commit(
    store: &mut Store,
    prepared: Prepared,
    header: &TrustedHeader,
    validators: &Validators,
) -> Result<(), Error> {
    let base = store.head().ok_or(Error::NoState)?;
    let own = if header.number == base.number + 1 && header.parent != base.hash() {
        validators.sign(Header { parent: base.hash(), ..header.signed().header })
    } else {
        header.clone()
    };
    Ok(store.commit(prepared, own)?)
}

/// A block of the log, other than the first. Signing is deterministic, so it is as it was.
pub(super) fn remake(log: &Log, model: &Model, validators: &Validators, number: u64) -> Made {
    let [parent, entry] = [number - 1, number].map(|at| log.entries()[at as usize]);
    let block = model.block(number).encode();
    let handover = validators.handover_before(number);
    let header = Header {
        network: NETWORK_ID,
        number,
        parent: parent.hash,
        timestamp_ms: entry.timestamp_ms,
        root: entry.root,
        genesis: validators.network().genesis_hash(),
        handover: handover.map_or(B256::ZERO, |at| log.entries()[at as usize].hash),
        ..Header::default()
    };
    (validators.sign(header.with_block(&block)), block)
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
            Producer::open(&scenario, &dir.path().join(name), &dir.path().join("log"), None)
                .unwrap()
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

    #[test]
    fn a_chain_with_roots_worked_out_ahead_restarts_among_them_and_goes_on_past_them() {
        let (scenario, dir) =
            (Scenario::parse(SCENARIO, 1.0).unwrap(), tempfile::tempdir().unwrap());
        let [store, known, log] = ["store", "known", "log"].map(|name| dir.path().join(name));
        scenario.generate(&store, &|_| {}).unwrap();
        crate::chain::make_blocks(&scenario, 8, &store, &known, &mut drop).unwrap();
        let mut parent = Log::open(&known).unwrap().entries()[0].hash;
        for blocks in [3, 5, 4, 2] {
            let mut producer = Producer::open(&scenario, &store, &log, Some(&known)).unwrap();
            for _ in 0..blocks {
                producer.make(|(header, _)| assert_eq!(header.parent, parent)).unwrap();
                parent = producer.head.hash();
                assert_eq!(producer.head.root, producer.model.root(producer.head.number));
            }
            assert_eq!(producer.store.head().unwrap().number, producer.head.number.max(8));
        }
    }
}
