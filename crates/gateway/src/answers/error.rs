//! Why a client's call has no proved answer.

use crate::SourceError;

/// How each message about a missing proof ends.
const HINT: &str = "If each --root-source URL is one machine that the operator trusts, \
                    --trust-root-source has the node pass on its answer";

/// The source failed, or what it gave did not match our headers, or no proof exists.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its case means")]
pub enum AnswerError {
    #[error("this comes from the root source, which {0}")]
    Source(#[from] SourceError),
    #[error(
        "the root source does not have {0}: it is behind, is on another branch, or has pruned that"
    )]
    Lacks(&'static str),
    #[error("the node's headers contradict what the root source gives as {0}")]
    Contradicts(&'static str),
    #[error("the transaction may have been sent, so send the same one again: the root source {0}")]
    MaybeSent(SourceError),
    #[error("only a root source has what was asked")]
    NeedsSource,
    #[error("block {0} has not come to this node yet")]
    NotReached(u64),
    // These are go-ethereum's words.
    #[error("unknown block")]
    NotOnChain,
    #[error("{0}. {HINT}")]
    Unproved(#[from] Unproved),
}

/// What a sound source may rightly say, though nothing can prove it.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its case means")]
pub enum Unproved {
    #[error(
        "the root source does not know this transaction, and nothing proves that it is not mined"
    )]
    UnknownTransaction,
    #[error("the root source does not know this block, and nothing proves that the chain lacks it")]
    UnknownBlock,
    #[error("the root source's pending nonce counts transactions that this node has not seen")]
    UnseenTransactions,
    #[error(
        "the root source's pending nonce leaves out a transaction with nonce {0} that this node has seen, and nothing \
         proves that the pool has dropped it: name the nonce yourself"
    )]
    MissingFromPool(u64),
    #[error("block {0} is too old for this node to link it to its head")]
    Unlinked(u64),
    #[error("the root source's answer is not in Ethereum's encoding, so this node cannot hash it")]
    Encoding,
    #[error(
        "the price of blob gas in block {0} depends on its fork, which the network file does not list \
         (`larkspur network from-source` writes the forks)"
    )]
    BlobPrice(u64),
    #[error("the root source has other fees than Ethereum's rules give for the node's headers")]
    OtherFees,
    // Indexers know these phrases from go-ethereum and from providers, and go on with the range that is named.
    #[error(
        "exceed maximum block range: this node cannot prove so many logs in one call. \
         Try with this block range [{first:#x}, {last:#x}]"
    )]
    TooWide { first: u64, last: u64 },
}

impl AnswerError {
    /// Whether another backend of the source may do better at once.
    pub(super) fn may_be_one_backends(&self) -> bool {
        use SourceError::{LacksLogs, Malformed, Refused};
        matches!(
            self,
            Self::Lacks(_)
                | Self::Contradicts(_)
                | Self::Unproved(Unproved::Encoding | Unproved::OtherFees)
                | Self::Source(Malformed(_) | Refused(..) | LacksLogs)
        )
    }

    /// Whether another source may do better.
    pub fn may_be_one_sources(&self) -> bool {
        use SourceError::{OutOfTime, OverShare};
        match self {
            Self::Source(failure) => !matches!(failure, OutOfTime | OverShare),
            other => other.may_be_one_backends() || other.may_pass_soon(),
        }
    }

    /// Whether a proof may turn up within seconds, as a transaction spreads or a block arrives.
    pub fn may_pass_soon(&self) -> bool {
        use Unproved::{MissingFromPool, UnknownBlock, UnknownTransaction, UnseenTransactions};
        matches!(
            self,
            Self::Unproved(
                UnknownTransaction | UnknownBlock | UnseenTransactions | MissingFromPool(_)
            )
        )
    }
}
