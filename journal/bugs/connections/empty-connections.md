# Empty connections from 130 subnets kept a joiner out of an idle server

Fixed.

## How it showed

Under 2,500 connections a second that sent nothing, a joiner 100 ms away did not get in during a minute.

## Cause

At most 128 handshakes are open. When each was of another subnet the oldest was dropped, so none lived for a round trip.

## Fix

The listener drops a handshake of the subnet that has connected most often among the last 4,096 connections. Handshakes with a valid `auth` and those without are
two groups, and the larger loses one. Always dropping those without would let 128 stalled handshakes keep out every newcomer, which has sent nothing yet when it is accepted.
The joiner then got in within a second.

## Cost

None.

## Test

In `crates/net/tests/sockets/budgets.rs`: `empty_connections_from_many_subnets_do_not_push_out_one_that_has_sent_its_auth` and
`subnets_that_connect_again_and_again_do_not_push_out_one_that_connects_once`.
