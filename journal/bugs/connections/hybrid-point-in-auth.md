# An `auth` with an altered first byte was accepted

Fixed.

## How it showed

The fuzzer `handshake` failed within five minutes. No harm is known.

## Cause

The curve library takes 6 or 7 in place of 4 as the first byte of an uncompressed point, and the packet's tag does not cover that byte.

## Fix

`rlpx/ecies.rs` requires 4.

## Cost

None.

## Test

`an_auth_whose_point_has_another_tag_is_refused`, in `crates/net/tests/sockets/hostile.rs`.
