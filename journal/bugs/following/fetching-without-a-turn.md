# Peers that fetch without a turn can keep followers on thin uplinks behind

Fixed, by [blocks in chunks](../../blocks-in-chunks.md) and [the sending queue](../../sending-queue.md). Unsigned chunks took [more work](unsigned-chunks-on-thin-uplinks.md). There are no turns any more. The rest tells of the design before.

## How it showed

24 followers have uplinks of which the blocks need a third. Three more peers of each ask for its newest block again as soon as they have read it, whether or not it is offered.
The last follower was 28 roots behind after 40, and with ten such peers 37. It says that it is syncing, and gives no wrong answer. Three that ask for state did the same.

## Cause

[Turns](gang-takes-thin-uplinks.md) govern only what a node offers. It answers every request, and TCP shares the uplink by connection. So the peer whose turn it is gets a quarter of it.

## Fix

None is built. Refusing blocks out of turn would not do: the gang would ask for state, as a joiner does. So these rules held back both kinds of request, once the uplink was thin.
They were tried on 24 real engines in virtual time, with three such peers from the start. The lags are the greatest in each ten roots, under two seeds.

| a request out of turn waits | lags if they ask for blocks | if they ask for state | state that each node sent them |
|---|---|---|---|
| not at all | 9, 15, 23, 30; 9, 16, 22, 27 | 9, 15, 22, 26; 9, 19, 23, 26 | 4.5 to 5.8 MB |
| for a turn of its own | 8, 11, 12, 8; 8, 10, 7, 5 | 9, 15, 12, 15; 9, 11, 9, 8 | 2.2 to 2.5 MB |
| while another such reply is on its way | 8, 11, 13, 15; 8, 10, 12, 15 | 8, 8, 12, 13; 7, 8, 11, 13 | 5.8 to 6.0 MB |
| while any reply is | 10, 11, 10, 11; 7, 7, 9, 9 | 5, 5, 6, 6; 5, 4, 5, 6 | 6.1 to 6.2 MB |
| for two root intervals after the last such reply began | 8, 7, 3, 3; 6, 5, 3, 3 | 6, 2, 2, 2; 8, 5, 2, 2 | 1.4 to 1.7 MB |

Only the last brings the followers back, and it too misses the test's limit of 7 while the uplink is not yet known to be thin. It would cut what joiners get to under a third.
And with no gang, after three blocks at once, it put a follower 16 behind under one seed, against 9.

The last three also need to know when a reply has arrived, and go-ethereum answers no probe. Nor can a node tell a thin uplink from a long round trip, so each rule would throttle joins from far servers that have room.

## Cost

None.

## Test

`peers_that_fetch_without_a_turn_do_not_jam_thin_uplinks`, in `crates/sync/tests/traps/thin_uplinks.rs`.
