# One flipped bit in the last commit costs a root whose pages are all sound

Open, for the last commit of an unfinished heal. It is fixed for that of a block or a declaration.

## How it showed

On the simulated disk, a bit was flipped in the last commit of a store that had not been closed. The repair kept every page and code of that block's state, and the store held no root.
Under an unfinished heal, the heal's own last commit does the same to the root below it. The damage is reported, and no read is wrong.

## Cause

Only a commit says which header the pages belong to. Until there is a later one or a snapshot, it was the only copy.

## Fix

A commit that moves the base is followed by a copy, in the same write. That outlasts a flipped bit, though not a bad sector under both.

A repair cannot tell whether an unreadable commit at the end was a heal's or made something final, so it keeps the pages. Dropping them could lose pages that cleaning had just moved.
A copy of each provisional commit should tell the two apart, and has not been tried. Meanwhile a node gets a root back from a peer, or from the block in `submitted`.

## Cost

One more commit record for each root.

## Test

`a_flipped_bit_in_either_commit_of_the_last_block_does_not_cost_the_root` and `known_issue_a_flipped_bit_in_the_last_commit_of_a_heal_does_not_cost_the_root_below_it`,
in `crates/store/tests/store/single_faults.rs`.
