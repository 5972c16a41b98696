# A lag that swung by three roots kept a node waiting for blocks

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed.

## How it showed

In simulator seed 1000070126835 a node was still stale after ten minutes. Its blocks came from far peers that lag 13 roots, and from a slow one. The prompt honest peer had no blocks, and minutes passed between requests to it.

## Cause

Slow blocks look like a jam on thin uplinks. A jam is waited for again if the lag is three roots below its worst. Here it swung by more than that, so the wait was renewed again and again, with nothing gained.

## Fix

Each further wait also needs a lag that is three roots below that at the last renewal. The seed now settles in 158 s.

## Cost

A jam that clears by fewer than three roots in a whole wait ends in a heal.

## Test

`a_jam_is_waited_for_while_it_clears_and_not_for_as_long_as_the_lag_swings` in `crates/sync/src/phase/follower.rs`.
