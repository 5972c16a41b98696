//! The writer, and its two ways of making a change last.
//!
//! While the store has no whole root, changes go *straight* into the pages, deltas and branches,
//! and last from the next checkpoint. Once it has declared one, that root must stay readable and
//! survive a power cut, so changes are *logged*: each is a durable record and a version in memory,
//! and now and then they are folded into the disk together.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_trie::Tree;
use parking_lot::RwLock;

use crate::changes::Changes;
use crate::debts::Debts;
use crate::meta::Meta;
use crate::reader::Published;
use crate::rehash::{Patch, rehash};
use crate::{Batch, Column, Debt, Disk, Error, Gaps, Op, Reader, Result, Rocks, View};

/// How a store behaves. None of it is fixed by what is on disk, except the network.
#[derive(Clone, Debug)]
pub struct Options {
    /// The id of the network. Zero accepts a store of any.
    pub network: u64,
    /// How many recent roots stay readable.
    pub retained_roots: u32,
    /// The size at which a page is ended.
    pub page_bytes: usize,
    /// How many logged changes gather before they are folded into the disk. More write hot leaves
    /// less often, but take memory, and time to replay after a restart.
    pub fold_after: u64,
    /// The memory that logged changes may take before they are folded, however few they are.
    /// A heal that needs more gives up the held roots.
    pub fold_bytes: usize,
    /// The size of the database's cache.
    pub cache_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            network: 0,
            retained_roots: 128,
            // A record costs the database about 180 bytes: 2% of this, which reads in 3
            // microseconds.
            page_bytes: 8 << 10,
            fold_after: 64,
            fold_bytes: 96 << 20,
            cache_bytes: 48 << 20,
        }
    }
}

/// The one writer of a store.
#[derive(Debug)]
pub struct Store {
    pub(crate) options: Options,
    pub(crate) reader: Reader,
    /// The local tree with every change so far.
    pub(crate) view: View,
    pub(crate) meta: Meta,
    pub(crate) debts: Debts,
    pub(crate) log: Log,
}

/// The changes that are logged and not yet folded.
#[derive(Debug, Default)]
pub(crate) struct Log {
    pub records: u64,
    pub memory_bytes: usize,
}

