//! The job that writes and reads the store's header log.

use larkspur_chain::{BlockRef, Header};
use larkspur_store::Reader;

/// Work on the header log. It cannot fail: what the disk refuses is missing afterwards.
#[derive(Debug, Default)]
pub struct HeaderLogJob {
    /// Headers to keep, durably.
    pub(crate) save: Vec<Header>,
    /// The headers dated before this time may go, as far as they are well below this base.
    pub(crate) expire: Option<(u64, BlockRef)>,
    /// A block whose header is wanted, and how many are, with those before it.
    pub(crate) read: Option<(BlockRef, usize)>,
}

/// What a [`HeaderLogJob`] has read: a block that it was asked for, and the run of headers that ends there.
#[derive(Debug)]
pub struct LoggedHeaders(pub(crate) Option<(BlockRef, Vec<Header>)>);

impl HeaderLogJob {
    /// Does it.
    pub fn run(self, reader: &Reader) -> LoggedHeaders {
        if !self.save.is_empty() {
            reader.save_headers(&self.save);
        }
        if let Some((unix_ms, base)) = self.expire {
            reader.expire_headers(unix_ms, base);
        }
        let read = |(block, count)| (block, reader.old_blocks().headers(block, count, |_| None));
        LoggedHeaders(self.read.map(read))
    }
}
