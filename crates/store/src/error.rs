//! The ways in which our own machine fails. No error here is ever a peer's doing.

use alloy_primitives::B256;
use larkspur_trie::Malformed;

/// The result of anything that touches the disk.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why the store could not do something.
///
/// After a write has failed, drop the [`Store`](crate::Store) and open it again: it is then as it
/// was at its last checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// What was read is not what was written. [`Store::repair`](crate::Store::repair) mends that.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// There is no room to write.
    #[error("the disk is full, or a quota is reached")]
    Full,
    /// The disk cannot hold a heal beside a root that must stay.
    #[error("the disk has no room to heal beside block {}, which has blocks that this node confirmed", .0.block)]
    NeedsRoom(RoomNeeded),
    /// Another process has the store open.
    #[error("the store is locked: another process is using it")]
    Locked,
    /// The store was made for another network.
    #[error("the store belongs to network {found}, not to network {expected}")]
    OtherNetwork {
        /// The store's network.
        found: u64,
        /// The one asked for.
        expected: u64,
    },
    /// The store is from before the network was reset, or the network file is.
    #[error(
        "it is of another genesis than the network file. If the network was reset, get its new file \
         and delete this folder"
    )]
    OtherGenesis,
    /// The store was made by an incompatible version.
    #[error(
        "the store has format {found}, and this version reads formats {oldest} to {expected}; it has \
         not been touched. Use the version that made it, or delete the store's folder to join afresh"
    )]
    OtherFormat {
        /// The store's format.
        found: u64,
        /// The oldest that we read.
        oldest: u64,
        /// Ours.
        expected: u64,
    },
    /// The store was asked to hold, or build on, a root that it does not have in full.
    #[error("the store is not complete at root {0}")]
    Incomplete(B256),
    /// Blocks change more than [one write may](crate::Options::write_bytes), or than the disk has room for. The store is unchanged,
    /// and [`Store::apply`](crate::Store::apply) can write them in pieces.
    #[error("the blocks change too much for one write")]
    TooLarge,
    /// The caller has broken a rule of the call. The store is sound and unchanged, and need not be opened again.
    #[error("the store refuses the call: {0}")]
    Invalid(String),
    /// Any other failure of the disk.
    #[error("{0}")]
    Io(String),
}

/// The free room that a heal is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoomNeeded {
    /// The number of the root that stays meanwhile.
    pub block: u64,
    /// With this much it goes on.
    pub least_bytes: u64,
    /// This much holds a whole new state of the present size. Nothing tells how much has changed.
    pub most_bytes: u64,
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Self {
        Self::Damaged("a record cannot be decoded".into())
    }
}

impl From<alloy_rlp::Error> for Error {
    fn from(_: alloy_rlp::Error) -> Self {
        Malformed.into()
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error.to_string()),
        }
    }
}

/// Fails with [`Error::Invalid`] unless a `rule` of a call `holds`.
pub(crate) fn require(holds: bool, rule: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Invalid(rule.into())) }
}

/// Turns damage into `None`, and passes any other failure on.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
