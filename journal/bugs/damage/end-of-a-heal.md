# Damage to the end of a heal cost the root under it

Fixed, as is [damage to its middle](middle-of-a-heal.md). Found by a tester who followed up other testers' leads.

## How it showed

A node confirmed block 1, healed to block 14 and was killed. With the last 4,096 bytes of its log zeroed and its peer gone, it had no root and refused blocks 2 to 15.

A lead from reading said that losing the commit that pins a base would do the same. No run has confirmed that: its sweep is only a guard.

## Cause

That of [half a write](half-a-write-is-kept.md). No saved block covers a heal, so applying blocks could not have helped.

## Fix

[One sequence of steps](../../one-recovery.md). If no commit of the declaration is left, the store goes back to the root under the heal, and keeps the healed header as its floor.

## Cost

The heal is fetched again.

## Test

`a_heal_whose_end_is_lost_is_rolled_back` and `no_sector_costs_a_base_that_has_just_been_pinned`, in `crates/store/tests/store/damaged_heals.rs`.
