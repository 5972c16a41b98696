# A heal that does not fit beside the last complete root replaces it

Overturned by [room for a heal](../../room-for-a-heal.md): the root now outranks the size limit. The argument below holds only for unrelated states on a disk that is full. It began: "Open, and no fix is possible."

## How it showed

A heal rewrites every page of a store that may grow by only a half. Until it ends, the disk has no complete root. The node says `syncing`, and no answer is wrong.
If every peer vanishes then, it needs the blocks since its last root. It cannot check those until the last.

## Cause

Let the old state and the new have the same flat size F, and keys and values that are random and unrelated.

1. A node that always has a complete root must have all of the old state until it has all of the new. Just before that moment it has the old, and the new but for one reply.
2. Neither says anything of the other, so no layout keeps both in much less than 2F.
3. The folder is promised to stay within 1.5F and 128 MiB, and the advised disk has no more.

So from some size on, a node must pass its limit, give up the old root, or never catch up. It gives up the root.

## Fix

None, for that. All that need not follow from it is fixed:

- The root [stays while there is room](large-heal-costs-the-root.md), and [memory no longer ends that](memory-costs-the-root.md).
- Once it has gone, [a block that the validators replace](../blocks/unchecked-block-stays.md) is [not written](../../root-before-the-write.md).

## Cost

None.

## Test

`known_issue_a_heal_that_does_not_fit_beside_the_last_root_leaves_it_on_the_disk` in `crates/store/tests/store/large_heals.rs`, which is expected to fail.

