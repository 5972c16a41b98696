# A heal was not cut into pieces

Fixed.

## How it showed

With `--memory 256MiB`, a heal past a block that rewrites 24,000 pages wrote files of up to 598 MB, and peaked at 455 to 697 MiB.

## Cause

Only blocks were planned with a limit. A few healed leaves can have as many pages written again as a block.

## Fix

Healed spans and ranges go through the same loop as blocks, with the same limits on memory and room. Each span is true by itself, so a crash between pieces leaves a store that a heal goes on from. The heal above now peaks at 229 MiB, and its largest file has 93 MB.

## Cost

The plan that finds a write too large is made in vain.

## Test

`a_heal_past_such_a_block_is_cut_into_pieces_too` in `crates/store/tests/store/room.rs`.
