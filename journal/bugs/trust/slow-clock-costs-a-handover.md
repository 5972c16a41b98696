# A network file from just before a handover cost a node with a slow clock its confirmed blocks

Fixed.

## How it showed

A node whose clock was 4 s slow confirmed a handover and the block after it. It was then given the file that another node had written one block before the handover. Beside a peer
that was still there, it healed back, and both blocks were gone.

## Cause

The file said that the old validators were in office at a time when, by the node's own clock, they had retired. That is how a false handover is overruled, so the history was set aside and the base counted as
contradicted. The two times were from different clocks, and were compared to the millisecond. So were a header's time and that of a later file which had been set aside.

## Fix

They must differ by more than clocks may be apart: eight root intervals, or the greatest `--fresh-intervals` under which the history was gathered. A fixed eight left the bug to nodes that allow more.
The history keeps that margin, since a lower setting later does not make its times any better. The time of a restart needs no such margin: a real one comes after a halt.

## Cost

A file overrules a false handover only if it is from that much later. After a forged file that is no restart's, the node waits that much longer for a real header that is later than it.
`validators.rlp` has two more fields.

## Test

`a_file_from_just_before_a_handover_costs_a_node_whose_clock_is_slow_no_confirmed_block` in `crates/sync/tests/traps/network_files.rs`, and
`a_header_that_is_dated_a_little_ahead_does_not_contradict_the_file_from_after_its_epoch` and `a_file_does_not_overrule_a_handover_for_a_clock_as_slow_as_the_node_allowed` in `crates/chain/tests/validators/`.
