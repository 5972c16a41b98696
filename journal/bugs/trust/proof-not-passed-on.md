# The proof of an equivocation hardly spread

Fixed.

## How it showed

A node that joined beside a halted honest node and a thief said `synced` on the thief's chain. So did one that was down when the proof
was found. A node that was sent the proof ignored it if its headers were stale and below its window.

## Cause

The proof was sent once, to the peers of that moment. Old headers were not worth checking. Of the headers by validators whom a node
did not know yet, it kept only each peer's last, which is half a proof.

## Fix

Each new peer is sent any proof that stops our reads, before any other header. A header that conflicts with a known handover, ends the
present epoch below the head, or is of a later epoch is checked whatever its age. Two conflicting headers of an unknown epoch are both kept until it is known.

## Cost

Up to two more headers are kept for each peer. No message changed.

## Test

In `crates/sync/tests/traps/trust.rs`: `a_peer_that_connects_later_is_shown_the_proof_before_any_other_header`,
`the_proof_of_two_handovers_that_a_peer_passes_on…`, `a_node_that_is_far_along_the_false_chain…` and `a_proof_against_validators_who_are_not_known_yet…`.
