# A failing backup disk was put down to the node's store

Fixed. Found by a tester of the operator's tools.

## How it showed

`backup` rightly failed, but left `DAMAGED` in the sound original, so `block` refused until the node had read its whole store.

## Cause

All damage that the command met was reported to the node, also that of the copy.

## Fix

If the copy does not verify, the original is checked, and is blamed only if it fails too.

## Cost

A backup that fails reads the original once more.

## Test

`damage_to_a_copy_is_put_down_to_the_original_only_if_that_is_damaged_too` in `crates/node/src/bin/larkspur/backup.rs`.
