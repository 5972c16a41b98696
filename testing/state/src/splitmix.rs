//! Random numbers that can be looked up.
//!
//! A [`SplitMix`] is named by the seed, a topic and two numbers, and costs nanoseconds to make, so each
//! leaf has its own. It is SplitMix64, written out here because a scenario's state must not change
//! with the version of a library.

use larkspur_chain::SecretKey;

/// What a [`SplitMix`] decides. Generators of different topics are independent.
#[derive(Clone, Copy)]
pub enum Topic {
    /// An account's address.
    Address = 1,
    /// An account's nonce and balance.
    Account,
    /// A slot's position.
    Position,
    /// A slot's value.
    Value,
    /// Keys that share a prefix.
    Clump,
    /// A contract's code.
    Code,
    /// An order of leaves.
    Shuffle,
    /// What a block changes.
    Block,
    /// A validator's key.
    Validator,
    /// What the checker asks of a node.
    Visit,
    /// A value that the clones of a code share.
    Setting,
    /// A value that a large tree has many times.
    Favourite,
    /// A run of bytes that many codes have.
    Run,
}

/// The odd number nearest to 2^64 over the golden ratio: SplitMix64's step.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// A stream of random numbers.
#[derive(Clone)]
pub struct SplitMix(u64);

impl SplitMix {
    /// The stream with this name. Under one seed and topic, no two names start alike.
    #[inline]
    pub fn new(seed: u64, topic: Topic, a: u32, b: u32) -> Self {
        Self(seed).fork(topic as u64).fork(u64::from(a) << 32 | u64::from(b))
    }

    /// Another stream for each `name`.
    #[inline]
    pub fn fork(mut self, name: u64) -> Self {
        Self(Self(self.roll() ^ name).roll())
    }

    /// The next number.
    #[inline]
    pub fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(STEP);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    /// A number under `bound`, or zero if that is zero.
    #[inline]
    pub fn below(&mut self, bound: u32) -> u32 {
        ((u128::from(self.roll()) * u128::from(bound)) >> 64) as u32
    }

    /// A number from zero up to, but never, one.
    pub fn unit(&mut self) -> f64 {
        (self.roll() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// `mean` rounded up or down, so that it is right on average.
    pub fn round(&mut self, mean: f64) -> u32 {
        (mean + self.unit()) as u32
    }

    /// Fills `bytes` from the stream.
    #[inline]
    pub fn fill(&mut self, bytes: &mut [u8]) {
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.roll().to_le_bytes()[..chunk.len()]);
        }
    }

    /// The next `N` bytes.
    #[inline]
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill(&mut bytes);
        bytes
    }

    /// A secret key.
    pub fn key(&mut self) -> SecretKey {
        SecretKey::from_secret_bytes(self.bytes()).expect("all but one in 2^128 numbers are keys")
    }
}
