# One bad sector on each node ended the network

Fixed, within [these limits](../../../docs/design/standstill.md#limits). A tester of the whole cluster found it.

## How it showed

Three nodes crashed together, and each had 512 bad bytes in another page. None ever had a root again or took a block, though every leaf was on two disks.

## Cause

A node that has lost a page holds no root and offers none, and nobody took a pivot that no peer offered. Nor could a pass have begun: no copy had the true top node.

## Fix

A node that has lost its root heals by hash toward its floor or the newest header, and [rebuilds the nodes that nobody has](../../mending-each-other.md).

## Cost

One new request in `lark/2`. A node whose page is on no disk goes on comparing, every 4 s.

## Test

`nodes_that_have_each_lost_other_pages_mend_each_other` in `crates/sync/tests/traps/standstill/`, and those after it; `crates/node/tests/cli/standstill.rs` with real processes.
