# An older network file of the same chain cost confirmed blocks

Fixed.

## How it showed

A node that had never had a handover confirmed a block under a file from after it. With the file from before it put back, the node healed
to the root of a peer that was behind, and its block was gone.

## Cause

A base whose epoch only a history that is set aside has counted as contradicted, and so was no floor. But a later file of the same chain
leaves just such a history. Being unlinked contradicts nothing.

## Fix

That history is contradicted only if it has other validators for the node's newest epoch, or has them retired at a time when the file or a
signed header shows them in office. Until then the base is not known yet: it is kept, and is not read.

## Cost

After a rehearsed restart or a forged file, the node leaves that chain only once it hears of a real header that is later than that file,
or that has its own block's number.

## Test

`an_older_file_of_the_same_chain_costs_no_confirmed_block_beside_a_peer_that_is_behind` in `crates/sync/tests/traps/network_files.rs`.
