//! The ways in which a peer can break RLPx.

/// How the other side broke the protocol. The connection cannot be used afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    /// A MAC does not match.
    #[error("bytes that fail authentication")]
    Forged,
    /// The bytes are authentic and make no sense.
    #[error("a malformed message")]
    Malformed,
    /// A size is over its limit.
    #[error("an oversized message")]
    Oversized,
    /// A message has an id that was not agreed, or comes out of turn.
    #[error("an unexpected message")]
    Unexpected,
}

impl From<alloy_rlp::Error> for Breach {
    fn from(_: alloy_rlp::Error) -> Self {
        Self::Malformed
    }
}

impl From<secp256k1::Error> for Breach {
    fn from(_: secp256k1::Error) -> Self {
        Self::Malformed
    }
}

impl From<larkspur_wire::Malformed> for Breach {
    fn from(_: larkspur_wire::Malformed) -> Self {
        Self::Malformed
    }
}
