//! Whether to keep the pivot for late peers that are about to have it, when the majority has moved on.
//!
//! An honest peer may be a few roots late, and must then be waited for. But a peer that never delivers can
//! always seem about to, and each root that the node waits for it makes the heal longer. Until the wait is
//! over the two look alike. So after each wait that was in vain, more pivots go without one.
//!
//! A peer can also deliver, and too late each time. The heals that it keeps a pivot for then end at stale roots,
//! where a few short passes with the others might have done. The node cannot tell which would, so it alternates
//! between waiting for such peers and going by the majority alone.

use larkspur_wire::PeerId;

use crate::peers::Peers;
use crate::task::Pivot;

/// How many pivots go without a wait after the first that was in vain. It is four times as many each time.
const FIRST_PIVOTS: u32 = 16;

/// A late peer that connects afterwards is waited for again within this many.
const MAX_PIVOTS: u32 = 256;

/// After this many pivots that were served and still brought no fresh root, the majority alone chooses for a while.
/// A peer that is late on purpose can make each of them last most of a minute.
const FIRST_FRUITLESS: u32 = 2;

/// Each further time takes this many more. Heals from a slow, honest peer get shorter one by one, so each longer
/// interruption must be followed by more of them in a row.
const MORE_FRUITLESS: u32 = 6;

/// The current wait, and what the earlier ones have shown.
#[derive(Debug, Default)]
pub(super) struct Waits {
    /// The pivot that has been kept, and the peers that were then about to get it.
    current: Option<(Pivot, Vec<PeerId>)>,
    /// For how many pivots waiting was last given up, and how many of those are left.
    given_up_for: u32,
    pivots_left: u32,
    /// How many turns the majority has had since a heal last ended at a fresh root, and how many pivots
    /// have been served without bringing one since then, or since the last turn began.
    turns: u32,
    fruitless: u32,
    /// For how many more pivots the majority has its turn.
    turn_left: u32,
}

impl Waits {
    /// Whether it is the turn of the majority, in which no pivot is kept for a few peers.
    pub(super) fn is_votes_turn(&self) -> bool {
        self.turn_left > 0
    }

    /// Whether `pivot` is kept for the peers that are `approaching` it.
    pub(super) fn keeps(&mut self, pivot: Pivot, approaching: Vec<PeerId>) -> bool {
        if approaching.is_empty() || self.pivots_left > 0 {
            return false;
        }
        if self.current.as_ref().is_none_or(|(kept, _)| *kept != pivot) {
            self.current = Some((pivot, approaching));
        }
        true
    }

    /// Whether `pivot` has been kept for `peer`.
    pub(super) fn has_kept(&self, pivot: Pivot, peer: PeerId) -> bool {
        self.current
            .as_ref()
            .is_some_and(|(kept, awaited)| *kept == pivot && awaited.contains(&peer))
    }

    /// Notes that `pivot` is being left before the store is complete.
    pub(super) fn on_left(&mut self, pivot: Pivot, peers: &Peers) {
        self.pivots_left = self.pivots_left.saturating_sub(1);
        self.turn_left = self.turn_left.saturating_sub(1);
        let Some((_, awaited)) = self.current.take().filter(|(kept, _)| *kept == pivot) else {
            return;
        };
        let mut awaited = awaited.into_iter().filter_map(|id| peers.get(id));
        if awaited.any(|peer| peer.holdings().has_served_from(pivot.number)) {
            self.given_up_for = 0;
            self.on_fruitless();
        } else {
            self.given_up_for = (self.given_up_for * 4).clamp(FIRST_PIVOTS, MAX_PIVOTS);
            self.pivots_left = self.given_up_for;
        }
    }

    /// Notes that a heal has ended, and whether its root `is_fresh`.
    pub(super) fn on_healed(&mut self, is_fresh: bool) {
        if is_fresh {
            self.turns = 0;
            self.fruitless = 0;
        } else if self.is_votes_turn() {
            self.turn_left -= 1;
        } else {
            self.on_fruitless();
        }
    }

    fn on_fruitless(&mut self) {
        self.fruitless += 1;
        if self.fruitless >= FIRST_FRUITLESS + self.turns * MORE_FRUITLESS {
            self.turns += 1;
            self.fruitless = 0;
            self.turn_left = (self.turns * FIRST_PIVOTS).min(MAX_PIVOTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_peer_whose_heals_need_ten_in_a_row_to_become_fresh_gets_them() {
        let (mut waits, peers) = (Waits::default(), Peers::new(usize::MAX));
        let mut heals_in_a_row = || {
            let mut heals = 0;
            while !waits.is_votes_turn() {
                waits.on_healed(false);
                heals += 1;
            }
            while waits.is_votes_turn() {
                waits.on_left(Pivot::default(), &peers);
            }
            heals
        };
        assert_eq!([(); 3].map(|()| heals_in_a_row()), [2, 8, 14]);
    }

    #[test]
    fn a_turn_of_the_vote_ends_even_if_each_of_its_heals_gets_to_a_stale_root() {
        let mut waits = Waits::default();
        (0..FIRST_FRUITLESS + FIRST_PIVOTS).for_each(|_| waits.on_healed(false));
        assert!(!waits.is_votes_turn());
    }
}
