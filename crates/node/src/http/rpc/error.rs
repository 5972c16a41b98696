//! Why a call has no answer. A read that fails says so: it never yields a default value.

use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::{INTERNAL_ERROR_CODE, INVALID_PARAMS_CODE};

use crate::Reason;

#[derive(Debug, thiserror::Error)]
pub(super) enum Error {
    #[error("{0}")]
    Params(String),
    #[error("the node is syncing: {0}")]
    Syncing(Reason),
    #[error("block {block} is not held: this node holds blocks {oldest} to {newest}")]
    NotHeld { block: String, oldest: u64, newest: u64 },
    #[error("refused: {0}")]
    Refused(String),
    #[error("this node's store failed: {0}")]
    Store(#[from] larkspur_store::Error),
}

/// The codes are those of EIP-1474.
impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Params(_) => INVALID_PARAMS_CODE,
            Error::NotHeld { .. } => -32001,
            Error::Syncing(_) => -32002,
            Error::Refused(_) => -32003,
            Error::Store(_) => INTERNAL_ERROR_CODE,
        };
        Self::owned(code, error.to_string(), None::<()>)
    }
}
