//! Drawing lots for who fetches from afar what all fellows need at the same moment.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

/// One joiner's lots, from its secret seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lots(pub u64);

impl Lots {
    /// The first byte of the keys at which a shared heal begins.
    pub(crate) fn first_byte(self) -> u8 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self.0) as u8
    }

    /// How long to wait for one of so many `fellows` to get the root or block of this `number`. About one of them
    /// does not wait, and the number that have stopped waiting doubles at even steps until the `longest` wait.
    pub(crate) fn wait(self, number: u64, fellows: usize, longest: Duration) -> Duration {
        let lot = BuildHasherDefault::<DefaultHasher>::new().hash_one((self.0, number));
        let count = fellows as u64 + 1;
        longest * (lot % count + 1).ilog2() / count.ilog2().max(1)
    }
}