impl Store {
    /// Opens the store in `dir`, or makes an empty one.
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        Self::on(Arc::new(Rocks::open(dir.as_ref(), options.cache_bytes)?), options)
    }

    /// Opens the store on any disk.
    pub fn on(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let view = View::of(disk.snapshot());
        let meta = match Meta::load(&*view.snapshot)? {
            Some(meta) => meta,
            None => {
                let meta = Meta::empty(options.network);
                disk.write_durably(vec![meta.put()])?;
                meta
            }
        };
        if options.network != 0 && meta.network != options.network {
            return Err(Error::OtherNetwork { found: meta.network, expected: options.network });
        }
        let debts = Debts::load(&*view.snapshot)?;
        let published = Published { held: VecDeque::new(), working: view.clone() };
        let reader = Reader { disk, published: Arc::new(RwLock::new(published)) };
        let mut store = Self { options, reader, view, meta, debts, log: Log::default() };
        store.replay_log()?;
        if let Some(head) = store.head() {
            store.hold(head);
        }
        Ok(store)
    }

    /// Rebuilds the logged changes in memory, as one version.
    fn replay_log(&mut self) -> Result<()> {
        let mut changes = Changes::default();
        self.view.snapshot.for_each(Column::Log, |_, record| {
            self.log.records += 1;
            Ok(changes.add_record(record)?)
        })?;
        let mut patches = changes.patches();
        if patches.first().is_none_or(|first| first.tree != Tree::Accounts) {
            patches.insert(0, Patch::new(Tree::Accounts));
        }
        if rehash(&self.view, &patches, &mut changes.branches)?[0] != self.meta.root {
            return Err(Error::Damaged("its leaves do not have the root that it recorded".into()));
        }
        if self.log.records > 0 {
            self.remember(&changes);
        }
        Ok(())
    }

    /// A handle for other threads.
    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    /// The id of the network that it belongs to.
    pub fn network(&self) -> u64 {
        self.meta.network
    }

    /// The root of the accounts that it has.
    pub fn root(&self) -> B256 {
        self.meta.root
    }

    /// The last header declared, if the store is whole at its root now.
    pub fn head(&self) -> Option<TrustedHeader> {
        self.meta.head.clone().filter(|head| self.is_whole_at(head.root))
    }

    /// The header after which blocks alone can make the store whole again: the last one declared,
    /// committed or replayed. Unlike [`Self::head`], it outlasts a heal that was never finished.
    pub fn base(&self) -> Option<TrustedHeader> {
        self.meta.base.clone().or_else(|| self.meta.head.clone())
    }

    /// Whether every node and code under `root` is stored.
    pub fn is_whole_at(&self, root: B256) -> bool {
        self.meta.root == root && self.debts.open.is_empty()
    }

    /// The open debts, by ascending account.
    pub fn debts(&self) -> impl ExactSizeIterator<Item = (&B256, &Debt)> {
        self.debts.open.iter()
    }

    /// The accounts still to download.
    pub fn gaps(&self) -> &Gaps {
        &self.meta.gaps
    }

    /// About how many bytes of leaves and code have been downloaded or imported into it.
    pub fn stored_bytes(&self) -> u64 {
        self.meta.stored_bytes
    }

    /// Makes the state durable, and then holds it as `header`'s. It must be whole at that root.
    pub fn declare(&mut self, header: TrustedHeader) -> Result<()> {
        if !self.is_whole_at(header.root) {
            return Err(Error::NotWhole(header.root));
        }
        if !self.is_logging() {
            self.reader.disk.checkpoint()?;
        }
        (self.meta.head, self.meta.base) = (Some(header.clone()), None);
        self.meta.gaps = Gaps::default();
        self.reader.disk.write_durably(vec![self.meta.put()])?;
        self.hold(header);
        self.fold_if_due()
    }

    pub(crate) fn is_logging(&self) -> bool {
        self.meta.head.is_some()
    }

    /// Makes `changes` durable as a record of the log, with the rest of `batch`.
    pub(crate) fn write_logged(&mut self, changes: &Changes, mut batch: Batch) -> Result<()> {
        batch.push(Op::Put(
            Column::Log,
            self.log.records.to_be_bytes().into(),
            changes.to_record(),
        ));
        batch.push(self.meta.put());
        self.reader.disk.write_durably(batch)?;
        self.log.records += 1;
        self.remember(changes);
        Ok(())
    }

    /// Applies `batch` straight to the disk, which must have every change before it.
    pub(crate) fn write_straight(&mut self, mut batch: Batch) -> Result<()> {
        batch.push(self.meta.put());
        self.reader.disk.write(batch)?;
        self.view = View::of(self.reader.disk.snapshot());
        self.reader.published.write().working = self.view.clone();
        Ok(())
    }

    fn remember(&mut self, changes: &Changes) {
        self.view.version += 1;
        self.log.memory_bytes += self.view.recent.add(self.view.version, changes);
        self.reader.published.write().working = self.view.clone();
    }

    /// Makes the current view readable as `header`'s root.
    pub(crate) fn hold(&mut self, header: TrustedHeader) {
        let mut published = self.reader.published.write();
        // Signed headers are final. A root source's may be reorganised away, so the roots before
        // one of those are kept only if it is seen to build on them.
        let is_final = header.is_signed();
        let follows = published.held.back().is_some_and(|(last, _)| last.hash() == header.parent);
        let oldest =
            header.number.saturating_sub(u64::from(self.options.retained_roots).max(1) - 1);
        let stays = |(old, _): &(TrustedHeader, View)| {
            (is_final || follows) && (oldest..header.number).contains(&old.number)
        };
        let expired: VecDeque<_>;
        (published.held, expired) = published.held.drain(..).partition(stays);
        published.held.push_back((header, self.view.clone()));
        // Freeing a view can take many milliseconds, which readers should not wait for.
        drop(published);
        drop(expired);
    }
}
