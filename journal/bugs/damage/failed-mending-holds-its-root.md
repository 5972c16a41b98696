# A mending that failed halfway still held a root whose code it had dropped

Fixed. Found by the store's fuzzer in CI.

## How it showed

Seed 14 with rot failed with "it holds None, and held Some(212)". It has a reader's thread, so it failed again in only 1 of 362 runs. In that run a call had failed during a mending.

## Cause

When only code is bad, a mending keeps the held roots until it knows which of them name that code. An error between dropping the code and finding that out left them all held.
A node has no reader during a mending and drops the store after such an error, so none was read.

## Fix

Any error there drops the held roots.

## Cost

None.

## Test

`a_mending_that_fails_at_any_call_holds_no_root_whose_code_it_has_dropped` in `crates/store/tests/store/lost_code.rs`.
