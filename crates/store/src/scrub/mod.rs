//! Reading all that any held root needs: slowly in a *scrub*, or at the disk's speed in a *check*.
//!
//! The index says what to read, so garbage is passed over. Only an opening reads any, and
//! `rehearsal` scrubs that. What is written or moved meanwhile may be left out: the writer
//! has just read it.
//!
//! Both read past the page cache. What the device has lost is written back, from parity or else from the cache.

mod kept_base;
mod outside;
mod parity;
mod rehearsal;

use std::ops::Range;

use alloy_primitives::B256;
use rayon::prelude::*;

pub use self::outside::ParityCheck;
pub(crate) use self::parity::{make_parity, scrub_parity};
pub(crate) use self::rehearsal::rehearse_opening;
use crate::files::{Location, Log, LogPosition, Name, restore};
use crate::index::{Cell, HeldPage, IndexedPage, Walk};
use crate::pages::RawPage;
use crate::shared::{READ_TOGETHER, Shared};
use crate::{Error, Result};

/// A check goes through the log in about this many stretches. Each takes a walk through the whole index,
/// and memory for the list of what is in it, which is then about a tenth of the index's.
const STRETCHES: u64 = 24;

/// A shorter stretch would not be worth that walk, unless it has this many codes. A code may take far less room in the
/// log than in that list.
const MIN_STRETCH_BYTES: u64 = 512 << 20;
const STRETCH_CODES: u64 = 100_000;

/// Pages that are passed under one lock of the index, so that the writer waits little.
const WALKED_TOGETHER: usize = 4096;

/// What a scrub reads between two calls of `go_on`.
const ROUND_BYTES: u64 = 1 << 20;

