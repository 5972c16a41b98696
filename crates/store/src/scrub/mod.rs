//! Reading what any held root needs, in the order of the disk: slowly in a *scrub*, or at the disk's speed in a *check*.
//!
//! The index says what to read, so garbage is passed over. Only an opening reads any, and
//! `rehearsal` scrubs that. What is written or moved meanwhile may be left out: the writer
//! has just read it.
//!
//! Both read past the page cache. What the device has lost is written back, from parity or else from the cache.

mod extent;
mod in_order;
mod kept_base;
mod outside;
mod parity;
mod rehearsal;
mod side_logs;
mod sweep;

use alloy_primitives::B256;
use rayon::prelude::*;
use twox_hash::XxHash3_64;

pub(crate) use self::extent::Extent;
pub use self::outside::ParityCheck;
pub(crate) use self::parity::{make_parity, scrub_parity};
pub(crate) use self::rehearsal::rehearse_opening;
pub(crate) use self::side_logs::scrub_side_logs;
use self::sweep::{Sweep, rounds};
use crate::files::{Location, Log, LogPosition, Name, restore};
use crate::index::{Cell, HeldPage, IndexedPage, Walk};
use crate::pages::RawPage;
use crate::shared::Shared;
use crate::{Error, Result};

/// Pages that are passed under one lock of the index, so that the writer waits little.
const WALKED_TOGETHER: usize = 4096;

/// What a scrub reads between two calls of `go_on`.
const ROUND_BYTES: u64 = 1 << 20;

/// The rounds that a check reads at once, which are enough to keep a fast device busy.
const CHECKED_TOGETHER: usize = 8;

/// A check of less than this is over before other threads would help.
const SHARED_OUT_BYTES: u64 = 64 << 20;

/// Something in the log that the index names.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Live {
    Page(IndexedPage),
    Held(HeldPage),
    Code(B256, Location),
}

impl Live {
    /// Its first record, and its delta if it has one.
    pub(crate) fn records(&self) -> (Location, Option<Location>) {
        match self {
            Self::Page(IndexedPage { stored, .. }) | Self::Held(HeldPage { stored, .. }) => {
                (stored.base(), stored.delta())
            }
            Self::Code(_, location) => (*location, None),
        }
    }

    pub(crate) fn locations(&self) -> impl Iterator<Item = Location> {
        let (first, delta) = self.records();
        [Some(first), delta].into_iter().flatten()
    }

    fn read(&self, log: &Log) -> Result<()> {
        match self {
            Self::Page(page) => RawPage::read(log, page).map(drop),
            Self::Held(page) => RawPage::read_by_node(log, page.node, &page.stored).map(drop),
            Self::Code(hash, location) => log.read_code(hash, *location).map(drop),
        }
    }

    fn start(&self) -> LogPosition {
        self.records().0.start
    }
}

impl Shared {
    /// Shows `visit` all that the index names.
    fn for_each_live(&self, mut visit: impl FnMut(Live)) {
        let mut walk = Walk::all();
        while !walk.is_done() {
            let pages = walk.next_pages(&self.index.read(), WALKED_TOGETHER);
            for page in pages {
                visit(Live::Page(page));
            }
        }
        // These come last, since a page can become held during the walk.
        self.index.read().held_pages(|page| visit(Live::Held(page)));
        for (hash, at) in self.index.read().codes().iter() {
            visit(Live::Code(*hash, *at));
        }
    }

    /// All that is `wanted` of what the index names, by where it starts.
    pub(crate) fn live(&self, wanted: impl Fn(&Live) -> bool) -> Vec<Live> {
        let mut found = Vec::new();
        self.for_each_live(|live| {
            if wanted(&live) {
                found.push(live);
            }
        });
        found.sort_unstable_by_key(Live::start);
        found
    }

