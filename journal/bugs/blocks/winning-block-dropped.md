# The winning block of a number was dropped and fetched again

Fixed.

## How it showed

A node that knew the losing header of a number fetched the winning block three times.

## Cause

The first header for a number stayed, and each new header dropped every stale block that had another.

## Fix

A header replaces the first for its number if the next one names it as its parent.

## Cost

None.

## Test

`a_node_that_knows_the_losing_header_of_a_number_asks_for_the_winners_block_once` in `crates/sync/tests/traps/live_chain/`.
