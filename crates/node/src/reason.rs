//! Why a node is in the state it is in, and what its operator can do about it.
//!
//! Every sentence that explains a wait is here, so that logs, `/status`, the status page and
//! RPC errors all say the same thing.

use std::fmt;
use std::time::Duration;

use larkspur_chain::{BlockRef, Untrusted};
use larkspur_net::CloseReason;
use larkspur_net::rlpx::DisconnectReason;
use larkspur_store::RoomNeeded;

use crate::{Equivocation, units};

/// What a node is doing or waiting for. It is synced exactly when this is [`Reason::Following`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Reason {
    /// The store is being opened.
    #[default]
    Starting,
    /// It has stopped to take a new network file, and cannot start again; the text says why.
    StartFailed(String),
    /// The network file names no validators, and there is no root source.
    NoValidators,
    /// Nobody is connected, and no node has answered. This and the next two say how the latest
    /// attempts ended, and for how many nodes.
    NoPeers(Vec<(CloseReason, usize)>),
    /// Nobody is connected, because nodes answer and then disconnect.
    DroppedByPeers(Vec<(CloseReason, usize)>),
    /// Nobody is connected, because the nodes that answer are of no use to us.
    UnsuitablePeers(Vec<(CloseReason, usize)>),
    /// Peers' headers fail the check against our network file, the last one for this cause.
    HeadersRejected(Untrusted),
    /// The newest trusted root is too old, or none has been heard of.
    NoFreshRoot {
        /// The age of the newest trusted root by our clock.
        age: Option<Duration>,
    },
    /// New roots keep arriving, and even the promptest was this late by our clock. A clock that is
    /// ahead and a steady delay look just the same, so neither is blamed.
    LateRoots(Duration),
    /// Our clock is this far ahead of the roots, and that is not for their delay.
    ClockAhead(Duration),
    /// The newest root is dated this far in the future, which no delay can explain.
    ClockBehind(Duration),
    /// The newest validators that the node knows of have not been trusted for this long.
    TrustExpired(Duration),
    /// The validators have handed over, and the network file has no trust period.
    NoTrustPeriod,
    /// The validators have signed two headers that cannot both be in one chain.
    Equivocation(Equivocation),
    /// No peer has the headers that link this block, the node's own, to the fresh head, or the network file rules it out.
    Unlinked(BlockRef),
    /// No fresh root is known, and peers send headers by validators from after this epoch.
    UnknownValidators(u64),
    /// A fresh root is known, but no peer has lately given us anything of it.
    NotServed,
    /// The same, and most peers that have left were silent from their first large reply on.
    LargeRepliesLost,
    /// The operator's root source cannot be used; the text says why.
    RootSource(String),
    /// Writes fail for lack of room.
    DiskFull,
    /// A heal does not fit on the disk beside a root with blocks that this node has confirmed.
    NoRoomToHeal(RoomNeeded),
    /// A write has been blocked for seconds.
    DiskStalled,
    /// The store failed in another way; the text says how.
    DiskFailed(String),
    /// The store is damaged, and what cannot be read is being dropped.
    Repairing,
    /// The last stop was unclean, and the files are being checked.
    CheckingFiles {
        /// How far that has come.
        percent: u8,
    },
    /// Ranges and code are arriving.
    Downloading,
    /// Ranges from older pivots are being reconciled with one root.
    Healing,
    /// The state is complete, and blocks are taking it to a fresh root.
    CatchingUp,
    /// The same, by many missed blocks in one pass.
    Replaying {
        /// How far that has come.
        percent: u8,
    },
    /// The state is complete and durable at a fresh root.
    Following,
}

