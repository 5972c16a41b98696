# A saved block was dropped when the block that it waited for left the window

Fixed.

## How it showed

Simulator seed 2000034004314 once failed with "promise 3: a stop has cost block 48". The seed later passed, but only because other changes had moved its events.

A node at block 44 had fetched and saved block 48, and no peer sent it 45. It was killed three seconds later. After the start a validator submitted 45 to 47, and the node fetched 48 again.

## Cause

Once the block after the tip has left the window, no peer can send it, and the node saves only the blocks after its pivot. The checkpoint then removed block 48 from the disk, though it was
still in memory, and though a validator can bring the missing blocks at any time.

## Fix

Blocks that were fetched for the tip stay saved until they leave the window themselves, or the tip is given up. The room for saved blocks is as it was, and those after the pivot get it first.

To save every block after an old tip would be simpler. But a node that returns after a week would then write megabytes again at each root of its heal.

## Cost

Such blocks are on the disk for up to one window longer.

## Test

`a_block_stays_saved_when_the_one_that_it_waits_for_leaves_the_window` in `crates/sync/tests/traps/crashes.rs`.
