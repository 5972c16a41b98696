# A block of many changes took memory on top of `--memory`

Fixed.

## How it showed

Under `--memory 256MiB`, blocks of 50,000 changes peaked at 416 MB, and the largest at 486 MB.

## Cause

The limit on a write counted its records and its undo data. It did not count the decoded block, which can have six times its size and was made twice for a submitted one, nor the lists of the plan, which take
over a kilobyte for each change. That limit was a third of the memory, beside the history's third. And the allocator kept what was freed for a minute.

## Fix

- A block stays encoded, and its changes are decoded one at a time (`EncodedBlock`).
- It is planned a portion at a time (`crates/store/src/write/portions.rs`). A block of several portions is written in pieces, by the rules that were there.
- A portion's lists have a tenth of the memory, and its records and undo data another.
- While blocks of over 1 MiB are applied, the allocator keeps no free memory.

The peak of the node that they are submitted to, under `--memory 256MiB`, over blocks of 8 MiB that have in turn 114,900 accounts with a slot each, 246,700 slots, 203,500 accounts with 131,072 codes, and 220,700 accounts:

| | peak |
|---|--:|
| before, 8 blocks | 510 MiB |
| all but the allocator, 16 blocks | 271 MiB |
| with it, 24 blocks | 209 MiB |

In the lab, a follower of blocks of 90,000 uniform changes on 10 million leaves peaked at 202 MB (one run).

The index comes on top, as it always did: about 60 bytes for each page and each code.

## Cost

A block is written in pieces from 17,476 changes on under `--memory 256MiB`, and from 69,905 by default. Its root is then compared after the writes. A node that catches up applies up to 8 MiB of blocks as one, so that
happens to it too. Memory is faulted in again for each large block.

## Test

`the_densest_blocks_keep_a_node_within_its_memory` in `crates/node/tests/cli/block_memory.rs`, and `crates/store/tests/block_memory.rs`.
