# Sybils that queued could rotate out a follower's only source of blocks

Fixed. The fix below has since been replaced, in part or whole, by [pools of peers](../../peer-pools.md).

## How it showed

In the peer manager's test world, a synced node got all its blocks from one peer that had dialled it. Sixty subnets kept dialling too, and that peer lost its slot to one of them.
It then had to [queue](sybils-that-keep-asking.md) behind them all, and the node could not dial it.

## Cause

A synced node spared the peer that delivered last only among those that it had dialled. Those who have queued go last, so the useful peer went before them.

## Fix

A useful inbound peer that has delivered since any other peer did keeps its slot, unless that is the only inbound one.

## Cost

A gang that is always the first to deliver can keep one more slot.

## Test

`sybils_that_queue_do_not_rotate_out_the_inbound_peer_that_brings_a_follower_its_blocks`, in `crates/net/src/peer_manager/tests/subnets.rs`.
