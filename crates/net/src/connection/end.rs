//! Why a connection ended, and what the peer is told of it.

use std::io;

use crate::rlpx::{Breach, DisconnectReason};

#[derive(Debug, thiserror::Error)]
pub(super) enum End {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("the peer sent {0}")]
    Breach(#[from] Breach),
    #[error("the peer disconnected with reason {}", .0.0)]
    Left(DisconnectReason),
    #[error("we refused the peer with reason {}", .0.0)]
    Refused(DisconnectReason),
    #[error("the peer timed out")]
    Timeout,
    #[error("messages took too much memory, and the peer's address held the most")]
    Evicted,
    #[error("we closed the connection")]
    Closed,
}

impl End {
    pub(super) fn disconnect_reason(&self) -> DisconnectReason {
        match self {
            Self::Breach(_) => DisconnectReason::PROTOCOL_BREACH,
            Self::Refused(reason) => *reason,
            Self::Timeout => DisconnectReason::TIMEOUT,
            Self::Evicted => DisconnectReason::TOO_MANY_PEERS,
            Self::Socket(_) | Self::Left(_) | Self::Closed => DisconnectReason::REQUESTED,
        }
    }
}
