# `--map-port` missed the router, or believed one that had opened nothing

A tester of real equipment's habits saw each once, and left them as leads.

**How it showed.** No port was opened if a device that never answers was the first to reply to the UPnP search. A NAT-PMP lease of 0 s, or for the address 0.0.0.0, was logged as a success, and UPnP was then not tried.

**Cause.** The library reads each device's description in turn, under one timeout for the whole search. The lease was not looked at.

**Fix.** A second search goes to the default gateway alone. `Lease::new` refuses an empty address, port or time.

**What is left.** A router that answers only a search of all devices can still be hidden. That would need a UPnP search of our own, and the node warns. [An idle WAN service](idle-wan-service.md) no longer hides the others.

**Tests.** `a_device_that_replies_to_the_search_first_and_then_hangs_does_not_hide_the_router` and `upnp_is_tried_if_nat_pmp_gives_no_address` in `crates/node/tests/cli/routers.rs` do not end without the fix.
The same test for a lease of 0 s passed without it, since the node tries again after 30 s, so that case has a unit test: `a_lease_needs_an_address_a_port_and_some_time`.
