# A block that the node had just given was `null`

Fixed. Found by a tester who followed up others' leads.

## How it showed

With `latest` at 3 the node gave block 6 as `safe`, and then denied it by hash and by number. After a failover it also denied a block that a heal had skipped.

## Cause

A tag above the newest block was passed on, and so was a late backend's `null`.

## Fix

Such a tag is error -32001, as it was for state. A hash that our headers name is never denied.

## Cost

A node that is behind its source's `safe` block does not give that block. Nor does a pinned backup.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`. `a_safe_block_above_the_newest_is_not_given` is in `tags.rs`.
