# A receipt came from the abandoned branch

Found by a tester of root sources, against real go-ethereum, while trying to break the checks of a source's answers.

## How it showed

While the node answered at the common ancestor, a late backend's receipt of the abandoned block was passed on.

## Cause

Any descendant of the readable head counted as ours, though the node had heard of a newer head.

## Fix

A block above the readable head is judged by the newest head that the node has heard of.

## Test

`a_receipt_is_judged_by_the_newest_head_that_the_node_has_heard_of`, which fails without the fix.
