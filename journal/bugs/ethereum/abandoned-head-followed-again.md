# One late answer brought back a head that the node had seen abandoned

Found by a tester of root sources, against real go-ethereum, while trying to break the fix of late heads.

## How it showed

The chain left A6 for B5, which was dated in the same second or earlier. One poll of a late backend took the node back to A6, and the true head then counted as late.

## Cause

`Seen::sort` called a head new by its date and number before it looked among the abandoned ones.

## Fix

Such a head is followed only once the source shows, for 0.8 root intervals, that it has had our head and has left it. Calling it late outright would have stopped reads on a chain that really returns to it.

## Test

`a_late_backend_does_not_bring_back_an_abandoned_head_that_is_higher_and_of_the_same_second`, which fails without the fix.

## After a restart

A tester of the fix restarted the node once it was at B5, and one late answer took it back to A6. The abandoned heads were rebuilt from the held roots, which no longer had A6.

They are now saved beside the floor, before the engine is told of the new branch. Only those are saved that are dated no earlier than the head, and at most the last 16. So an ordinary reorganisation writes nothing, and one within a second costs two syncs.
`nor_does_it_after_a_restart_or_a_kill` fails without that.
