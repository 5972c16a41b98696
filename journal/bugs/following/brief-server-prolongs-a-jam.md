# A peer that serves a few heals and stops can prolong a jam

Fixed since, by [one rule for healing](../../one-rule-for-healing.md). The test has lost its prefix.

## How it showed

In a test with 24 real engines, whose uplinks suddenly become so thin that the blocks need a third of them. Such a jam clears within 40 roots. But some or all followers also have a peer that claims the head, has no blocks,
answers 12 or 30 requests of each, and falls silent. In 6 of 18 such networks the last follower was still 8 to 23 roots behind after 70. No answer is wrong.

It is older than [the short tries](slow-blocks-pass-for-a-jam.md), with which it is 4 of the same 18, and a fifth is four roots behind. A peer that answers four requests of each did not keep a jam from clearing, in four draws.

The peer need not stop. With an honest one that has no blocks beside three of the followers, the last was still 9 to 20 roots behind after 50, in three draws of three, with and without the short tries.

## Cause

Not fully traced. It seems that the followers which heal from that peer then lack the blocks that their neighbours need, so that [those heal too](trailing-offers-end-the-wait.md), over the thin uplinks.

## Fix

None has worked. In a jam the node was made to use only short tries, which ask nothing of peers with blocks, in place of [the heal that leaves far laggards](trailing-far-laggards.md). Five of the 18 still did not come back.

## Cost

None.

## Test

`known_issue_a_peer_that_serves_a_few_heals_and_stops_does_not_prolong_a_jam` in `crates/sync/tests/traps/thin_uplinks.rs`, which is expected to fail.
