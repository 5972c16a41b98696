# A restart made a node forget an equivocation

Fixed.

## How it showed

A node said `equivocation`, was restarted, and answered reads. That happened with two fresh headers for one number; with a later
network file of the same epoch; with a file that has no trust period; with a full disk; and with a crash within a fifth of a second.

## Cause

The two fresh headers were only in memory. A file that showed its validators in office after their handover discarded the whole
record. Nothing was saved without a trust period. No room was kept for the record. A thread looked five times a second whether to save it.

## Fix

The two headers are part of the record. A history with a proof stays in use under any file of that epoch or an earlier one from which it
descends. The record is saved with or without a period, in [room that is kept for it](validators-damaged.md).

The engine wakes the saving thread at once, and the node says `equivocation`, or refuses a block as one, only after that save. Reads stop
before it. Whoever asks why waits for the save, for a second at most, and is then told `disk_stalled`. A crash before then is like one before the header came, and a peer that has the proof sends it again.
If the save fails even so, the node says `equivocation`, logs the failure and keeps trying.

## Cost

The format of `validators.rlp` changed. `/status` can wait up to a second when an equivocation is found. Without a trust period, `trust_expired` after a handover now outlasts a restart.

## Test

`two_fresh_headers_for_one_number_stop_reads_also_after_a_crash` and `a_node_that_has_said_equivocation_says_so_after_a_crash…`, in
`crates/node/tests/cli/trust.rs`; `a_later_file_of_the_same_epoch_does_not_end_the_proof_of_two_chains`, in `crates/chain/tests/validators/`.
