//! How blocks enter a store. Their root is worked out first, and they are written only if it is their header's.
//!
//! | the store | the root is right | it is not |
//! |---|---|---|
//! | is complete | one write, or pieces; then the header is declared | nothing is written |
//! | is in a heal | pieces; then the header is declared | the blocks [wait](super::unchecked) for later ones |
//!
//! A [replay](super::replay) may write first, and then takes that back if the root is wrong.
//!
//! Over a heal, a right root may be the work of the heal. So a validator's block has the heal rolled back
//! first, and is never confirmed if the base is gone.

use alloy_primitives::{B256, Bytes};
use larkspur_chain::{BlockBody, BlockChanges, TrustedHeader};

use super::pieces::Goal;
use super::{Store, Written};
use crate::error::require;
use crate::position::{NextBlock, Step};
use crate::read::PartsRead;
use crate::write::{Changes, Durability, Portions, StorageRoots, account_without_code, root_after};
use crate::{CheckedBlocks, Error, Gaps, Result, decode_blocks};

/// The lists of a plan take about this many times the size of its blocks, however short their deltas are.
const LEAST_BLOCK_COST: usize = 12;

pub(super) const DOES_NOT_FOLLOW: &str = "the header does not follow the store's head";

/// The size of some blocks, and of the records and reverts of their plan. Blocks that are too large double the ratio.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockCost {
    bytes: usize,
    planned_bytes: usize,
}

impl BlockCost {
    fn ratio(self) -> usize {
        self.planned_bytes.div_ceil(self.bytes.max(1))
    }
}

/// Who has brought blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// The network has gone on with them. So their pieces outlast a crash, and may take the place of the
    /// base on a disk that cannot hold both.
    Peer,
    /// They are all or nothing. Whatever fails between their pieces, the next opening rolls those back.
    Validator,
}

/// What became of blocks.
#[derive(Debug)]
pub enum Applied {
    /// They lead from the base to their root. The store is complete and durable there, and holds it.
    Checked,
    /// The same, but from an unfinished heal, which may have made changes that they leave out.
    Unchecked(Written),
    /// They do not finish the heal, and wait durably. The last is the [tip](Store::tip).
    Waiting(Written),
    /// They do not lead from the base to their root, or a validator's do not bring their new code. Nothing has changed, or a replay's writes are to be
    /// [rolled back](Store::must_reopen).
    WrongRoot,
    /// A validator's do not fit beside the base. Nothing has changed.
    NoRoom,
    /// A validator's have met a heal, or unchecked blocks. Open the store again, which rolls that back, and apply them then.
    MustReopen,
}

impl Store {
    /// Applies consecutive encoded blocks, each with its header, as one step. The first must follow the
    /// [tip](Self::tip) or the base. A validator's must follow the base while the store has that.
    pub fn apply(&mut self, blocks: &[(TrustedHeader, Bytes)], sender: Sender) -> Result<Applied> {
        check_run(blocks)?;
        if let Some(head) = self.head() {
            let (last, _) = &blocks[blocks.len() - 1];
            require(last.number > head.number || *last == head, DOES_NOT_FOLLOW)?;
            let waiting =
                if sender == Sender::Peer { self.waiting_before(&blocks[0].0) } else { &[] };
            self.apply_to_base(&[waiting, blocks].concat(), sender)
        } else if sender == Sender::Validator
            && (self.has_base() || self.begins_again(&blocks[0].0))
        {
            self.roll_back()?;
            Ok(Applied::MustReopen)
        } else {
            self.apply_over_heal(blocks, sender)
        }
    }

    /// Whether `header` follows the base, though other blocks have been written after that and can be rolled back.
    fn begins_again(&self, header: &TrustedHeader) -> bool {
        self.position().is_tentative()
            && self.base().is_some_and(|base| base.hash() == header.parent)
    }

    /// How many of these blocks to [apply](Self::apply) next. Those that are merged cost the less the more
    /// they are, but four times as much if they do not fit one write.
    pub fn blocks_to_merge(&self, blocks: &[(TrustedHeader, Bytes)]) -> usize {
        if self.head().is_none() {
            return blocks.len();
        }
        // A cold store would read each page again for each attempt, so it first finds out what one block takes.
        if self.last_blocks.planned_bytes == 0 && self.log().cold_reads() > 0 {
            return 1;
        }
        let most_bytes = self.writer.options().piece_bytes() / 4 * 3
            / self.last_blocks.ratio().max(LEAST_BLOCK_COST);
        let mut bytes = 0;
        let fits = |(_, block): &&(TrustedHeader, Bytes)| {
            bytes += block.len();
            bytes <= most_bytes
        };
        blocks.iter().take_while(fits).count().max(1)
    }

    /// The blocks that it may confirm.
    pub fn checked_blocks(&self) -> &CheckedBlocks {
        &self.writer.meta().checked
    }

