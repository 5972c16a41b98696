# A node passed on a block that had lost to another of its number

Fixed.

## How it showed

In a test. The validators signed two headers for one number, and a node applied the one that the chain did not go on from. It was restarted a dozen blocks later, and sent that block to whoever asked for its number.
A peer that applied it would have had to heal. A node that was not restarted did the same with the block that it held in memory, as did one that had confirmed the block.

## Cause

The [blocks that it had kept](../following/block-lost-in-an-outage.md) were checked against their signatures and its own base, and not against the headers that it had heard of since.
A block in memory was dropped only if the winner's own header was known, and a node that heals past it never needs that.

## Fix

A kept block is left out if the next header is known by then, and names another parent. One in memory is dropped for the same reason, once it is no longer fresh.

## Cost

If the chain has halted, any signed next header that names another parent has the node drop its last block, even one that is misdated. Its state stays.

## Test

The three tests with `has_lost_to_another_of_its_number` in their names, in `crates/sync/tests/traps/outages.rs`.
