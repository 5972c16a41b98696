# Listed strangers could keep honest nodes from being pinged

Fixed.

## How it showed

By reading, and then in the test below. Pings are how a node hears its own address, so strangers that took all of them would cast all the votes.

## Cause

Only so many pings go out at a time, and they went to the first that were due in the table's fixed order. A node is due whenever it renews its record.

## Fix

They are drawn by lot from all that are due.

## Cost

None.

## Test

`nodes_that_are_always_due_for_a_ping_keep_no_other_from_its_turn`.
