//! Pages, recent roots, debts and checkpoints.
//!
//! **Every hash in the store is computed from the leaves in the store.** Whatever has been written,
//! from however many pivots, the local tree is a whole trie of those leaves, and an account whose
//! storage or code does not match it is a [`Debt`], committed with it. So the store is whole at a
//! root exactly when [`Store::root`] is that root and no debt is open.
//!
//! A leaf is looked for in three places, newest first:
//!
//! 1. `recent`: changes in memory, by version, which is how held roots stay readable;
//! 2. `deltas`: single changed leaves on disk;
//! 3. `pages`: runs of packed leaves on disk, written once when they were downloaded.
//!
//! There is one writer, the [`Store`], and any number of [`Reader`]s, which never wait for it.
//!
//! | to change | see |
//! |---|---|
//! | how ranges and healed leaves are written | `plan`, `ingest`, `debts`, `gaps` |
//! | how blocks are | `blocks`, `changes`, `fold` |
//! | how hashes are kept right | `rehash` |
//! | how leaves, nodes and proofs are read | `reader`, `cursor`, `nodes` |
//! | what is on disk | `keys`, `pages`, `rewrite`, `meta`, `disk`, `rocks` |
//! | a whole state at once | `import`, `audit`, `salvage` |

mod audit;
mod blocks;
mod changes;
mod cursor;
mod debts;
mod deltas;
mod disk;
mod error;
mod fold;
mod gaps;
mod import;
mod ingest;
mod keys;
mod meta;
mod nodes;
mod pages;
mod plan;
mod read_trie;
mod reader;
mod recent;
mod rehash;
mod rewrite;
mod rocks;
mod salvage;
mod store;

pub use audit::Audit;
pub use blocks::Prepared;
pub use cursor::{Cursor, View};
pub use debts::Debt;
pub use disk::{Batch, Column, Disk, Iter, Op, Snapshot};
pub use error::{Error, Result};
pub use gaps::Gaps;
pub use import::Import;
pub use ingest::{DebtChange, Written};
pub use reader::Reader;
pub use rocks::Rocks;
pub use store::{Options, Store};
