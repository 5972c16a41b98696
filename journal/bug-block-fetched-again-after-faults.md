# A block was fetched again after several faults in a row

Open.

## How it showed

In seed 1000110022864 a node lost power, and sectors went bad under its mark and its log. Its first repair was cut short. After the second it fetched block 3 again, which had left the root as it was.
The simulator counts that against promise 3. No answer was wrong, and the block had come from a peer. The seed passes without bad sectors, and fails in the same way at `fef8ead9`.

In seed 2000110057615 a node in a heal got block 22 just after its disk was nearly full. It was restarted, crashed in a write, and fetched that block again. That too is so at `fef8ead9`.

## Cause

Not traced. In the first seed the sectors may have held the only record of that block, and the check would then be wrong to ask for it.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_several_faults_in_a_row_cost_no_block` in `testing/simulator/src/tests.rs`.
