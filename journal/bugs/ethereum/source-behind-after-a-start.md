# After a start, a node blamed its peers for a root source that was behind

Fixed.

## How it showed

A node at block 3 was restarted while its source's head was block 2. It refused reads, as it should. But it said `not_served`, and advised more peers, though its peer served all that there was.

## Cause

A source counted as behind only if it had named a later head to the same process.

## Fix

The reason is also `root_source` if the source has not reached the store's block since the start, and nothing has been served for five seconds (`crates/node/src/driver/readiness.rs`).

At first it compared the head in the engine's last report with the present floor. That report can be a moment old, and `make outside` caught one false `root_source` in 109,603 reasons, during a reorganisation.
Both now come from one view of the chain, and a source that has once had that number never counts.

## Cost

None.

## Test

`a_source_that_lags_never_takes_the_node_back` in `crates/node/tests/cli/source_faults/` now asks for the reason too.
`a_source_is_behind_the_disk_only_if_it_has_not_got_that_far_since_the_start` is in `crates/sync/tests/traps/root_source.rs`.
