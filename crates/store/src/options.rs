//! How a store behaves.

use alloy_primitives::B256;

use crate::Result;
use crate::error::require;

/// How a store behaves. None of it is fixed by what is on disk, except the network and its genesis.
#[derive(Clone, Debug)]
pub struct Options {
    /// The id of the network. Zero accepts a store of any.
    pub network: u64,
    /// The hash of that network's genesis. Zero accepts a store of any.
    pub genesis: B256,
    /// How many recent roots stay readable.
    pub retained_roots: u32,
    /// How many of the newest blocks are kept for peers, as far as the size limit leaves room.
    pub retained_blocks: u64,
    /// The memory that it may take to keep them so. Above it the oldest are given up early.
    pub history_bytes: usize,
    /// Opens a store that exists, writes nothing to its folder, and refuses every write. Any number
    /// of processes can have a store open so. If a heal over a held root was under way, it shows
    /// that root and nothing of the heal.
    pub read_only: bool,
    /// The size above which a page is split among the 16 children of its path. The index takes
    /// about 60 bytes for each page, and a change that is not cached fetches its whole page.
    pub page_bytes: usize,
    /// The least size of a file of the log. Files grow with the store, to a 64th of it.
    pub file_bytes: u64,
    /// What the store may take on disk beyond 1.5 times its flat size.
    pub slack_bytes: u64,
    /// What a heal may write, and keep in memory to undo it, while the roots from before it stay
    /// held. Nothing is compacted meanwhile. One that needs more gives them up.
    pub heal_bytes: usize,
    /// The memory that one write may take, for its pages and for undoing it. A change of a few
    /// dozen bytes can have a whole page written again, so the size of a block is no bound on that.
    /// The lists of its plan may take as much again.
    pub write_bytes: usize,
    /// The memory for deltas, less what the history and the write under way have taken. A store uses it only
    /// once it has had to read pages from the device. With a 45th of the flat size left, a change or a read takes one I/O.
    pub delta_bytes: usize,
    /// The number of a base that a heal may replace on a disk too small for both, though it has confirmed blocks.
    pub give_up_root: Option<u64>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            network: 0,
            genesis: B256::ZERO,
            retained_roots: 128,
            retained_blocks: u64::MAX,
            history_bytes: 512 << 20,
            read_only: false,
            page_bytes: 32 << 10,
            file_bytes: 4 << 20,
            slack_bytes: 128 << 20,
            heal_bytes: 64 << 20,
            write_bytes: usize::MAX,
            delta_bytes: 768 << 20,
            give_up_root: None,
        }
    }
}

impl Options {
    /// The memory that each block in the block log takes, whatever its size.
    pub const SAVED_BLOCK_MEMORY_BYTES: u64 = 448;

    /// A page is read whole, and offsets in a file have 32 bits.
    pub(crate) fn check(&self) -> Result<()> {
        require((1..=1 << 28).contains(&self.page_bytes), "page_bytes must be from 1 to 256 MiB")?;
        require((1..=1 << 31).contains(&self.file_bytes), "file_bytes must be from 1 to 2 GiB")
    }

    /// The size above which a page at `depth` is split.
    ///
    /// Hashed keys fill all pages of one depth at about the same time. A tree with pages at depth
    /// five has a million of them, and sixteen million would take a gigabyte of index. So those grow
    /// four times as large, which is enough for a billion accounts.
    pub(crate) fn page_limit(&self, depth: usize) -> usize {
        self.page_bytes * if depth < 5 { 1 } else { 4 }
    }

    /// The part of the slack that the block log may take: 16 MiB, and one append more for a moment.
    pub fn block_log_bytes(&self) -> u64 {
        self.slack_bytes / 8
    }

    /// The most blocks that may wait for an earlier one, or be saved together: half of the block log.
    pub fn saved_blocks_bytes(&self) -> usize {
        (self.block_log_bytes() / 2) as usize
    }

    /// The size of the largest block, which is about the most that a heal writes for one: 8 MiB.
    pub(crate) fn largest_block_bytes(&self) -> u64 {
        self.slack_bytes / 16
    }

    /// With less slack than a file takes, nothing that a store gives up would keep it within its size limit.
    pub(crate) fn can_keep_limit(&self) -> bool {
        self.slack_bytes >= self.file_bytes
    }

