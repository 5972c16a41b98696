# The record of a wiped witness outlasted the header that it rested on

Fixed. Found by a tester of the votes, who attacked [the names of stores](../../a-witness-names-its-store.md).

## How it showed

A stale node and a restored one rightly refused to vote. The third node came back, and all three were killed while the two still fetched the next block. The two started again and confirmed a second block, in 3 of 5 runs.

## Cause

An answer with a higher tip vouches for a node, which then saves its record at once. The highest header is saved later or never, so the crash left the record without it.

## Fix

The highest header is saved in the same write as the record.

## Cost

A node that crashes just then waits for those blocks after its start.

## Test

`a_node_that_has_recorded_a_wiped_witness_while_it_was_behind_is_still_behind_after_a_crash`
