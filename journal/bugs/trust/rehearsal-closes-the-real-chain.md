# A key that has signed in a rehearsal refuses the real chain's next block

Open. A tester of the operator's tools found it.

**How it shows.** An operator rehearses a restart of the network on a backup, with the validator's real key. That key then refuses the real chain's next block until a person gives `--sign-below`. Nothing is lost.

**Cause.** A key that has signed under a restart file has left the old chain. A rehearsal's file and headers are just those of a real restart, so the key's record cannot tell the two apart.

**Fix.** None is known that is safe. If the record let the old chain go on, then after a real restart a proposer with the old file would get signatures, and the nodes that had missed the restart would confirm blocks that must be given up.
The manual used to say that a rehearsal does no harm. It now says to rehearse with other keys.

**Test.** `known_issue_a_key_that_has_signed_in_a_rehearsal_signs_the_real_chains_next_block`, in `crates/validator/tests/record.rs`.
