# A machine with only IPv6 could not join by a name that had both families

Fixed. A tester found it, whose script was not kept.

## How it showed

The name of a bootnode or a static peer had an IPv4 and an IPv6 address. A machine without IPv4 never connected to it.

## Cause

Unless the node listened on one particular IPv6 address, it took only a name's IPv4 addresses if there were any.

## Fix

Addresses to which the kernel has a route come first, and the family decides only among those. A machine whose IPv4 route leads nowhere still needs `--listen` with its IPv6 address.

## Cost

None.

## Test

`a_name_with_both_families_leads_to_ipv6_on_a_machine_that_has_no_other`, in `crates/net/src/node_url.rs`.
