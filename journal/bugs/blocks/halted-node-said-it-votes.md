# A halted node said that it confirms blocks

Fixed. Found by a tester of the manual.

## How it showed

Beside `equivocation`, `/status` had `"voting": "with_witness"`.

## Cause

`voting` did not ask whether the node had halted.

## Fix

`voting` asks [the one gate](../../one-gate.md), and is then `behind`.

## Cost

None.

## Test

`a_halted_node_does_not_say_that_it_votes` in `crates/sync/tests/traps/votes/`.
