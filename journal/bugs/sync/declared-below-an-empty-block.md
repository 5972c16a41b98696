# A download was declared at a header before a block that it had applied

Fixed.

## How it showed

In simulator seed 1000000000106, block 6 changes nothing. A joiner applied it, lost power, finished its download, and then fetched block 6 again, against promise 3.

## Cause

Headers 5 and 6 have one root. After the restart the node had heard only of 5, declared that, and followed from there.

## Fix

A download is declared at no header below the last block that it has been rolled to. That number still goes down with the pivot, if the chain has gone back.

## Cost

Such a join ends at a later root, a little later.

## Test

That seed, which is among those of `networks_whose_honest_peer_is_far_and_late_keep_every_promise_and_converge`.
