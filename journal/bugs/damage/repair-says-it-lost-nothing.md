# A repair logged "lost 0 pages" when it had lost one

Fixed. Found by several testers.

## How it showed

After damage to the end of the log, the node logged "lost 0 pages and 0 codes", and had no root.

## Cause

It counted only records that the index named. One that replay cannot read never gets there.

## Fix

The report says that whatever was in so many bytes of the log is lost, and names the block that the store has gone back to, if it has.

## Cost

None.

## Test

`a_repair_that_goes_back_says_so_and_may_crash_at_any_call`, in `crates/store/tests/store/last_writes.rs`.
