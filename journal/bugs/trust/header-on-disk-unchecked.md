# The header on disk was not checked against the network file

Fixed.

## How it showed

After the validators in a file were corrected, the node still read from a block that only the old keys had signed, or reported a false equivocation. A folder of another genesis was used if it needed a repair.

## Cause

Only the epoch and the handover were compared. The genesis was compared only if the store opened at once.

## Fix

The signatures are verified at each opening, and whenever other validators become known. The store itself refuses another genesis, before any repair. See [where a store stands](../../where-a-store-stands.md).

## Cost

A damaged store's log is read once more before its repair.

## Test

`a_root_that_only_another_files_validators_signed_is_neither_read_nor_announced_nor_a_floor` in `crates/sync/tests/traps/network_files.rs`, and `a_store_of_another_genesis_is_refused_and_left_alone_even_if_it_needs_a_repair` in `crates/node/tests/cli/standing.rs`.
