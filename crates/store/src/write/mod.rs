//! The one path by which ranges, healed leaves, blocks and imports reach the disk.
//!
//! 1. `set`: each of them becomes a [`WriteSet`], which says what some spans of some trees hold.
//!    Large blocks become several (`portions`).
//! 2. `plan`: the pages under those spans are read and edited (`draft`), each account's storage and
//!    debt follow from that (`accounts`), and the branches above are rehashed (`top`). Where the store
//!    has nothing yet, pages that came packed are taken as they are (`graft`). This changes nothing, and yields [`Changes`].
//! 3. `writer`: the changes are appended to the log under one commit record, and become the next
//!    version of the index. What they replace goes to the `undo_log`.
//!
//! Blocks that need several plans have their root worked out beforehand (`root`).

mod accounts;
mod changes;
mod deletions;
mod draft;
mod flat;
mod graft;
mod holes;
mod locate;
mod loss;
mod owed;
mod plan;
mod planner;
mod portions;
mod root;
mod set;
mod shares;
mod space;
mod top;
mod undo_log;
mod writer;

pub(crate) use self::changes::{Changes, Content, PageChange};
pub(crate) use self::deletions::Deletions;
pub(crate) use self::draft::{Draft, write_drafts};
pub(crate) use self::loss::plan_loss;
pub(crate) use self::plan::{plan, plan_piece, plan_portions, plan_repacking};
pub(crate) use self::portions::Portions;
pub use self::root::account_without_code;
pub(crate) use self::root::{root_after, root_in_order, root_of_pages_after};
pub(crate) use self::set::{Batch, Layout, StorageRoots, WriteSet};
pub(crate) use self::space::{FileUse, Space};
pub(crate) use self::undo_log::{Restored, UndoLog};
pub(crate) use self::writer::{Durability, Writer};
