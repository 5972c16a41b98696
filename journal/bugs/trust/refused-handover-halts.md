# A refused handover that was sent again halted the network

Fixed for a handover that is submitted. It was known, and a tester of validators showed it.

## How it showed

A handover that was dated an hour back was refused, and the validator signed another block of its number. When the first was submitted again, all nodes said `equivocation` for good.

## Cause

A submitted header was compared with the chain's before its own faults were looked for, and so was taken in as proof of a second history.

## Fix

A handover that is from the future, is dated long before its parent, or was the last to be refused for its root, gets that refusal again and is not taken in.

## Cost

None. From a peer it still counts as proof, since retired keys could otherwise hide a real handover that was misdated. So it does at a node that no longer has its parent's header in memory, or has forgotten the wrong root.

## Test

`a_refused_handover_that_is_sent_again_halts_nothing` in `crates/sync/tests/traps/votes.rs`.
