# Peers that fetch without a turn can keep followers on thin uplinks behind

Open.

## How it showed

24 followers have uplinks of which the blocks need a third. Three more peers of each ask for its newest block again as soon as they have read it, whether or not it is offered.
The last follower was 28 roots behind after 40, and with ten such peers 37. It says that it is syncing, and gives no wrong answer. Requests for state should do the same.

## Cause

[Turns](bug-gang-takes-thin-uplinks.md) govern only what a node offers. It answers every request, and TCP shares the uplink by connection. So the peer whose turn it is gets a quarter of it.

## Fix

None is built. Refusing blocks out of turn would not do: the gang would ask for state, as a joiner does. All other replies must be held back at the socket while a turn's block is on its way.
But a node cannot tell a thin uplink from a long round trip, so that would also throttle joins from far servers that have room. It needs a bound on that loss, and measuring on real links.

## Cost

None.

## Test

`known_issue_peers_that_fetch_without_a_turn_do_not_jam_thin_uplinks`, in `crates/sync/tests/traps/thin_uplinks.rs`, which is expected to fail.
