//! Why a call has no answer. A read that fails says so: it never yields a default value.

use std::time::Duration;

use jsonrpsee_types::error::{
    INTERNAL_ERROR_CODE, INVALID_PARAMS_CODE, METHOD_NOT_FOUND_CODE, OVERSIZED_RESPONSE_CODE,
};
use jsonrpsee_types::{ErrorCode, ErrorObjectOwned};
use larkspur_chain::TrustedHeader;
use larkspur_evm::Failure;
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::{AnswerError, Unproved};

use super::params::BlockId;
use crate::backend::unbroken_from;
use crate::proposals::ProposalError;
use crate::{Reason, SubmitError, TagError};

#[derive(Debug, thiserror::Error)]
pub(in crate::http) enum Error {
    #[error("{0}")]
    Params(String),
    #[error("{}", .0.message())]
    Protocol(ErrorCode),
    // ethers knows go-ethereum's words for this, and only then polls for logs without a filter.
    #[error("the method {0:.64} does not exist/is not available")]
    NoMethod(String),
    #[error("the root source has no {0} block yet")]
    NoTag(&'static str),
    #[error("the node is syncing: {0}")]
    Syncing(Reason),
    #[error("block {block} is not held: this node holds blocks {oldest} to {newest}")]
    NotHeld { block: BlockId, oldest: u64, newest: u64 },
    // Clients know go-ethereum's words and code for this, and then install the filter again.
    #[error("filter not found")]
    NoFilter,
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Proposal(#[from] ProposalError),
    #[error("no such proposal is open: it was committed or dropped, or the node has restarted")]
    UnknownProposal,
    #[error("this node takes no proposals: it has a root source, or its file names no validators")]
    NoProposals,
    #[error("this node's store failed: {0}")]
    Store(#[from] larkspur_store::Error),
    #[error("this comes from the root source, which {0}")]
    RootSource(#[from] SourceError),
    #[error(transparent)]
    Gateway(AnswerError),
    #[error(
        "a backup does not have what was asked. To have a node of its chain asked, start `larkspur pin` \
         with --root-source. With --trust-root-source it gives its own block as the source gave that"
    )]
    NotInBackup,
    #[error(
        "this backup does not have those fees. To have a node of its chain asked, start `larkspur pin` \
         with --root-source"
    )]
    UnknownFees,
    #[error(transparent)]
    Call(Failure),
    /// It is no small call, as running it for so long has shown. No client sees this: the call is run again.
    #[error("the call needs a thread for large calls")]
    LargeCall(Duration),
    /// No client sees this either: the call is run again once that comparison has been made.
    #[error("the rules of block {0} have not been compared with the root source's")]
    Unprobed(alloy_primitives::B256),
    #[error(
        "the node could not compare its EVM with the root source's at this block, and so runs no call there: {0}. \
         Ask again. --evm-fork runs calls without the comparison"
    )]
    Uncompared(String),
    #[error("the EVM failed, which is a bug: {0}")]
    EvmPanicked(String),
    #[error(
        "block {0} is of a fork that this node does not know, so it runs no call there. Upgrade it, or \
         name the fork with --evm-fork"
    )]
    UnknownFork(u64),
    #[error(transparent)]
    NoRules(larkspur_gateway::NoRules),
    #[error("the call needs the hash of block {0}, which is not held")]
    UnknownBlockHash(u64),
    #[error("the call was interrupted")]
    Interrupted,
    #[error(
        "Larkspur makes no blocks, and so takes no transactions. To try one, fork it with \
         `anvil --fork-url THIS_URL`"
    )]
    NoExecution,
    #[error("subscriptions need a WebSocket (ws:// at this address), and a call outside a batch")]
    NeedsWebSocket,
    #[error("this is a backup that is pinned at one root, and not a node")]
    NotANode,
    #[error(
        "only the node's operator may call this. Send the header `Authorization: Bearer TOKEN`, with \
         the token that `larkspur key token --datadir DIR` prints"
    )]
    NotTheOperator,
}

impl Error {
    /// `block` is neither `head` nor among its `ancestors`.
    pub(in crate::http) fn not_held(
        block: BlockId,
        head: &TrustedHeader,
        ancestors: &[TrustedHeader],
    ) -> Self {
        Self::NotHeld { block, oldest: unbroken_from(head, ancestors), newest: head.number }
    }

