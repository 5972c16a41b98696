# A busy peer on our side of the modem hides a full uplink

Fixed.

## How it showed

By review, and then in virtual time. Four peers download through a modem of 16 Mbit/s, and a fifth from the same site. No rate is found, and
the modem stays full, as it did before there was a [sending queue](../../sending-queue.md). The link is fully used, but blocks have no priority on it.

## Cause

The delay that counts is the least among the busiest connections, so that slow peers cannot talk the rate down. A peer that does not pass the modem refutes all the others.
So should one that has made its least round trip look long, which was not tried. And one rate for all peers would be wrong anyway: it would hold the local peer to the modem's rate.

## Fix

A connection is *near* if its least round trip is at most 1 ms, or if it has never queued and delivers twice as much as all that do. The found rate neither counts nor limits it.
Behind a proxy that is every peer, so [a hold](../../holding-a-crowd.md) keeps the shares there.

The first version did not ask that it had never queued. The one quick peer beside a slow reader then became near whenever the modem was empty, and the mean delay was 108 ms where the test allows 60.

A local peer with a longer round trip, as over Wi-Fi, that takes less than twice the uplink still hides it.

## Test

`a_busy_peer_on_our_side_of_the_modem_does_not_hide_a_full_uplink`, in `crates/queue/tests/sending/rate.rs`.
