# Damage to the end of a heal, or to the commit that pins a base, cost the root under it

Fixed. Found by a tester who followed up other testers' leads.

## How it showed

A node confirmed block 1, healed to block 14 and was killed. With the last 4,096 bytes of its log zeroed and its peer gone, it had no root and refused blocks 2 to 15. The case of the pin was a lead from reading, which the sweep below confirmed.

## Cause

That of [half a write](half-a-write-is-kept.md). No saved block covers a heal, so applying blocks could not have helped.

## Fix

[One sequence of steps](../../one-recovery.md). The store goes back to the root under the heal, and keeps the healed header as its floor.

## Cost

The heal is fetched again.

## Test

`no_sector_of_a_heal_that_has_just_ended_costs_both_its_root_and_the_one_under_it` and `no_sector_costs_a_base_that_has_just_been_pinned`, in `crates/store/tests/store/last_writes.rs`.
