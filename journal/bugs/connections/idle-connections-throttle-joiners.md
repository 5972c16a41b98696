# Six idle connections made a server throttle honest joiners

Fixed. The fix below has since been replaced, in part or whole, by [the sending queue](../../sending-queue.md).

## How it showed

Four joiners in one subnet took 30 to 38 s in place of 9, beside six connections that moved under 1 kB a second.

## Cause

The idle connections counted as busy and crowded, so their trickle was taken for the uplink's rate. A group that became crowded later was capped at once, at a share of that.

## Fix

A group is first capped only when the total that is sent has been steady for two seconds, and the rate is raised to any steady total. Lifting all caps
for each new group was not built, since leeches could then keep them lifted. The four joins took 10 to 11 s.

## Cost

Leeches that come while others are capped have a second or two more before they are.

## Test

`a_crowd_is_not_held_to_the_trickle_that_idle_connections_took_before_it_came`, in `crates/queue/tests/sending/rate.rs`.
