# A network file with a damaged handover was taken, and a misdated one was dropped from it

Fixed.

## How it showed

1. A file was taken with a wrong digit in the signatures or the addresses of one of its `handovers`. The node would have sent that handover to joiners, who ban its sender as a liar, and have copied it into its own files.
2. A node that began with a file left a handover that was dated back out of its own file, with all before it, though their signers were still trusted.

## Cause

The handovers were checked only by their headers' hashes, which cover neither. And the file did not say when their signers had retired, so the next node went by the handover's own time.

## Fix

Each entry of `handovers` has that time, and a checksum. A file with a damaged one is refused.

Checking the signatures would take seconds for a long list, and could not cover the oldest, whose signers nothing names. Whoever can forge a checksum can also put other validators into the file.

## Cost

The entries have a new form, which is about 14 bytes longer.

## Test

`a_network_file_with_one_wrong_bit_in_its_handovers_is_refused` and `a_handover_that_is_dated_back_is_passed_from_file_to_file_for_its_whole_trust_period` in `crates/chain/tests/validators/`.
