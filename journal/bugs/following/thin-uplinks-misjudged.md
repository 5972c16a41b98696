# Thin uplinks were taken for quick ones, and a quick one for thin

The turns and probes described here were replaced by [blocks in chunks](../../blocks-in-chunks.md).

Fixed. These are four flaws in [the fix for thin uplinks](jam-on-thin-uplinks.md).

## How it showed

All but the first are with 24 real engines in virtual time.

1. **One slow peer made a node stale.** It sent one block late, and then offered each next one and never sent it. The other three peers held every root and had no blocks.
2. **Small blocks between large ones** jammed uplinks that were a quarter full. The last follower was 36 roots behind after 60.
3. **After an outage of all,** for ten roots, the last follower was 46 behind after 80 more, and still losing ground.
4. **One peer that faked its receipts** put the last follower 32 roots behind in 50.

## Cause

1. It was the only peer that had been timed, so the uplink seemed thin. The node then waited 32 intervals before it healed, and a root is fresh for eight.
2. A small block is quick on any uplink, and its time took the place of the last large one's.
3. A restarted node serves no root until it has caught up. So it was taken for a joiner, which is not timed and takes no turns. With that mended, the lag rose before it fell,
   and was not below its first value when the patience ran out. All then turned to healing.
4. Any one quick receipt refuted every slow one.

## Fix

1. A node is no more patient than usual if over a third of its peers hold the next root and do not offer its block.
2. A quick block counts for nothing if two of the newest eight are over twice its size. That replaces the size of the last slow block, which any peer could set.
3. A restarted node with a whole state says so, by the size in its `Holding`, and is treated as a follower. In a jam, a node waits again if its lag is three roots below its worst, and [has gained since the last wait](swinging-lag-renews-the-wait.md).
4. Once most dialled peers have been slow, in three subnets or more, it takes quick receipts from three subnets to refute them. Taking none at all left quick uplinks a root behind
   under a gang. A gang could still fake enough, [until receipts became probes](gang-takes-thin-uplinks.md).

The last follower was then at most 2 roots behind with small blocks. It was back at 2 within 61 roots of the outage, and within 34 with the faked receipts, from a worst lag of 10.

## Cost

No message has changed its form. A `Holding` with no roots may now have a size.

A gang that is two thirds of a node's peers, where the rest have no blocks, can still have it wait 32 intervals.

## Test

In `crates/sync/tests/traps/thin_uplinks.rs`, in that order: `one_peer_that_is_slow_with_blocks…`, `small_blocks_between_large_ones…`, `followers_on_thin_uplinks_come_back_from_an_outage_of_them_all`
and `one_peer_that_fakes_its_receipts…`.
