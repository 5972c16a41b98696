# A flood could leave addresses blocked in discovery until a restart

Fixed.

## How it showed

With `net.core.optmem_max` at 20,480 bytes, as older kernels have it, a minute's flood came from ten forged addresses at a time, which changed every two seconds. The node logged that it could not filter packets.
Seventy seconds after the flood, two of the three addresses that were tried still got no answer to twenty pings. An attacker can forge the addresses of the bootnodes. The node had also written 114 lines, one for each address.

## Cause

The kernel needs room for the old filter and the new one at once. When it had none, the task that keeps the filter ended, and the old one stayed.

## Fix

The oldest senders are released until the filter fits. The warning comes at most once a minute.
The same flood then left one line in the log, and all three addresses were answered.

## Cost

On such a kernel fewer senders are blocked at a time. The log does not name every one.

## Test

In `crates/net/src/discovery/flood.rs`: `a_filter_that_is_too_long_for_the_kernel_still_takes_the_place_of_the_last_one` and `a_flood_from_ever_new_addresses_takes_one_line_of_the_log_a_minute`.
