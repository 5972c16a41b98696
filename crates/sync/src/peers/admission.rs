//! Telling a peer that is busy from one that lacks what it is asked for, where both answer empty.
//!
//! Other clients have no word for being busy: reth answers empty whatever it has no room for, and its other
//! callers can take all of that room. So a refusal of something that a peer should have first lowers how many
//! requests it is sent at once. It is believed only if the peer keeps refusing with nothing else to do for us.
//! Answers raise the limit again, so none outlasts its cause.

/// The limit rises by one for this many answers. That is an eighth in each round trip, and a peer whose limit
/// is real refuses one request in nine.
const ANSWERS_PER_RAISE: usize = 8;

/// Refusals in a row are believed from this many on. Each lone one doubles the peer's backoff, so more
/// would keep a peer that has dropped our root idle for seconds.
const BELIEVED_REFUSALS: u32 = 3;

/// What a request asks for. A peer can have either without the other.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Wanted {
    State,
    Lists,
}

/// What one peer's empty answers have shown.
#[derive(Debug, Default)]
pub(super) struct Admission {
    /// The most requests that it is sent at once, if it has been busy.
    limit: Option<usize>,
    /// Its answers since the limit last changed.
    answers: usize,
    state_refusals: Refusals,
    list_refusals: Refusals,
}

/// A peer's refusals of one kind of request, since it last served that kind.
#[derive(Clone, Copy, Debug)]
enum Refusals {
    Doubted(u32),
    Believed,
}

impl Default for Refusals {
    fn default() -> Self {
        Self::Doubted(0)
    }
}

impl Admission {
    /// Whether it may be sent a request beside those that are `open`.
    pub(super) fn has_room(&self, open: usize) -> bool {
        self.limit.is_none_or(|limit| open < limit)
    }

    pub(super) fn on_served(&mut self, wanted: Wanted) {
        *self.refusals(wanted) = Refusals::default();
        let Some(limit) = &mut self.limit else { return };
        self.answers += 1;
        if self.answers == ANSWERS_PER_RAISE {
            self.answers = 0;
            *limit += 1;
        }
    }

    /// Notes that it refused something that it should have, beside `others` that were open. Returns whether
    /// it may just have been busy.
    pub(super) fn on_refused(&mut self, wanted: Wanted, others: usize) -> bool {
        let refusals = self.refusals(wanted);
        let Refusals::Doubted(earlier) = *refusals else { return false };
        let count = earlier.saturating_add(1);
        if others == 0 && count >= BELIEVED_REFUSALS {
            *refusals = Refusals::Believed;
            // They have then shown no limit.
            self.limit = None;
            return false;
        }
        *refusals = Refusals::Doubted(count);
        self.limit = Some(others.clamp(1, self.limit.unwrap_or(usize::MAX)));
        self.answers = 0;
        true
    }

    fn refusals(&mut self, wanted: Wanted) -> &mut Refusals {
        match wanted {
            Wanted::State => &mut self.state_refusals,
            Wanted::Lists => &mut self.list_refusals,
        }
    }
}
