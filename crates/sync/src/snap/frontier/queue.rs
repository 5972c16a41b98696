//! The order in which a heal pass takes its nodes.

use std::collections::BTreeSet;

use super::Among;
use crate::task::Place;

/// Places in the order in which they are taken.
#[derive(Debug, Default)]
pub(super) struct Queue {
    places: BTreeSet<(Rank, Place)>,
    /// The due ones again, so that they are found without a search.
    due: BTreeSet<(Rank, Place)>,
    /// Present if that is not the order of their keys. See [`Frontier::shuffle`](super::Frontier::shuffle).
    first_byte: Option<u8>,
}

/// Places of equal rank go by their keys.
type Rank = (u8, bool, u8);

impl Queue {
    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn count(&self, among: Among) -> usize {
        match among {
            Among::Due => self.due.len(),
            Among::All => self.places.len(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub(super) fn is_shuffled(&self) -> bool {
        self.first_byte.is_some()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Place> {
        self.places.iter().map(|(_, place)| place)
    }

    pub(super) fn insert(&mut self, place: Place, is_due: bool) {
        let key = ranked(place, self.first_byte);
        self.places.insert(key);
        if is_due {
            self.due.insert(key);
        }
    }

    pub(super) fn remove(&mut self, place: &Place) {
        let key = ranked(*place, self.first_byte);
        if self.places.remove(&key) {
            self.due.remove(&key);
        }
    }

    pub(super) fn shuffle(&mut self, first_byte: u8) {
        if self.first_byte.replace(first_byte).is_none() {
            for set in [&mut self.places, &mut self.due] {
                *set = set.iter().map(|(_, place)| ranked(*place, Some(first_byte))).collect();
            }
        }
    }

    /// Removes the first `most` places for which `is_taken` holds.
    pub(super) fn pop_first(
        &mut self,
        most: usize,
        among: Among,
        mut is_taken: impl FnMut(&Place) -> bool,
    ) -> Vec<Place> {
        let (searched, other) = match among {
            Among::Due => (&mut self.due, &mut self.places),
            Among::All => (&mut self.places, &mut self.due),
        };
        let mut places = Vec::new();
        for key in searched.extract_if(.., |(_, place)| is_taken(place)).take(most) {
            other.remove(&key);
            places.push(key.1);
        }
        places
    }
}

fn ranked(place @ (tree, path): Place, first_byte: Option<u8>) -> (Rank, Place) {
    let rank = match (first_byte, tree.account()) {
        (None, account) => (0, account.is_none(), 0),
        (Some(byte), None) => (path.first_key()[0] ^ byte, true, 0),
        // Passes that meet in one tree have bytes that differ only in their last bits.
        (Some(byte), Some(account)) => {
            (account[0] ^ byte, false, path.first_key()[0] ^ byte.reverse_bits())
        }
    };
    (rank, place)
}
