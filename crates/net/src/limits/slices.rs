//! Keeps equal slices of bytes only once.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use twox_hash::XxHash3_64;

/// An answer is kept and forgotten in slices of this size. It is the least that a socket is let hold unsent.
pub(super) const SLICE_BYTES: usize = 32 << 10;

pub(super) struct Slice {
    hash: u64,
    pub(super) bytes: Vec<u8>,
}

/// The slices of `answer`. They are measured from its end, since only the request's id at its start sets it apart
/// from another peer's, and ids differ in length.
pub(super) fn cut(answer: &[u8]) -> Vec<Slice> {
    let slice = |bytes: &[u8]| Slice { hash: XxHash3_64::oneshot(bytes), bytes: bytes.to_vec() };
    answer.rchunks(SLICE_BYTES).rev().map(slice).collect()
}

/// Whoever has [added](Self::add) a slice must [release](Self::release) it, and must not clone it.
#[derive(Default)]
pub(super) struct Slices {
    by_hash: HashMap<u64, Weak<Slice>>,
    count: usize,
}

impl Slices {
    pub(super) fn bytes(&self) -> usize {
        self.count * SLICE_BYTES
    }

    pub(super) fn add(&mut self, slice: Slice) -> Arc<Slice> {
        let known = self.by_hash.get(&slice.hash).and_then(Weak::upgrade);
        if let Some(equal) = known.filter(|it| it.bytes == slice.bytes) {
            return equal;
        }
        let slice = Arc::new(slice);
        self.by_hash.insert(slice.hash, Arc::downgrade(&slice));
        self.count += 1;
        slice
    }

    /// Returns how many bytes that has freed.
    pub(super) fn release(&mut self, slice: Arc<Slice>) -> usize {
        let Some(slice) = Arc::into_inner(slice) else { return 0 };
        self.by_hash.remove(&slice.hash);
        self.count -= 1;
        SLICE_BYTES
    }
}

/// One holder's part of the memory of `slice`.
pub(super) fn share(slice: &Arc<Slice>) -> usize {
    SLICE_BYTES.div_ceil(Arc::strong_count(slice))
}
