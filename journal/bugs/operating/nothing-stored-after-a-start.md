# `/status` said `stored_bytes: 0` just after a start

Fixed.

## How it showed

For a moment after a start, a node with a state gave a reason other than `starting` and said that it had stored nothing.

## Cause

The reason went by whether the store was open, and the figures by the engine's last report, which could be from before that.

## Fix

A node is `starting` until the engine has reported with the store open. Until then `stored_bytes` is what the store had when it was opened: `null` there broke a client that compared it with a number.

## Cost

None.

## Test

`a_node_says_that_it_is_starting_until_it_knows_how_much_it_has_stored`.
