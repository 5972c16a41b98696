# One block that was dated in the future stopped all votes

Fixed before a release had it. Found by a tester of the chain, who attacked [the new rule for votes](../../only-a-hash-is-an-answer.md).

## How it showed

A validator's clock was an hour ahead for one block. The next block, rightly dated, got -32020 for 96 s on three healthy nodes, where release 0.4.0 confirmed it at once.

## Cause

A follower applies a misdated block only once that block has a child, or its own root is stale. It left the header out of its tip, so the child waited for the witnesses, and the witnesses waited for the child.

## Fix

A node names such a header as its tip to a peer that asks about the header's child, if it knows of no higher header.

## Cost

None.

## Test

`a_node_names_a_header_from_the_future_to_a_peer_that_asks_about_its_child_if_it_knows_of_no_higher_one` in `crates/sync/tests/traps/votes/tips.rs`.
