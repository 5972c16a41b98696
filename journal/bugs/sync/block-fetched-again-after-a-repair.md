# An empty block was fetched again after a repair and a power cut

Fixed.

## How it showed

In seed 104100014 a node fetches block 16 just after a repair. Under two seconds later it loses its power, and then it fetches that block again. Promise 3 does not allow that.

## Cause

The block left the root as it was, and had been replayed over the damaged store. The heal's last write was durable, and the declaration was not. So the store opened complete at its base, block 15,
and the engine went on from there and not from the later tip.

## Fix

After an opening, a later tip that has the same root and is vouched for is declared first.

## Cost

None.

## Test

`an_empty_block_that_was_replayed_after_a_repair_is_not_fetched_again` in `testing/simulator/src/tests/`.
