# A node that left a block for another of its number forgot all that it had confirmed

Fixed.

## How it showed

It was found by reading. A node confirmed block 1, had a block 2, and went over to another block 2 that the validators had signed. When damage then cost the end of its log, the store was at block 0 and nothing showed
that this was [behind a confirmed block](confirmed-block-only-in-the-log.md). `block` would have had number 1 signed twice.

## Cause

The file `submitted` was removed whenever the base was replaced, as if the node were going to another chain. But two headers with one parent share all the blocks before them.

## Fix

For such a pair, a saved block that is before both stays. If the saved block is the loser, the winner's header takes its place. A header that is saved alone no longer spares a confirmation its write, so the block is saved when it is handed in.

At first the loser was removed before the write to the log, and the winner was saved after it. A crash in between left no record. Now one rename does both, before that write.
A node that stops after it has the loser as its base and the winner in the file, and heals to the winner as it would have.

## Cost

One small file is written when a confirmed block loses. A node whose disk has no room for it says `disk_full`, and leaves the loser only when there is. To remove the old file first would again leave no record after a crash.
After a restart, to confirm a block again whose header was saved alone takes one more write, which a disk that is full to the last block refuses.

## Test

The tests in `crates/sync/tests/traps/losses.rs` with `loses` or `winner` in their names.
