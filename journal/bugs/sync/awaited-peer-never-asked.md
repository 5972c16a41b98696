# A late peer that had failed was waited for, and never asked

Fixed. A sweep of the simulator found seed 1000105040603, which was then filed under [heals through a thin link](heal-through-a-thin-link.md). That was a wrong guess.

## How it showed

A join of 40 kB had not ended after ten minutes and 418 passes. Two prompt peers keep one root each. The third keeps 96, and has each 1.1 s late.
It refused five requests in a row while the run's faults lasted, and got no request after the 16th second.

## Cause

A peer that keeps failing has no vote on the pivot until it delivers. The pivot was kept while that peer was about to get it. But the wait ended in the very step in which the peer announced the root,
and the other two then voted for a newer one. So it never held the pivot, was never asked, and could not deliver.

## Fix

A pivot that was kept for a peer stays until that peer has served it, refused it, or let a request become overdue. The seed now settles 18 s after its faults end.

## Cost

A late peer that answers nothing holds an awaited pivot for a few seconds longer, and never after that has stopped being young. Such a wait [counts as in vain](pivot-waits-for-a-silent-peer.md), as before.

## Test

`a_late_peer_that_has_failed_is_asked_for_the_pivot_that_was_kept_for_it`, in `testing/simulator/src/tests/`. Its seed fails without the fix.
