# A clock that had been ahead left a node stuck after it was set

Fixed.

## How it showed

A node that had missed a handover started 30 days ahead. With its clock set right it stayed at `unknown_validators`, beside a peer that had the handover.

## Cause

Replies were checked by the time at which the engine had last taken in a header, and by that time all trust had expired.

## Fix

The engine publishes its time at each step. A clock that was ahead by less also made a node forget handovers that joiners still needed:
they are now forgotten only when the validators' own time agrees.

## Cost

None.

## Test

`a_node_that_started_with_its_clock_far_ahead_follows_a_handover_once_the_clock_is_set`, in `crates/sync/tests/traps/trust.rs`;
`a_clock_that_is_ahead_makes_a_node_forget_no_handover`, in `crates/chain/tests/validators/`.
