//! Why a call has no answer. A read that fails says so: it never yields a default value.

use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::{
    INTERNAL_ERROR_CODE, INVALID_PARAMS_CODE, METHOD_NOT_FOUND_CODE, OVERSIZED_RESPONSE_CODE,
};

use crate::source_client::SourceError;
use crate::{Reason, SubmitError};

#[derive(Debug, thiserror::Error)]
pub(in crate::http) enum Error {
    #[error("{0}")]
    Params(String),
    #[error("the node is syncing: {0}")]
    Syncing(Reason),
    #[error("block {block} is not held: this node holds blocks {oldest} to {newest}")]
    NotHeld { block: String, oldest: u64, newest: u64 },
    // Clients know go-ethereum's words and code for this, and then install the filter again.
    #[error("filter not found")]
    NoFilter,
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error("this node's store failed: {0}")]
    Store(#[from] larkspur_store::Error),
    #[error("this comes from the root source, which {0}")]
    RootSource(#[from] SourceError),
    #[error("block {0} has transactions, but this backup cannot give what was asked of them")]
    NoTransactions(u64),
    #[error(
        "a backup cannot tell whether that transaction was mined. To have a node of its chain asked, \
         start `larkspur pin` with --root-source"
    )]
    UnknownTransaction,
    #[error(
        "this backup does not have those fees. To have a node of its chain asked, start `larkspur pin` \
         with --root-source"
    )]
    UnknownFees,
    #[error("the call was interrupted")]
    Interrupted,
    #[error(
        "Larkspur holds state and executes nothing. Fork it with `anvil --fork-url THIS_URL`, and \
         send calls and transactions to anvil"
    )]
    NoExecution,
    #[error("subscriptions need a WebSocket (ws:// at this address), and a call outside a batch")]
    NeedsWebSocket,
    #[error("this is a backup that is pinned at one root, and not a node")]
    NotANode,
}

impl Error {
    /// Its name in metrics.
    pub(super) fn label(&self) -> &'static str {
        match self {
            Self::Params(_) | Self::NoFilter => "bad_params",
            Self::Syncing(_) => "syncing",
            Self::NotHeld { .. }
            | Self::NoTransactions(_)
            | Self::UnknownTransaction
            | Self::UnknownFees => "not_held",
            Self::Submit(SubmitError::Refused(_)) => "refused",
            Self::Submit(SubmitError::Undecided(_)) => "failed",
            Self::Store(_) | Self::RootSource(_) | Self::Interrupted => "failed",
            Self::NoExecution | Self::NeedsWebSocket | Self::NotANode => "unsupported",
        }
    }
}

/// The codes are those of EIP-1474.
impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Params(_) => INVALID_PARAMS_CODE,
            Error::NoFilter => -32000,
            Error::NotHeld { .. }
            | Error::NoTransactions(_)
            | Error::UnknownTransaction
            | Error::UnknownFees => -32001,
            Error::RootSource(SourceError::TooLarge(_)) => OVERSIZED_RESPONSE_CODE,
            Error::Syncing(_) => -32002,
            Error::Submit(SubmitError::Refused(_)) => -32003,
            // That list has no code for this.
            Error::Submit(SubmitError::Undecided(_)) => -32020,
            Error::Store(_) | Error::RootSource(_) | Error::Interrupted => INTERNAL_ERROR_CODE,
            Error::NoExecution | Error::NeedsWebSocket | Error::NotANode => METHOD_NOT_FOUND_CODE,
        };
        Self::owned(code, error.to_string(), None::<()>)
    }
}
