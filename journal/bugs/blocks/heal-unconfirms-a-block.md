# After a heal, a node no longer confirms a block that it had confirmed

Open. A tester of the clients' record found it.

## How it showed

A node confirmed block 2, was away, and healed over nine blocks. Block 2 was submitted again, and got -32020: "it has no record of applying this block". Nothing is lost.

## Cause

A peer announces its four newest headers. No parent hashes lead across the rest of the gap, so the node cannot tell that its block 2 is still in the chain.

## Not chosen

To confirm it for having been applied once would also confirm a loser that the node has healed away from, which is a wrong answer in place of an undecided one.
The fix is to fetch the headers of the gap, with the request for [a header alone](../../asking-before-voting.md#the-request). That has not been tried.

## Test

`known_issue_a_confirmed_block_is_confirmed_again_after_a_heal_over_unknown_headers` in `crates/sync/tests/traps/floor.rs`.
