# A node went back from a misdated root to its own ancestor

Fixed.

## How it showed

In seed 102026059 the validators date header 6 an hour ahead. A node that had held root 5 was complete at root 6, and knew no fresh header. Then a peer showed it header 4, which was still fresh, and it went back to that.

## Cause

A root is given up if the chain goes on below its number, at a time far from its own. Any fresh header below it but its parent counted as that. But the ancestors of a misdated header stay fresh for eight intervals.

## Fix

If the store's root is the later of the two, the lower header must also be dated after the moment from which the node has known that root to be its own. No ancestor is. That moment moves back with the clock.
A header that is over sixteen roots below needs no such date, since an ancestor that far back is not fresh.

## Cost

A node whose root really is from a time that never came keeps it until the chain's next header, and says meanwhile that it is syncing.

## Test

`a_root_that_is_dated_far_ahead_is_given_up_only_for_a_header_that_was_made_since` in `crates/sync/tests/traps/floor.rs`.
