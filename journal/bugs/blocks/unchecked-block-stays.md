# A block with a wrong root stayed for good in a node whose heal had replaced its root

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

In a test. A heal [replaced the last root](../room/heal-without-room.md), the peers vanished, and the node was restarted. It was handed a signed block with a wrong root, which it could not check, and then all the right ones.
It never became whole, since the wrong block had deleted an account that no other block touches.

## Cause

Blocks were replayed over such a heal for good.

## Fix

A submitted block is now provisional there, until the next one is built on it. If the next is built on another, it is taken back first. That needs room for one block only. A complete node refuses a wrong root at once, so
the validators build nothing on such a block. It is on trial until its last write, so that no crash leaves a part of it.

Three things are left to a peer's heal:

- A block that does not fit on the disk, or under the size limit, is replayed for good, and so is one that a later heal needs the room of, or a full disk [if it is large](replaced-block-made-final.md). To refuse it would stop a network whose nodes are all in such a heal.
- So are blocks that come from a peer. A block with a wrong root is not passed on, so that takes a peer that got it elsewhere and means harm.
- So is a block that the validators have built on, though the network went on with another. They have then signed two histories. No node can undo every such branch: its blocks may replace all of the state, and
  the state before them does not fit beside that.

Keeping all replayed blocks provisional was not chosen: they write more than the heal did, and that did not fit.

## Cost

Each such block is planned twice and takes two more syncs. It [shares a file](../room/unchecked-blocks-take-room.md) with those before it, whose start is copied if it is taken back. To replace a block, the store is opened again, and the blocks since its last root are submitted again. What a heal has written since that block is fetched again.

## Test

`a_node_whose_heal_has_replaced_its_root_becomes_whole_after_a_block_with_a_wrong_root` and `no_kill_during_such_a_block_leaves_a_part_of_it`, in `crates/sync/tests/traps/blocks/`.
