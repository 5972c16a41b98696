//! Blocks in chunks.

mod served;

pub(crate) use self::served::ServedChunks;
