# Beside lagging peers, the blocks before a misdated handover were fetched again

Fixed. It is what remained of [a fixed bug](blocks-before-a-misdated-handover.md).

## How it showed

In seed 2000107114469 a node came back from a kill. Handover 48 was dated far ahead, and its only peer was at block 47. The node asked for blocks 43 to 47 once in every round trip, and kept each only when that had grown stale.
A second kill meanwhile cost it three of them, which it had been sent a second before. The simulator counts that against promise 3. No answer was wrong, and it had confirmed none of them.

## Cause

The validators of those blocks seem to have retired long ago, so [their fresh headers are not trusted](retired-keys.md). The earlier fix makes an exception only below a fresh head of a later epoch, and this node had heard of none.
It lasts until it does, and at most for as long as a header is fresh.

## Fix

Such blocks now wait apart, in memory and on disk, until they are stale or a later head vouches for them (`sync/chain/early.rs`). Only the fetcher and the checkpoint know of them.

| option | |
|---|---|
| Trust them, since parent hashes lead to them from the handover. | Reads could be answered at a root that retired validators had dated ahead. And a peer that lags by two blocks gives no such line. |
| Do not ask for them. | Their time is not known before they come. |
| Keep them apart. | Chosen. It had been turned down because a stray block of retired keys would keep the node from asking for the real one. It does, while it is fresh and no known child contradicts it. But the same keys can date a stray back, and that is taken in at once. |

## Cost

They count toward the blocks that may wait, so no more memory.

## Test

`without_a_later_head_those_blocks_are_fetched_once_and_applied_only_when_they_are_stale` in `crates/sync/tests/traps/handovers.rs`, and the seed, as
`blocks_before_a_misdated_handover_are_fetched_once_beside_a_lagging_peer` in `testing/simulator/src/tests/`.
