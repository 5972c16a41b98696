//! Why a node is not synced. The first cause that applies is given, in this order: the disk, trust,
//! the clock, peers, the head, and the sync itself.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use larkspur_chain::{Distrust, Header, TrustedHeader, Untrusted};
use larkspur_net::{CloseReason, NetworkHandle};
use larkspur_store::Error;
use larkspur_sync::{Now, Phase};

use super::clock::is_ahead_of_most;
use super::shared::Shared;
use crate::Reason;
use crate::disk_probe::STALLED_SYNC;

/// Unlike a checkpoint, a write hashes. The longest, of a whole window of blocks, takes one slow core 18 s.
const STALLED_WRITE: Duration = Duration::from_secs(30);

/// A change of peers or of the pivot can stop useful replies for a moment, but not for this long.
const UNSERVED: Duration = Duration::from_secs(5);

pub(super) fn not_synced(shared: &Shared, net: &NetworkHandle) -> Reason {
    if let Some(why) = shared.start_failure.lock().clone() {
        return Reason::StartFailed(why);
    }
    if let Some(reason) = disk_trouble(shared).or_else(|| trust_trouble(shared)) {
        return reason;
    }
    let report = shared.report.lock();
    // The report may be from before the last header came.
    let head = shared.chain.heard_head();
    let stale = head.as_ref().filter(|head| !shared.is_fresh(head));
    if let Some(reason) = stale.and_then(|head| newer_head_coming(shared, head)) {
        return reason;
    }
    if let Some(reason) = stale.and_then(|head| clock_trouble(shared, net, head)) {
        return reason;
    }
    if report.peers.is_empty() {
        return without_peers(net.close_reasons(), report.rejected_header);
    }
    if let Some(anchor) = report.unlinked_anchor {
        return Reason::Unlinked(anchor);
    }
    if report.unknown_validators > 0 && (head.is_none() || stale.is_some()) {
        return Reason::UnknownValidators(shared.chain.validators().newest_epoch());
    }
    if head.is_none() {
        let unheard = Reason::NoFreshRoot { age: None };
        return report.rejected_header.map_or(unheard, Reason::HeadersRejected);
    }
    if let Some(head) = stale {
        let age = Duration::from_millis(Now::unix_ms().saturating_sub(head.timestamp_ms));
        // Only signed headers come from peers. If this one was fresh when their replies began, they may have the next.
        if !head.is_signed() || age.saturating_sub(report.headers_held_up) >= shared.freshness.0 {
            return Reason::NoFreshRoot { age: Some(age) };
        }
    }
    if let Some(share) = shared.store.reader().and_then(|reader| reader.replayed_share()) {
        return Reason::Replaying { percent: (share * 100.0) as u8 };
    }
    match report.progress.phase {
        Phase::Follow if !shared.store.is_checked() => {
            let share = shared.store.reader().map_or(0.0, |reader| reader.checked_share());
            Reason::CheckingFiles { percent: (share * 100.0) as u8 }
        }
        _ if shared.own_delay.lock().unserved(&report) > UNSERVED
            && report.undurable_bytes == 0 =>
        {
            match net.close_reasons().first() {
                Some((CloseReason::OnlySmallPackets, _)) => Reason::LargeRepliesLost,
                _ => Reason::NotServed,
            }
        }
        Phase::Download => Reason::Downloading,
        Phase::Heal => Reason::Healing,
        Phase::Follow => Reason::CatchingUp,
    }
}

/// Why no header could be trusted, whatever peers sent.
fn trust_trouble(shared: &Shared) -> Option<Reason> {
    if !shared.trusts_anyone {
        return Some(Reason::NoValidators);
    }
    if let Some(reason) = shared.source_state.lock().reason(shared.uptime()) {
        return Some(reason);
    }
    Some(match shared.chain.distrust(Now::unix_ms())? {
        Distrust::Expired(ago) => Reason::TrustExpired(ago),
        Distrust::NoTrustPeriod => Reason::NoTrustPeriod,
        Distrust::Equivocated(equivocation) => Reason::Equivocation((&equivocation).into()),
    })
}

