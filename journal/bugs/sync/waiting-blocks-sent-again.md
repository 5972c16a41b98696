# Blocks that wait had to be sent again after a repair had led back to the base

Fixed. Nothing that was confirmed was lost, and no answer was wrong.

## How it showed

In the store's fuzzer, with rot, the tip went from 61 back to 60 (`LARKSPUR_FUZZ=251..252`, at "Record what unsigned chunks still cost on thin uplinks"). Seed 51 gave the same message on an earlier layout, so the usual seeds can meet it.

## Cause

The store had lost records, and took block 61 as one that waits. It then came back to exactly the root of its base, and so was complete there. Blocks waited only in a store that was not.
Block 61 was still in the block log, but was asked for again.

## Tried

The first guess was that the opening dropped it when it applied saved blocks in place of lost records. Going on with the waiting blocks there changed nothing.

An opening could check and apply them in every case. That was not built: the store does not know the network file, so after a network restart from its base it would go on along the chain that was given up.

## Fix

The blocks go on waiting in a complete store, unless it has taken back their heal on purpose. At an opening the store works out their root, and writes nothing.
The engine gets those that give it among the saved blocks. It checks their signatures under the present network file, applies them and passes them on, as it does any saved block. So it needed no new way for a block to enter.

Found beside it, by reading: an opening read every saved handover with its block, which could be all 512 MiB of the block log. It now keeps only their headers, and of those the newest 16 MiB.

## Test

`a_repair_that_leads_back_to_the_base_keeps_the_blocks_that_wait` in `crates/store/tests/store/unchecked.rs`.
`blocks_that_wait_in_a_complete_store_are_applied_and_passed_on_only_if_they_give_their_root` in `crates/sync/tests/traps/lost_blocks.rs`.
