# A node was synced at a block that nothing had checked, since it claimed the right root

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

In a test. A heal had [replaced the last root](../room/heal-without-room.md), and the node was restarted. It was handed a signed block that it could not check, with the right root and the wrong changes.
It then heard of the right header for that number, and healed to its root. But it declared the wrong one, answered reads with that block's hash, and would have refused the next block for its parent.
Nothing said `equivocation`, since a block that is not confirmed is not taken in as a header.

## Cause

[Another fix](stale-loser-of-the-same-root.md) had a heal declare the node's own header before one with the same number and root. It took the tip for that, and a tip after the base has not been checked.

## Fix

Only the base comes before its twin (`reached` in `crates/sync/src/phase/syncer.rs`). [A restart](unchecked-twin-declared-after-a-restart.md) needed another fix.

## Cost

None.

## Test

`a_heal_does_not_declare_an_unchecked_block_that_only_claims_its_root` in `crates/sync/tests/traps/blocks/`.
