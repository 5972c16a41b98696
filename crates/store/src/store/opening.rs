//! Opening a store, to write or only to read, and closing it.

use std::path::Path;
use std::sync::Arc;

use super::Store;
use super::blocks::BlockCost;
use super::unchecked::Unchecked;
use crate::files::{Folder, Frozen};
use crate::recovery::{self, Opened, Provisional, Unfinished};
use crate::write::{Layout, Restored};
use crate::{Error, FileSystem, Options, OsFileSystem, Reader, Result};

impl Store {
    /// Opens the store in `dir`, or makes an empty one.
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        Self::open_on(Arc::new(OsFileSystem), dir, options)
    }

    /// Like [`Self::open`], on any file system.
    pub fn open_on(
        fs: Arc<dyn FileSystem>,
        dir: impl AsRef<Path>,
        options: Options,
    ) -> Result<Self> {
        options.check()?;
        if !options.read_only {
            fs.ensure_locks_are_shared(dir.as_ref())?;
        }
        let folder = Folder::new(fs, dir.as_ref()).read_only(options.read_only);
        let folder = folder.with_sectors_of(options.parity_sector_bytes());
        let Opened {
            mut writer,
            mut maintenance,
            unfinished,
            hides_heal,
            torn,
            has_unmarked_writes,
        } = recovery::open(&folder, options)?;
        // A full disk must still open, to be compacted.
        let meta = writer.meta();
        let shared = writer.shared();
        shared.blocks.load_for(&shared.log, meta.declared(), meta.position.head())?;
        let mut earlier = Vec::new();
        if !writer.options().read_only {
            writer.shared().proofs.measure(&folder);
            earlier = writer.restore_history()?;
            recovery::list_unlisted_debts(&mut writer)?;
        }
        let reader = Reader::new(writer.shared().clone(), writer.view(), writer.options().clone());
        for (restored, view) in earlier {
            reader.publish(view);
            match restored {
                Restored::Root { header, flat_bytes } => {
                    maintenance.recall_flat_size(header.number, flat_bytes);
                    reader.hold(header, writer.options().retained_roots);
                }
                Restored::Pivot(pivot) => reader.restore_pivot_view(pivot),
            }
        }
        reader.publish(writer.view());
        let mut store = Self {
            has_hidden_heal: hides_heal,
            provisional: Provisional::default(),
            writer,
            maintenance,
            reader,
            heal_bytes: 0,
            unchecked: Unchecked::default(),
            layout: Layout::Usual,
            mended_bytes: 0,
            torn,
            lacked_room: has_unmarked_writes,
            last_blocks: BlockCost::default(),
            cache_credit_bytes: 0,
            has_left_cache: false,
            may_give_up: None,
            proposed: None,
        };
        if unfinished.is_empty() {
            store.if_there_is_room(Self::drop_orphans_if_complete)?;
        }
        if let Some(head) = store.head() {
            store.hold(head);
        }
        if !store.writer.options().read_only {
            store.resume_writing(unfinished)?;
        }
        Ok(store)
    }

    /// Takes up what the last run left unfinished, and applies again the blocks that damage has cost.
    fn resume_writing(&mut self, unfinished: Unfinished) -> Result<()> {
        self.drop_roots_without_room(0);
        // Until it is given room, the undo log neither takes records nor makes way. A trial needs it as it is.
        if !unfinished.is_on_trial() {
            self.publish_disk_use();
        }
        self.unchecked.blocks = self.unchecked_blocks()?;
        let has_base = self.has_base();
        self.provisional = unfinished.resume(&mut self.writer, &self.reader)?;
        if !has_base && self.has_base() {
            recovery::keep_unchecked_block(&mut self.writer, &mut self.maintenance)?;
        }
        self.heal_bytes = self.provisional.disk_bytes as usize;
        self.if_there_is_room(Self::redo_lost_writes)?;
        self.if_there_is_room(Self::note_chain_of_head)?;
        self.hold_head();
        self.prepare_for_replay();
        self.refill_header_log();
        self.log_checked_blocks();
        self.publish_disk_use();
        Ok(())
    }

    /// A full disk must still open, to be compacted.
    fn if_there_is_room(&mut self, step: fn(&mut Self) -> Result<()>) -> Result<()> {
        match step(self) {
            Err(Error::Full) => self.lacked_room = true,
            done => done?,
        }
        Ok(())
    }

    /// Fails with [`Error::Full`] if this opening had no room to finish its recovery. The store is then good
    /// only for [making room](Self::recover_room), and has to be opened again.
    /// Fails with [`Error::Damaged`] if a repair can take back records that have been dropped.
    pub fn ensure_recovered(&self) -> Result<()> {
        if self.lacked_room { Err(Error::Full) } else { self.writer.shared().try_dropped() }
    }

    /// Opens a store for reading only, whether or not another process has it open. It stays as it
    /// is now, and holds no lock: a writer may come and go meanwhile.
    pub fn open_to_read(dir: impl AsRef<Path>) -> Result<Self> {
        let options = Options { read_only: true, ..Options::default() };
        match Frozen::capture_closed(Arc::new(OsFileSystem), dir.as_ref()) {
            Err(Error::Locked) => Self::open_while_in_use(dir),
            frozen => Self::open_on(Arc::new(frozen?), dir, options),
        }
    }

    /// Opens, for reading only, a store that another process has open. It is as that process had last
    /// synced it, and stays so. Files that the other removes keep their room until this is dropped.
    pub fn open_while_in_use(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_while_in_use_on(Arc::new(OsFileSystem), dir)
    }

    /// Like [`Self::open_while_in_use`], on any file system.
    pub fn open_while_in_use_on(fs: Arc<dyn FileSystem>, dir: impl AsRef<Path>) -> Result<Self> {
        let frozen = Frozen::capture(fs, dir.as_ref())?;
        Self::open_on(Arc::new(frozen), dir, Options { read_only: true, ..Options::default() })
    }

    /// Makes everything durable, and leaves the store so that it opens quickly. Dropping it instead
    /// is as safe as a crash.
    pub fn close(mut self) -> Result<()> {
        if self.writer.options().read_only || self.must_reopen() {
            return Ok(());
        }
        self.maintenance.settle(&mut self.writer)?;
        self.log().end_file()?;
        self.writer.undo_log().sync();
        self.writer.shared().headers.close();
        Ok(())
    }
}
