//! Large blocks are fetched in chunks, from several peers at once.
//!
//! If the validators have signed a block's list of chunks, each chunk is checked and passed on as soon as it
//! has come. Otherwise a block is passed on once it is whole. Either way only its `block_hash` admits it.
//!
//! Chunks are fetched beside the scheduler of all other requests. They are many and small, each peer has other
//! ones, and they must not wait for a peer to finish a range.

mod assembly;
mod fetcher;
mod saved;
mod served;
mod supplier;

pub(crate) use self::fetcher::{ChunkFetcher, Received};
pub(crate) use self::saved::SavedChunks;
pub(crate) use self::served::ServedChunks;
