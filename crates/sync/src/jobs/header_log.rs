//! The job that writes and reads the store's header log.

use larkspur_chain::{BlockRef, Header};
use larkspur_store::Reader;

/// Work on the header log. It cannot fail: the store tries again what the disk refuses.
#[derive(Debug, Default)]
pub struct HeaderLogJob {
    /// Headers to keep, durably.
    pub(crate) save: Vec<Header>,
    /// The headers dated before this time may go, as far as they are well below this base.
    pub(crate) expire: Option<(u64, BlockRef)>,
    /// A block whose header is wanted, and how many are, with those before it.
    pub(crate) read: Option<(BlockRef, usize)>,
    /// The same for the walk that looks for holes.
    pub(crate) walk: Option<(BlockRef, usize)>,
}

/// What a [`HeaderLogJob`] has read.
#[derive(Debug)]
pub struct LoggedHeaders {
    /// A block that it was asked for, and the run of headers that ends there.
    pub(crate) read: Option<(BlockRef, Vec<Header>)>,
    pub(crate) walked: Option<Walked>,
}

/// The run of headers that the log has up to `top`, and whether the disk has room for those that it lacks.
#[derive(Debug)]
pub(crate) struct Walked {
    pub top: BlockRef,
    pub run: Vec<Header>,
    pub has_room: bool,
}

impl HeaderLogJob {
    /// Does it.
    pub fn run(self, reader: &Reader) -> LoggedHeaders {
        if !self.save.is_empty() {
            reader.save_headers(&self.save);
        }
        if let Some((unix_ms, base)) = self.expire {
            reader.expire_headers(unix_ms, base);
        }
        let log = reader.old_blocks();
        let read = |(block, count)| (block, log.headers(block, count, |_| None));
        let walked = |(top, run)| Walked { top, run, has_room: log.has_room_for_headers() };
        LoggedHeaders { read: self.read.map(read), walked: self.walk.map(read).map(walked) }
    }
}
