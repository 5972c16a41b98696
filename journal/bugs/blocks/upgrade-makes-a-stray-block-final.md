# The upgrade made a stray unchecked block final

Fixed. Found by a tester who followed up other testers' leads.

## How it showed

A node of 0.1.0 without a root had taken a block that the validators did not go on with. That version would have let the right one replace it. After the upgrade no blocks gave the node a root.

## Cause

Format 11 had no position for provisional writes with no base under them, so the first opening made them final.

## Fix

[There is one now](wrong-unchecked-blocks-stay.md), and the block stays provisional.

## Cost

The right blocks have to be submitted from the base on. A folder that 0.2.0 has already opened is not helped.

## Test

`a_block_that_the_release_could_not_check_can_still_be_replaced`, in `crates/store/tests/store/released.rs`.
