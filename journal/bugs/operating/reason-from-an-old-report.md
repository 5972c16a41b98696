# A node said `no_fresh_root` while it held a fresh one

Found by the story `flicker` of the outside check, in two full runs and in one of 20 runs of that story alone.

## How it showed

A follower said `no_fresh_root` at block 18, answered reads at that block a millisecond later, and said `no_fresh_root` again after ten more. So it seemed to answer while it was syncing.

## Cause

By reading and from the record: the node was still listening for other peers, two seconds after its start, and block 18 was fresh. The reason came from the head in the engine's last report, which was still block 17.

The first guess was that a block had been applied between the verdict and the list of held roots. That race was closed, and the story failed again.

## Fix

The reason goes by the chain's newest heard header.

## Test

That story, which shows it only now and then. No test forces the moment.
