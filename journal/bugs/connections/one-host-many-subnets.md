# With `--listen [::]`, one host counted as any number of subnets

Fixed.

## How it showed

After 1,200 handshakes from one IPv6 address, with records that named IPv4 addresses where nothing answers, a bootnode listed over 100 made-up
nodes and no honest one. That was still so ten minutes later.

## Cause

A handshake proves one address. The record's address in the other family was taken as proved too, so it counted for the subnet that it named, and as live.

## Fix

The proved address is used first, for UDP and for TCP. Any other is hearsay from the sender: it counts for the sender's subnet, and is not listed until
a node has answered there. After the same attack the bootnode lists its three honest nodes and no other.

## Cost

A node with both families that reaches us over IPv6 is dialled over IPv6, and no longer over IPv4.

## Test

`an_address_in_the_other_family_counts_for_the_host_that_named_it`.
