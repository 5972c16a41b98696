# A heal that was served slowly made a node on late blocks stale

Fixed. It was known from reading the code, and had no test.

## How it showed

Three honest peers are four to six roots late, and a root is fresh for eight. A fourth has the head, and answers each request of a heal after 0.86 s.
Without that peer the node is always synced. With it, it said `syncing` for 11 to 33 s of 90.

## Cause

A heal that is being served keeps out blocks that fall short of its pivot. It gave way only after a second without an answer.

## Fix

It also gives way once the root that is being read would be stale within one root interval, if the next block is here and fresh. A heal that has written is undone, and the next one is put off, as after a stall.

The root must still be fresh. Otherwise blocks that come just too late would undo every heal, and leave the node stale most of the time.

## Wrong guess

That undoing was enough. At six roots the node went stale before the heal had written anything, with the block waiting.

## Cost

A node on late blocks stays on them if no heal can end before its root is stale. It is then some roots behind for longer, and answers throughout.

## What is left

If each block comes just after the root before it has gone stale, the heal does not give way. Beside peers that are seven roots late the node is then stale for 15.5 s of 90, where it is for 3.6 s without the heal.
With blocks that are 300 ms later still, the same heal helps: 15.1 s against 30.3. So to give way always would only move the cost.
`known_issue_a_slow_heal_does_not_keep_a_node_stale_whose_blocks_are_only_just_too_late` shows it.

## Tests

`a_heal_that_is_served_just_fast_enough_not_to_stall_does_not_make_a_node_on_late_blocks_stale`, which fails without the fix. For the opposite case, `blocks_that_are_too_late_to_keep_a_node_fresh_do_not_undo_its_heals`.
