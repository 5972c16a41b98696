# A peer that was reading a large answer was dropped as silent

Fixed. Found by a tester of [large answers](../../making-large-answers-again.md).

## How it showed

Three mock peers each read a code of 8 MB at 200 kB/s. They answered pings, but sent none of their own. All three were dropped within 14 s. Larkspur's nodes ping after 3 s, and so were safe.

## Cause

A connection ends after ten seconds without a byte from the peer, on the grounds that it was pinged after three. But a ping cannot overtake a frame that has begun. The peer had not been asked.

## Fix

The writer notes where in the stream a ping ends, and TCP says how far the stream has arrived. Until the ping has, its seven seconds begin anew whenever the peer has taken more bytes,
or has all that we have written. The second case is a wait of our own, for the uplink or for the rest of an answer.

To count every acknowledged byte as a sign of life would have been shorter. But the kernel of a paused process acknowledges our pings and gossip for hours.

## Cost

A paused peer that is being sent a large answer stays until its kernel's buffer is full, and seven seconds more. A reader is still dropped if it needs over seven seconds
for what its own kernel has buffered and sends nothing meanwhile, since we cannot see into that buffer. Only Linux tells us what has arrived.

## Tests

`a_peer_whose_ping_waits_behind_an_answer_is_dropped_only_if_it_does_not_read`, in `crates/net/tests/sockets/large_answers.rs`, fails without the fix.
`taking_bytes_keeps_a_peer_only_until_its_ping_has_arrived`, in `crates/net/src/connection/keepalive.rs`, shows that cut and paused peers go as soon as before.
