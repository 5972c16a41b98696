# A node whose heals were late waited for blocks before each of them

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed.

## How it showed

Seed 1000000000437 passed, but took 116 s to settle, and failed after a change to the store. A gang offers blocks and holds them back, and the honest peers have none.

## Cause

After each heal the node waited four intervals and a second for its next block. The next heal then had that many more roots to make up, and ended too late
more often than not. So the seed passed only once a few blocks happened to change little.

## Fix

While heals [are late](../sync/heal-needs-time.md), a node that has waited out its patience does not wait again until a block has come. It still asks for blocks, and they end a heal as before.
Where uplinks are thin it waits as it did.

The seed was run 16 times, with its round trips and job times longer by up to 2 ms. It settled in 76 to 128 s before, and in 72 to 82 s now. The limit is 600 s.

## Cost

Such a node heals without a pause, so it fetches busy leaves more often.

## Test

`a_node_whose_heals_are_late_does_not_wait_in_vain_for_blocks_before_each` in `crates/sync/tests/traps/live_chain/`. Its node was stale for 76 s of 100, and is for 39 s.
Its only peer also sits on the requests for blocks.
