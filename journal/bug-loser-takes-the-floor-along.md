# A node that left a block for another of its number forgot all that it had confirmed

Fixed.

## How it showed

It was found by reading. A node confirmed block 1, had a block 2, and went over to another block 2 that the validators had signed. When damage then cost the end of its log, the store was at block 0 and nothing showed
that this was [behind a confirmed block](bug-confirmed-block-only-in-the-log.md). `block` would have had number 1 signed twice.

## Cause

The file `submitted` was removed whenever the base was replaced, as if the node were going to another chain. But two headers with one parent share all the blocks before them.

## Fix

For such a pair, a saved block that is before both stays. If the saved block is the loser, the winner's header takes its place. A header that is saved alone no longer spares a confirmation its write, so the block is saved when it is handed in.

## Cost

One small file is written when a confirmed block loses. A crash just before that, or a disk with no room for it, leaves no such file until the next confirmation.
After a restart, to confirm a block again whose header was saved alone takes one more write, which a disk that is full to the last block refuses.

## Test

The two tests in `crates/sync/tests/traps/losses.rs` with `loses_to_another` in their names, and `a_winner_that_is_confirmed_only_after_a_restart_is_saved_with_its_block`.
