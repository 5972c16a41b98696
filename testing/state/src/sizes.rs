//! How many slots each contract starts with.
//!
//! Contracts are numbered from zero: the giants, then the others from the largest to the smallest.
//! The last of those are twins, in pairs. The sizes add up to the scenario's `slots` exactly.

use super::zipf::Zipf;
use crate::spec;

pub(super) struct Sizes {
    /// How many slots come before each contract, and at the end how many there are in all.
    starts: Vec<u32>,
    first_twin: u32,
}

impl Sizes {
    pub(super) fn deal(state: &spec::State) -> Self {
        let ordinary = state.ordinary_contracts();
        let spare = state.slots - state.reserved_slots() as u32;
        let zipf = Zipf::new(state.storage_skew);
        let per_weight = f64::from(spare) / zipf.weight_before(ordinary);

        let mut sizes = Vec::with_capacity(state.contracts as usize + 1);
        sizes.extend(&state.giants);
        let mut dealt = 0;
        for rank in 1..=ordinary {
            let due = ((per_weight * zipf.weight_before(rank)).round() as u32).clamp(dealt, spare);
            sizes.push(state.min_slots + due - dealt);
            dealt = due;
        }

        // The largest is never a twin: it takes what is left when each pair is evened out.
        let pairs = (state.twins * f64::from(state.contracts) / 2.0).round() as u32;
        let first_twin = state.contracts - 2 * pairs.min(ordinary.saturating_sub(1) / 2);
        for first in (first_twin as usize..sizes.len()).step_by(2) {
            let both = sizes[first] + sizes[first + 1];
            sizes[first..first + 2].fill(both / 2);
            sizes[state.giants.len()] += both % 2;
        }

        sizes.push(0);
        let mut total = 0;
        for size in &mut sizes {
            total += std::mem::replace(size, total);
        }
        Self { starts: sizes, first_twin }
    }

    /// How many slots an account starts with.
    pub(super) fn of(&self, account: u32) -> u32 {
        match self.starts.get(account as usize..) {
            Some([start, end, ..]) => end - start,
            _ => 0,
        }
    }

    /// The account whose storage this account starts with: its elder twin, or itself.
    pub(super) fn original(&self, account: u32) -> u32 {
        let twins = self.first_twin..self.starts.len() as u32 - 1;
        if twins.contains(&account) { account - (account - twins.start) % 2 } else { account }
    }

    /// The contract that has the `nth` of all slots, and that slot's number in it.
    pub(super) fn locate(&self, nth: u32) -> (u32, u32) {
        let contract = self.starts.partition_point(|start| *start <= nth) - 1;
        (contract as u32, nth - self.starts[contract])
    }
}
