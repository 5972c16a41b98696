# A busy peer on our side of the modem hides a full uplink

Open.

## How it showed

By review, and then in virtual time. Four peers download through a modem of 16 Mbit/s, and a fifth from the same site. No rate is found, and
the modem stays full, as it did before there was a [sending queue](sending-queue.md). The link is fully used, but blocks have no priority on it.

## Cause

The delay that counts is the least among the busiest connections, so that slow peers cannot talk the rate down. A peer that does not pass the modem refutes all the others.
So should one that has made its least round trip look long, which was not tried. And one rate for all peers would be wrong anyway: it would hold the local peer to the modem's rate.

## Fix

None is built. Connections whose delays rise and fall together would have to be grouped, with a rate for each group. Leaving out peers with a round trip of under
a millisecond is simpler, but behind a proxy, such as the lab's relay, that is every peer. `--serving-rate` restores the order, and caps the local peer too.

## Test

`known_issue_a_busy_peer_on_our_side_of_the_modem_does_not_hide_a_full_uplink`, in `crates/queue/tests/sending/rate.rs`, which is expected to fail.
