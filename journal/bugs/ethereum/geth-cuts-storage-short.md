# Honest go-ethereum peers were called liars

Fixed.

## How it showed

Once their chain had over 128 blocks, a go-ethereum peer was disconnected for lying in 40 of 1,232 joins.

## Cause

Its iterator goes stale if it imports a block while it answers, and it then sends true slots, cut short, without a proof. That
cannot be told from a forged tree.

## Fix

From a peer that speaks only snap/1, storage that does not match counts as a failure: three times, and once more for every four
true answers. Beyond that it is a lie. Counting failures in a row was tried, and never caught a peer that answered other requests
truly.

## Cost

Such a peer can send some false storage and stay connected. Nothing of it is written, and it is charged to the allowance for
answers.

## Test

`a_snap_peer_that_cuts_storage_short_without_a_proof_is_a_liar_only_if_it_keeps_doing_so` in `crates/sync/tests/traps/peers.rs`.
