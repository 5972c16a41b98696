# Records that had been dropped stayed lost when the device came back

Replaced by [one rule](../../a-set-back-store-deletes-nothing.md), which closes what was left but for root sources. Found by a developer, while fixing [a larger outage](mending-drops-part-of-an-outage.md). A tester of the fixes showed it too, with one `verify` during an outage.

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

## The second fix

A tester of the first fix found the first two of these. Each lost the root for good, and each has a test that failed.

| case | cause | fix |
|---|---|---|
| The whole block log was away too, at a start | Only that says whether the node has confirmed a block, so it noted nothing. | Every store with a signed base notes a drop. That covers a follower and a restored backup too. |
| Another sector stayed bad, though a saved block made up for it | The store waited for all its places, and then tried one state. | It tries whenever one more place is back, and takes all of a repair's second step on the log as it was. |
| A crash in the repair that drops the records | Only the repair's snapshot had the note. The next repair noted an end after the first one's writes, which hide records. | The first commit of a repair has it. |
| The store was near its size limit, or short of disk | It compacted the files of that state. | They outrank the size limit. They yield to a short disk just as a complete root does: on a follower, or with `--give-up-root`. |
| A file of the block log was away | It seemed to have no blocks, and the next append removed it. | A file that has failed a read stays until newer blocks need its room. |

One place in each file was too few, since that may be the one which stays bad. A store now keeps up to 16 failed records and sectors, and thins out long runs first.

The first two cases were run on real nodes, with reads that fail by `LD_PRELOAD`, alone and together. The earlier program lost its root in all three runs, and this one had it back within 50 s.

A tester of this fix found two more:

- A store that had lost every commit with a header noted a drop, and had no base to try it for. Once the sectors were back it was repaired for ever, even beside a peer. The fix had caused that. It now takes the floor's header, and every place that is back leads to a try that replaces it.
- If a sector of the block log came back after the log's own, no further try followed. Such sectors are among the places now.

It costs this:

- A follower too keeps its garbage until it has a root, and begins a heal anew if its sectors come back.
- The folder may pass its size limit meanwhile, and `kept_root_number` says so.
- A damaged validator's node on a full disk waits for room or for `--give-up-root`, where it used to compact. It still compacts if it needs the room only to apply its saved blocks.
- An opening and each pass of the scrub read up to 16 bad places again, and not one.

## What is left

- A node whose whole block log was away at a start has forgotten that it confirmed blocks, until it confirms the next. If its disk is full as well, it compacts as a follower does, and the way back may be gone. No fix has been tried: it takes a second record of that, outside the block log.
- If the end of the log is away, and what is left is a whole earlier root, the store counts as complete and notes nothing. Without the saved blocks since that root, as in a restored backup, it stays there, and removes the files that were away. The floor keeps it from answering.
  The same tester found this, and no fix has been tried. The note would have to last until the store is back at its floor, through heals and blocks.
- A sector that comes back alone, from a run of more than 16, may not be among the places that are tried.
- Under a root source no store goes back, so none notes a drop.

## Test

`crates/store/tests/store/returning_sectors.rs`. The first of what is left has `known_issue_a_full_disk_does_not_cost_the_way_back_if_the_block_log_was_away_too`, and the second `known_issue_the_root_comes_back_if_the_outage_has_left_an_earlier_one_whole`.
