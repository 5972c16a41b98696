# A busy network came back from an outage only just, or not in time

Fixed. The fix below has since been replaced, in part or whole, by [a rule for how many blocks go into one write](../../blocks-in-one-write.md).

## How it showed

120 nodes on two cores were [killed for a minute](network-stays-behind.md), and have three minutes to come back. Four runs gave 151 s, 138 s, seven unsynced, and one with no time to spare.
In a fifth, from a load of 61 to 73%, 102 were unsynced.

## Cause

- Two nodes in that run [lacked a block](block-lost-in-an-outage.md), and never moved.
- Each missed block was applied by itself, with only the time that was spare. The median lag began at 33 roots, and was 15 after three minutes.
- Blocks were slow for want of processor time, and nodes took that for thin uplinks. They then sent one block at a time, told every peer of every change, and stepped twenty times a second.
  For the first 45 s the network's threads had 34 to 42% of the cores, against 16% before the outage.

Following also costs more than it did. With 26 nodes of each version on the same two cores at the same time, the writer of f90de9f took 16% more than that of 652b751.
Most of that is spread over the decoding and planning of pages, which has grown since a delta may reshape its page and a block is planned in portions. The rest comes in a burst about every
half minute, which unpacks and packs pages. No one function has a tenth of the difference, and that cost stays.

## Fix

Until it first answers, a restarted node applies stale blocks together, up to 1 MiB. That was once turned down, since it then does not hold their roots. But a restart ends its unbroken window anyway, and no peer has
been offered those roots. It holds every root that is fresh, and a node that was only paused still holds all.

While its writer is busy with blocks for over four fifths of the time, a node forgets how long blocks have taken. They come faster than it can use them, so the links are not the limit. If that does jam a thin uplink,
the writer soon runs out of blocks, and they are timed again.

Three runs were then made on a busy machine. The first had no time to spare before the outage, at 72 to 88%. In the others all were back after 86 s and 97 s, from loads of 74 to 76% and 70 to 78%.
No node was left behind. For the first 35 s the network's threads still had 40 to 45% of the cores, so the second change has not lowered that.

At `d0a5a73a` three runs of three passed, with the same 460 changes. All were back after 54, 53 and 53 s, from loads of 57 to 62%, 54 to 62% and 46 to 57%.

## Cost

After a restart, reads at the blocks that were stale by then are refused, as are those before the restart.

## Test

In `crates/sync/tests/traps/outages.rs`: `a_restarted_node_applies_stale_blocks_together…` and `a_node_offers_all_its_blocks_however_slowly_they_came_or_are_applied`.
