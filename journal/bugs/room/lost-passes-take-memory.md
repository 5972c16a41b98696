# Each lost pass of a heal took more memory

Fixed. A sweep of the simulator found it, in seed 740000291.

## How it showed

After two minutes of a join on thin links, the engine had 1,825,889 bytes, where that state and those settings allow 1,447,798.

## Cause

The nodes that a pass leaves to the next were kept by hash. Most places have another hash under each pivot, so the old nodes piled up, until the heal ended or they came to 8 MiB. Here they took 1.06 MB.

## Fix

One node is kept for each place: that of the latest pass (`sync/src/snap/known.rs`).

## Cost

Two storage trees with the same contents no longer share those nodes.

## Test

`a_heal_that_loses_pass_after_pass_takes_no_more_memory_with_each`, in `testing/simulator/src/tests/heals.rs`.
