# Records that had been dropped stayed lost when the device came back

Partly fixed. Found by a developer, while fixing [a larger outage](mending-drops-part-of-an-outage.md). A tester of the fixes showed it too, with one `verify` during an outage.

## How it showed

One sector or one file of a lone validator's store failed reads for longer than the retries take, while the rest of the device worked. It then worked again, but the store had no root. Maintenance had even removed that file, as garbage.

## Cause

Only time tells a bad sector from one that is away, and dropping a record was final.

## Fix

A store that has confirmed a block notes in its commits where its log ended before the drop, and one unreadable place in each file (`dropped.rs`). It does no routine compaction until it has a root again, so the log up to there stays whole.
Each opening and the scrub try those places. When all can be read, a repair goes back to that state, if it has the root. If it has not, the places that this try could not read take the place of the others, so a repair does not follow a repair for ever.

| other way | why not |
|---|---|
| Wait longer before dropping | No time is long enough, and a peer cannot repair a node that waits. |
| Pin the state before the drop | An opening checks a pinned base, and repairs it if it is damaged. |
| Put the old records back in the index | A drop also merges the pages that are left, and hides deltas. Going back undoes all of that with code that exists. |

## Cost

A field of format 12's commits. Such a node keeps its garbage, up to its size limit, until it has a root. Its scrub reads a bad sector again at the start of each pass, and ever more seldom within it.

Going back also rolls back a heal that has begun since the drop, as any repair does with a heal over a whole root. A tester saw a node fetch 61 MB after that, where it would have needed 27.
That was kept, since staying in the heal loses the confirmed root if the peers then vanish. Pinning the root under the heal would keep both, and has not been tried.

## What is left

A store that is near its size limit or the end of its disk compacts all the same, and the way back may then be gone. A node that has only followed notes nothing, since its peers have its state.
A crash in the repair that drops the records can lose the way back too.

A tester of this fix found two more cases. No fix has been tried for either.

- The whole block log is away too, at a start. Only that says whether the node has confirmed a block, so it takes itself for a follower and notes nothing. Noting the drop on every node may cure that.
- Another sector stays bad, though a saved block makes up for it. The store waits for all its places, and so never tries. Trying whenever one more place is back may cure that.

## Test

`crates/store/tests/store/returning_sectors.rs`. Those two cases have `known_issue_the_root_comes_back_if_the_block_log_was_away_too` and `known_issue_the_root_comes_back_beside_a_bad_sector_that_a_saved_block_makes_up_for`.
