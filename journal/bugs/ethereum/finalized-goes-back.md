# `finalized` and `safe` went back

Fixed while the node runs. Found by a tester who followed up others' leads.

## How it showed

After a failover to a late go-ethereum, `finalized` went from 6 to 3, and about 100 of 294 slots that were read at it changed back.

## Cause

Each request took the source's word anew.

## Fix

The highest block that has had each name is kept, for as long as it is on our chain. It is kept in memory, so the first answer after a restart is again the source's word.

## Cost

None.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`.
