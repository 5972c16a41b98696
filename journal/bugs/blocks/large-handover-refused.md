# A handover of over 32 KiB from `block --key` was refused

Fixed. A tester of validators found it.

## How it showed

`submit` said "its chunks have a signature that is not a validator's".

## Cause

The chunks were signed for the header as it was before the next validators were put in.

## Fix

They are signed for the final header.

## Cost

None.

## Test

`a_handover_of_several_chunks_is_taken` in `crates/node/tests/cli/votes.rs`.
