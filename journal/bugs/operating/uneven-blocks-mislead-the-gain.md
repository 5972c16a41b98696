# Uneven blocks mislead the rule for "not gaining"

Fixed. A tester of that rule showed both cases on real nodes.

- One block of 7.2 MB arrived at 1.2 Mbit/s, on a chain of empty blocks every second. For its last 15 s the node said that it was stuck, and then it was synced.
- A chain of 1.6 Mbit/s had 3 MB in every fifteenth block. On 1 Mbit/s the root's age grew to 69 s, and only 18 of 160 statuses said stuck.

**Cause.** Rounds were counted by the clock, and one block can outlast all four. It also outlasted the two rounds for which a root's age is remembered, so the small blocks after it were compared only with each other.

**Fix.** While a block is arriving, whole or in chunks, the wait for one root counts as one round at most. The last root at which the node was synced is the first to compare with.
To count chunks as a gain would have hidden every node that loses ground, since those always receive some.

**Cost.** With blocks that each take longer than a round, the alarm needs four of them.

**Tests.** `one_large_block_leaves_a_node_stuck_only_if_it_stops_arriving` and `with_uneven_blocks_a_node_is_stuck_exactly_if_it_loses_ground`, in `monitor/gain.rs`. Both fail without the fix.
