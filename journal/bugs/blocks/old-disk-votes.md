# A node that had not caught up signed and confirmed a number again

Fixed. Three testers, each by itself, found it.

## How it showed

A validator's node came back on a backup of block 1 while its peer was paused. `block | submit` made a second block 2, and confirmed blocks 2 to 4 left both nodes. A node at block 2 that knew of head 141 did the same.

## Cause

`block` and `larkspur_submitBlock` looked only at the store, which is complete between any two blocks. A restart forgot the head.

## Fix

Both go by one verdict, the highest header is saved, and a key records how far it has signed. See [the decision](../../catching-up-before-voting.md).

## Cost

A node whose named peers are all down waits for its operator. Still possible: a node that names no peer, on a disk that is one block old or with a key that has no record, signs a number again.

## Test

`crates/sync/tests/traps/votes/`, and `no_number_is_signed_twice_under_old_disks_pauses_restarts_and_a_chain_that_stands_still` in `crates/node/tests/cli/votes.rs`.
