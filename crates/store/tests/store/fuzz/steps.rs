//! What is done with a store while it is open. Each step does a little, so that a stop can come
//! between any two.

use std::path::Path;
use std::sync::Arc;
use std::thread;

use alloy_primitives::B256;
use larkspur_simfs::SimFs;
use larkspur_store::{Error, Options, Result, Sender, Store, View};
use larkspur_trie::{Leaves, Proven, Span, Tree};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::chain::key;
use super::checks::{check_a_held_root, contents, scan};
use super::features::pick;
use super::life::Life;
use super::state::State;
use crate::world;

/// No maintenance of so small a store takes this many steps, nor any heal.
const ENDLESS: usize = 20_000;

/// One opening of the store.
pub(super) struct Session<'a> {
    life: &'a mut Life,
    store: &'a mut Store,
    /// A view of the working tree that has been kept, and what it showed at first.
    kept: Option<(View, Vec<Leaves>)>,
    /// For so many more steps of a heal, the chain goes on and ranges are taken from anywhere.
    unruly_steps: usize,
}

impl<'a> Session<'a> {
    pub(super) fn new(life: &'a mut Life, store: &'a mut Store) -> Self {
        let unruly_steps = pick(&mut life.rng, &[0, 0, 5]);
        Self { life, store, kept: None, unruly_steps }
    }

    /// Takes steps until it is time to stop, and calls `before_step` before each.
    pub(super) fn run(mut self, before_step: impl Fn()) -> Result<()> {
        while self.life.steps_left > 0 {
            self.life.steps_left -= 1;
            before_step();
            if self.life.rot(self.store) && self.life.rng.random() {
                self.store.reader().scrub(|| true)?;
            }
            self.keep_or_check_view()?;
            if self.life.features.backup.hits(&mut self.life.rng) {
                self.back_up_during_a_step()?;
            } else {
                self.step()?;
            }
            let Life { rng, chain, features, .. } = self.life;
            check_a_held_root(&self.store.reader(), &chain.truth, rng)?;
            if features.scrub.hits(rng) {
                self.store.reader().check_files(|| true)?;
            }
            if features.restart.hits(rng) || self.store.must_reopen() {
                break;
            }
        }
        Ok(())
    }

    /// Brings the store to the tip of the chain, and checks all of it.
    pub(super) fn finish(mut self) -> Result<()> {
        for _ in 0..ENDLESS {
            if self.store.head() == Some(self.life.chain.header(self.life.chain.tip())) {
                return self.store.audit(|_| {}).map(drop);
            }
            self.heal()?;
        }
        panic!("the heal does not end");
    }

    fn step(&mut self) -> Result<()> {
        let Life { rng, chain, features, .. } = self.life;
        let has_base = self.store.has_base();
        let lacks_base = !has_base && self.store.base().is_some() && !self.store.has_lost_records();
        match self.store.head() {
            _ if has_base && features.trial.is_some_and(|trial| trial.hits(rng)) => {
                self.life.submit(self.store)?;
            }
            _ if lacks_base && features.unchecked.is_some_and(|chance| chance.hits(rng)) => {
                self.life.submit_unchecked(self.store)?;
            }
            Some(_) if features.heal.hits(rng) => {
                (0..rng.random_range(1..4)).for_each(|_| chain.grow());
                self.unruly_steps = pick(rng, &[0, 2, 8]);
                self.heal()?;
            }
            Some(head) => self.follow(head.number)?,
            None => self.heal()?,
        }
        let Life { rng, features, last_without_undo, .. } = self.life;
        if features.reclaim.hits(rng) && !self.store.must_reopen() {
            *last_without_undo = self.store.base().map(|base| base.number);
            self.store.reclaim()?;
        }
        if features.idle.hits(rng) {
            for step in 0.. {
                assert!(step < ENDLESS, "maintenance does not end");
                if !self.store.maintain()? {
                    break;
                }
            }
        }
        Ok(())
    }

    fn follow(&mut self, head: u64) -> Result<()> {
        let Life { rng, chain, features, .. } = self.life;
        let last = head + if features.batch_blocks.hits(rng) { rng.random_range(2..5) } else { 1 };
        while chain.tip() < last {
            chain.grow();
        }
        let (blocks, header) = (chain.blocks(head, last), chain.header(last));
        // Blocks that were replayed may have come back to the head's root. These take their place.
        self.life.confirmed = self.life.confirmed.min(Some(last));
        assert_eq!(self.store.root_after(&blocks)?, Some(header.root), "the root of block {last}");
        if features.maintain_before_commit.hits(rng) {
            // Maintenance may move the pages, which then need new bases.
            let committed = self.store.prepare(&blocks).and_then(|prepared| {
                self.store.maintain()?;
                self.store.commit(prepared, header.clone())
            });
            if !matches!(committed, Err(Error::Incomplete(_) | Error::TooLarge)) {
                committed?;
            }
        }
        if self.store.head() != Some(header.clone()) {
            world::apply(self.store, &blocks, header)?;
        }
        (self.life.confirmed, self.life.is_replayable) = (Some(last), true);
        Ok(())
    }

