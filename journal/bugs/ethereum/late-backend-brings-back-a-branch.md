# A late backend took the node back to the abandoned branch

Fixed. Found by a tester of the connectors to Ethereum.

## How it showed

The chain replaced block 4, and went on to 6. One poll then reached a go-ethereum that was still at the old block 4. The node went back to it, and gave it as `latest` while `synced`.
With one such poll in five, 32 of 222 reads were wrong. After a failover, 221 of 229 were.

## Cause

Any head that contradicted a known header counted as a reorganisation, however old it was. Replaced headers were forgotten, and after a start nothing was known at all.

## Fix

One function [sorts each head](../../many-backends.md#heads), and only a newer one is followed. The first answer after a start is compared with the store's roots.

## Cost

The source is first asked once the store is open, and so peers are dialled no sooner. A chain that returns to a block which it had left is followed from its next block.
A new branch that is dated before the node's head is followed 0.8 root intervals later, with no reads meanwhile; if the source has forgotten the node's head, it is taken for a late backend until its next block.

## Test

`a_late_backend_never_brings_back_the_abandoned_branch` and `an_older_branch_is_followed_only_once_the_source_has_left_ours` in `crates/node/tests/cli/source_faults/late_heads.rs`.
