# Mending kept a failed trial, and gave up a sound base

Fixed. The fix below has since been replaced, in part or whole, by [checking the root before the write](../../root-before-the-write.md): no block is on trial any more. And [no heal is mended](rot-in-dead-code.md).

## How it showed

- A read failed once during a trial. Mending found nothing bad, and the store went on with the pieces in it.
- During a small heal, a page rotted that only an earlier root reads. Mending made the heal final, so the store had no complete root. It also
  said that records were lost, so the node took no block that could have finished the heal.

## Cause

Mending looked for a trial only if something was bad. And it took every bad record from before the heal for one that the base needs.

## Fix

A store on trial is always opened again. Damage that only earlier roots read goes to a repair, which keeps the base. Records count as lost
only if the newest state had them.

## Cost

Such damage during a heal costs a repair, which reads the whole store.

## Test

`a_trial_does_not_outlast_the_mending_of_a_read_that_failed_only_once` and `damage_during_a_heal_costs_the_base_only_if_that_needs_the_record`
in `crates/store/tests/store/rollbacks.rs`. The store's fuzzer now has trials, and finds the first.
