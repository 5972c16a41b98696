//! Whether the data folder's disk is large enough, long before it is full.

use larkspur_store::{DiskUse, Options};

use crate::{Phase, Progress, units};

/// What a disk needs beyond the store's bound. After a full disk the node waits for up to this much.
const SPARE_BYTES: u64 = 128 << 20;

/// What a join takes on disk for each byte of leaves and code, before any garbage.
const JOINED_PER_BYTE: f64 = 1.2;

/// The disk and the store as they were last seen.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Disk {
    pub free_bytes: Option<u64>,
    pub lacks_inodes: bool,
    /// It is remembered while the store is closed, which is when the disk is full.
    pub store: Option<DiskUse>,
}

impl Disk {
    /// The free space that would remain if the join were finished and the store had grown to its
    /// size limit.
    pub(super) fn room_bytes(&self, progress: &Progress) -> Option<i64> {
        let (free_bytes, store) = self.free_bytes.zip(self.store)?;
        let flat_bytes = progress.stored_bytes.unwrap_or(0).saturating_add(to_come_bytes(progress));
        let limit_bytes = store.limit_bytes.max(Options::default().disk_limit_bytes(flat_bytes));
        let needed_bytes = limit_bytes.saturating_sub(store.bytes).saturating_add(SPARE_BYTES);
        free_bytes.checked_signed_diff(needed_bytes)
    }

    /// What to do if writes find no room, and free bytes are not what the disk lacks.
    pub(super) fn why_full(&self) -> Option<String> {
        let free = units::size(self.free_bytes?);
        let remedy = if self.lacks_inodes {
            "no inodes (df -i). Delete some files there"
        } else if self.free_bytes? > 2 * SPARE_BYTES {
            "refuses writes, as under a quota. Raise the quota of the data folder or of its user"
        } else {
            return None;
        };
        Some(format!(
            "The data folder's disk has {free} free, but {remedy}. Nothing is lost, and the node goes on by itself."
        ))
    }

    /// What a person can do for a store that damage has set back.
    pub(super) fn damage_warning(&self) -> Option<String> {
        let number = self.store?.lost_root?;
        Some(format!(
            "Damage has cost this node the state of block {number}. It answers no reads, keeps all its \
             files even past their size limit, and reads the failed ones again. If a disk or a file \
             of the store was away, bring it back and restart the node. Otherwise give the node a peer \
             that has block {number} or a later one, or restore a backup into another folder."
        ))
    }

    pub(super) fn warning(&self, progress: &Progress) -> Option<String> {
        let free_bytes = self.free_bytes?;
        let join_bytes = (to_come_bytes(progress) as f64 * JOINED_PER_BYTE) as u64;
        if free_bytes < join_bytes {
            return Some(format!(
                "The state will not fit the disk: it needs about {} more, and {} is free. Make \
                 room; the node need not be stopped.",
                units::size(join_bytes),
                units::size(free_bytes),
            ));
        }
        if let Some(room_bytes) = self.room_bytes(progress).filter(|bytes| *bytes < 0) {
            return Some(format!(
                "The disk is {} too small for this state, and has {} free. The node compacts its \
                 files more often, which wears the disk, and stops syncing if that is not enough. \
                 Make room; the node need not be stopped.",
                units::size(room_bytes.unsigned_abs()),
                units::size(free_bytes),
            ));
        }
        let store = self
            .store
            .filter(|store| store.bytes > store.limit_bytes && store.lost_root.is_none())?;
        if let Some(number) = store.kept_root {
            return Some(format!(
                "The store takes {}, and its size limit is {}. It keeps block {number} whole until \
                 its heal has ended, and then gives the room back.",
                units::size(store.bytes),
                units::size(store.limit_bytes),
            ));
        }
        Some(format!(
            "The store takes {}, and its size limit is {}. The node is compacting it. If this \
             lasts, `larkspur db stats` shows what takes the room.",
            units::size(store.bytes),
            units::size(store.limit_bytes),
        ))
    }
}

fn to_come_bytes(progress: &Progress) -> u64 {
    if progress.phase == Phase::Download { progress.remaining_bytes.unwrap_or(0) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn disk(free_bytes: u64, bytes: u64, progress: &Progress) -> Disk {
        let limit_bytes = Options::default().disk_limit_bytes(progress.stored_bytes.unwrap_or(0));
        Disk {
            free_bytes: Some(free_bytes),
            lacks_inodes: false,
            store: Some(DiskUse { bytes, limit_bytes, ..DiskUse::default() }),
        }
    }

    #[test]
    fn a_state_that_will_not_fit_is_warned_of_as_soon_as_its_size_is_known() {
        let mut progress = Progress::default();
        assert_eq!(disk(GB, 0, &progress).warning(&progress), None);
        progress.remaining_bytes = Some(8 * GB);
        let warning = |free_bytes| disk(free_bytes, 0, &progress).warning(&progress);
        assert!(warning(9 * GB).unwrap().contains("needs about 9.6 GB more, and 9.0 GB is free"));
        assert!(warning(11 * GB).unwrap().contains("1.3 GB too small"));
        assert_eq!(warning(13 * GB), None);
    }

    #[test]
    fn a_disk_that_refuses_writes_with_room_to_spare_is_said_to_have_a_quota_or_no_inodes() {
        let why = |free_bytes, lacks_inodes| {
            Disk { free_bytes: Some(free_bytes), lacks_inodes, store: None }.why_full()
        };
        assert!(
            why(GB, false).unwrap().contains("1.0 GB free, but refuses writes, as under a quota")
        );
        assert!(why(GB, true).unwrap().contains("no inodes"));
        assert_eq!(why(SPARE_BYTES, false), None);
    }

    #[test]
    fn a_store_that_passes_its_limit_to_keep_a_root_says_which() {
        let progress = Progress { phase: Phase::Heal, ..Progress::default() };
        let store =
            Some(DiskUse { bytes: 2 * GB, limit_bytes: GB, kept_root: Some(7), lost_root: None });
        let warning = Disk { free_bytes: Some(GB), store, ..Disk::default() }.warning(&progress);
        assert!(warning.unwrap().contains("keeps block 7 whole"));
    }

    #[test]
    fn a_disk_of_the_advised_size_has_no_room_to_spare_however_much_of_it_is_garbage() {
        let progress =
            Progress { phase: Phase::Follow, stored_bytes: Some(10 * GB), ..Progress::default() };
        let advised_bytes = 15 * GB + (256 << 20);
        for bytes in [12 * GB, 15 * GB] {
            let disk = |all_bytes| disk(all_bytes - bytes, bytes, &progress);
            assert_eq!(disk(advised_bytes).room_bytes(&progress), Some(0));
            assert_eq!(disk(advised_bytes).warning(&progress), None);
            assert!(disk(advised_bytes - 1).warning(&progress).unwrap().contains("too small"));
        }
        assert!(disk(GB, 16 * GB, &progress).warning(&progress).unwrap().contains("size limit"));
    }
}
