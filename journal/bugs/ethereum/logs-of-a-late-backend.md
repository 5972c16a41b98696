# `eth_getLogs` gave too few logs, or an abandoned block's

Fixed. Found by a tester of the connectors to Ethereum, and by a tester who went by other projects' reports.

## How it showed

With one of three backends a block late, 32 to 37 of 200 answers lacked that block's logs. With one on the loser of a reorganisation, 26 to 32 had the loser's.

## Cause

The branch was checked by other calls, which other backends answered. The logs were passed on unread.

## Fix

Each log must name one of our blocks, and the answer must [show a witness](../../many-backends.md#answers) of its last block.

## Cost

A search whose last block has no match takes up to two more calls for logs, one of them with a wider filter. That may pass a provider's limit sooner.

## Test

`each_answer_of_a_node_is_right_or_an_error_whichever_backend_gives_it`, and the same for a pinned backup, in `crates/node/tests/cli/source_faults/backends.rs`.