    /// The root that consecutive blocks would give, if the store would be complete at it. This writes
    /// nothing, and holds a few pages at a time however many the blocks change.
    pub fn root_after(&self, blocks: &[impl BlockChanges]) -> Result<Option<B256>> {
        check_form(blocks)?;
        root_after(&self.writer, blocks)
    }

    fn apply_to_base(&mut self, run: &[(TrustedHeader, Bytes)], sender: Sender) -> Result<Applied> {
        let (blocks, header) = decode(run);
        let bytes: usize = run.iter().map(|(_, block)| block.len()).sum();
        if sender == Sender::Validator && !self.make_room_to_keep(&blocks, bytes)? {
            return Ok(Applied::NoRoom);
        }
        // Compaction makes a plan void, so room is made first for as much as the last blocks took.
        let last = self.last_blocks;
        self.compact_for(last.planned_bytes.min(last.ratio() * bytes) as u64)?;
        let prepared = self.take_proposed(run).map_or_else(|| self.prepare_with_room(&blocks), Ok);
        let is_planned = prepared.is_ok();
        if let Ok(prepared) = &prepared {
            self.last_blocks = BlockCost { bytes, planned_bytes: prepared.changes.bytes() };
        } else {
            self.last_blocks.bytes /= 2;
        }
        // The plan has just read the accounts that this looks at.
        if sender == Sender::Validator && self.lacks_code(&blocks, header)? {
            return Ok(Applied::WrongRoot);
        }
        match prepared.and_then(|prepared| self.replace_head(prepared, header.clone())) {
            Ok(()) => return Ok(Applied::Checked),
            Err(Error::Incomplete(_)) => return Ok(Applied::WrongRoot),
            Err(Error::TooLarge) => {}
            Err(error) => return Err(error),
        }
        tracing::warn!("block {} changes so much that it is applied in pieces", header.number);
        // If only the disk is too small for one write, the plan has had the right root.
        if !is_planned && self.root_after(&blocks)? != Some(header.root) {
            return Ok(Applied::WrongRoot);
        }
        let has_room = self.make_room_to_try(&blocks)?;
        if sender == Sender::Validator {
            if !has_room {
                return Ok(Applied::NoRoom);
            }
            self.roll_back()?;
        }
        let written = self.write_to_root(&blocks, Goal::Checked(header))?;
        Ok(match sender {
            _ if self.head().is_some() => Applied::Checked,
            Sender::Validator => Applied::MustReopen,
            Sender::Peer => Applied::Waiting(written),
        })
    }

    /// Whether a validator's `blocks` after the head fail to bring a code, which this store may have by chance. Earlier
    /// releases have confirmed such blocks. So peers' blocks pass, and so do those that the store has had before damage.
    fn lacks_code(&self, blocks: &[BlockBody], last: &TrustedHeader) -> Result<bool> {
        let is_new = self.lost_base().is_none_or(|lost| lost.number < last.number);
        let Some((_, head)) = self.reader.latest().filter(|_| is_new) else { return Ok(false) };
        let old_code = |key: &B256| Ok(head.account(key)?.map(|account| account.code_hash));
        Ok(account_without_code(blocks, old_code)?.is_some())
    }

    fn apply_over_heal(
        &mut self,
        new: &[(TrustedHeader, Bytes)],
        sender: Sender,
    ) -> Result<Applied> {
        let Some(run) = self.after_waiting_blocks(new, sender)? else {
            return Ok(Applied::Waiting(self.written(Vec::new(), false)));
        };
        let (blocks, header) = decode(&run);
        if self.root_after(&blocks)? != Some(header.root) {
            drop(blocks);
            return self.let_wait(run, sender).map(Applied::Waiting);
        }
        if sender == Sender::Validator {
            // After a crash, a block that this one replaces must not be waiting still.
            self.set_unchecked(run[..run.len() - 1].to_vec())?;
        }
        let written = self.write_to_root(&blocks, Goal::Complete(header))?;
        Ok(if self.head().is_some() {
            Applied::Unchecked(written)
        } else {
            Applied::Waiting(written)
        })
    }

    /// Writes blocks that are known to give the root of `goal`, and declares that. It is left undeclared
    /// only if they name code that they do not bring, and that has been collected meanwhile.
    pub(super) fn write_to_root(
        &mut self,
        blocks: &[BlockBody],
        goal: Goal<'_>,
    ) -> Result<Written> {
        let written = self.write_blocks(blocks, StorageRoots::Computed, goal)?;
        if let Goal::Complete(header) | Goal::Checked(header) = goal
            && written.root != header.root
        {
            return Err(Error::Damaged("its pages have given two roots for one block".into()));
        }
        Ok(written)
    }

