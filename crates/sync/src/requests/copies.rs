//! The one budget for asking a second peer while the first still has the request.
//!
//! A copy gets round a slow peer. If all peers are slow, it only slows them further. The two cases differ in
//! whether the copies are late too. Copies go to random peers, so a gang of a third cannot make it seem that they are.

/// What may be saved up, and owed, counted in copies.
const MAX_SAVED: f64 = 8.0;
const MAX_OWED: f64 = 4.0;

/// So many first requests pay for one copy that is late.
const REQUESTS_PER_COPY: f64 = 10.0;

/// How many more copies may turn out to be late.
#[derive(Clone, Copy, Debug)]
pub(super) struct CopyBudget(f64);

impl Default for CopyBudget {
    fn default() -> Self {
        Self(MAX_SAVED)
    }
}

impl CopyBudget {
    /// Whether only one task at a time may be copied.
    pub(super) fn is_spent(self) -> bool {
        self.0 <= 0.0
    }

    /// Notes an answer, and whether it came after its attempt's deadline. Silence costs nothing, since it is no work.
    pub(super) fn on_answer(&mut self, is_copy: bool, is_late: bool) {
        let gain = match (is_copy, is_late) {
            (false, _) => 1.0 / REQUESTS_PER_COPY,
            (true, false) => 1.0,
            (true, true) => -1.0,
        };
        self.0 = (self.0 + gain).clamp(-MAX_OWED, MAX_SAVED);
    }
}
