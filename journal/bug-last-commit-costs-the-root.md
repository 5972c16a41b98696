# One flipped bit in the last commit costs a root whose pages are all sound

Open.

## How it showed

On the simulated disk, a bit was flipped in the last commit of a store that had not been closed. The repair kept every page and code of that block's state, and the store held no root.
Under an unfinished heal, the commit of the root below it and the heal's own last commit do the same. The damage is reported, and no read is wrong.

## Cause

Only a commit says which header the pages belong to. Until there is a later one or a snapshot, it is the only copy.

## Fix

None, and none has been tried. A second commit with the same state after each that moves the base would outlast a flipped bit, though not a bad sector.
A node gets the root back from the block in `submitted`, or from a peer.

## Cost

None.

## Test

`known_issue_a_flipped_bit_in_the_last_commit_does_not_cost_the_root`
