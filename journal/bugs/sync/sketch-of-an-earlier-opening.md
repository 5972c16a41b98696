# A sketch from an earlier opening made an honest peer a liar

Fixed.

## How it showed

With the threads of the pool held up while the store was closed and opened again, the only peer was listed in `liars`.

## Cause

A job that waits takes whichever reader there is when it starts, and each opening numbers its heal passes anew. So a node of an
old pivot was asked for at the new one.

## Fix

Each such job carries the number of its opening, and the engine ignores those of another.

## Cost

None.

## Test

`a_sketch_that_was_asked_for_before_the_store_was_reopened_is_not_used` in `crates/sync/tests/traps/healing.rs`.
