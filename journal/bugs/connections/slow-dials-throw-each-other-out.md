# Far peers threw each other out a second after they had come

Fixed.

## How it showed

In simulator seed 1000040002322 a node with two slots had honest peers only 674 ms away. Two in three of them lost their slot after one second, some of them just as they had been judged useful. After ten minutes it had not healed.

## Cause

A dial keeps its slot for a second, so three slow ones were under way for each swap. [A slow dial may take the place of a peer that overtook it](far-peer-loses-every-swap.md),
but every peer that had connected since it began was taken for one, even a peer that had been dialled earlier.

## Fix

A peer has overtaken a dial only if it was dialled later.

## Cost

None measured. The later of two slow dials may now be refused, and then waits like any that failed.

## Test

`a_slow_dial_does_not_throw_out_a_server_that_was_dialled_before_it_and_has_just_come` in `crates/net/src/peer_manager/tests/`, and
`a_joiner_with_two_slots_keeps_its_far_peers_long_enough_to_heal` in `testing/simulator/src/tests/`.