/// Why the engine still has the `stale` head, if the root source has named another.
fn newer_head_coming(shared: &Shared, stale: &TrustedHeader) -> Option<Reason> {
    let state = shared.source_state.lock();
    let is_coming = state.limit.is_none() || state.awaited.is_some_and(|it| it != stale.hash());
    is_coming.then_some(Reason::CatchingUp)
}

/// Whether it is, or may be, our clock that keeps `head` from being fresh.
fn clock_trouble(shared: &Shared, net: &NetworkHandle, head: &Header) -> Option<Reason> {
    let now = shared.now();
    // Delay cannot explain a header from the future, so our clock is behind.
    if let Some(early_ms) = head.timestamp_ms.checked_sub(now.unix_ms) {
        return Some(Reason::ClockBehind(Duration::from_millis(early_ms)));
    }
    // The operator trusts the root source, so its clock outweighs those of peers.
    let lead_over_source = *shared.lead_over_source.lock();
    let leads = match lead_over_source {
        Some(lead) => vec![lead],
        None => {
            let peers = net.peers();
            shared.peer_clocks.lock().leads(&peers)
        }
    };
    // A smaller error is ordinary latency, and explains too little of the head's age.
    let clock = shared.clock.lock();
    let by = clock.ahead_by(now).filter(|by| *by > shared.freshness.0 / 2)?;
    let is_known = clock.was_set_ahead(now) || is_ahead_of_most(&leads, shared.freshness.0 / 2);
    Some(if is_known { Reason::ClockAhead(by) } else { Reason::LateRoots(by) })
}

/// Why there are no peers, judged by the commonest way in which the latest connections ended.
fn without_peers(
    close_reasons: Vec<(CloseReason, usize)>,
    rejected_header: Option<Untrusted>,
) -> Reason {
    match (close_reasons.first().map(|(close_reason, _)| *close_reason), rejected_header) {
        (Some(CloseReason::Lied), Some(why)) => Reason::HeadersRejected(why),
        (
            Some(
                CloseReason::Lied
                | CloseReason::OtherNetwork
                | CloseReason::NoSnap
                | CloseReason::NoEth(_)
                | CloseReason::OtherEthStatus,
            ),
            _,
        ) => Reason::UnsuitablePeers(close_reasons),
        (Some(CloseReason::Left(_) | CloseReason::HungUp | CloseReason::HungUpInHandshake), _) => {
            Reason::DroppedByPeers(close_reasons)
        }
        (
            Some(
                CloseReason::Unreachable(_)
                | CloseReason::TimedOut
                | CloseReason::OnlySmallPackets
                | CloseReason::NotAllowed
                | CloseReason::OwnKey
                | CloseReason::Dropped,
            )
            | None,
            _,
        ) => Reason::NoPeers(close_reasons),
    }
}

fn disk_trouble(shared: &Shared) -> Option<Reason> {
    match shared.store.failure() {
        Some(Error::Full) => Some(Reason::DiskFull),
        Some(Error::NeedsRoom(needed)) => Some(Reason::NoRoomToHeal(needed)),
        Some(Error::Damaged(_)) => Some(Reason::Repairing),
        Some(error) => Some(Reason::DiskFailed(error.to_string())),
        None if shared.disk_probe.is_stalled() => Some(Reason::DiskStalled),
        None if !shared.store.is_open() => Some(Reason::Starting),
        None if !shared.has_reported_store.load(SeqCst) => Some(Reason::Starting),
        None if is_stalled(shared) => Some(Reason::DiskStalled),
        None => None,
    }
}

fn is_stalled(shared: &Shared) -> bool {
    // Once caught up, a write is of one block.
    let limit = if shared.store.is_ready() { STALLED_SYNC } else { STALLED_WRITE };
    shared.checkpointing.stalled() > STALLED_SYNC || shared.writing.stalled() > limit
}
