# After a start, a node blamed its peers for a root source that was behind

Fixed.

## How it showed

A node at block 3 was restarted while its source's head was block 2. It refused reads, as it should. But it said `not_served`, and advised more peers, though its peer served all that there was.

## Cause

A source counted as behind only if it had named a later head to the same process.

## Fix

The reason is also `root_source` if the source's head is below the block that the store may not go back from (`crates/node/src/driver/readiness.rs`).

## Cost

None.

## Test

`a_source_that_lags_never_takes_the_node_back` in `crates/node/tests/cli/source_faults.rs` now asks for the reason too.