    /// Its name in metrics.
    pub(super) fn label(&self) -> &'static str {
        match self {
            Self::Params(_) | Self::Protocol(_) | Self::NoMethod(_) | Self::NoFilter => {
                "bad_params"
            }
            Self::Syncing(_) => "syncing",
            Self::NotHeld { .. }
            | Self::NotInBackup
            | Self::NoTag(_)
            | Self::UnknownBlockHash(_)
            | Self::UnknownFees => "not_held",
            Self::Call(_) => "call_failed",
            Self::NotTheOperator => "refused",
            Self::RootSource(SourceError::Objects { .. }) => "refused",
            Self::UnknownFork(_) | Self::NoRules(_) => "unsupported",
            Self::Gateway(AnswerError::Unproved(_)) => "unproved",
            Self::Gateway(AnswerError::NotReached(_) | AnswerError::NotOnChain) => "not_held",
            Self::EvmPanicked(_) | Self::LargeCall(_) | Self::Unprobed(..) | Self::Gateway(_) => {
                "failed"
            }
            Self::Submit(SubmitError::Refused(_)) => "refused",
            Self::Proposal(ProposalError::Store(_)) => "failed",
            Self::Proposal(_) | Self::UnknownProposal => "refused",
            Self::NoProposals => "unsupported",
            Self::Submit(SubmitError::Undecided(_) | SubmitError::Unchecked(_)) => "failed",
            Self::Store(_) | Self::RootSource(_) | Self::Uncompared(_) | Self::Interrupted => {
                "failed"
            }
            Self::NoExecution | Self::NeedsWebSocket | Self::NotANode => "unsupported",
        }
    }
}

impl From<AnswerError> for Error {
    fn from(error: AnswerError) -> Self {
        match error {
            AnswerError::Source(failure) => Self::RootSource(failure),
            AnswerError::NeedsSource => Self::NotInBackup,
            error => Self::Gateway(error),
        }
    }
}

impl From<larkspur_evm::Error<Self>> for Error {
    fn from(error: larkspur_evm::Error<Self>) -> Self {
        match error {
            larkspur_evm::Error::State(error) => error,
            larkspur_evm::Error::Call(failure) => Self::Call(failure),
        }
    }
}

impl From<TagError> for Error {
    fn from(error: TagError) -> Self {
        match error {
            TagError::Starting => Self::Syncing(Reason::Starting),
            TagError::Source(error) => error.into(),
            TagError::Store(error) => error.into(),
        }
    }
}

/// The codes are those of EIP-1474.
impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        let code = match &error {
            // Clients decode a contract's own errors from this.
            Error::Call(Failure::Reverted(data)) => {
                return Self::owned(3, error.to_string(), Some(data));
            }
            Error::RootSource(SourceError::Objects { code, words }) => {
                return Self::owned(*code, *words, None::<()>);
            }
            Error::Protocol(code) => code.code(),
            Error::Params(_) | Error::Call(Failure::Params(_)) => INVALID_PARAMS_CODE,
            Error::NoFilter | Error::NotTheOperator | Error::Call(_) => -32000,
            Error::UnknownFork(_) | Error::NoRules(_) => -32004,
            Error::NotHeld { .. }
            | Error::NotInBackup
            | Error::NoTag(_)
            | Error::UnknownBlockHash(_)
            | Error::UnknownFees => -32001,
            Error::RootSource(SourceError::TooLarge(_)) => OVERSIZED_RESPONSE_CODE,
            Error::Syncing(_) => -32002,
            Error::Proposal(error) => match error {
                ProposalError::NotHeld(_) => -32001,
                ProposalError::NoState
                | ProposalError::NotCaughtUp
                | ProposalError::Halted
                | ProposalError::Barred(_)
                | ProposalError::Stopped => -32002,
                ProposalError::NotNext(_) | ProposalError::NoTrustPeriod => -32003,
                ProposalError::TooMany(_) => -32005,
                ProposalError::Store(_) => INTERNAL_ERROR_CODE,
                ProposalError::Changes(_)
                | ProposalError::Malformed
                | ProposalError::Misdated(_)
                | ProposalError::TooLarge(_)
                | ProposalError::MissingCode(_) => INVALID_PARAMS_CODE,
            },
            Error::UnknownProposal => -32001,
            Error::NoProposals => METHOD_NOT_FOUND_CODE,
            Error::Submit(SubmitError::Refused(_)) => -32003,
            // That list has no code for this.
            Error::Submit(SubmitError::Undecided(_) | SubmitError::Unchecked(_))
            | Error::Gateway(AnswerError::MaybeSent(_)) => -32020,
            Error::RootSource(SourceError::OverShare)
            | Error::Gateway(AnswerError::Unproved(Unproved::TooWide { .. })) => -32005,
            Error::Gateway(AnswerError::Unproved(_) | AnswerError::NotReached(_)) => -32001,
            Error::Gateway(AnswerError::NotOnChain) => -32000,
            Error::Store(_)
            | Error::RootSource(_)
            | Error::Gateway(_)
            | Error::EvmPanicked(_)
            | Error::LargeCall(_)
            | Error::Unprobed(..)
            | Error::Uncompared(_)
            | Error::Interrupted => INTERNAL_ERROR_CODE,
            Error::NoMethod(_) | Error::NoExecution | Error::NeedsWebSocket | Error::NotANode => {
                METHOD_NOT_FOUND_CODE
            }
        };
        Self::owned(code, error.to_string(), None::<()>)
    }
}
