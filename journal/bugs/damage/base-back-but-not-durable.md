# A store that had its root back after damage could lose it in a power cut

Fixed.

## How it showed

The simulator's seed 2000041149028. Damage cost a code, a peer sent it, and the node told a validator that it was at its last block. The files that were synced did not have that state.

## Cause

The write that made the store complete again waited for the next checkpoint, like any write of a download.

## Fix

A write after which the store is complete at its base is synced at once.

## Cost

One sync.

## Test

`a_store_that_has_its_base_again_after_damage_has_it_after_a_power_cut` in `crates/store/tests/store/single_faults.rs`.
