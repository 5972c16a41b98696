# One access list of over 10 MiB stopped a node for a whole window

Found by a tester of root sources, against real go-ethereum.

## How it showed

The node dropped each honest peer for the oversized message, dialled it again, and asked for the same list.

## Cause

What a failure showed was forgotten with the connection.

## Fix

`CutLists` remembers it with the block. A request for lists that has ended two connections is not made again. At first peers with snap/2 were still asked, in the wrong belief that they serve no heal. A tester of the fix so stalled a node whose peers had all dialled it. It costs a heal where two peers crash in one request. The two peers are still dropped for the message.

## Test

`a_list_that_ends_every_connection_on_which_it_is_asked_for_is_healed_over`, in which 139 connections were lost without the fix.
