# A useful peer that was lost waits for a swap

Open.

## How it showed

A joiner has three slots and three useful peers. One is gone for 40 s, and a node that claims state takes its slot and never shows its worth.
Two seconds after its return the useful peer is not back. The test of that had been eased, by letting the other nodes claim no state.

## Cause

A node that has served us ranks no higher than one that claims state (`peer_manager/node.rs`). It gets a slot when the other is found useless,
or at a swap. If no other peer is useful it is back within two seconds, so this costs only speed.

## Fix

None has been built. To let past service win a slot back would let a gang [collect slots](tenure-and-waste.md), by serving once and then
refusing a dial. That needs the search for gangs run again.

## Cost

None.

## Test

`known_issue_a_useful_peer_that_was_lost_is_back_as_soon_among_nodes_that_claim_state`, which is expected to fail.
