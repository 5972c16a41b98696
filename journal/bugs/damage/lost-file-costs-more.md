# The loss of a file of the log could cost more than that file had

Fixed.

## How it showed

`make outside` removes the oldest file of a follower's log, crashes it during the repair, and counts what it then fetches. It allows the file's size, a page, and the blocks since.
Once, at `64bdcc8`, the node fetched 5.01 MB where 4.93 were allowed. At `6811c89` one try of six fetched 6.22 MB where 4.92 were allowed. The node was synced again each time, and no answer was wrong.

In 40 tries of that damage alone, 38 fetched 75 to 83% of what was allowed, and one 98%. The server's request log shows that this one was sent 0.92 MB of one storage tree, then a block, and then that range again.

## Cause

A block that reaches the pivot ends a heal, since replaying it makes an ordinary follower complete. Replies that are on their way are then dropped, as they could undo the block. But no block brings back
what damage has cost. So the replay fell short, and the ranges were asked for again. It happened only if a block came while a large reply was on its way.

## Fix

A store that has lost records gives up its tip as soon as a peer serves its heal, as it did anyway once a replay had fallen short. With no such peer it still tries its blocks.
In 40 more tries the most that it fetched was 81% of what was allowed.

## Cost

A block that happens to write all that was lost no longer ends such a heal.

## Test

`a_new_block_does_not_make_a_node_drop_the_ranges_that_it_is_fetching_after_damage` in `crates/sync/tests/traps/losses.rs`, and the claim `repair` of `make outside`, whose limit is unchanged.
