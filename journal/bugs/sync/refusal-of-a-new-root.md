# A node never joined from snap/1 peers that were two roots behind

Fixed.

## How it showed

With roots 12 s apart, an honest go-ethereum that had each root 24 s after the root source refused every request.

## Cause

A refusal of any root but the newest was taken to mean that it was too old. So the pivot moved to a root that the peer had even
less.

## Fix

A refusal does not say which it is. If the root was fresh when it was asked for, and the peer has served none as new, it is now
taken to be on its way. The pivot stays, and the peer is taken to be that far behind until it serves new roots at the first try.

Such refusals also made the peer useless, so that a peer found by discovery could be replaced although it served every root in the end.
They no longer do, up to eight roots after the last that it served.

## Cost

A snap/1 peer that keeps fewer roots than are fresh, and has served nothing yet, is asked for a root that it has dropped until
that is stale.

## Test

`an_honest_snap_peer_that_is_two_roots_behind_is_enough` in `crates/sync/tests/traps/live_chain/`, and the unit tests of
`crates/sync/src/peers/holdings.rs`.
