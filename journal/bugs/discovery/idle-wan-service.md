# `--map-port` failed if a router listed an idle WAN service first

Fixed. A tester of real equipment's habits left it as a lead.

**How it showed.** A mock router lists an IP service whose address is 0.0.0.0, and then the PPP service that has its line. The node opened no port, and warned.

**Cause.** The library gives only the first WAN service of a description.

**Fix.** If that service gives no lease, the node reads the description itself and tries the others in order. A control URL on another host than the router is ignored.

**Cost.** One more request to a router whose first service fails. The other services are sent the arguments that the first one declares. No real router was tried.

**Test.** `a_router_that_lists_an_idle_line_first_opens_the_port_on_the_other`, in `crates/node/tests/cli/routers.rs`, does not end without the fix. `only_wan_services_on_the_router_itself_are_taken` has the guard.
