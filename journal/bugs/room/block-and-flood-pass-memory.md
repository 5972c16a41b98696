# The densest blocks and a flood together pass `--memory`

Fixed.

## How it showed

Under `--memory 256MiB` a node was handed the densest blocks, while 32 peers left messages of 2 MB unfinished and 8 clients asked for the largest answers.

| beside the blocks | at first | half the held roots during a trial | smaller shares | and no spare memory |
|---|--:|--:|--:|--:|
| nothing | | 209 MiB | 159 MiB | |
| peers | 268 MiB | 223 MiB | | |
| peers and clients | 309 MiB | 283 MiB | 269 MiB | 206 MiB |

Sixteen later runs of the last case, on a busy machine, peaked at 219 to 226 MiB.

## Cause

Each part kept to its share, but the shares came to all of the setting. The process itself came on top, and so did the copies of a submitted block's JSON and of the answers that were being built.
Those buffers grow by doubling, and the allocator kept each size that they had outgrown.

## Fix

- While a block is on trial, as every dense one is, the held roots get only half of their share.
- 48 MiB for the process, and as much as the HTTP bodies may take for their copies, come off `--memory` before it is shared out.
- While the bodies have over 2 MiB together, the allocator gives free memory back at once, as it does during a large block. Smaller shares alone were too little.

## Cost

The shares of the held roots, messages, recent blocks, the backlog and one write are of 176 MiB at the least setting, and of 848 by default. So large blocks cost held roots sooner, and are cut into pieces sooner.
At the least setting a node keeps two of the largest blocks for its peers, not three. Memory is faulted in again more often while large calls come, and for up to a second after them.

## Test

`floods_from_peers_and_clients_beside_the_densest_blocks_keep_a_node_within_its_memory` in `crates/node/tests/cli/block_memory.rs`, and the two before it.