    /// Reads everything. `go_on` is asked before each round. If it returns false, so does this.
    ///
    /// It begins at a random place. A pass can take days, and otherwise a node that is restarted more
    /// often than that would never read the end of its store.
    pub(crate) fn scrub(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        self.try_dropped()?;
        if !kept_base::scrub_kept_base(&self.log, &go_on)? {
            return Ok(false);
        }
        let extent = Extent::whole(&self.log)?;
        let lot = XxHash3_64::oneshot(&self.log.folder().random().to_le_bytes()) as u32;
        let first = extent.place_at(f64::from(lot) / f64::from(u32::MAX));
        let sweep = Sweep::new(self, lot);
        let later = sweep.records(|at| at >= first && extent.contains(at));
        let earlier = sweep.records(|at| at < first);
        for (count, round) in rounds(later.chain(earlier)).enumerate() {
            if !go_on() {
                return Ok(false);
            }
            self.restore_all(&sweep.suspects(&round)?)?;
            // Ever more seldom, since a bad sector can hold the device up for seconds.
            if count.is_power_of_two() {
                self.try_dropped()?;
            }
        }
        Ok(true)
    }

    /// Asks for a repair if any of the records that the store has dropped are back.
    pub(crate) fn try_dropped(&self) -> Result<()> {
        let Some(dropped) = self.dropped.read().clone() else { return Ok(()) };
        if dropped.is_any_back(&self.log)? {
            return Err(Error::Damaged("it lacks records that can now be read again".into()));
        }
        Ok(())
    }

    /// Reads the records of `extent` that start at `from` or later. `go_on` is told how far it has come, and what
    /// share of the extent that is. If it returns false, so does this.
    pub(crate) fn check(
        &self,
        extent: &Extent,
        from: LogPosition,
        go_on: impl Fn(LogPosition, f64) -> bool,
    ) -> Result<bool> {
        let sweep = Sweep::new(self, 0);
        let mut rest = rounds(sweep.records(|at| at >= from && extent.contains(at))).peekable();
        let together = if extent.bytes() < SHARED_OUT_BYTES { 1 } else { CHECKED_TOGETHER };
        while rest.peek().is_some() {
            let some = Vec::from_iter(rest.by_ref().take(together));
            let start = some[0][0].at.start;
            if !go_on(start, extent.share_before(start)) {
                return Ok(false);
            }
            let suspects = match &some[..] {
                [round] => vec![sweep.suspects(round)?],
                _ => some.par_iter().map(|round| sweep.suspects(round)).collect::<Result<_>>()?,
            };
            self.restore_all(&suspects.concat())?;
        }
        Ok(true)
    }

    pub(crate) fn prefetch(&self, all: &[Live]) {
        self.log.prefetch(all.iter().flat_map(Live::locations));
    }

    /// Reads what has failed on the device. That is damage only if the page cache cannot make up for it.
    fn restore_all(&self, suspects: &[Live]) -> Result<()> {
        let mut outcome = Ok(());
        for live in suspects {
            outcome = outcome.and(self.restore_from_cache(live));
        }
        outcome
    }

    fn restore_from_cache(&self, live: &Live) -> Result<()> {
        // A copy that only the process has would hide the damage until the next start.
        if let (_, Some(delta)) = live.records() {
            self.log.deltas().release(delta);
        }
        self.read_unless_gone(live)?;
        for record in live.locations() {
            let LogPosition { file: number, offset } = record.start;
            if let Some(file) = self.log.file(number) {
                restore(Name::Log(number), &*file, offset.into()..record.end());
            }
        }
        Ok(())
    }

    /// Reads something that the index named a while ago. Its file may have been compacted away since.
    fn read_unless_gone(&self, live: &Live) -> Result<()> {
        let (first, delta) = live.records();
        let read = match live {
            Live::Code(hash, _) => self.code(hash).map(drop),
            _ => live.read(&self.log),
        };
        let is_there = self.log.has_file(first) && delta.is_none_or(|it| self.log.has_file(it));
        if is_there || !matches!(read, Err(Error::Damaged(_))) {
            return read;
        }
        // A page may have kept its base, and have another delta.
        let Live::Page(page) = live else { return Ok(()) };
        let now = self.index.read().cell(page.tree, &page.path);
        match now {
            Cell::Page { node, stored } if stored.base() == first && stored != page.stored => {
                self.read_unless_gone(&Live::Page(IndexedPage { node, stored, ..*page }))
            }
            _ => Ok(()),
        }
    }
}
