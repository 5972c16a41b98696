# An unchecked block that was sent again was refused, and applied all the same

Fixed. Found by a tester of the operator's tools. 0.2.0 has it too.

## How it showed

A node without a root took block 9 unchecked, with -32020. Sent again, it got -32003, "its parent is missing: this node is at block 2". The node applied it later.

## Cause

The engine knew only the base and the tip, and refused whatever followed neither.

## Fix

It knows the hashes of the waiting blocks, and answers one of those with -32020 and the number after the tip.
The hashes of blocks that have been written for lack of room are not kept. A block with such a number gets -32020 and the number after the base, which is right on either branch.

## Cost

A validator that repeats such a written block still starts over from the base.

## Test

`an_unchecked_block_that_is_sent_again_is_not_refused`
