//! What is known of the chain: its recent headers and blocks, and the gossip that spreads them.

mod blocks;
mod fetcher;
mod gossip;
mod headers;

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Bytes;
use larkspur_chain::{Network, SignedHeader, TrustedHeader, Untrusted};

pub use self::blocks::Blocks;
pub(crate) use self::fetcher::BlockFetcher;
pub(crate) use self::gossip::Announcer;
pub(crate) use self::headers::Headers;

/// Blocks are applied together up to this size, which takes ten times as much memory to work out.
pub(crate) const MERGED_BYTES: usize = 8 << 20;

/// The trusted headers and blocks within one window of the newest.
#[derive(Debug)]
pub(crate) struct Chain {
    network: Arc<Network>,
    headers: Headers,
    blocks: Blocks,
    /// When the newest header arrived.
    head_arrived_at: Duration,
}

impl Chain {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self {
            headers: Headers::new(network.retained_roots),
            blocks: Blocks::default(),
            head_arrived_at: Duration::ZERO,
            network,
        }
    }

    pub(crate) fn headers(&self) -> &Headers {
        &self.headers
    }

    pub(crate) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(crate) fn head_arrived_at(&self) -> Duration {
        self.head_arrived_at
    }

    /// Takes in a trusted header from any source, and its block if that came with it.
    pub(crate) fn insert(&mut self, header: TrustedHeader, block: Option<Bytes>, now: Duration) {
        if let Some(block) = block {
            self.blocks.insert(header.clone(), block);
        }
        let head = self.headers.newest().map(TrustedHeader::hash);
        self.headers.insert(header);
        if self.headers.newest().map(TrustedHeader::hash) != head {
            self.head_arrived_at = now;
        }
    }

    /// Checks the signatures of a header that a peer announced, unless it is known or too old.
    pub(crate) fn verify(&self, signed: SignedHeader) -> Result<Option<TrustedHeader>, Untrusted> {
        self.headers.is_news(&signed.header).then(|| self.network.trust(signed)).transpose()
    }
}
