# A node with a slow clock voted far behind its peer

Fixed. A tester of the clients' record found it.

## How it showed

A validator's machine went back to a snapshot of an hour ago, clock and all. Its peer showed it block 300, and it confirmed a second block 4.

## Cause

A header from the future did not count, so that a misdated one halts nobody.

## Fix

It counts while a named peer shows it and also offers roots after ours. The signature keeps a peer from making that up, and a stranger who replays a misdated header is not named. No date admits a replayed block meanwhile.

## Cost

A named peer that lies about its roots, and has a header that is dated ahead, stops the node's votes while it is connected.

## Test

`a_header_from_the_future_bars_the_vote_only_while_a_named_peer_holds_roots_after_ours` in `crates/sync/tests/traps/votes/`.
