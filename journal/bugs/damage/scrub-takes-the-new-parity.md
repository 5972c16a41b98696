# A new `index` lost its parity to the scrub

Fixed. Found in a review of the design, and shown by a tester who widened the race with strace.

## How it showed

The scrub gave up on a damaged `index` while the writer replaced that file. The new `index` had no parity until the next pass.

## Cause

Both used the name `index.parity.next`, and the scrub removed it without the lock.

## Fix

The scrub writes `NAME.parity.draft`, and removes only that.

## Cost

None.

## Test

`a_scrub_that_gives_up_on_the_index_leaves_the_parity_that_the_writer_has_prepared` in `crates/store/tests/store/parity.rs`.
