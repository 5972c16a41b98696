# A heal from a peer that admits requests as reth does never ended

Partly [overturned](busy-moment-caps-a-peer.md): answers raise the limit again, and one lone refusal is not believed.

Found by a tester of root sources, against real go-ethereum, behind a relay with reth's rule.

## How it showed

Four in five requests were answered empty, and a new pass began at every block.

## Cause

A heal had up to 64 ranges open, and reth takes two. An empty answer was taken to mean that the root had been dropped, even one that had just been served.

## Fix

If another client refuses a root that it has served, while other requests were open, it is sent no more than that many at once. Only its refusal of a lone request means that the root is gone, and that lifts the limit. A root that has really gone so costs a few more round trips.

## Test

`a_heal_ends_though_its_only_peer_answers_all_but_two_open_requests_empty`: 83 refusals and 73 round trips without the fix, 4 and 22 with it. Its bound of 20 refusals was set after those runs.