    /// Takes one step of a join or a heal.
    fn heal(&mut self) -> Result<()> {
        let base = self.store.base().map(|_| self.life.right_tip(self.store));
        let Life { rng, chain, .. } = self.life;
        let tip = chain.tip();
        if self.store.is_complete_at(chain.state(tip).root) {
            self.store.declare(chain.header(tip))?;
            (self.life.confirmed, self.life.is_replayable) = (Some(tip), true);
        } else if self.unruly_steps > 0 {
            self.unruly_steps -= 1;
            if rng.random() {
                chain.grow();
            }
            self.write_anything(base)?;
        } else {
            let state = chain.state(tip);
            self.write_what_differs(&state)?;
        }
        Ok(())
    }

    /// Applies blocks, or writes any range of any root since the base.
    fn write_anything(&mut self, base: Option<u64>) -> Result<()> {
        let Life { rng, chain, features, .. } = self.life;
        let tip = chain.tip();
        let pivot = rng.random_range(base.unwrap_or(0).max(tip.saturating_sub(5)).max(1)..=tip);
        if let Some(base) = base.filter(|base| *base < tip && features.replay.hits(rng)) {
            let headers = (base + 1..).map(|number| chain.header(number));
            let blocks = chain.blocks(base, tip).into_iter().zip(headers);
            let blocks = Vec::from_iter(blocks.map(|(block, header)| (header, block.encode())));
            self.store.apply(&blocks, Sender::Peer)?;
            let is_whole = self.store.head() == Some(chain.header(tip));
            assert!(is_whole || !self.life.is_replayable, "replay to {tip}");
            self.life.confirmed = Some(tip);
            return Ok(());
        }
        if features.roll_forward.hits(rng) {
            self.life.is_replayable = false;
            return self
                .store
                .roll_forward(&chain.blocks(pivot - 1, tip), Default::default())
                .map(drop);
        }
        let state = chain.state(pivot);
        let owed = self.store.debts().map(|(key, _)| *key).chain(chain.truth.contracts.clone());
        let tree = owed.choose(rng).filter(|_| rng.random()).map_or(Tree::Accounts, Tree::Storage);
        let leaves = state.leaves(tree, B256::ZERO);
        let Some(near) = leaves.keys().choose(rng) else { return Ok(()) };
        let [a, b] = [(); 2].map(|()| key(rng, features.workload.keys, Some(near)));
        self.write_range(&state, tree, Span { first: a.min(b), last: a.max(b) })
    }

    /// Writes a piece of what the store lacks of `state`.
    fn write_what_differs(&mut self, state: &State) -> Result<()> {
        let Life { rng, chain, .. } = self.life;
        let codes = self.store.debts().filter_map(|(_, debt)| chain.codes.get(&debt.code?));
        let codes = Vec::from_iter(codes.cloned());
        if !codes.is_empty() && rng.random_ratio(1, 3) {
            return self.store.write(&Proven::from_codes(codes)).map(drop);
        }
        let mut trees = vec![Tree::Accounts];
        if self.store.root() == state.root {
            let owing = self.store.debts().filter(|(_, debt)| debt.owes_storage());
            trees = owing.map(|(key, _)| Tree::Storage(*key)).take(20).collect();
        }
        for tree in trees {
            let ours = scan(&mut self.store.reader().working().cursor(), tree, B256::ZERO)?;
            let span = differing(&ours, &state.leaves(tree, B256::ZERO));
            self.write_range(state, tree, span.expect("a hash differs, and no leaf does"))?;
        }
        Ok(())
    }

