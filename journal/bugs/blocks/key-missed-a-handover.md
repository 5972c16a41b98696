# A key that missed a handover signs a number below its highest

Fixed by [one highest number for each genesis](../../no-record-no-signature.md). A tester of the tools found it.

## How it showed

One of four validators was away for the handover at block 2, and signed blocks 3 to 5. From a backup of block 1 it then signed a second block 2.
Over two thirds have signed the handover, and they refuse. So the second block gets no quorum.

## Cause

The record links two epochs only by a handover that this key has signed.

## Why it stays

The tester proposed to link epochs with consecutive numbers. But a restart from a block that is no handover has the next number too, and in a header either is just an unknown hash.
A key that had signed in a rehearsed restart would then refuse the real chain, which has lower numbers. All keys would, so that halts the network, where the bug loses nothing.

## Test

`a_key_that_missed_a_handover_signs_no_number_from_before_that` in `crates/node/tests/cli/key_records.rs`.
