//! The state on disk: pages in append-only files, held roots, debts and checkpoints.
//!
//! **Every hash in the store is computed from the leaves in the store.** Whatever has been written,
//! from however many pivots, the local tree is a valid trie of those leaves, and an account whose
//! storage or code does not match it is a [`Debt`], committed with it. So the store is complete at a
//! root exactly when [`Store::root`] is that root and no debt is open.
//!
//! The truth is the *log*: checksummed records that say where they belong and are never
//! overwritten. Most are *pages*, each with all the leaves under one path of one tree. The *index*
//! is the top of every tree, in memory, with the hash and the location of each page. There is one
//! writer, the [`Store`], and any number of [`Reader`]s, which never wait for its disk.
//!
//! | to change | see |
//! |---|---|
//! | the files, and how they become durable | `files` |
//! | where a store stands | `position` |
//! | what a page holds | `pages` |
//! | the top of the trie, and how old roots stay readable | `index` |
//! | how leaves, nodes and proofs are read | `read` |
//! | how a verified range becomes pages, off the writer's thread | `packed` |
//! | how ranges, healed leaves, blocks and imports are written | `write` |
//! | compaction, collecting code, and snapshots of the index | `maintenance` |
//! | reading every file, to find damage early | `scrub` |
//! | the headers of the chain, which peers fetch by hash | `header_log` |
//! | opening after a crash, auditing and repairing | `recovery` |

mod block_log;
mod bodies;
mod checked;
mod code;
mod codec;
mod cores;
mod debts;
mod disk_use;
mod dropped;
mod error;
mod files;
mod gaps;
mod header_log;
mod import;
mod index;
mod maintenance;
mod meta;
mod options;
mod packed;
mod pages;
mod position;
mod proof_log;
mod read;
mod recovery;
mod released;
mod scrub;
mod shared;
mod store;
mod write;

pub use block_log::{
    ChainNotes, Highest, OpenBlock, Origin, SavedBlock, Skip, SourceNotes, Tagged, WitnessStore,
};
pub use bodies::{decode_block, decode_blocks};
pub use checked::CheckedBlocks;
pub use debts::{Debt, DebtChange};
pub use disk_use::DiskUse;
pub use error::{Error, Result, RoomNeeded};
pub use files::{
    Cache, FORMAT, File, FileSystem, LOCK_FILE, LocalLocks, Lock, OsFileSystem, Part,
    ensure_locks_are_shared, is_store_file, is_store_folder, is_unused_store, read_either_way,
};
pub use files::{Detached, DetachedFile, Parity, mapped_buffer_bytes, mended_sectors};
pub use gaps::Gaps;
pub use header_log::HEADER_FILE_NUMBERS;
pub use import::Import;
pub use options::Options;
pub use packed::{Packed, PackedRange};
pub use pages::{InlineSlots, Scanned};
pub use position::{NextBlock, Position, Progress, Replayed};
pub use proof_log::{EarlierPivot, Proofs};
pub use read::{Cursor, OldBlocks, PartsRead, Reach, Reader, Scans, Sizes, Sources, View};
pub use recovery::{Audit, Repair};
pub use scrub::ParityCheck;
pub use store::{Applied, Prepared, RootCheck, Sender, Store, Submitted, Written};
pub use write::account_without_code;
