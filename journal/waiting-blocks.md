# Blocks that wait are saved, and the 2 s count from verification

**Status: stands.**

**Problem.** Promise 3 lets verified data wait at most 2 s to be durable. [Rolling forward](rolling-forward.md) fetches no block before it
can be applied, but it fetches several at once. One that overtook another stayed in memory for as long as peers withheld the earlier one.
The documents admitted this, and the simulator exempted it.

**Options.** Only the last was built.

- *Fetch one run of blocks at a time.* Nothing overtakes. But one peer's uplink then sets the pace of every roll and of every follower that catches up.
- *Leave the reply unverified until it can be applied.* That keeps the letter of the promise, and the block is fetched again all the same.
- *Give up the missing block after a second.* Healing would have to make up for it, a follower cannot do it at all, and on a slow link blocks overtake by more than that.
- *Save them.* A checkpoint writes the blocks that have waited a second to one file, with their signed headers. The store does not look into it, and it needs
  no checksum, since a restart verifies them again. A block that is applied within a second is never written, so a healthy node pays nothing.

It runs on the checkpoint's thread and not the writer's, so it also covers a block that is slow to apply. With the exemption gone,
`larkspur-lab simulate --seeds 7000000..7002000` passes.

**The writer's queue.** The second before a checkpoint was counted from the end of a write, and up to 128 MiB could queue before that (835 ms at worst, on one
core). It now counts from verification, and no reply is verified while a write has waited half a second. Requests go on, so the link stays busy
through a long write. A limit in bytes from the writer's measured rate would be tighter after a burst, but needs a slow start and an estimate that
blocks and ranges both disturb.

## A block that could never be checked

Seed 7000283 was charged with losing a block in a restart, and we first suspected the I/O error just before it, or the check. In fact the node had been down for longer than the trust
period, and came back with a network file of the next epoch. Its next block was signed by validators whom it no longer trusted. It asked fifteen peers for it, took each
true answer for a refusal, and counted that against them. It now works out the block's epoch from the header before it, and heals if that is not trusted. A
download that rolls forward has no such header after a restart, so the store keeps the epoch beside the number of the next block.
