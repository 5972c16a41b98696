# A node refused its own time as a timestamp

Fixed. A tester who checked a record of requests found it.

## How it showed

On a chain with four blocks a second, `larkspur_proposalHeader(id, null)` was -32602 after a restart.

## Cause

The time was taken before the wait for the node to catch up.

## Fix

The time is taken after the wait.

## Cost

None.

## Test

`the_nodes_own_time_is_fresh_however_long_the_call_has_waited` in `crates/node/tests/cli/gate.rs`.
