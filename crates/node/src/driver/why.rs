//! Why a node is not synced: the first thing, from the disk outward, that stands in its way.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkspur_store::Error;
use larkspur_sync::Phase;

use super::shared::{DiskState, Shared, now_ms};
use crate::Reason;

/// A checkpoint that takes this long is stalled: it only writes.
const STALLED_CHECKPOINT: Duration = Duration::from_secs(4);

/// A write also hashes. The longest, of a whole window of blocks, takes one slow core 18 s.
const STALLED_WRITE: Duration = Duration::from_secs(30);

/// Nothing useful for this long is more than a change of peers or pivot.
const UNSERVED: Duration = Duration::from_secs(5);

pub(super) fn not_synced(shared: &Shared) -> Reason {
    let checked = match disk_trouble(shared) {
        Ok(checked) => checked,
        Err(reason) => return reason,
    };
    if let Some(why) = shared.source_trouble.lock().clone() {
        return Reason::RootSource(why);
    }
    let report = shared.report.lock();
    let phase = report.progress.phase;
    let Some(head) = &report.head else {
        return if report.peers.is_empty() {
            Reason::NoPeers
        } else {
            Reason::NoFreshRoot { age: None }
        };
    };
    let by = Duration::from_millis(now_ms().abs_diff(head.timestamp_ms));
    let ahead = now_ms() > head.timestamp_ms;
    let arriving = shared.chain_moves.load(Relaxed) && report.heard_ago < shared.root_interval * 2;
    match phase {
        _ if report.peers.is_empty() => Reason::NoPeers,
        _ if !shared.is_fresh(head) && (arriving || !ahead) => Reason::ClockOff { by, ahead },
        _ if !shared.is_fresh(head) => Reason::NoFreshRoot { age: Some(by) },
        Phase::Follow if !checked => Reason::CheckingFiles,
        _ if report.served_ago > UNSERVED && report.undurable_bytes == 0 => Reason::NotServed,
        Phase::Download => Reason::Downloading,
        Phase::Heal => Reason::Healing,
        Phase::Follow => Reason::CatchingUp,
    }
}

/// What is wrong with the disk, or else whether its files have been checked.
fn disk_trouble(shared: &Shared) -> Result<bool, Reason> {
    let disk = shared.disk.read();
    match &disk.failure {
        Some(Error::Full) => Err(Reason::DiskFull),
        Some(Error::Damaged(_)) => Err(Reason::Repairing),
        Some(error) => Err(Reason::DiskFailed(error.to_string())),
        None if disk.reader.is_none() => Err(Reason::Starting),
        None if is_stalled(&disk) => Err(Reason::DiskStalled),
        None => Ok(disk.checked),
    }
}

fn is_stalled(disk: &DiskState) -> bool {
    let [checkpoint, write] = disk.busy_since.map(|since| since.map(|since| since.elapsed()));
    // Once caught up, a write is of one block.
    let patience = if disk.caught_up { STALLED_CHECKPOINT } else { STALLED_WRITE };
    checkpoint > Some(STALLED_CHECKPOINT) || write > Some(patience)
}