    /// Applies blocks to whatever parts of a download are here, so that they need not be healed. This
    /// is durable at once, since a block may be larger than what is allowed to wait for a checkpoint. Only a
    /// [cold download](Self::is_cold_download) may say that it is not, and then needs a checkpoint at once.
    /// `next_block` is the block that follows them.
    ///
    /// Nothing is checked against a root, and nothing needs to be: every hash is still computed
    /// from the stored leaves, so whatever this leaves wrong, healing finds.
    pub fn roll_forward(
        &mut self,
        blocks: &[impl BlockChanges],
        next_block: NextBlock,
    ) -> Result<Written> {
        check_form(blocks)?;
        let accounts: usize = blocks.iter().map(BlockChanges::account_count).sum();
        self.cache_credit_bytes += (2 * accounts * self.writer.options().page_bytes) as i64;
        self.write_blocks(blocks, StorageRoots::ComputedUnlessOwed, Goal::Before(next_block))
    }

    /// Has `write` apply `blocks` that have been [read ahead](crate::Reader::read_blocks_ahead), without reading the
    /// rest of their pages. They are first read ahead again, since pages may have come or left the cache meanwhile.
    pub fn with_parts_of<T>(
        &mut self,
        blocks: &[impl BlockChanges],
        write: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let has_parts = matches!(self.reader.read_blocks_now(blocks), PartsRead::Share(_));
        self.writer.set_has_parts(has_parts);
        let written = write(self);
        self.writer.set_has_parts(false);
        written
    }

    /// Like [`Self::roll_forward`], for a download whose ranges are all in. An account whose storage the blocks
    /// change is given the root of its stored slots, even if it owed another.
    pub fn roll_forward_over_debts(
        &mut self,
        blocks: &[impl BlockChanges],
        next_block: NextBlock,
    ) -> Result<Written> {
        check_form(blocks)?;
        self.write_blocks(blocks, StorageRoots::Computed, Goal::Before(next_block))
    }

    /// Writes blocks a portion at a time.
    pub(super) fn write_blocks(
        &mut self,
        blocks: &[impl BlockChanges],
        roots: StorageRoots,
        goal: Goal<'_>,
    ) -> Result<Written> {
        let mut portions = Portions::new(blocks, self.writer.options());
        // Over a heal, any number of such writes may follow each other, and they count as the heal's do.
        let is_large = self.head().is_some() || self.must_reopen();
        self.maintenance.set_writes_large_block(is_large);
        let mut debts = Vec::new();
        let no_gaps = Gaps::default();
        loop {
            let owed = (roots == StorageRoots::ComputedUnlessOwed).then(|| self.writer.debts());
            // A root is worked out from all changes, also those to accounts that are still to be fetched.
            let gaps = if matches!(goal, Goal::Complete(_) | Goal::Checked(_)) {
                &no_gaps
            } else {
                self.gaps()
            };
            let batch = portions.take(gaps, owed);
            let set = batch.write_set(roots).with_layout(self.layout());
            if portions.is_done() {
                let mut written = self.write_in_pieces(&set, is_large, goal)?;
                self.maintenance.set_writes_large_block(false);
                debts.append(&mut written.debts);
                return Ok(Written { debts, ..written });
            }
            debts.append(&mut self.write_in_pieces(&set, is_large, goal.partly())?.debts);
        }
    }

    /// Has the next opening roll back all provisional writes, and any that follow, unless a header is
    /// declared first. The store must [have its base](Self::has_base), or have such writes.
    pub fn roll_back(&mut self) -> Result<()> {
        let has_way_back = self.has_base() || self.position().is_tentative();
        require(has_way_back, "without its base it has nothing to roll back to")?;
        self.forget_unchecked()?;
        self.begin_file_with(Step::RollBack)
    }

    /// Takes a `step` after which writes are provisional.
    pub(super) fn begin_file_with(&mut self, step: Step) -> Result<()> {
        // Whole files can be removed even from a full disk.
        self.writer.start_file()?;
        self.provisional = self.provisional();
        let meta = self.writer.meta().clone().after(step);
        self.writer.apply(Changes::default(), meta, Durability::Now).map(drop)
    }

    /// Whether it has writes that only an opening can roll back.
    pub fn must_reopen(&self) -> bool {
        self.position().is_returning()
    }
}

/// Refuses a malformed block, which would give a wrong root or pass for damage. It costs nothing for a decoded block.
pub(super) fn check_form(blocks: &[impl BlockChanges]) -> Result<()> {
    let refuse = |why| Error::Invalid(format!("a block cannot be taken, as {why}"));
    blocks.iter().try_for_each(|block| block.check().map_err(refuse))
}

/// Refuses blocks that cannot be applied as one step.
pub(super) fn check_run(run: &[(TrustedHeader, Bytes)]) -> Result<()> {
    require(!run.is_empty(), "there is no block to apply")?;
    let are_consecutive = run.is_sorted_by(|a, b| b.0.number.checked_sub(a.0.number) == Some(1));
    require(are_consecutive, "the blocks must be consecutive")
}

/// The blocks of `run`, and the header of the last.
pub(super) fn decode(run: &[(TrustedHeader, Bytes)]) -> (Vec<BlockBody>, &TrustedHeader) {
    let (header, _) = run.last().expect("there is a block to apply");
    (decode_blocks(run), header)
}
