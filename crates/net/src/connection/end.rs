//! Why a connection ended, and what the peer is told of it.

use std::io;

use crate::endings::Ending;
use crate::rlpx::{Breach, DisconnectReason};

#[derive(Debug, thiserror::Error)]
pub(super) enum End {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("the peer sent {0}")]
    Breach(#[from] Breach),
    #[error("the peer disconnected: {0}")]
    Left(DisconnectReason),
    #[error("we refused the peer: {0}")]
    Refused(DisconnectReason),
    #[error("the peer is on another network")]
    OtherNetwork,
    #[error("the peer does not offer snap/1")]
    NoSnap,
    #[error("the peer timed out")]
    Timeout,
    #[error("messages took too much memory, and the peer's address held the most")]
    Evicted,
    #[error("the peer sent too much that we had not asked for")]
    Overdrawn,
    #[error("we closed the connection")]
    Closed,
}

impl End {
    /// What an operator is told of an established connection.
    pub(super) fn ending(&self) -> Ending {
        match self {
            Self::Socket(_) => Ending::HungUp,
            Self::Breach(_) => Ending::Lied,
            Self::Left(reason) => Ending::Left(*reason),
            Self::OtherNetwork => Ending::OtherNetwork,
            Self::NoSnap => Ending::NoSnap,
            Self::Timeout => Ending::TimedOut,
            Self::Refused(_) | Self::Evicted | Self::Overdrawn | Self::Closed => Ending::Dropped,
        }
    }

    /// What an operator is told of a dial that failed.
    pub(super) fn ending_of_dial(&self) -> Ending {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        match self {
            Self::Socket(error) => match error.kind() {
                BrokenPipe | ConnectionReset | UnexpectedEof => Ending::HungUpInHandshake,
                cause => Ending::Unreachable(cause),
            },
            Self::Timeout => Ending::Unreachable(TimedOut),
            _ => self.ending(),
        }
    }

    pub(super) fn disconnect_reason(&self) -> DisconnectReason {
        match self {
            Self::Breach(_) => DisconnectReason::PROTOCOL_BREACH,
            Self::Refused(reason) => *reason,
            Self::OtherNetwork | Self::NoSnap | Self::Overdrawn => DisconnectReason::USELESS_PEER,
            Self::Timeout => DisconnectReason::TIMEOUT,
            Self::Evicted => DisconnectReason::TOO_MANY_PEERS,
            Self::Socket(_) | Self::Left(_) | Self::Closed => DisconnectReason::REQUESTED,
        }
    }
}
