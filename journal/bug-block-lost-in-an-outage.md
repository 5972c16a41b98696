# A node that was a block behind when all stopped cannot get that block

Open.

## How it showed

120 nodes were [killed for a minute](bug-network-stays-behind.md). One came back at block 42, and stayed there with 81 peers while the others caught up. It began to heal once some were synced,
and was done within about 20 s. In another run such a node was still healing three minutes after the restart.

On uplinks of which the blocks need a third, 15 of 24 followers were a block behind at the outage. They all turned to healing, and none of them had reached a new root 60 roots later.

## Cause

Blocks that have been applied are kept only in memory. A restarted node fetches only those after its own root, and serves no root until it has caught up. So nobody nearby has the missing block,
and there is nobody to heal from. The few nodes that still have it may have no slot free, or never be dialled.

## Fix

None was built. Three were weighed:

- *Saving the last few applied blocks.* Every follower would write each block twice, for ever, and the newest would often not be saved by the time of the stop.
- *Fetching them again after a restart.* That is more than the checkpoint interval which promise 3 allows. Doing it only for a peer that needs one takes a new field in `Holding`, and is the likeliest cure.
- *Serving stale roots before having caught up.* That gives up a rule which serves promise 4.

## Cost

None.

## Test

`known_issue_followers_that_were_a_block_behind_at_an_outage_of_all_go_on`, in `crates/sync/tests/traps/thin_uplinks.rs`, which is expected to fail.
