# One burst of dials could make a joiner wait for hours

Fixed.

## How it showed

In the peer manager's test world, sixty subnets kept a server full. Two thousand more dialled it once each, and left. A joiner that came just after them was given a time 4,000 s away,
and was still refused after 150 s, when only forty subnets were waiting.

## Cause

A time in [the queue](sybils-that-keep-asking.md) was set once, from the length of the queue at that moment.

## Fix

At each dial a subnet's time is brought forward to 2 s for each subnet that is still before it. It is never put back.

## Cost

None.

## Test

`a_joiner_does_not_wait_for_subnets_that_have_left_the_queue`, in `crates/net/src/peer_manager/tests/subnets.rs`.
