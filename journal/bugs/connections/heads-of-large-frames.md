# The heads of large frames could get an honest peer evicted

Fixed.

## How it showed

With 16 MiB for messages, fourteen subnets each sent 33 bytes of a frame of 1 MiB. The connection that was closed for memory was an honest one, in the middle of a reply of 8 MiB.

## Cause

A frame was charged in full as soon as its head had come, so filling the memory cost an attacker no bandwidth.

## Fix

The buffer of a frame that was not asked for starts at 16 KiB, and doubles when it is full. An awaited reply still gets its whole buffer at once.

## Cost

A request of over 16 KiB may be copied as its buffer grows.

## Test

In `crates/net/tests/sockets/budgets.rs`: `heads_of_large_frames_from_many_subnets_do_not_get_a_larger_reply_evicted`.
