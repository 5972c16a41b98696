# A restart forgot a reorganisation

Found by a tester of root sources, against real go-ethereum, while trying to break the fix of late heads.

## How it showed

The node had heard of a new branch and had no block of it yet. After a restart or a reload, a late backend made it say `synced` at the abandoned block.

## Cause

At a start the watcher knew only the held roots.

## Fix

The head of the new branch is saved beside the floor, from when the base is abandoned until the store has reached that number. The watcher starts from it. It is saved without the source's JSON. It costs two small syncs in each reorganisation. A crash before the first of those, which begins in the same step unless a checkpoint is under way, still forgets it.

## Test

`a_reorganisation_that_the_node_could_not_follow_yet_is_not_forgotten_in_a_restart`, which fails without the fix.
