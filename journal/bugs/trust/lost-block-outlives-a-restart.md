# Commands refused a synced node that had lost its saved blocks before a restart of the network

Fixed. It was what remained of [another bug](restart-elsewhere-keeps-lost-handovers.md), and a tester of validators showed it.

## How it showed

A node lost two handovers and their saved blocks. It followed a restart from another store, and said `synced`. `block`, `backup` and `export` refused it up to the lost number.

## Cause

The engine knew from the history of the validators that the lost header was of another line. The store, which commands go by, could only compare epochs.

## Fix

Each write names the lost header that the network file contradicts. The store gives that up once it has gone on to a block with a later date. The date is a second witness, since an outdated file contradicts the real chain too.

## Cost

None. A node that has lost `validators.rlp` as well still refuses up to the lost number.

## Test

`commands_accept_a_node_without_its_block_log_after_a_restart_from_another_store` in `crates/node/tests/cli/standing.rs`.
