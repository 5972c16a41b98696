//! Writes that are too large for the memory, or for the room on the disk, and so are made in pieces.
//!
//! Pieces of blocks are provisional, so nothing that they replace is compacted until the last. If the disk
//! cannot hold both, they take the place of a base that [may go](super::heal_room), and the store compacts between
//! them. A validator's never do that.

use std::collections::BTreeSet;

use larkspur_chain::TrustedHeader;
use larkspur_trie::{Path, Tree};

use super::writes::Evidence;
use super::{Store, Written};
use crate::meta::Meta;
use crate::position::{NextBlock, Progress, Replayed};
use crate::write::{Changes, Durability, StorageRoots, WriteSet, plan_piece};
use crate::{Error, Result};

/// A write that is too large is cut into this many, and those again if need be. Each
/// attempt that fails has cost as much as the largest write.
const PIECES: usize = 4;

/// Among writes in bulk, one that is this much smaller joins their queue too, and does not wait for it to
/// empty. Still smaller ones would be mostly the two partial blocks at their ends.
const AMONG_BULK_DIVISOR: usize = 16;

/// Where a write is to take the store.
#[derive(Clone, Copy)]
pub(super) enum Goal<'a> {
    /// Nearer to the root with this number.
    Toward(u64),
    /// A download, up to this block.
    Before(NextBlock),
    /// A heal, up to and with this header's block.
    Past(&'a TrustedHeader),
    /// Nearer to the root with this number, by a replay that has come so far.
    Replay(u64, &'a Replayed),
    /// To all of this header's root, which its last piece declares.
    Complete(&'a TrustedHeader),
    /// The same, by blocks that are known to lead there from all of the base's state.
    Checked(&'a TrustedHeader),
}

impl Goal<'_> {
    /// See [`Progress::highest_target`].
    fn target(self) -> u64 {
        match self {
            Self::Toward(number) | Self::Replay(number, _) => number,
            Self::Before(next_block) => next_block.number.saturating_sub(1),
            // These blocks say nothing of how far the heal under them has gone, which may not be known.
            Self::Past(_) => 0,
            Self::Complete(header) | Self::Checked(header) => header.number,
        }
    }

    /// That of a part of the write which is not the last.
    pub(super) fn partly(self) -> Self {
        if matches!(self, Self::Replay(..)) { self } else { Self::Toward(self.target()) }
    }

    pub(super) fn progress(self) -> Progress {
        let progress = Progress::toward(self.target());
        match self {
            Self::Before(next_block) => Progress { next_block: Some(next_block), ..progress },
            Self::Past(header) => Progress { written_to: Some(header.clone()), ..progress },
            Self::Replay(_, from) => {
                Progress { replayed: Some(Box::new(from.clone())), ..progress }
            }
            Self::Toward(_) | Self::Complete(_) | Self::Checked(_) => progress,
        }
    }
}

/// The part of a write set that is to be written next.
struct Piece {
    start: usize,
    len: usize,
    /// How many edits the whole set has.
    all: usize,
}

impl Piece {
    fn whole(set: &WriteSet<'_>) -> Self {
        Self { start: 0, len: set.edits.len(), all: set.edits.len() }
    }

    fn end(&self) -> usize {
        self.all.min(self.start + self.len)
    }

    fn is_last(&self) -> bool {
        self.end() == self.all
    }

    fn is_whole(&self) -> bool {
        self.len == self.all
    }

    /// Makes it and those after it smaller. Returns false if it is a single edit.
    fn shrink(&mut self) -> bool {
        let len = self.end() - self.start;
        if len > 1 {
            self.len = len.div_ceil(PIECES);
        }
        len > 1
    }
}

impl Store {
    /// Writes `set`, in pieces if need be. Blocks are
    /// durable at once, and can be applied again after a crash. Each proven span is true by itself.
    /// `is_large` is as in [`Self::write_of_blocks`].
    pub(super) fn write_in_pieces(
        &mut self,
        set: &WriteSet<'_>,
        is_large: bool,
        goal: Goal<'_>,
    ) -> Result<Written> {
        self.writer.make_way_for(set.edits.len());
        // The blocks of a replay are in the block log, so its writes can wait for a checkpoint too.
        let is_proven = set.roots == StorageRoots::Named || matches!(goal, Goal::Replay(..));
        let mut piece = Piece::whole(set);
        let mut debts = Vec::new();
        if self.head().is_some() {
            self.make_room_to_heal(&|| true)?;
        }
        loop {
            let (changes, meta) = self.plan_next(set, &mut piece)?;
            let bytes = changes.records.len() as u64;
            if !is_large && self.compact_beside_base(bytes)? {
                continue;
            }
            if self.compact_among_tentative(bytes)? {
                continue;
            }
            if !self.fits(bytes) && !self.must_reopen() {
                if self.position().is_provisional() {
                    self.ensure_base_may_go(bytes)?;
                    self.give_up_base()?;
                    self.maintain()?;
                    continue;
                }
                // Compaction moves pages, and the plan is then void.
                let version = self.writer.version();
                self.maintenance.make_room(&mut self.writer, bytes)?;
                if self.writer.version() != version || (!self.fits(bytes) && piece.shrink()) {
                    continue;
                }
            }
            let mut written = match if piece.is_last() { goal } else { goal.partly() } {
                Goal::Complete(header) | Goal::Checked(header)
                    if meta.root == header.root && self.leaves_no_debt(&changes) =>
                {
                    let is_checked = matches!(goal, Goal::Checked(_));
                    let evidence = if is_checked { Evidence::Blocks } else { Evidence::Root };
                    self.write_complete(changes, meta, header.clone(), evidence)?
                }
                goal if is_proven => self.write_proven(changes, meta, goal.progress())?,
                goal => self.write_of_blocks(changes, meta, goal.progress(), is_large)?,
            };
            debts.append(&mut written.debts);
            if piece.is_last() {
                return Ok(Written { debts, ..written });
            }
            piece.start = piece.end();
        }
    }

    /// Has `write` make each piece of `set`, for as long as that returns true. Returns whether it has made all.
    pub(super) fn write_pieces_by(
        &mut self,
        set: &WriteSet<'_>,
        mut write: impl FnMut(&mut Self, Changes, Meta) -> Result<bool>,
    ) -> Result<bool> {
        self.writer.make_way_for(set.edits.len());
        let mut piece = Piece::whole(set);
        loop {
            let (changes, meta) = self.plan_next(set, &mut piece)?;
            if !write(self, changes, meta)? {
                return Ok(false);
            }
            if piece.is_last() {
                return Ok(true);
            }
            piece.start = piece.end();
        }
    }

    /// Plans `piece`, which it first shrinks until it fits the memory.
    fn plan_next(&self, set: &WriteSet<'_>, piece: &mut Piece) -> Result<(Changes, Meta)> {
        loop {
            let planned = if piece.is_whole() {
                plan_piece(&self.writer, set)
            } else {
                plan_piece(&self.writer, &set.piece(piece.start..piece.end()))
            };
            if !matches!(planned, Err(Error::TooLarge)) || !piece.shrink() {
                return planned;
            }
        }
    }

    fn write_proven(
        &mut self,
        changes: Changes,
        meta: Meta,
        progress: Progress,
    ) -> Result<Written> {
        self.look_at_cache();
        let bytes = changes.records.len();
        let bulk_bytes = self.writer.options().bulk_bytes();
        let is_among_bulk =
            self.writer.meta().is_first_download() && self.maintenance.is_bulk(&self.writer);
        let durability = if self.cache_credit_bytes >= bulk_bytes.max(bytes) as i64 {
            Durability::LaterQueued
        } else if bytes >= bulk_bytes
            || (is_among_bulk && bytes >= bulk_bytes / AMONG_BULK_DIVISOR)
            || self.queues_all_writes()
        {
            Durability::LaterInBulk
        } else {
            Durability::Later
        };
        self.cache_credit_bytes -= bytes as i64;
        self.heal_bytes += changes.bytes();
        self.write_unchecked(changes, meta, progress, durability, false)
    }

    /// Whether it has never been complete, and has been found to have pages that are not cached.
    pub fn is_cold_download(&self) -> bool {
        self.has_left_cache && self.position().base().is_none()
    }

    /// Finds that out, by a page that the root picks at random.
    fn look_at_cache(&mut self) {
        if !self.has_left_cache && self.position().base().is_none() {
            let path = Path::new(&self.root(), 64);
            let page = self.writer.shared().index.read().page_above(Tree::Accounts, &path);
            self.has_left_cache = page.is_some_and(|page| self.log().lacks_cached(page.base()));
        }
    }

    /// Whether all writes of a download join one queue. To wait for that queue to empty, and then for a sync among the reads for the next
    /// block, would leave the device without writes for a tenth of the time.
    fn queues_all_writes(&self) -> bool {
        self.is_cold_download()
            && (self.writer.meta().is_first_download() || self.maintenance.is_bulk(&self.writer))
    }

    fn leaves_no_debt(&self, changes: &Changes) -> bool {
        let changed = BTreeSet::from_iter(changes.debts.iter().map(|it| &it.account));
        changes.debts.iter().all(|it| it.debt.is_none())
            && self.debts().all(|(account, _)| changed.contains(account))
            && self.writer.meta().unlisted.is_empty()
    }

    /// With `is_large` it stands for blocks that one checked write would have applied, had it fitted. It
    /// takes no more of the disk than that, so only its memory costs held roots, and it keeps the base.
    fn write_of_blocks(
        &mut self,
        changes: Changes,
        meta: Meta,
        progress: Progress,
        is_large: bool,
    ) -> Result<Written> {
        self.heal_bytes += if is_large { changes.reverts.len() } else { changes.bytes() };
        let keeps_base = is_large && self.has_base();
        let durability = if self.queues_all_writes() && self.writer.has_parts() {
            Durability::LaterQueued
        } else {
            Durability::Now
        };
        self.write_unchecked(changes, meta, progress, durability, keeps_base)
    }

    /// Whether `bytes` may be written after the provisional writes. A usual write is always tried: if that
    /// fills the disk, something else has taken its room, and the node waits for more.
    pub(super) fn fits(&self, bytes: u64) -> bool {
        self.provisional().disk_bytes + bytes <= self.writer.options().usual_write_bytes()
            || bytes <= self.maintenance.room_bytes(&self.writer)
    }

    /// Shows `visit` the plan of each piece of `set`, against the store as it is.
    pub(super) fn plan_pieces(
        &self,
        set: &WriteSet<'_>,
        mut visit: impl FnMut(Changes),
    ) -> Result<()> {
        let mut piece = Piece::whole(set);
        while piece.start < piece.all {
            visit(self.plan_next(set, &mut piece)?.0);
            piece.start = piece.end();
        }
        Ok(())
    }
}
