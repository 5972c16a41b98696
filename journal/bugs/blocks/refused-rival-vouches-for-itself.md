# A second block was refused, and confirmed when it was sent again

Fixed. A developer found it by reading, and showed it with a test.

## How it showed

A node knew the header of block 1, which was stale by then, and lacked the block. A fresh second block 1 was refused as an equivocation. Sent again, it was confirmed.

## Cause

The refused header was taken in as proof. A fresh header displaces a stale one of its number, and all stale ones above it. So at the second try a known header showed the block to be in the chain.

## Fix

While the node is behind, a second child of the same parent is counted and passed on as proof, and does not take the first one's place. It does once a later header names it, or a peer serves its block.

The first try held back every second header. That broke `a_node_that_has_lost_records_heals_from_a_lagging_peer_once_the_chain_has_gone_back`, where the header has another parent and so is of a chain that has gone on.

## Test

`a_second_block_that_was_refused_does_not_vouch_for_itself_when_it_is_sent_again` in `crates/sync/tests/traps/questions.rs`.
