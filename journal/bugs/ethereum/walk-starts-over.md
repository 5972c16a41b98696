# The walk to the floor began again at each start, and a pruned source left no way out

Fixed. It was a known issue, and a tester reproduced it. A tester of upgrades found a second way into it.

**How it showed.** With one restart, 2,001 headers took 3,217 calls. Under a pruned source the status did not name `--forget-finalized`. A node of 0.3.0 that had once given `finalized` fetched every header since then after its upgrade.

**Cause.** The walk was only in memory. Format 12 saved no descendant of the floor.

**Fix.** The two ends of a long walk are saved with the source's notes. A walk that fails names the floor and the flag. A floor without a descendant takes the oldest held root as one, if that root is over 64 blocks higher: the node has followed the source from the one to the other.

**Cost.** One write of the notes for each 256 headers, and two fields of format 14. A node of 0.3.0 that had followed its source away from a finalized block is not found out.

**Test.** `a_long_walk_goes_on_where_it_was_after_a_new_head_and_after_a_restart` and `a_source_that_has_pruned_the_way_to_the_floor_is_reported_with_the_way_out`. The upgrade is in `a_floor_that_was_saved_without_a_descendant_is_not_walked_to_again`.
