//! Why a root source gave no answer that can be used.
//!
//! Its URL may hold a key, which its refusals may quote in any form. So no error here repeats a word of what the
//! source sent, nor any part of the URL.

/// Why the source gave nothing. Each message continues a sentence whose subject is the source.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its case means")]
pub enum SourceError {
    #[error("does not answer: {0}")]
    Unreachable(String),
    #[error("does not answer: {0}")]
    TimedOut(String),
    #[error("refuses {0}{code}", code = .1.map(|it| format!(" with error {it}")).unwrap_or_default())]
    Refused(&'static str, Option<i64>),
    #[error("does not offer {0}{code}", code = .1.map(|it| format!(": error {it}")).unwrap_or_default())]
    NoMethod(&'static str, Option<i64>),
    #[error("objects: {words}")]
    Objects { code: i32, words: &'static str },
    #[error("answers {0} in an unexpected way")]
    Malformed(&'static str),
    #[error("answers {0} with more than a node passes on")]
    TooLarge(&'static str),
    #[error("does not have block {0}")]
    Lacks(u64),
    #[error("does not have all blocks of this search: it is behind, or on another branch")]
    LacksLogs,
    #[error("does not have this block {0} on its chain: it is behind, or on another branch")]
    OtherBranch(u64),
    #[error("has not answered so many calls in the time of one request: ask again")]
    OutOfTime,
    #[error("limits its calls, and this client has used its share: ask again later")]
    OverShare,
    #[error("takes no calls for now: it has answered with HTTP status 429")]
    Paused,
    #[error("has yet to give all headers that lead to block {0}: ask again")]
    SlowToLink(u64),
    #[error("has fallen behind: its head is block {now}, and was block {before}")]
    Behind { now: u64, before: u64 },
    #[error(
        "names block {now} of an older branch than that of block {ours}: a newer block will decide"
    )]
    OlderBranch { now: u64, ours: u64 },
    #[error(
        "is on a chain without block {0}, which this node has given as finalized. Bring the source back to \
         that chain, or if its chain is the right one, start the node with --forget-finalized {1}"
    )]
    LeavesFinalized(u64, alloy_primitives::B256),
    #[error(
        "does not have block {lacked}, which must link its head to block {number}, which this node has given as \
         finalized. Name a source that has the old headers, or start the node with --forget-finalized {hash}"
    )]
    LacksLinkToFinalized { lacked: u64, number: u64, hash: alloy_primitives::B256 },
    #[error(
        "is on a chain that has none of this node's blocks {lowest} to {highest}. If that chain is the right one, \
         start the node once with --trust-root-source"
    )]
    SharesNoBlock { lowest: u64, highest: u64 },
    #[error("names block {0}, which is dated in the future by this node's clock")]
    FromTheFuture(u64),
    #[error("gives a header of block {0} whose fields do not have its hash")]
    AlteredHeader(u64),
    #[error("names block {0}, which is too far from our head to be linked")]
    TooFarToLink(u64),
    #[error(
        "has another block 0 than the chain of the network file: `larkspur network from-source` writes the file of its own"
    )]
    OtherGenesis,
    #[error(
        "does not have block {0}, and neither a later block nor eth_call shows which chain its head is of. If each \
         --root-source URL is one machine that the operator trusts, --trust-root-source has the node take its word"
    )]
    UnknownChain(u64),
    #[error(
        "refuses eth_call at its head, and no block shows which chain that is of. Name the chain's genesis in \
         the network file: `larkspur network from-source` writes it"
    )]
    NoCallAtHead,
    #[error("is on chain {theirs}, and the network file is for chain {ours}")]
    OtherChain { theirs: u64, ours: u64 },
}

impl SourceError {
    /// Whether it says why a head is not followed, and so will likely hold for the next head too.
    pub(crate) fn refuses_head(&self) -> bool {
        matches!(
            self,
            Self::LeavesFinalized(..)
                | Self::LacksLinkToFinalized { .. }
                | Self::SharesNoBlock { .. }
                | Self::OtherChain { .. }
                | Self::OtherGenesis
                | Self::UnknownChain(_)
        )
    }
}
