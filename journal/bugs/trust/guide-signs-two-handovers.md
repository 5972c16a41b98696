# The library guide's steps let a key sign two handovers with one number

Fixed. A tester who followed the guides found it.

## How it showed

A host noted a header in a `Record` and called `sign_handover`, twice with other validators. Both were signed, and the node halted.

## Cause

`sign_handover` changes the header that it is given, so the record had a header that was never signed. The guide left the order of the steps to the host.

## Fix

The commands and the library sign through `Signers`, which records and signs one and the same header, and gives no key out. `Proposal::handover` gives a handover's header. `sign_handover` is deprecated, and the example has a record.

## Cost

A program that still follows the earlier guide gets a warning from the compiler, and keeps its bug until it is changed.

## Test

`signers_note_the_very_handover_that_they_sign_and_so_sign_no_second_one` in `crates/node/tests/host.rs`.
