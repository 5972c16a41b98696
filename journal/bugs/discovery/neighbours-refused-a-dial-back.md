# Nodes of one subnet shut each other out of being dialled back

Fixed.

## How it showed

`a_node_that_has_no_inbound_peer_finds_out_whether_it_could_have_one` took from 14 to 72 s in 24 runs, and failed in one of them.

## Cause

A subnet had one attempt at a time. Nodes that start together ask at the same moments, so all but one were refused, and doubled their pause all the same.

## Fix

A subnet is held to one attempt only once four are running.

## Cost

Thirteen subnets can take all sixteen attempts, where it took sixteen.

## Test

`two_nodes_of_one_subnet_that_ask_together_are_both_dialled_back`.
