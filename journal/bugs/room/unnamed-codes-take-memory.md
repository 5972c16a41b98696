# Codes that nothing names took memory in proportion to the disk

Fixed.

## How it showed

Blocks with 131,072 new codes of 4 bytes each, on a state of 2.5 GB, took a node with the default `--memory` to 1,737 MiB.

## Cause

A collection began only at a 64th of the store, and then waited for all held roots. No rule looked at memory, and the sweep was one commit.

## Fix

Each such code counts as 200 bytes. A collection begins when they may take a quarter of the memory for history. Those that wait for their sweep may take half of it, and then the oldest
roots are given up. The sweep goes in steps. Under the same blocks the node now peaks at 513 MiB, and holds 7 to 9 roots.

## Cost

Under such blocks a node holds fewer roots, and says so. The commit has one more number, so the format changes.

## Test

`codes_that_nothing_names_are_kept_by_the_memory_that_they_take_and_not_by_the_size_of_the_store` in `crates/store/tests/store/codes.rs`.
