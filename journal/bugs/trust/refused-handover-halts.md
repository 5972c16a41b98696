# A refused handover that was sent again halted the network

**Overturned by [the anchor](../../the-anchor.md):** parent hashes now choose the chain, and the rules below that go by dates are gone.

Fixed for a handover that is submitted, and in part for one from a peer. It was known, and a tester of validators showed it.

## How it showed

A handover that was dated an hour back was refused, and the validator signed another block of its number. When the first was submitted again, all nodes said `equivocation` for good.

## Cause

A submitted header was compared with the chain's before its own faults were looked for, and so was taken in as proof of a second history.

## Fix

One rule, which remembers nothing: a submitted block in the place of another is refused, and if either is a handover it is neither taken in nor passed on. A real second history has a node that has applied it, and that shows it as a peer.

A peer's handover in the place of our block is ignored if it is from the future, or dated long before its parent. Retired keys cannot hide a real one that way: its heirs' first header has it fetched, and then it counts.

The first two fixes gave the old refusal again, by the clock and then by the last refused hash. A tester got past those at another node, after a restart, and with a second refusal.

Not chosen: to ignore *every* rival handover until its heirs sign. The proof that nodes pass on is just such a handover, so a node that follows a thief's chain would go on answering.

## Cost

A handover that is sent again is now refused as a second header, and not for its first fault. That node counts it for the alert.

A peer's stray handover still halts a node if its date looks right, if its parent is no longer in memory, or if it comes before the real block.

## Two promises that contradict each other

Two valid chains must stop a node's reads, and a wrong time must halt nobody. Take a handover that was dated 12 s ahead and refused, and whose number was signed again. Twelve seconds later it is, byte for byte,
a valid second handover. A node that never saw the refusal has nothing else to go by. So one of the two promises must break for it, whoever brings it.

The node goes by who brings it. A submitted one is most likely a retry, and stops nothing. One from a peer is most likely a chain that some node follows, and stops reads. Both choices have a test that is marked as a known issue.
Nodes of this version never pass such a handover on, and [no longer apply one as a draft](../../asking-before-voting.md).

## Test

`a_refused_handover_that_is_sent_again_halts_nothing` and the five after it in `crates/sync/tests/traps/votes/`.
