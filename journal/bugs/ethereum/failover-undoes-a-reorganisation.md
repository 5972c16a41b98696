# A failover undid a reorganisation that the node had heard of

Found by a tester of root sources, against real go-ethereum, while trying to break the fix of late heads.

## How it showed

A backend named the new branch, and died before it was asked for its chain id. The next backend was late, and reads from the abandoned block went on.

## Cause

The unchecked head left no trace, so the old head was the same as ever.

## Fix

The watcher remembers that such a head is owed, and until it has followed another takes its own head, and any that is dated before the owed one, for late. A tester of the fix found that the latter was missing, and that after a restart the store's own head could be owed, which stopped reads until the next block. To follow the unchecked head on a later backend's chain id was rejected: it may be another chain's.

## Test

`a_reorganisation_is_not_undone_if_the_backend_that_named_it_fails_at_once`, which fails without the fix.
