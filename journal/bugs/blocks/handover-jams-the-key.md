# A handover on a network without a trust period jammed the key

Fixed. A tester of the chain found it.

## How it showed

`block --next-validator` signed a handover that every node refuses. The key then refused every other block of that number.

## Cause

`block` did not know the network file, and added the next validators after the check by the node.

## Fix

`block` gets the network file from the running node, or from the note that a stopped node has left, and refuses before a key signs. `Proposal::handover` refuses too.

## Cost

A handover from a folder in which this release has not run needs `--network`.

## Test

`block_signs_no_handover_that_its_running_or_stopped_node_would_refuse` in `crates/node/tests/cli/gate.rs`.
