//! `values = "real"`: values, nonces, balances and codes that repeat and compress as mainnet's do.
//!
//! The shares were counted in a range of mainnet's state of 2022, and those of large trees then shifted
//! to the mean of a census of 2025. `journal/real-machines-in-the-lab.md` has what comes of them.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use alloy_primitives::U256;

use super::genesis::Value;
use super::zipf::Zipf;
use super::{Genesis, SplitMix, Topic};

/// So many in a hundred lie evenly in the range.
type Shares = [(u32, RangeInclusive<u32>)];

/// A tree of up to this many slots holds a contract's settings, and a larger one its users' data.
const SMALL_TREE_SLOTS: u32 = 256;
const SMALL_TREE_BYTES: &Shares =
    &[(17, 1..=1), (18, 2..=18), (49, 20..=20), (6, 21..=31), (10, 32..=32)];
const LARGE_TREE_BYTES: &Shares = &[
    (23, 1..=1),
    (14, 2..=4),
    (15, 5..=8),
    (13, 9..=12),
    (4, 13..=18),
    (16, 20..=20),
    (5, 21..=31),
    (10, 32..=32),
];
/// The percent of a large tree's values that come from its own favourites, and how many those are.
const FAVOURITE_PERCENT: u32 = 65;
const FAVOURITES: u32 = 1_000;
static FAVOUR: LazyLock<Zipf> = LazyLock::new(|| Zipf::new(1.0));

const NONCES: &Shares = &[(5, 0..=0), (43, 1..=1), (30, 2..=3), (18, 4..=15), (4, 16..=1_000)];
const BALANCE_BYTES: &Shares = &[(35, 0..=0), (7, 1..=5), (27, 6..=6), (30, 7..=7), (1, 8..=8)];
const GWEI: u64 = 1_000_000_000;

/// The share of the contracts that the commonest 1, 10, 100 and 1,000 codes have.
const CLONE_SHARES: [f64; 4] = [0.08, 0.49, 0.83, 0.95];

/// Code is made of runs, of which this percent comes from a pool that all codes share.
const RUN_BYTES: usize = 64;
const POOLED_RUN_PERCENT: u32 = 72;
const POOLED_RUNS: u32 = 64;

fn draw(shares: &Shares, rng: &mut SplitMix) -> u32 {
    let mut roll = rng.below(100);
    for (percent, range) in shares {
        if roll < *percent {
            return range.start() + rng.below(range.end() - range.start() + 1);
        }
        roll -= percent;
    }
    unreachable!("the shares add up to a hundred")
}

impl Genesis {
    /// The value that `rng` draws for a slot of `contract`.
    pub(super) fn real_value(&self, contract: u32, slot: u32, mut rng: SplitMix) -> Value {
        if self.slots_of(contract) <= SMALL_TREE_SLOTS {
            // The clones of a code agree on half of their settings.
            if let Some(code) = self.code_of(contract).filter(|_| rng.below(2) == 0) {
                rng = self.rng(Topic::Setting, code, slot);
            }
            return Value::random(draw(SMALL_TREE_BYTES, &mut rng), &mut rng);
        }
        if rng.below(100) < FAVOURITE_PERCENT {
            rng = self.rng(Topic::Favourite, contract, FAVOUR.rank(rng.unit(), FAVOURITES));
        }
        match draw(LARGE_TREE_BYTES, &mut rng) {
            1 if rng.below(100) < 70 => Value::ONE,
            len => Value::random(len, &mut rng),
        }
    }

    /// Fills a code with runs.
    pub(super) fn fill_real_code(&self, code: &mut [u8], rng: &mut SplitMix) {
        for run in code.chunks_mut(RUN_BYTES) {
            if rng.below(100) < POOLED_RUN_PERCENT {
                self.rng(Topic::Run, rng.below(POOLED_RUNS), 0).fill(run);
            } else {
                rng.fill(run);
            }
        }
    }
}

/// The nonce that an account begins with.
pub(super) fn nonce(is_contract: bool, rng: &mut SplitMix) -> u64 {
    if is_contract { 1 } else { draw(NONCES, rng).into() }
}

pub(super) fn balance(is_contract: bool, rng: &mut SplitMix) -> U256 {
    let bytes = draw(BALANCE_BYTES, rng);
    // Of contracts, 97 in a hundred have nothing.
    if bytes == 0 || (is_contract && rng.below(65) >= 3) {
        return U256::ZERO;
    }
    let wei = U256::from_be_slice(&Value::random(bytes, rng)).to::<u64>();
    U256::from(if wei >= GWEI && rng.below(100) < 22 { wei - wei % GWEI } else { wei })
}

/// For each code, how many clones it and the commoner codes have. A clone is a contract other than
/// the first with its code.
pub(super) fn clone_counts(contracts: u32, codes: u32) -> Vec<u32> {
    let share = |count: u32| {
        let decades = libm::log10(count.into());
        let decade = decades as usize;
        let (to, part) = match CLONE_SHARES.get(decade + 1) {
            Some(next) => (*next, decades - decade as f64),
            None => (1.0, (decades - 3.0) / (libm::log10(codes.into()) - 3.0).max(1e-9)),
        };
        let from = CLONE_SHARES[decade.min(3)];
        from + (to - from) * part
    };
    let mut clones = 0;
    let count_up_to = |count: u32| {
        let users = (f64::from(contracts) * share(count) / share(codes)).round() as u32;
        clones = users.saturating_sub(count).clamp(clones, contracts - codes);
        clones
    };
    (1..=codes).map(count_up_to).collect()
}
