# One liar could keep a new node at a wrong address

Fixed.

## How it showed

A node that is not told its address follows the first report of it, and kept that until two other nodes had contradicted it. Meanwhile it dialled and
synced, but nobody listed it. Nodes that were all fooled so, and knew one honest node, never found each other, and so never got that second report.

## Cause

One report must be enough behind NAT, or a network could not form from one bootnode. And a tie went to the address that the node had.

## Fix

A machine with a public address gives its interface a vote for the first ten minutes, so one report does not move it.

Behind NAT the first report cannot be checked: a reporter that relays our packets looks exactly like a router. Nor can one report be preferred to another, since
the liar may be the first or the second. But a wrong address does harm only while it stays. So addresses that tie take turns, the first after 5 s and then every 30 s.
In the true one's turn the honest node lists us, the next node that finds us reports too, and that ends the tie. Of ports that tie, the one that we listen on wins.

A liar could at first keep the turn by naming a new and lower address each time, which it was asked for at each change: in a test the node had its true address for 0 s of 500.
So when our address loses its vote, one that was already in the tie comes next, for a full turn. That a liar has turns at all [cannot be helped](liar-gets-a-turn.md).

A node that has heard from nobody but a liar still believes it. No honest node knows of it then, so none is misled.

## Cost

A machine that has a public address and is behind NAT all the same needs two reports, or ten minutes. A node that knows only one liar and one honest node has
the wrong address half of the time, whichever came first, and logs each change.

## Test

In `crates/net/src/discovery/own_address.rs`: `one_liar_cannot_keep_a_new_node_behind_nat_at_a_wrong_address`, `a_liar_that_keeps_naming_new_addresses_has_no_more_than_its_turns`, `a_liar_who_was_first_to_name_a_port_does_not_keep_a_node_from_its_own`
and `it_takes_two_reports_to_move_a_node_off_the_public_address_of_its_interface`. With sockets: `one_honest_node_is_enough_to_be_found_after_a_liar_was_first_to_tell_a_node_its_address`.
