# Beside lagging peers, the blocks before a misdated handover are fetched again

Open. It is what remains of [a fixed bug](bug-blocks-before-a-misdated-handover.md).

## How it showed

In seed 2000107114469 a node came back from a kill. Handover 48 was dated far ahead, and its only peer was at block 47. The node asked for blocks 43 to 47 once in every round trip, and kept each only when that had grown stale.
A second kill meanwhile cost it three of them, which it had been sent a second before. The simulator counts that against promise 3. No answer was wrong, and it had confirmed none of them.

## Cause

The validators of those blocks seem to have retired long ago, so [their fresh headers are not trusted](bug-retired-keys.md). The earlier fix makes an exception only below a fresh head of a later epoch, and this node had heard of none.
It lasts until it does, and at most for as long as a header is fresh.

## Fix

None is built. Without a later head, the exception would make the newest of those headers the head, and reads would be answered at a root that retired validators had dated ahead.
The blocks could wait apart, in memory and on disk, until they are stale. But a stray block of retired keys would then keep the node from asking for the real one.

## Cost

None.

## Test

`known_issue_blocks_before_a_misdated_handover_are_fetched_once_beside_a_lagging_peer` in `testing/simulator/src/tests.rs`.
