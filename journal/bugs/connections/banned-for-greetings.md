# An honest peer in a crash loop was banned

Fixed.

## How it showed

A node that was restarted about 130 times in 40 s was then refused by its peers for 1 to 5 s at each start.

## Cause

A peer sends its newest headers and a `Holding` on every new connection. Those are unasked bytes, and what a connection owes when it ends was left to its address.

## Fix

A connection that ends owing no more than a greeting, which is six headers and 1 KiB, leaves no debt. A flood can look the same, and headers can be large, so all addresses together are let off
eight such greetings a second, and eighty at once. Beyond that the debt goes to the address as before, so a flood of connections can still make a peer in a crash loop wait.

## What is left

`known_issue_a_flood_of_connections_makes_a_peer_in_a_crash_loop_wait` has 240 subnets that each greet 0.4 times a second, and the honest peer, which greets four times a second. It first waits after 30 starts or more, and never for over 3 s.
Three ways were weighed, and only the second was built. It was not kept.

- *Share the forgiven greetings by subnet.* The honest peer is the heaviest of all, and would get one in 30 s.
- *Have a host that owes nothing pay for its own greeting.* That passed the test: of 400 starts none was refused, where 310 had been. But the same flood from 120, 60 or 24 subnets had 300, 299 and 286 refused, against 310, 306 and 274.
- *Forgive every host its greetings.* A flood of 240 subnets could then send 240 times as much as a crash loop.

Each host of a flood can do exactly what the crash loop does. So whatever bounds their bytes together must make that peer wait too.

## Cost

Strangers can make a node read that much more: 22 kB a second with headers of 300 bytes.

## Test

In `crates/net/src/peer_manager/tests/allowance.rs`: `a_peer_in_a_crash_loop_is_not_banned_for_its_greetings`. `a_flood_in_the_shape_of_greetings_gains_only_a_few_a_second` guards against a fix that goes too far.
