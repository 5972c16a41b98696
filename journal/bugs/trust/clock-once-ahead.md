# A clock that was once ahead lengthened trust, and spoiled `network current`

Open: the fix below was undone. On a validator's machine a header's date comes from that same clock, so a fresh header does not show that the clock is right. Its tester set the clock back for one block, and the node lost all trust for good, at once or at a restart weeks later. `one_block_under_a_clock_that_is_behind_shortens_no_trust` guards against that.

A tester of validators found it.

## How it showed

A validator's machine was a week ahead for one block. With its clock right again, its node had 21 days of trust left, of 14, and wrote a network file that started no node.

## Cause

The time at which the validators were last seen in office only ever rose.

## Fix

A fresh header with a higher number than the latest shows that the validators' clock agrees with ours. All noted times that are in the future are then set to now, those of retirements too.

To do that at every start would be wrong: a machine that boots with its clock behind would lose its trust. A replayed header has a lower number, and changes nothing.

## Cost

None. Until the chain goes on, the node cannot tell which of its two times was wrong, and keeps the later.

## Test

`a_clock_that_was_once_ahead_lengthens_no_trust_once_the_chain_has_gone_on` and `a_clock_that_is_behind_and_an_old_header_shorten_no_trust` in `crates/chain/tests/validators.rs`.
