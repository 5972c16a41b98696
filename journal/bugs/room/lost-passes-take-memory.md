# Each lost pass of a heal took more memory

Fixed. A sweep of the simulator found it, in seed 740000291.

## How it showed

After two minutes of a join on thin links, the engine had 1,825,889 bytes, where that state and those settings allow 1,447,798.

## Cause

The nodes that a pass leaves to the next were kept by hash. Most places have another hash under each pivot, so the old nodes piled up, until the heal ended or they came to 8 MiB. Here they took 1.06 MB.

## Fix

One node is kept for each place: that of the latest pass (`sync/src/snap/known.rs`).

With the pages of format 13 the seed took another course, and passed the bound again, with 1,532,495 bytes. The nodes of subtrees that a pass had finished were still kept.
The store has those hashes, so such a node can never be asked for again. A pass now drops it when its last open node closes, and the same moment of the run has 1,253,817 bytes.

## Cost

Two storage trees with the same contents no longer share those nodes.

## Test

`a_heal_that_loses_pass_after_pass_takes_no_more_memory_with_each`, in `testing/simulator/src/tests/heals.rs`.
