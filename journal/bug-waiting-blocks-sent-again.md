# Blocks that wait must be sent again after a repair has led back to the base

Open. Nothing that was confirmed is lost, and no answer is wrong.

## How it showed

In the store's fuzzer, with rot, the tip went from 61 back to 60 (`LARKSPUR_FUZZ=251..252`, at "Record what unsigned chunks still cost on thin uplinks"). Seed 51 gave the same message on an earlier layout, so the usual seeds can meet it.

## Cause

The store had lost records, and took block 61 as one that waits. It then came back to exactly the root of its base, and so was complete there. Blocks wait only in a store that is not.
Block 61 is still in the block log, but is asked for again.

## Tried

The first guess was that the opening dropped it when it applied saved blocks in place of lost records. Going on with the waiting blocks there changed nothing.

An opening could check and apply them in every case. That was not built: the store does not know the network file, so after a network restart from its base it would go on along the chain that was given up.
The engine would have to do it, without offering those blocks to peers first.

## Test

`known_issue_a_repair_that_leads_back_to_the_base_keeps_the_blocks_that_wait` in `crates/store/tests/store/unchecked.rs`.
