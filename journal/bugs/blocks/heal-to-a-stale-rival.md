# A heal took a node from its confirmed block to another of that number, which it had only heard of first

Fixed.

## How it showed

In two tests. The validators signed two headers for one number, and both were stale. A node heard of the loser, then applied the winner's block, and confirmed it.

- It began a heal, and that peer went away. The next peer was at the loser, which had another root. The node healed to that.
- Damage cost it records, and it fetched them from a peer at that number. The two headers had one root, and it declared the loser.

Either way it gave up the confirmed block, and refused the next one for its parent. No read was answered, since both were stale.

## Cause

The [earlier fix](stale-loser-of-the-same-root.md) keeps the base, but the loser stays the known header of that number. A store that is not complete may heal back to its own number, and took the pivot from that header.
And it knew its own header only as its tip, which a store that has lost records gives up.

## Fix

A store that still has its base takes no pivot of that number with another root (`past_rival` in `crates/sync/src/phase/syncer.rs`). Its own header is now the base, and not the tip.

## Cost

A node on the loser that is in a small heal now waits for a later root, as a complete one does.
A store that no longer has all of its base still heals to the header that it heard of first, if that has another root. It has no state to keep, and no later root may be on offer.
That is [not so for a block that it has confirmed](damaged-node-heals-to-a-rival.md).

## Test

The first two tests that use `beside_a_loser` in `crates/sync/tests/traps/floor.rs`.
