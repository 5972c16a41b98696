# A block that did not fit undid every heal, as long as it was submitted again

Fixed.

## How it showed

In simulator seed 2000070125413 a validator's node had no room for block 46, and no peer had blocks. The validator submitted it again at each root. After ten minutes and 766 heal passes the node was still at block 45.

## Cause

A submitted block may fit in the room that a heal has taken, so the heal is taken back before the block is refused. That was done for every try, and no heal ended between two.

## Fix

The node remembers the last block that did not fit. While peers serve a heal, it refuses that block again at once. If they stop, the block is tried as before, so a node without peers still goes on once it has room.

## Cost

After room has been made, that block can be refused until the heal ends, or until no peer has served it for a second and four root intervals.

## Test

`a_block_that_does_not_fit_and_is_submitted_again_and_again_does_not_undo_every_heal` in `testing/simulator/src/tests/`.
