//! The heads that have become readable since a client last asked, for subscriptions and filters.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;

use super::error::Error;
use super::params::BlockId;
use super::source::StateSource;

/// How many blocks a cursor remembers: a default window. It bounds the memory of all filters.
const REMEMBERED_BLOCKS: usize = 128;

/// What a client knows of the chain.
#[derive(Default)]
pub(super) struct HeadCursor {
    /// The head when it last asked. There is none if the node has been syncing ever since.
    head: Option<B256>,
    /// The newest of the blocks that were held then.
    known: Vec<B256>,
    /// The number below which held blocks were left out of those.
    known_from: u64,
}

impl HeadCursor {
    /// Starts after the blocks that are held now.
    pub(super) fn at_latest(source: &dyn StateSource) -> Self {
        match source.open(BlockId::Latest) {
            Ok((head, _)) => Self::after(Some(head.hash()), &readable(source, head)),
            Err(_) => Self::after(None, &source.reader().map(|it| it.held()).unwrap_or_default()),
        }
    }

    fn after(head: Option<B256>, blocks: &[TrustedHeader]) -> Self {
        let (forgotten, known) = blocks.split_at(blocks.len().saturating_sub(REMEMBERED_BLOCKS));
        Self {
            head,
            known: known.iter().map(TrustedHeader::hash).collect(),
            known_from: forgotten.last().map_or(0, |last| last.number + 1),
        }
    }

    /// Moves to the newest head, and returns the readable blocks after the last one that the client
    /// knows, oldest first. A head that has moved is always given, even if it has gone back.
    pub(super) fn advance(
        &mut self,
        source: &dyn StateSource,
    ) -> Result<Vec<TrustedHeader>, Error> {
        let (head, _) = source.open(BlockId::Latest)?;
        let hash = head.hash();
        if self.head == Some(hash) {
            return Ok(Vec::new());
        }
        let mut blocks = readable(source, head);
        let is_known =
            |it: &TrustedHeader| it.number < self.known_from || self.known.contains(&it.hash());
        let ancestors = &blocks[..blocks.len() - 1];
        let first_new = ancestors.iter().rposition(is_known).map_or(0, |at| at + 1);
        *self = Self::after(Some(hash), &blocks);
        Ok(blocks.split_off(first_new))
    }
}

/// The blocks that can be read while `head` is the latest, oldest first.
fn readable(source: &dyn StateSource, head: TrustedHeader) -> Vec<TrustedHeader> {
    let mut blocks = source.ancestors(&head);
    blocks.push(head);
    blocks
}
