//! The budget for copies of tasks that are not late, which is what honest peers pay for our caution.

/// It earns one byte for this many that verify.
const VERIFIED_PER_BYTE: usize = 100;

/// It starts with enough for a few dozen small copies. The cap keeps a long download from saving up
/// for large ones.
const FIRST_BYTES: usize = 256 << 10;
const MAX_BYTES: usize = 4 << 20;

/// One copy may cost at most one part in this many of what is left. So large tasks cannot spend what
/// the small ones need, and it is the small ones whose time is all round trips.
const MAX_DIVISOR: usize = 16;

/// What the request, the proof and the framing add to each copy.
const OVERHEAD_BYTES: usize = 2000;

/// The bytes that are left.
#[derive(Debug)]
pub(super) struct Budget(usize);

impl Budget {
    pub(super) fn new() -> Self {
        Self(FIRST_BYTES)
    }

    pub(super) fn earn(&mut self, verified_bytes: usize) {
        self.0 = MAX_BYTES.min(self.0 + verified_bytes / VERIFIED_PER_BYTE);
    }

    pub(super) fn affords(&self, bytes: usize) -> bool {
        bytes + OVERHEAD_BYTES <= self.0 / MAX_DIVISOR
    }

    pub(super) fn spend(&mut self, bytes: usize) {
        assert!(self.affords(bytes));
        self.0 -= bytes + OVERHEAD_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_cost_a_hundredth_of_what_verifies_and_large_ones_leave_enough_for_small_ones() {
        let (mut budget, mut spent) = (Budget::new(), 0);
        for _ in 0..1000 {
            budget.earn(1_000_000);
            while budget.affords(100_000) {
                budget.spend(100_000);
                spent += 100_000;
            }
        }
        assert!((8_000_000..=10_000_000 + FIRST_BYTES).contains(&spent), "{spent}");
        assert!(budget.affords(50_000));
    }
}
