# Just after a restart, a second header for a number was ignored

Fixed. A tester of validators found it.

## How it showed

Another fresh header for confirmed block 2 got "go on with block 4". Nothing was counted, and reads went on.

## Cause

A submitted header was compared only with those in memory.

## Fix

It is compared with the hash that the base's chain has for its number. The first header is read from the block log, for the proof.

## Cost

One read of the disk for each such block.

## Test

`a_second_header_is_an_equivocation_just_after_a_restart_too` in `crates/sync/tests/traps/links.rs`.