impl Reason {
    /// A name that never changes, for programs and metrics.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::StartFailed(_) => "start_failed",
            Self::NoValidators => "no_validators",
            Self::NoPeers(_) => "no_peers",
            Self::DroppedByPeers(_) => "dropped_by_peers",
            Self::UnsuitablePeers(_) => "unsuitable_peers",
            Self::HeadersRejected(_) => "headers_rejected",
            Self::NoFreshRoot { .. } | Self::LateRoots(_) => "no_fresh_root",
            Self::ClockAhead(_) | Self::ClockBehind(_) => "clock_off",
            Self::TrustExpired(_) | Self::NoTrustPeriod => "trust_expired",
            Self::Equivocation(_) => "equivocation",
            Self::Unlinked(_) => "unlinked",
            Self::UnknownValidators(_) => "unknown_validators",
            Self::NotServed | Self::LargeRepliesLost => "not_served",
            Self::RootSource(_) => "root_source",
            Self::DiskFull | Self::NoRoomToHeal(_) => "disk_full",
            Self::DiskStalled => "disk_stalled",
            Self::DiskFailed(_) => "disk_failed",
            Self::Repairing => "repairing",
            Self::CheckingFiles { .. } => "checking_files",
            Self::Downloading => "downloading",
            Self::Healing => "healing",
            Self::CatchingUp | Self::Replaying { .. } => "catching_up",
            Self::Following => "following",
        }
    }

    /// Whether the node is fetching what it lacks, with nothing in its way.
    pub(crate) fn is_fetching(&self) -> bool {
        matches!(
            self,
            Self::Downloading | Self::Healing | Self::CatchingUp | Self::Replaying { .. }
        )
    }

    /// Whether the node has no peers or trusts no fresh root, which another network file may change.
    pub fn may_need_network_file(&self) -> bool {
        matches!(
            self,
            Self::NoValidators
                | Self::TrustExpired(_)
                | Self::NoTrustPeriod
                | Self::Equivocation(_)
                | Self::Unlinked(_)
                | Self::UnknownValidators(_)
                | Self::HeadersRejected(_)
                | Self::NoPeers(_)
                | Self::DroppedByPeers(_)
                | Self::UnsuitablePeers(_)
                | Self::NoFreshRoot { .. }
                | Self::LateRoots(_)
                | Self::ClockAhead(_)
                | Self::ClockBehind(_)
        )
    }

    /// What the operator can do. There is advice exactly for the reasons that leave a node stuck.
    pub fn advice(&self) -> Option<&'static str> {
        if let Self::NoPeers(ends) | Self::DroppedByPeers(ends) = self
            && let Some(advice) = ends.first().and_then(|(commonest, _)| advice_after(*commonest))
        {
            return Some(advice);
        }
        Some(match self {
            Self::StartFailed(_) => "Put that right, and the node starts by itself.",
            Self::NoValidators => {
                "Get the network file from whoever runs the network. To follow an Ethereum chain, \
                 set --root-source."
            }
            Self::LargeRepliesLost => MTU_ADVICE,
            Self::DroppedByPeers(_) => {
                "Nodes can be reached, and this one keeps trying. If they are full, name others \
                 with --peer. If they hang up, check that the enode URLs have their current keys."
            }
            Self::UnsuitablePeers(_) => {
                "Check that the network file's id, its bootnodes and --peer are all of one network."
            }
            Self::HeadersRejected(_) => {
                "Either those peers lie, or the network file is out of date or for another \
                 network. Compare it with one from a node that you trust: larkspur network current."
            }
            Self::NoPeers(_) => {
                "Check that the network file's bootnodes can be reached by TCP and UDP, or name a \
                 node with --peer. That is needed with --nodiscover, and if --netrestrict shuts the \
                 bootnodes out."
            }
            Self::NoFreshRoot { .. } => {
                "Check that the network is making roots, that the network file is the right one, \
                 and that this machine's clock is right."
            }
            Self::LateRoots(_) => {
                "Check this machine's clock: timedatectl set-ntp true. If that is right, this \
                 machine, its link or its peers are overloaded."
            }
            Self::ClockAhead(_) => {
                "Set this machine's clock: timedatectl set-ntp true. If that is right, the clocks of \
                 its peers or its root source are behind: tell whoever runs them."
            }
            Self::ClockBehind(_) => {
                "Set this machine's clock: timedatectl set-ntp true. If that is right, the roots are \
                 dated ahead: tell whoever runs the network."
            }
            Self::TrustExpired(_) | Self::NoTrustPeriod => {
                "Replace the network file with a current one from someone whom you trust; the node \
                 takes it by itself. Any synced node writes one: larkspur network current."
            }
            Self::Equivocation(_) => {
                "Keep this node's folder, and tell whoever runs the network. If it lasts, replace the \
                 network file with the one that they write (larkspur network restart); the node takes \
                 it by itself. If the network has gone on without the first header, and nobody needs \
                 that block, restart with --give-up-block and its hash."
            }
            Self::Unlinked(_) => {
                "The node is looking for a peer that has them; name one with --peer. Check that the \
                 network file is the right one, and a current one if the node was away for its trust \
                 period. If nobody needs that block, restart with --give-up-block and its hash."
            }
            Self::UnknownValidators(_) => {
                "The node is asking them for the handovers. If it lasts, they lack those or are \
                 lying: get a current network file from someone whom you trust."
            }
            Self::NotServed => {
                "The node keeps looking for better peers. If you know a synced node, name it with \
                 --peer."
            }
            Self::RootSource(_) => "Check that the root source is up and on the same chain.",
            Self::DiskFull => {
                "Make room on the data folder's disk. Nothing is lost, and the node goes on by \
                 itself."
            }
            Self::NoRoomToHeal(_) => {
                "Make room on the data folder's disk, and the node goes on by itself. Or, if other \
                 nodes have that block or a later one, restart with --give-up-root and its number."
            }
            Self::DiskStalled | Self::DiskFailed(_) => {
                "Check the data folder's disk: see the kernel's log, and what else is using it."
            }
            Self::Starting
            | Self::Repairing
            | Self::CheckingFiles { .. }
            | Self::Downloading
            | Self::Healing
            | Self::CatchingUp
            | Self::Replaying { .. }
            | Self::Following => return None,
        })
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => f.write_str("opening the store"),
            Self::StartFailed(why) => write!(f, "cannot start again after a reload: {why}"),
            Self::NoValidators => {
                f.write_str("no root can be trusted: the network file names no validators")
            }
            Self::NoPeers(close_reasons) if close_reasons.is_empty() => {
                f.write_str("no peers are connected, and none has been found yet")
            }
            Self::NoPeers(close_reasons) => {
                write!(f, "no peers are connected: {}", listed(close_reasons))
            }
            Self::DroppedByPeers(close_reasons) => {
                write!(f, "peers connect and then drop us: {}", listed(close_reasons))
            }
            Self::UnsuitablePeers(close_reasons) => {
                write!(f, "we have dropped the peers that were found: {}", listed(close_reasons))
            }
            Self::HeadersRejected(why) => {
                write!(f, "peers send headers that our network file rejects: {why}")
            }
            Self::NoFreshRoot { age: None } => f.write_str("no fresh root: none has been heard of"),
            Self::NoFreshRoot { age: Some(age) } => {
                write!(f, "no fresh root: the newest is {} old", units::time(*age))
            }
            Self::LateRoots(by) => write!(
                f,
                "no fresh root: all come about {} late, or the clock is that far ahead of the \
                 network's",
                units::time(*by)
            ),
            Self::ClockAhead(by) => {
                write!(f, "the clock is about {} ahead of the network's", units::time(*by))
            }
            Self::ClockBehind(by) => {
                write!(f, "the clock is about {} behind the network's", units::time(*by))
            }
            Self::TrustExpired(ago) => {
                write!(
                    f,
                    "the trust period of the last known validators ended {} ago",
                    units::time(*ago)
                )
            }
            Self::NoTrustPeriod => {
                f.write_str("the validators have changed, and the network file has no trust_period")
            }
            Self::Equivocation(headers) => {
                write!(f, "the validators have equivocated: {headers} cannot be in one chain")
            }
            Self::Unlinked(BlockRef { number, hash }) => write!(
                f,
                "no peer has the headers that link this node's block {number} ({hash}) to the newest"
            ),
            Self::UnknownValidators(epoch) => {
                write!(
                    f,
                    "no fresh root: peers' headers are not by validators known up to epoch {epoch}"
                )
            }
            Self::NotServed => f.write_str("no peer serves a fresh root"),
            Self::LargeRepliesLost => f.write_str("peers answer, but no large reply arrives"),
            Self::RootSource(why) => write!(f, "the root source cannot be used: {why}"),
            Self::DiskFull => f.write_str("the disk is full"),
            Self::NoRoomToHeal(RoomNeeded { block, least_bytes, most_bytes }) => write!(
                f,
                "the disk has no room to heal beside block {block}, which has blocks that this node \
                 confirmed: it needs {} free to go on, and up to {} if all has changed",
                units::size(*least_bytes),
                units::size(*most_bytes)
            ),
            Self::DiskStalled => f.write_str("the disk is not taking writes"),
            Self::DiskFailed(how) => write!(f, "the disk failed: {how}"),
            Self::Repairing => f.write_str("repairing damage found on the disk"),
            Self::CheckingFiles { percent } => {
                write!(f, "checking the files after an unclean stop: {percent}% done")
            }
            Self::Downloading => f.write_str("downloading the state"),
            Self::Healing => {
                f.write_str("healing: fetching the parts of the state that have changed")
            }
            Self::CatchingUp => f.write_str("catching up with the newest root"),
            Self::Replaying { percent } => {
                write!(f, "applying the missed blocks in one pass: {percent}% done")
            }
            Self::Following => f.write_str("following the chain"),
        }
    }
}

