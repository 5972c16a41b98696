# A block was fetched again after a repair, a power cut and a bad sector

Open.

## How it showed

In seed 104100014 a node fetches block 16 just after a repair. Under two seconds later it loses its power and gets a bad sector, and then it fetches that block again. Promise 3 does not allow that.

## Cause

Not traced. It may be that the bad sector took the saved block, and that the check failed to excuse it.

## Fix

None has been tried.

## Cost

None.

## Test

`known_issue_a_block_is_not_fetched_again_after_a_repair_a_power_cut_and_a_bad_sector` in `testing/simulator/src/tests.rs`.
