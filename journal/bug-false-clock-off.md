# A node with a right clock said `clock_off`

Fixed.

## How it showed

On an overloaded machine, a node all of whose headers had come late said that its clock was ahead, and told its operator to
set it.

## Cause

A header that is late by a steady amount looks exactly like one that is seen by a clock that is ahead by that amount. No rule
over headers can tell the two apart, and the node named one of them.

## Fix

For steadily late roots the code is `no_fresh_root`, which is true in both cases. The reason gives the amount and both
causes, and the advice names the clock first. `clock_off` is kept for a root from the future, which no delay explains.

Telling them apart needs a second clock. Peers could send theirs, but may lie, and snap/1 peers and root sources send none.
The kernel's word that it is synchronised is missing in many containers.

## Cost

A clock that really is ahead no longer has a code of its own, only its own words.

## Test

`roots_from_the_future_blame_the_clock_and_roots_that_are_all_late_only_suspect_it`. It replaces a test that demanded
`clock_off` of a node whose clock was right.