const MTU_ADVICE: &str = "The path may drop large packets, as under a VPN or a tunnel. Lower the MTU of this \
     machine's or container's interface to that of the path, such as 1280. If that does not help, name \
     another node with --peer.";

/// What to do about a way in which connections end, if that has a cause of its own.
fn advice_after(close_reason: CloseReason) -> Option<&'static str> {
    Some(match close_reason {
        CloseReason::OwnKey | CloseReason::Left(DisconnectReason::ALREADY_CONNECTED) => {
            "Another node may have this node's own key, as after a machine or a data folder is cloned. \
             Stop the copy, delete its node.key, and start it: it makes a new key. If there is no \
             copy, keep the key, and name another node with --peer."
        }
        CloseReason::OnlySmallPackets => MTU_ADVICE,
        CloseReason::NotAllowed => {
            "Add the peer's subnet to --netrestrict, or name a peer that is inside."
        }
        _ => return None,
    })
}

/// The commonest ways in which connections ended, such as "3 nodes stopped answering; 1 node named
/// another network".
fn listed(close_reasons: &[(CloseReason, usize)]) -> String {
    let phrase = |(close_reason, count): &(CloseReason, usize)| {
        format!("{count} {} {close_reason}", if *count == 1 { "node" } else { "nodes" })
    };
    close_reasons.iter().take(3).map(phrase).collect::<Vec<_>>().join("; ")
}