    /// The memory that it may take to keep the newest root readable under a heal.
    pub(crate) fn undo_bytes(&self) -> usize {
        self.history_bytes.saturating_add(self.heal_bytes)
    }

    /// The room that is kept for the next write, which may be far larger than any before: 64 MiB.
    pub(crate) fn usual_write_bytes(&self) -> u64 {
        self.slack_bytes / 2
    }

    /// The records and reverts above which a write is cut into pieces. That is never less than a page of
    /// accounts and one of slots: pieces of a page take no less memory, and each writes its delta again.
    pub(crate) fn piece_bytes(&self) -> usize {
        self.write_bytes.max(2 * self.page_bytes)
    }

    /// How many accounts, slots and codes of blocks are planned at a time. The lists for each take up
    /// to 1.5 KiB, and may take as much in all as the pages. The least is room for an account and its code, with some slots.
    pub(crate) fn portion_items(&self) -> usize {
        (self.write_bytes / 1536).max(16)
    }

    /// The memory that a write of so many `edits` takes. Each has its lists, and a delta of up to 2.5 KiB as a rule.
    /// The compaction after it moves up to three times the least size of a file, and takes three times what it writes at once.
    pub(crate) fn plan_bytes(&self, edits: usize) -> usize {
        let compaction_bytes = 3 * self.moved_together_bytes().min(3 * self.file_bytes) as usize;
        edits.saturating_mul(4 << 10).max(compaction_bytes).min(self.write_bytes.saturating_mul(2))
    }

    /// The most that one write of compaction moves.
    pub(crate) fn moved_together_bytes(&self) -> u64 {
        self.file_bytes.max(self.write_bytes as u64 / 4)
    }

    /// The size below which the pages of a branch become one again. It is half of the size at which they
    /// were split, so that no page goes back and forth. Any smaller, and their headings and their
    /// entries in the snapshot could take more than the bound on the disk allows.
    pub(crate) fn merge_limit(&self) -> u64 {
        self.page_bytes as u64 / 2
    }

    /// The size up to which a page is read at once: 6 KiB. A second call to the kernel costs as much as copying and
    /// checking that.
    pub(crate) fn whole_page_bytes(&self) -> u64 {
        self.page_bytes as u64 * 3 / 16
    }

    /// The records and new leaves of the pages that are changed together: 384 KiB, so that they stay
    /// in the processor's second cache.
    pub(crate) fn chunk_bytes(&self) -> usize {
        self.page_bytes * 12
    }

    /// The size of new leaves from which a write is spread over the cores: 3 MiB, which is more than
    /// one reply has.
    pub(crate) fn parallel_bytes(&self) -> usize {
        self.page_bytes * 96
    }

    /// The size from which a write of ranges bypasses the page cache. Several replies make one write
    /// only if they come faster than they are handled. Until then the cache is worth its cost, since
    /// blocks and healing read those pages again.
    pub(crate) fn bulk_bytes(&self) -> usize {
        self.page_bytes * 192
    }

    /// The most that one bad sector takes: 4 KiB. A store of smaller pages is a model of a smaller disk.
    pub(crate) fn sector_bytes(&self) -> usize {
        self.page_bytes.min(4 << 10)
    }

    /// The same for parity, whose code takes an even number of bytes. Each file has at least two sectors of parity, so a
    /// store whose files have under 32 sectors is a model of a smaller disk too.
    pub fn parity_sector_bytes(&self) -> usize {
        let bytes = (self.file_bytes / 32).min(self.sector_bytes() as u64) as usize;
        bytes.max(128).next_multiple_of(2)
    }

    /// The room that so many bytes of the log take with their parity.
    pub(crate) fn with_parity(&self, bytes: u64) -> u64 {
        bytes.saturating_add(crate::files::parity_bytes(bytes, self.parity_sector_bytes()))
    }

    /// The size up to which a storage tree lies inline. All of such a tree is rehashed when one of
    /// its slots changes, and any larger one takes about 150 bytes of index.
    pub(crate) fn inline_limit(&self) -> usize {
        self.page_bytes / 8
    }

    /// The size of a tree's only page at which that tree goes back inline. It is less than the size at
    /// which it came out, so that none goes back and forth. A smaller page has too much beside its leaves.
    pub(crate) fn shrunken_limit(&self) -> u64 {
        self.inline_limit() as u64 * 3 / 4
    }
}
