//! What the monitor and the HTTP interface need of a node.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B64, B256, Bytes};
use larkspur_chain::{Network, Signature, SignedHeader, TrustedHeader};
use larkspur_gateway::{BlockRef, SourceError, Tag, Upstream};
use larkspur_net::NetworkHandle;
use larkspur_store::{Reader, View};
use tokio::sync::watch;

use crate::proposals::Proposals;
use crate::{Forks, HeadLog, OperatorsWord, Reason, Status, Voting, WordRefused};

/// How the answer to a block ends if it names the block to submit next.
pub const GO_ON: &str = "Go on with that one";

/// The most headers in one call of `larkspur_submitHeaders`.
pub const MAX_SUBMITTED_HEADERS: usize = 64;

/// Why a submitted block is not confirmed.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// It has been neither applied nor passed on, and will not be.
    #[error("refused: {0}")]
    Refused(String),
    /// It may have been applied and passed on, or may yet be.
    #[error(
        "not confirmed yet: {0}. The block may still take effect, so submit the same one again"
    )]
    Undecided(String),
    /// This node cannot check it against its parent, and names the block that it needs next.
    #[error("neither confirmed nor refused: {0}. {GO_ON}")]
    Unchecked(String),
}

/// Why a node cannot say which block is `safe` or `finalized`.
#[derive(Debug, thiserror::Error)]
pub enum TagError {
    /// Its store is not open.
    #[error("the node is starting")]
    Starting,
    /// The root source gave nothing that can be linked to the head.
    #[error(transparent)]
    Source(#[from] SourceError),
    /// The block could not be saved.
    #[error(transparent)]
    Store(#[from] larkspur_store::Error),
}

/// A node as seen from outside. Tests put one here whose status they choose.
pub trait Backend: Send + Sync {
    /// Its status. It waits for nothing but the save of a new proof of equivocation, and not for long.
    fn status(&self) -> Status;

    /// How long ago its sync engine last ran.
    fn engine_silence(&self) -> Duration;

    /// Its store, once that is open.
    fn reader(&self) -> Option<Reader>;

    /// Its newest root if it is synced at this very moment, and otherwise why it is not.
    fn readable(&self) -> Result<(TrustedHeader, View), Reason>;

    /// Wakes its holder when another root has become [readable](Self::readable). Without that, whoever waits
    /// for one has to keep asking.
    fn head_moves(&self) -> Option<watch::Receiver<()>> {
        None
    }

    /// Has it note in `log` each header that it hears of. Without that, only those are noted that someone finds held.
    fn note_heads_in(&self, _log: Arc<HeadLog>) {}

    /// The headers of the older roots that it holds and that lead to `head`, oldest first. The
    /// store may also hold roots of a branch that the chain has abandoned.
    fn ancestors(&self, head: &TrustedHeader) -> Vec<TrustedHeader>;

    /// See [`ChainReader::headers_down_from`](larkspur_sync::ChainReader::headers_down_from).
    fn headers_down_from(&self, block: larkspur_chain::BlockRef) -> Vec<TrustedHeader> {
        let held = self.reader().map(|reader| reader.held()).unwrap_or_default();
        held.into_iter().filter(|header| header.block_ref() == block).collect()
    }

    /// The lowest number of its window.
    fn window_start(&self) -> u64 {
        self.reader().and_then(|reader| Some(reader.held().first()?.number)).unwrap_or(0)
    }

    /// The header with this hash, if its root is held and nothing shows that the chain has left it. After a
    /// heal, nobody may have the headers that would make it one of the [ancestors](Self::ancestors) of `head`.
    fn possible_ancestor(&self, _hash: B256, _head: &TrustedHeader) -> Option<TrustedHeader> {
        None
    }

    /// See [`ChainReader::hash_at`](larkspur_sync::ChainReader::hash_at).
    fn hash_at(&self, number: u64, head: &TrustedHeader) -> Option<B256> {
        head.hash_at(number)
    }

    /// The number of a recent header that it has heard of, whether or not it has that block yet.
    fn number_of(&self, _hash: B256) -> Option<u64> {
        None
    }

    /// The newest header that it has heard of.
    fn heard_head(&self) -> Option<TrustedHeader> {
        None
    }

    /// A recent header that it has heard of, or whose root it holds.
    fn header(&self, _hash: B256) -> Option<TrustedHeader> {
        None
    }

    /// The forks of its root source's chain.
    fn forks(&self) -> Forks {
        Forks::default()
    }

    /// The highest block of its chain that a root source has given this `tag`, now or before, if the source has one.
    /// That is on the disk when this returns.
    fn tagged_block(
        &self,
        _tag: Tag,
        _upstream: &dyn Upstream,
    ) -> Result<Option<BlockRef>, TagError> {
        Ok(None)
    }

    /// Whether it would be synced, but has yet to link its root source's new head to its own.
    fn is_linking_head(&self) -> bool {
        false
    }

    /// Applies a block from a validator durably, or says why not.
    fn submit(&self, header: SignedHeader, block: Bytes) -> Result<(), SubmitError>;

    /// The same, with the validators' signatures of the block's chunks, which let it spread sooner.
    fn submit_with_chunk_signatures(
        &self,
        header: SignedHeader,
        block: Bytes,
        _signatures: Vec<Signature>,
    ) -> Result<(), SubmitError> {
        self.submit(header, block)
    }

    /// Takes the headers of blocks that are about to be submitted, so that a node which is behind can link those to
    /// the highest header that it knows. It ignores any that it cannot trust.
    fn submit_headers(&self, _headers: Vec<SignedHeader>) {}

    /// Its proposals, if it takes validators' blocks.
    fn proposals(&self) -> Option<Arc<Proposals>> {
        None
    }

    /// Its network, for a caller who has the [token](crate::admin_token).
    fn net_for_operator(&self, _token: B256) -> Option<&NetworkHandle> {
        None
    }

    /// That token, with which it seals a [`CheckedBlock`](crate::CheckedBlock).
    fn admin_token(&self) -> Option<B256> {
        None
    }

    /// The ticket that the next [`OperatorsWord`] must name.
    fn go_on_ticket(&self) -> Option<B64> {
        None
    }

    /// Has it confirm blocks without an answer from a peer, until one answers. Returns how it votes now.
    fn go_on(&self, _word: &OperatorsWord) -> Result<Voting, WordRefused> {
        Err(WordRefused::NoState)
    }

    /// A network file with which a new node can join at `head`, its newest root.
    fn network_file(&self, _head: &TrustedHeader) -> Option<Network> {
        None
    }

    /// The last page of the handovers that led to `epoch`, as a network file has them.
    fn handovers_before(&self, _epoch: u64) -> Vec<Bytes> {
        Vec::new()
    }

    /// Tells it how many bytes to take from one peer before it turns to another, if any will do.
    fn set_peer_quota(&self, _quota_bytes: Option<u64>) {}

    /// Tells it whether it has processor time to spare, with which it can send and fetch fewer bytes.
    fn set_has_spare_cpu(&self, _has_spare_cpu: bool) {}

    /// Tells it that a read of its store failed, so that damage is repaired.
    fn read_failed(&self, _error: &larkspur_store::Error) {}
}

/// The first block of the consecutive run that ends at `head`. `ancestors` is oldest first.
pub(crate) fn unbroken_from(head: &TrustedHeader, ancestors: &[TrustedHeader]) -> u64 {
    let numbers = ancestors.iter().rev().map(|header| header.number);
    let unbroken = numbers.zip((0..head.number).rev()).take_while(|(held, next)| held == next);
    head.number - unbroken.count() as u64
}
