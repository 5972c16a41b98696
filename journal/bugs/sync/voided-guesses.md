# One near peer could void all of a heal's guesses

Fixed.

## How it showed

Two peers keep one root each. The nearer answers all else truly, and refuses [guesses](heal-needs-time.md) or answers them with one byte. The node was stale for 47 s of 100.

## Cause

Guesses went by rank, are made once, and are never a failure. A refusal costs a few bytes of the allowance. So that peer stayed first, and got them all.

## Fix

When a pass needs a node that was guessed, and the answer did not have it, the time is noted against the peer that answered. So it is when guesses are late. Of the peers that can take guesses, only those get them
whose last miss is the oldest. An honest peer misses too, for example when it has dropped the root. It is not blamed, and alone it gets all the guesses as before.

A peer that connects again starts without a miss, but must deliver before it gets any guess.

## Cost

Guesses may go to a slower peer.

## Test

`a_peer_that_is_first_by_rank_cannot_void_all_guesses` in `crates/sync/tests/traps/live_chain/`, and
`a_peer_that_was_late_with_guesses_does_not_get_the_next_ones_by_being_quick_with_all_else` in `crates/sync/src/requests/tests.rs`.
