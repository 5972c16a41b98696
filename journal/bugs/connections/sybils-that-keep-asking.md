# Sybils that kept asking could keep a joiner out of a server for good

Fixed.

## How it showed

In the peer manager's own test world, sybils with more subnets than a server has slots each sent a request a second, and dialled just before a joiner did. The joiner never got in.

## Cause

A subnet's first turn takes only the slot of an idle peer. Otherwise a slot is rotated every 2 s, and went to whoever dialled first after that. An attacker knows the moment.

## Fix

A subnet that is refused joins a queue, and is given a time: 2 s for each subnet that is waiting. Its first dial after that time gets a rotated slot, whoever else dials.
It leaves the queue when it has not dialled for a minute. A peer that came in so is the last to be rotated out for a minute, if it uses its slot. Without that, sybils that had once been useful displaced it at once.

So such an attacker slows a join by 2 s for each of its subnets, and leaves the joiner a share of the time. The queue holds 4,096 subnets. Beyond that there is only the race.

## Cost

A full server can rotate slots somewhat faster than one in 2 s, since those that have waited need not wait for the race too.

## Test

`a_joiner_gets_in_and_stays_although_sybils_with_more_subnets_than_slots_keep_asking`, in `crates/net/src/peer_manager/tests/subnets.rs`.
