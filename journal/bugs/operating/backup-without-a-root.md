# The backup of a damaged node succeeded, and had no root

Fixed. Found by a tester who followed others' leads.

## How it showed

Once a node had dropped a bad page, `backup` exited with 0 and spoke of an unfinished join. A rotation would have dropped the last good backup.

## Cause

It compared only block numbers, and a damaged store keeps its base's number.

## Fix

It fails for any store that has had a root and has none now.

## Cost

A node that has given up its root in a heal cannot be backed up until the heal ends.

## Test

`a_store_that_damage_has_left_without_a_root_is_not_backed_up`
