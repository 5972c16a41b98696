# A gang kept a slot from every swap by handing it on

Fixed. The fix below has since been replaced, in part or whole, by [pools of peers](../../peer-pools.md).

## How it showed

In simulator seed 1000052000283 a node had two slots. A laggard had one, and was kept as its fastest peer. A gang that kept dialling had the other for most of ten minutes.
The one prompt peer was dialled twice after the last restart, and refused both times when it answered.

## Cause

A peer could be swapped only after five seconds. An inbound peer's turn is over after the same five seconds, and the next of the gang then took its slot at once.
So the slot was hardly ever open to a swap both when a dial began and when it was answered.

## Fix

An inbound peer can be swapped however new it is. As before, that is only when a swap is due and no dialled peer may go.

## Cost

An honest inbound peer may lose its slot in its first five seconds. The least time between swaps is the same.

## Test

`a_gang_that_hands_an_inbound_slot_on_cannot_keep_it_from_a_server_that_we_dial` in `crates/net/src/peer_manager/tests/`, and
`a_joiner_with_two_slots_gets_its_one_prompt_peer_though_a_gang_keeps_dialling_it` in `testing/simulator/src/tests/`.
