# One large code made every go-ethereum peer a liar

Fixed.

## How it showed

With a code of 2 MB in the state, 11 of 12 nodes had not joined from go-ethereum after 90 s.

## Cause

It sends any code that it has begun, whatever was asked for. An answer of over twice the request and 96 KiB was a lie.

## Fix

An answer to snap/1's request for code may be as large as any message. Requests in lark/1 keep their limit.

Such a code was still given up on 20 s after it was late, and so never arrived over a thin link. A peer that speaks only snap/1 now has ten minutes
for any code. A time that followed from its measured rate was tried first: small answers had made that rate far too high.

## Cost

A bad peer that is asked for code by snap/1 can have one message of the largest size read before it is banned. Such a code is not
expected, so it may be late and be asked of other peers too. A snap/1 peer that never answers a request for code is asked for nothing else
for those ten minutes, unless it is replaced.

## Test

`a_snap_peer_may_send_a_large_code_to_a_request_that_has_no_room_for_it` and `a_large_code_from_a_snap_peer_may_take_a_minute_to_arrive`,
in `crates/sync/tests/traps/debts.rs`.
