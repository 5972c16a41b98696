# With a tiny slack the folder passed its limit by 3 kB

Open.

## How it showed

In seed 2000105081364 a validator's node that gets no blocks from its peers had files of 808,732 bytes, where 805,277 are allowed. Its slack is 142 kB, and that of a real node 128 MiB.

## Cause

Not traced. The blocks that it keeps for its peers took 4,917 bytes then.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_a_validators_node_that_heals_keeps_within_a_slack_of_140_kilobytes` in `testing/simulator/src/tests.rs`.
