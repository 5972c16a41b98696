# A peer could send unfinished messages without ever being charged

Fixed. A few [broken replies](dead-peer-cannot-return.md) are now forgiven.

## How it showed

A peer sent all but the last byte of 90 kB of junk, and dialled again under the same key. Its address was not banned, so it could go on at the pace of handshakes.

## Cause

An unfinished message was charged only if the peer hung up. When a second connection replaces the first, or the first times out, we are the ones who close it.

## Fix

A peer that dialled us is charged for it however the connection ends, unless it owed us a reply and did not hang up.

## Cost

An honest peer that we drop in the middle of a request of over 32 KiB may have to wait up to 90 s before it can dial us again.

## Test

In `crates/net/tests/sockets/budgets.rs`: `leaving_a_message_unfinished_and_dialling_again_under_the_same_key_costs_the_next_handshake`.
