//! How much room a full disk must have again before the store is opened.
//!
//! With the room of a whole checkpoint every node goes on. A joiner waits for that much, since with less it would
//! download the same data and lose it over and over. A node that has had a root needs little for its next block, and may
//! have followed for months with less, so it tries earlier.

/// The room that a node waits for.
#[derive(Debug)]
pub(super) struct Room {
    least_bytes: u64,
    most_bytes: u64,
    /// Whether the store was last seen without a base.
    is_joining: bool,
    /// The number of the base that it was last seen with.
    base: Option<u64>,
    /// How often it has gone on since that changed.
    tries: u32,
}

impl Room {
    /// The first try takes `least_bytes`, and none more than `most_bytes`.
    pub(super) fn new(least_bytes: u64, most_bytes: u64) -> Self {
        Self { least_bytes, most_bytes, is_joining: false, base: None, tries: 0 }
    }

    /// Notes the number of the open store's `base`. Only a new base is sure to be durable, so no other write counts as a gain.
    pub(super) fn on_base(&mut self, base: Option<u64>) {
        self.is_joining = base.is_none();
        if base != self.base {
            self.base = base;
            self.tries = 0;
        }
    }

    /// Notes that the store goes on.
    pub(super) fn on_try(&mut self) {
        self.tries = self.tries.saturating_add(1);
    }

    /// The room for the next try. Each try that gains nothing doubles it.
    pub(super) fn room_to_try(&self) -> u64 {
        if self.is_joining {
            return self.most_bytes;
        }
        self.least_bytes.saturating_mul(2u64.saturating_pow(self.tries)).min(self.most_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room of the next `count` tries, after each of which the store has this `base`.
    fn tries(room: &mut Room, base: Option<u64>, count: usize) -> Vec<u64> {
        let try_once = |_| {
            let bytes = room.room_to_try();
            room.on_try();
            room.on_base(base);
            bytes
        };
        (0..count).map(try_once).collect()
    }

    fn room_at(base: Option<u64>) -> Room {
        let mut room = Room::new(4, 128);
        room.on_base(base);
        room
    }

    #[test]
    fn a_joiner_always_waits_for_the_room_of_a_checkpoint() {
        assert_eq!(tries(&mut room_at(None), None, 3), [128; 3]);
    }

    #[test]
    fn a_follower_that_gains_nothing_doubles_the_room_and_never_waits_for_more_than_a_checkpoint() {
        let tries = tries(&mut room_at(Some(7)), Some(7), 200);
        assert_eq!(tries[..5], [4, 8, 16, 32, 64]);
        assert_eq!(tries[5..], [128; 195]);
    }

    #[test]
    fn a_follower_begins_with_the_least_room_again_after_each_new_block() {
        let mut room = room_at(Some(7));
        tries(&mut room, Some(7), 9);
        for number in 8..20 {
            room.on_base(Some(number));
            assert_eq!(tries(&mut room, Some(number), 2), [4, 8]);
        }
    }

    #[test]
    fn a_store_that_has_not_been_opened_yet_is_tried_with_the_least_room() {
        assert_eq!(tries(&mut Room::new(4, 128), None, 3), [4, 128, 128]);
    }

    #[test]
    fn a_joiner_that_has_become_complete_waits_as_a_follower_does() {
        let mut room = room_at(None);
        tries(&mut room, None, 9);
        room.on_base(Some(0));
        assert_eq!(room.room_to_try(), 4);
    }

    #[test]
    fn files_that_are_larger_than_a_checkpoint_do_not_raise_the_room() {
        assert_eq!(Room::new(1_000, 128).room_to_try(), 128);
    }
}
