# One large code made every go-ethereum peer a liar

Fixed.

## How it showed

With a code of 2 MB in the state, 11 of 12 nodes had not joined from go-ethereum after 90 s.

## Cause

It sends any code that it has begun, whatever was asked for. An answer of over twice the request and 96 KiB was a lie.

## Fix

An answer to snap/1's request for code may be as large as any message. Requests in lark/1 keep their limit.

## Cost

A bad peer that is asked for code by snap/1 can have one message of the largest size read before it is banned. Such a code is not
expected, so it may be late and be asked of other peers too, and it must arrive within the 20 s that any late reply gets.

## Test

`a_snap_peer_may_send_a_large_code_to_a_request_that_has_no_room_for_it` in `crates/sync/tests/traps/debts.rs`.
