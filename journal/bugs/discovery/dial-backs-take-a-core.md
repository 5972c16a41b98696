# One near host took a core and a half, and most ports, by asking to be dialled back

Fixed.

## How it showed

A host on the same machine asked again as soon as it was answered. In ten seconds the node dialled it 18,275 times, used 158% of a core, and never blocked it.
Each attempt left a port that the kernel holds for a minute. There are about 28,000, and a node that listens on one address needs them to dial anyone.

## Cause

Only the attempts that run at once were limited, not how often. And they run beside discovery, so its budget did not see their work.

## Fix

An attempt keeps its place for at least 250 ms. That is 16 a second for a subnet, and 64 in all. The same host then got 160 in ten seconds, for 1% of a core.

## Cost

The answer comes no sooner than 250 ms after the request. If more than four nodes of a subnet ask the same node within that time, the rest must ask again.

## Test

`one_host_cannot_have_itself_dialled_back_as_fast_as_it_asks`, in `crates/net/tests/sockets/discovery_by_hand.rs`.
