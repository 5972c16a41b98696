# A block of many changes takes memory on top of `--memory`

Open.

## How it showed

Under `--memory 256MiB`, blocks of 50,000 changes peak at 416 MB, and the largest at 486 MB.

## Cause

The limit on a write counts its records and its undo data. It does not count the decoded block, its list of edits or the plan's own lists.

## Fix

None yet, and none was tried. A block would have to be decoded and sorted piece by piece, and the shares of `--memory` would have to leave room for one piece.

## Cost

None.

## Test

`crates/store/tests/block_memory.rs`.
