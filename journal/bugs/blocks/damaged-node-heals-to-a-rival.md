# A damaged node could heal only to the rival of its confirmed block

Fixed.

## How it showed

In two tests. The validators signed two headers with different roots for one number. A node heard of the loser, then applied the winner's block, and confirmed it. Then damage cost it records.

- Beside a peer at the winner it asked only for the loser's root, and stayed incomplete for as long as no later root was on offer.
- Beside a peer at the loser it healed to that, and gave up the confirmed block.

## Cause

Pivots are taken from the known headers, and the loser stayed the known one for its number. The [earlier fix](heal-to-a-stale-rival.md) holds only while the store has all of its base.

## Fix

When the base is confirmed, it counts as the first header of its number, as it does after a restart (`put_first` in `crates/sync/src/chain/headers.rs`).
A rival still takes its place if only that is fresh, or if the next header names it.
At first the rival was forgotten, so a header that came later could not bring it back: the node then kept the loser readable, and refused the next block. It is now remembered.

## Cost

A node that has confirmed the loser, and then loses its base beside peers at the winner, waits for a later root. So did one that heard of the loser first.

## Test

The two tests that use `damaged_beside_a_loser` in `crates/sync/tests/traps/floor.rs`, and the test after them.
