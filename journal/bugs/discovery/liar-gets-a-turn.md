# One liar can give a new node behind NAT a wrong address for a time

Open.

## How it showed

A node behind NAT that has heard from one honest node and one liar has the liar's address half of the time, until a third node answers it. That is so even if the honest one spoke first.
Meanwhile it dials and syncs, but others cannot find it.

## Cause

One report must be enough behind NAT, or a network could not form from one bootnode. [Addresses that tie take turns.](one-liar-moves-our-address.md)

## Fix

None is possible. A reporter that relays our packets looks exactly like a router, so the two reports are alike in all that we can see. Any rule that always keeps one of them keeps the liar's
when the two change places, and then for good. `--advertise` avoids it, and so does [`--map-port`](../../port-mapping.md) if the router answers.
The test below and `one_liar_cannot_keep_a_new_node_behind_nat_at_a_wrong_address` are mirror images. Only a rule such as "the lower address wins" passes both, and a liar would then name a lower one.
To keep the first address in a tie was tried. The test below then passed, and that mirror image failed, as did `a_liar_that_keeps_naming_new_addresses_has_no_more_than_its_turns`.

Two ways to get more evidence were weighed, and not built. Asking both to dial back gives the same tie, since each says that only its own address is open.
Sending a packet to each address ourselves proves the true one only on routers that turn such packets round. The liar can forward that packet too, and so would win on all the others.

## Cost

None.

## Test

`known_issue_one_liar_cannot_give_a_new_node_behind_nat_a_wrong_address`, in `crates/net/src/discovery/own_address.rs`, which is expected to fail.
