# A useful peer that was lost waited for a swap

Fixed. Since [pools](../../peer-pools.md) it takes the slot of any server that is not useful, as long as the node has fewer useful peers than it had.

## How it showed

A joiner has three slots and three useful peers. One is gone for 40 s, and a node that claims state takes its slot and never shows its worth.
Two seconds after its return the useful peer was not back.

## Cause

A node that had served us ranked no higher than one that claims state. It got a slot when the other was found useless, or at a swap.

## Fix

A higher rank would let a gang [collect slots](../../tenure-and-waste.md), by serving once and then refusing a dial. So the lost peer has a claim to one slot only, its own.
The peer that we dial in its place is its stand-in, and so is whoever replaces that one. While we need peers, the lost peer displaces its stand-in, unless that is useful.
The claim lasts for two minutes, and a node has one in five minutes, or it could be away whenever a swap is due.

A gang of a third that leaves and comes back, among honest peers that are never judged, was tried with three rhythms. It held 65%, 65% and 76% of the slots that it holds by staying.
Without the claim that was 63%, 62% and 66%.

## Cost

A stand-in that has not been judged loses its slot. A peer that is lost twice in five minutes waits for a swap the second time.

## Test

In `crates/net/src/peer_manager/tests/`: `a_useful_peer_that_was_lost_is_back_as_soon_among_nodes_that_claim_state`. Two more guard against a fix that goes too far:
`a_gang_that_keeps_leaving_and_coming_back_collects_no_slots_from_peers_that_are_never_judged` and `a_useful_peer_that_was_lost_takes_no_slot_from_one_that_has_shown_its_worth`.
