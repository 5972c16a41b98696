//! Counting what a device would have to do, if nothing were cached but what has been prefetched.

use std::ops::Range;

/// What [some work](crate::SimFs::watch_prefetches) has asked the device for.
#[derive(Clone, Debug, Default)]
pub struct Prefetches {
    /// The prefetches of bytes that were not all cached yet.
    pub ios: u64,
    /// The size of those.
    pub bytes: u64,
    /// The reads of bytes that had not been prefetched. Each would wait for the device by itself.
    pub missed_reads: u64,
    cached: Vec<(u64, Range<u64>)>,
}

impl Prefetches {
    pub(crate) fn on_prefetch(&mut self, file: u64, bytes: Range<u64>) {
        if !self.has(file, bytes.clone()) {
            self.ios += 1;
            self.bytes += bytes.end - bytes.start;
            self.cached.push((file, bytes));
        }
    }

    pub(crate) fn on_read(&mut self, file: u64, bytes: Range<u64>) {
        self.missed_reads += u64::from(!self.has(file, bytes));
    }

    fn has(&self, file: u64, mut bytes: Range<u64>) -> bool {
        while !bytes.is_empty() {
            let found = self.cached.iter().find(|it| it.0 == file && it.1.contains(&bytes.start));
            let Some((_, cached)) = found else { return false };
            bytes.start = cached.end;
        }
        true
    }
}
