# A node confirmed blocks on the answers of peers that did not hold their parent

Fixed. Found by a tester of the chain, and by a reviewer of the design.

## How it showed

A node that had missed a restart of the network confirmed three blocks beside peers on the new chain, and the new file erased them. A node with an old disk confirmed a second block beside a read replica, and beside a peer that was ten blocks ahead.

## Cause

A witness did not have to show the parent if it had announced any number from the parent's on. Its empty reply then counted as an answer.

## Fix

[Only a hash is an answer](../../only-a-hash-is-an-answer.md). A witness names the hash at which its chain ends.

## Cost

A new protocol version, `lark/4`.

## Test

`a_witness_allows_a_vote_only_if_it_names_the_hash_of_the_parent_or_of_the_block`, and those of `released.rs` and `tips.rs`, in `crates/sync/tests/traps/votes/`.
