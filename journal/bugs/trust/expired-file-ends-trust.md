# An old file of its own chain ended a sound node's trust

Fixed. A tester of the core found it.

**How it showed.** A node had followed for 40 days, with a trust period of 14. It was given the file that it had written itself on day 10, and said `trust_expired`. So did a backup that was restored on a machine with that file.

**Cause.** Expired handovers are forgotten. After that only the files that a history had been *used under* could show its descent.

**Fix.** A history keeps the fingerprint of each set that it forgets, up to 4,096 of them (`Known::forget`).
To ignore an expired file would need no list. But a node on a thief's chain would then stay there when the operator put the true, old file back.

**Cost.** 33 bytes for each handover in `validators.rlp`, in a last field that the released versions' records lack.

**Test.** `a_history_counts_under_any_file_of_its_own_past_and_under_no_lookalike`, in `crates/chain/tests/validators/`.
