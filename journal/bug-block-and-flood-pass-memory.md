# The densest blocks and a flood together pass `--memory`

Open, if peers and clients flood at once. Fixed for a flood from peers.

## How it showed

Under `--memory 256MiB` a node was handed the densest blocks, while 32 peers left messages of 2 MB unfinished and 8 clients asked for the largest answers.

| beside the blocks | peak before | peak now |
|---|--:|--:|
| peers | 268 MiB | 223 and 224 MiB |
| clients | 246 to 255 MiB | not measured |
| both | 309 MiB | 283 MiB |

## Cause

Each part keeps to its share, but the shares come to all of the setting: a third for the held roots, a quarter for messages, an eighth for HTTP bodies, and three tenths for blocks and their writes.
The process itself, a submitted block's JSON and the answers that are being built come on top, which counts with the least memory allowed.

## Fix

While a block is on trial, as every dense one is, the held roots get only half of their share. That makes room for all that peers can send. To make room for a flood of calls too
would take the rest of the held roots, and whoever can reach `--http` is trusted not to flood it. Smaller shares at all times were not tried: they would cost roots under usual blocks.

## Cost

A block in pieces, or a batch of blocks as large, makes a node give up its oldest roots if they take more than a sixth of `--memory`.

## Test

`the_densest_blocks_and_a_flood_from_peers_together_keep_a_node_within_its_memory` in `crates/node/tests/cli/block_memory.rs`, and after it
`known_issue_floods_from_peers_and_clients_beside_the_densest_blocks_keep_within_the_memory`, which prints its outcome.
