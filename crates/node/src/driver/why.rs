//! Why a node is not synced: the first thing, from the disk outward, that stands in its way.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larkspur_chain::Distrust;
use larkspur_store::Error;
use larkspur_sync::{Now, Phase};

use super::shared::{DiskState, Shared};
use crate::Reason;

/// A checkpoint that takes this long is stalled: it only writes.
const STALLED_CHECKPOINT: Duration = Duration::from_secs(4);

/// A write also hashes. The longest, of a whole window of blocks, takes one slow core 18 s.
const STALLED_WRITE: Duration = Duration::from_secs(30);

/// Nothing useful for this long is more than a change of peers or pivot.
const UNSERVED: Duration = Duration::from_secs(5);

pub(super) fn not_synced(shared: &Shared) -> Reason {
    let checked = {
        let disk = shared.disk.read();
        if let Some(reason) = disk_trouble(&disk) {
            return reason;
        }
        disk.checked
    };
    if let Some(why) = shared.source_trouble.lock().clone() {
        return Reason::RootSource(why);
    }
    match shared.chain.distrust(Now::unix_ms()) {
        Some(Distrust::Expired(ago)) => return Reason::TrustExpired(ago),
        Some(Distrust::NoTrustPeriod) => return Reason::NoTrustPeriod,
        Some(Distrust::Forked(conflict)) => return Reason::TwoHistories((&conflict).into()),
        None => {}
    }
    let report = shared.report.lock();
    if report.peers.is_empty() {
        return Reason::NoPeers;
    }
    if report.unknown_validators > 0 && !report.head.as_ref().is_some_and(|it| shared.is_fresh(it))
    {
        return Reason::UnknownValidators(shared.chain.validators().newest_epoch());
    }
    let Some(head) = &report.head else { return Reason::NoFreshRoot { age: None } };
    if !shared.is_fresh(head) {
        let by = Duration::from_millis(Now::unix_ms().abs_diff(head.timestamp_ms));
        let ahead = Now::unix_ms() > head.timestamp_ms;
        let arriving =
            shared.chain_moves.load(Relaxed) && report.heard_ago < shared.root_interval * 2;
        // A header from the future, or new ones that are all old, show that it is our clock.
        return if arriving || !ahead {
            Reason::ClockOff { by, ahead }
        } else {
            Reason::NoFreshRoot { age: Some(by) }
        };
    }
    match report.progress.phase {
        Phase::Follow if !checked => Reason::CheckingFiles,
        _ if report.served_ago > UNSERVED && report.undurable_bytes == 0 => Reason::NotServed,
        Phase::Download => Reason::Downloading,
        Phase::Heal => Reason::Healing,
        Phase::Follow => Reason::CatchingUp,
    }
}

fn disk_trouble(disk: &DiskState) -> Option<Reason> {
    match &disk.failure {
        Some(Error::Full) => Some(Reason::DiskFull),
        Some(Error::Damaged(_)) => Some(Reason::Repairing),
        Some(error) => Some(Reason::DiskFailed(error.to_string())),
        None if disk.reader.is_none() => Some(Reason::Starting),
        None if is_stalled(disk) => Some(Reason::DiskStalled),
        None => None,
    }
}

fn is_stalled(disk: &DiskState) -> bool {
    // Once caught up, a write is of one block.
    let patience = if disk.ready.get().is_some() { STALLED_CHECKPOINT } else { STALLED_WRITE };
    disk.checkpointing_since.is_some_and(|since| since.elapsed() > STALLED_CHECKPOINT)
        || disk.writing_since.is_some_and(|since| since.elapsed() > patience)
}
