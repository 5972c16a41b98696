//! The bound on a store's size.
//!
//! A store's folder stays within [`Options::slack_bytes`] plus 1.5 times the largest flat size of
//! its last 1,000 roots. Files that a clone shares count in full. Only a heal that keeps the last complete
//! root, and a store that damage has set back, may take more. Both give that room back.

use crate::Options;

/// How much of its bound a store uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUse {
    /// The size of its files.
    pub bytes: u64,
    /// The size that it keeps them under.
    pub limit_bytes: u64,
    /// The number of the last complete root, while it stays on the disk beside a heal. The files may pass the
    /// limit for that.
    pub kept_root: Option<u64>,
    /// The number of a root that damage has cost, while its files stay in case they can be read again. The files may
    /// pass the limit for that too.
    pub lost_root: Option<u64>,
}

impl Options {
    /// The most that a store of this flat size takes on disk.
    pub fn disk_limit_bytes(&self, flat_bytes: u64) -> u64 {
        self.slack_bytes.saturating_add(flat_bytes).saturating_add(flat_bytes / 2)
    }
}
