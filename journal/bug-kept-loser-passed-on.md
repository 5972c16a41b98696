# A restarted node passed on a block that had lost to another of its number

Fixed.

## How it showed

In a test. The validators signed two headers for one number, and a node applied the one that the chain did not go on from. It was restarted a dozen blocks later, and sent that block to whoever asked for its number.
A peer that applied it would have had to heal.

## Cause

The [blocks that it had kept](bug-block-lost-in-an-outage.md) were checked against their signatures and its own base, and not against the headers that it had heard of since.

## Fix

A kept block is left out if the next header is known by then, and names another parent.

## Cost

None.

## Test

`a_kept_block_that_has_lost_to_another_of_its_number_is_not_passed_on` in `crates/sync/tests/traps/outages.rs`.