/// The records that a check reads between two, which are enough to keep a fast device busy.
const CHECK_ROUND: usize = 256 * READ_TOGETHER;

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
    /// All that is `wanted` of what the index names, by where it starts.
    pub(crate) fn live(&self, wanted: impl Fn(&Live) -> bool) -> Vec<Live> {
        let mut found = Vec::new();
        let mut walk = Walk::all();
        let mut visit = |live| {
            if wanted(&live) {
                found.push(live);
            }
        };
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
        found.sort_unstable_by_key(Live::start);
        found
    }

    /// Reads everything in the order of the index, which needs no list of all pages. `go_on` is asked
    /// before each round. If it returns false, so does this.
    ///
    /// It begins at a random round. A pass can take days, and otherwise a node that is restarted more
    /// often than that would never read the end of its store.
    pub(crate) fn scrub(&self, go_on: impl Fn() -> bool) -> Result<bool> {
        self.try_dropped()?;
        if !kept_base::scrub_kept_base(&self.log, &go_on)? {
            return Ok(false);
        }
        let rounds = self.scrub_rounds(0..0, &go_on)?.unwrap_or(0);
        let first = (self.log.folder().random() >> 32) % rounds.max(1);
        Ok(self.scrub_rounds(first..u64::MAX, &go_on)?.is_some()
            && self.scrub_rounds(0..first, &go_on)?.is_some())
    }

    /// Asks for a repair if any of the records that the store has dropped are back.
    pub(crate) fn try_dropped(&self) -> Result<()> {
        let Some(dropped) = self.dropped.read().clone() else { return Ok(()) };
        if dropped.is_any_back(&self.log)? {
            return Err(Error::Damaged("it lacks records that can now be read again".into()));
        }
        Ok(())
    }

    /// Reads the `wanted` rounds of a scrub. Returns how many there are in all, unless it was stopped.
    fn scrub_rounds(&self, wanted: Range<u64>, go_on: impl Fn() -> bool) -> Result<Option<u64>> {
        let mut rest = self.in_order_of_index().peekable();
        let mut rounds = 0;
        while rest.peek().is_some() {
            let mut round = Vec::new();
            let mut bytes = 0;
            while bytes < ROUND_BYTES
                && let Some(live) = rest.next()
            {
                bytes += live.locations().map(|record| record.bytes()).sum::<u64>();
                round.push(live);
            }
            if wanted.contains(&rounds) {
                if !go_on() {
                    return Ok(None);
                }
                self.read_all(&round)?;
                // Ever more seldom, since a bad sector can hold the device up for seconds.
                if (rounds - wanted.start).is_power_of_two() {
                    self.try_dropped()?;
                }
            }
            rounds += 1;
        }
        Ok(Some(rounds))
    }

    /// All that the index names. It is listed a part at a time.
    fn in_order_of_index(&self) -> impl Iterator<Item = Live> {
        let mut walk = Walk::all();
        let pages = std::iter::from_fn(move || {
            (!walk.is_done()).then(|| walk.next_pages(&self.index.read(), READ_TOGETHER))
        });
        // These come after them, since a page can become held during the walk.
        let held = (0..).step_by(WALKED_TOGETHER).map(|first| self.held_from(first));
        let held = held.take_while(|some| !some.is_empty()).flatten();
        let locate = |hash| Some(Live::Code(hash, *self.index.read().codes().get(&hash)?));
        pages.flatten().map(Live::Page).chain(held).chain(self.code_hashes().filter_map(locate))
    }

    /// Some of the held pages, from the `first` on. New ones come before all others, and those that go are
    /// the last. So a scrub may meet a page twice, but passes over none.
    fn held_from(&self, first: usize) -> Vec<Live> {
        let mut held = Vec::new();
        let mut at = 0;
        self.index.read().held_pages(|page| {
            if (first..first + WALKED_TOGETHER).contains(&at) {
                held.push(Live::Held(page));
            }
            at += 1;
        });
        held
    }

    /// Reads all that starts at `from` or later, in the order of the disk and on all cores. `go_on` is
    /// told before each round how far it has come, and what share of the log that is. If it returns
    /// false, so does this.
    pub(crate) fn check(
        &self,
        mut from: LogPosition,
        go_on: impl Fn(LogPosition, f64) -> bool,
    ) -> Result<bool> {
        let mut sizes = Vec::new();
        for (number, file) in self.log.files() {
            sizes.push((number, file.size()?));
        }
        let bytes_before = |at: LogPosition| -> u64 {
            let earlier = sizes.iter().filter(|(number, _)| *number < at.file);
            earlier.map(|(_, bytes)| bytes).sum::<u64>() + u64::from(at.offset)
        };
        let all_bytes: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
        let for_codes = 1 + self.index.read().codes().len() as u64 / STRETCH_CODES;
        let stretch_bytes =
            MIN_STRETCH_BYTES.min(all_bytes / for_codes + 1).max(all_bytes / STRETCHES);
        for (number, _) in &sizes {
            let end = LogPosition { file: *number, offset: u32::MAX };
            let next = LogPosition { file: number.saturating_add(1), offset: 0 };
            let is_long = bytes_before(next).saturating_sub(bytes_before(from)) >= stretch_bytes;
            if !is_long && bytes_before(next) < all_bytes {
                continue;
            }
            let stretch = self.live(|live| (from..end).contains(&live.start()));
            for round in stretch.chunks(CHECK_ROUND) {
                let at = round[0].start();
                if !go_on(at, bytes_before(at) as f64 / all_bytes as f64) {
                    return Ok(false);
                }
                if stretch.len() >= CHECK_ROUND {
                    round.par_chunks(READ_TOGETHER).try_for_each(|some| self.read_all(some))?;
                } else {
                    round.chunks(READ_TOGETHER).try_for_each(|some| self.read_all(some))?;
                }
            }
            from = from.max(next);
        }
        Ok(true)
    }

    pub(crate) fn prefetch(&self, all: &[Live]) {
        self.log.prefetch(all.iter().flat_map(Live::locations));
    }

    /// Reads `all` from the device. What fails there is damage only if the page cache cannot make up for it.
    fn read_all(&self, all: &[Live]) -> Result<()> {
        let device = self.log.on_device(all.iter().flat_map(Live::locations));
        let mut outcome = Ok(());
        for live in all {
            match live.read(&device) {
                Err(Error::Damaged(_)) => outcome = outcome.and(self.restore_from_cache(live)),
                read => read?,
            }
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
