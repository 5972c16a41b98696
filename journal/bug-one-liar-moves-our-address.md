# One liar can give a new node a wrong address

Open.

## How it showed

A node that is not told its address follows the first report of it, and keeps that until two other nodes have contradicted it. Meanwhile it dials and
syncs, but others cannot find it.

## Cause

One report must be enough behind NAT, or a network could not form from one bootnode.

## Fix

For a machine with a public address it is fixed: the interface has a vote of its own for the first ten minutes, so one report does not move it.
Behind NAT it is open. A lone reporter that relays our packets looks exactly like a router, so nothing that it says can be checked without a second node.

## Cost

A machine that has a public address and is behind NAT all the same needs two reports, or ten minutes.

## Test

`it_takes_two_reports_to_move_a_node_off_the_public_address_of_its_interface`, and
`known_issue_one_liar_cannot_give_a_new_node_behind_nat_a_wrong_address`, which is expected to fail.
