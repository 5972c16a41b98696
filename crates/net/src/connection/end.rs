//! Why a connection ended, and what the peer is told of it.

use std::io;

use crate::close_reasons::CloseReason;
use crate::rlpx::{Breach, DisconnectReason, Layout};

#[derive(Debug, thiserror::Error)]
pub(super) enum ConnectionError {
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
    #[error("the peer offers no version of snap that we do")]
    NoSnap,
    #[error("the peer's eth Status is not Ethereum's")]
    OtherEthStatus,
    #[error("the peer timed out")]
    Timeout,
    #[error("the peer timed out with a reply due, and none of its messages had filled a packet")]
    OnlySmallPackets,
    #[error("the peer is outside the allowed subnets")]
    NotAllowed,
    #[error("messages took too much memory, and the peer's address held the most")]
    Evicted,
    #[error("the peer sent too much that we had not asked for")]
    Overdrawn,
    #[error("we closed the connection")]
    Closed,
}

impl ConnectionError {
    /// What an operator is told of an established connection.
    pub(super) fn close_reason_under(&self, layout: &Layout) -> CloseReason {
        match (self, layout.missing_eth()) {
            (Self::Socket(_) | Self::Left(_), Some(why)) => CloseReason::NoEth(why),
            _ => self.close_reason(),
        }
    }

    fn close_reason(&self) -> CloseReason {
        match self {
            Self::Socket(_) => CloseReason::HungUp,
            Self::Breach(_) => CloseReason::Lied,
            Self::Left(reason) => CloseReason::Left(*reason),
            Self::OtherNetwork => CloseReason::OtherNetwork,
            Self::NoSnap => CloseReason::NoSnap,
            Self::OtherEthStatus => CloseReason::OtherEthStatus,
            Self::Timeout => CloseReason::TimedOut,
            Self::OnlySmallPackets => CloseReason::OnlySmallPackets,
            Self::NotAllowed => CloseReason::NotAllowed,
            Self::Refused(_) | Self::Evicted | Self::Overdrawn | Self::Closed => {
                CloseReason::Dropped
            }
        }
    }

    /// What an operator is told of a dial that failed.
    pub(super) fn close_reason_of_dial(&self) -> CloseReason {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        match self {
            Self::Socket(error) => match error.kind() {
                BrokenPipe | ConnectionReset | UnexpectedEof => CloseReason::HungUpInHandshake,
                cause => CloseReason::Unreachable(cause),
            },
            Self::Timeout => CloseReason::Unreachable(TimedOut),
            _ => self.close_reason(),
        }
    }

    pub(super) fn disconnect_reason(&self) -> DisconnectReason {
        match self {
            Self::Breach(_) => DisconnectReason::PROTOCOL_BREACH,
            Self::Refused(reason) => *reason,
            Self::OtherNetwork | Self::NoSnap | Self::OtherEthStatus | Self::Overdrawn => {
                DisconnectReason::USELESS_PEER
            }
            Self::Timeout | Self::OnlySmallPackets => DisconnectReason::TIMEOUT,
            Self::Evicted => DisconnectReason::TOO_MANY_PEERS,
            Self::Socket(_) | Self::Left(_) | Self::NotAllowed | Self::Closed => {
                DisconnectReason::REQUESTED
            }
        }
    }
}