    fn write_range(&mut self, state: &State, tree: Tree, span: Span) -> Result<()> {
        let rng = &mut self.life.rng;
        // Replies are written together, and those to copies of one request overlap.
        let mut spans = vec![span];
        for _ in 0..pick(rng, &[0, 0, 1, 4]) {
            let (from, to) = (rng.random::<f64>(), rng.random::<f64>());
            let rest = span.after(&span.cut(span.share() * from).last).filter(|_| rng.random());
            spans.push(rest.unwrap_or(span).cut(span.share() * to));
        }
        let range =
            |span| state.range(tree, span, pick(rng, &[1, 30, 300, 3_000, 3_000]), rng.random());
        let replies = Vec::from_iter(spans.into_iter().map(range));
        let written = self.store.write_all(&replies)?;
        if tree == Tree::Accounts {
            let view = self.store.reader().working();
            for reply in &replies {
                let (range, mut stored) = (&reply.ranges()[0], Vec::new());
                view.cursor().scan_span(tree, range.span, |key, value| {
                    stored.push((*key, value.to_vec()));
                    true
                })?;
                let stored = stored.iter().map(|(key, value)| (key, &value[..]));
                assert!(stored.eq(reply.leaves(tree).slice(range.at.clone())));
            }
        }
        assert_eq!(written.root, self.store.root());
        if rng.random_ratio(1, 4) { self.store.reader().checkpoint() } else { Ok(()) }
    }

    /// A view shows the same for as long as it is kept, though it be of no complete state.
    fn keep_or_check_view(&mut self) -> Result<()> {
        let Life { rng, chain, features, .. } = self.life;
        if !features.keep_view.hits(rng) {
            return Ok(());
        }
        if let Some((view, at_first)) = self.kept.take() {
            assert!(contents(&view, &chain.truth)? == at_first, "a view has changed");
        } else {
            let view = self.store.reader().working();
            self.kept = Some((view.clone(), contents(&view, &chain.truth)?));
        }
        Ok(())
    }

    /// Makes a backup on another thread, checks it, and deletes the one before.
    fn back_up_during_a_step(&mut self) -> Result<()> {
        let (reader, dir) = (self.store.reader(), format!("/backup-{}", self.life.steps_left));
        let was_held = reader.latest().is_some();
        thread::scope(|scope| {
            let cloning = scope.spawn(|| reader.clone_to(Path::new(&dir)));
            self.step().and(cloning.join().unwrap())
        })?;
        let Life { disk, features, rng, chain, .. } = self.life;
        let options = Options { read_only: true, ..features.options.clone() };
        let backup = match Store::open_on(Arc::new(disk.clone()), &dir, options) {
            // Only a writer can tell a bad sector of so small a store from an outage.
            Err(Error::Io(why)) if why.contains("again and again") && lacks_probe(disk, &dir) => {
                Store::open_on(Arc::new(disk.copy()), &dir, features.options.clone())?
            }
            opened => opened?,
        };
        backup.reader().scrub(|| true)?;
        if backup.head().is_some() {
            backup.audit(|_| {})?;
            check_a_held_root(&backup.reader(), &chain.truth, rng)?;
        } else {
            let was_dropped = features.options.heal_bytes < Options::default().heal_bytes
                || reader.latest().is_none();
            assert!(!was_held || was_dropped, "the backup of a store that held a root has none");
        }
        let is_older =
            |path: &&std::path::PathBuf| !path.starts_with(SimFs::STORE) && !path.starts_with(&dir);
        disk.files().iter().filter(is_older).for_each(|path| disk.replace(path, None));
        self.life.backup = Some(dir);
        Ok(())
    }
}

/// Whether the store in `dir` has a bad sector, and no sound file of its log or its index is larger than a block. The
/// file system may keep such files with its metadata, so reading them does not show that the device works.
fn lacks_probe(disk: &SimFs, dir: &str) -> bool {
    let mut files = disk.files();
    files.retain(|path| path.starts_with(dir));
    let (sound, bad): (Vec<_>, Vec<_>) = files.iter().partition(|path| disk.is_readable(path));
    let is_probed =
        |path: &Path| path.ends_with("index") || path.extension() == Some("log".as_ref());
    !bad.is_empty() && sound.iter().all(|path| !is_probed(path) || disk.size(path) <= 4096)
}

/// The span from the first leaf that differs to the last.
fn differing(ours: &Leaves, theirs: &Leaves) -> Option<Span> {
    let lacks = |leaves: &Leaves, (key, value): &(&B256, &[u8])| {
        !leaves.keys().binary_search(key).is_ok_and(|at| leaves.value(at) == *value)
    };
    let only_ours = ours.iter().filter(|leaf| lacks(theirs, leaf));
    let keys = only_ours.chain(theirs.iter().filter(|leaf| lacks(ours, leaf))).map(|(key, _)| *key);
    Some(Span { first: keys.clone().min()?, last: keys.max()? })
}
