# One snap/1 peer that never delivered could keep a join from ending

Fixed.

## How it showed

By reading, and then in a test. The honest peer keeps four roots and no blocks, and the join takes 53 s. With one more peer that speaks only snap/1, and is silent or refuses everything, it had not ended after ten minutes.

## Cause

Once a pass has been lost, the pivot stays while any peer seems about to get it, so that a majority cannot keep it ahead of an honest peer that is late. A snap/1 peer announces nothing, and so always seems about to.
No one pivot stayed for ever, but each stayed for up to 32 roots, long after the honest peer had dropped it. More changed meanwhile than the next pass could heal.

## Fix

Until a wait is over, a late peer and a useless one look alike. So waits are judged afterwards (`phase/waits.rs`). If the pivot is left and none of the awaited peers has served it, the next 16 pivots go without a wait,
then 64, then 256. That also covers a lark/1 peer that always announces a root just before the pivot.

## Cost

An honest peer that is late, and that connects after such waits, may not be waited for until 256 pivots later. A peer that does serve a little of each pivot, and late, is still waited for.

## Test

`a_silent_snap_peer_cannot_have_every_pivot_wait_for_it` and `a_snap_peer_that_refuses_everything_cannot_have_every_pivot_wait_for_it` in `crates/sync/tests/traps/live_chain/`.
