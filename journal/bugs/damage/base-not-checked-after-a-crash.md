# The check after a crash missed a base under a large heal

Fixed.

## How it showed

In seed 7156 of the store's fuzzer with rollbacks, a store passed its scrub, was rolled back to its pinned base, and then met damage from before that scrub.

## Cause

The check reads what the index names, and a large heal has taken the base's replaced pages out of that. A rollback closes the store cleanly and opens it again, so its files then counted as sound.
A node could so be `synced` at a root that it had not read since its crash. A read of a bad page still failed, and gave no wrong answer.

## Fix

The folder stays marked as running while the base of an unclean start is on the disk and not held. So the opening that goes back to it checks it.

Reading that base at every opening was not built. It would add a second pass over the store, and damage in it would roll back a heal that needs none of those pages.

## Cost

One more check after such a rollback, or after a clean stop in the same heal.

## Test

`a_base_that_the_check_after_a_crash_has_not_read_is_checked_once_the_store_is_back_at_it` in `testing/simulator/tests/supervisor.rs`.
The fuzzer had taken a scrub for proof that no harm was left, as the node did. It now does so only if the base is held or gone.
