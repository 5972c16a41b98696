# After a heal, a node no longer confirms a block that it had confirmed

Fixed. The fix below is replaced by [the header log](../../header-log.md), which needs no peer and has no limit of age. A tester of the clients' record found it.

## How it showed

A node confirmed block 2, was away, and healed over nine blocks. Block 2 was submitted again, and got -32020: "it has no record of applying this block". Nothing is lost.

## Cause

A peer announces its four newest headers. No parent hashes lead across the rest of the gap, so the node cannot tell that its block 2 is still in the chain.

## Not chosen

To confirm it for having been applied once would also confirm a loser that the node has healed away from, which is a wrong answer in place of an undecided one.

## Fix

If the store has once applied a block of that number, the submission waits up to 5 s while the node asks its witnesses for [each header](../../asking-before-voting.md#the-request) of the gap, from the base down. A second try goes on where the first ended.
A node that is behind does not ask, since a peer that owed this answer would not be waited for in a vote.

## Cost

One round trip for each header. A block from before the window of retained roots still gets -32020.

## Test

In `crates/sync/tests/traps/floor.rs`: `a_confirmed_block_is_confirmed_again_after_a_heal_if_a_peer_has_the_headers_between`, `a_loser_that_the_node_has_healed_away_from_is_not_confirmed_again`
and `known_issue_a_confirmed_block_is_confirmed_again_after_a_heal_over_headers_that_no_peer_shows`.
