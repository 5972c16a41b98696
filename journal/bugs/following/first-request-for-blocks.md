# Peers that sat on their first request for blocks were asked for nothing for half a minute

Fixed.

## How it showed

A node was restarted six blocks behind. Its peers offered those blocks and never sent them, but would have answered a heal. It
asked two of them for no diff in 30 s. It asked only the third, a liar, whose connection was new after each lie.

## Cause

A request for blocks stops keeping its peer busy once it is late by that peer's own speed. For a peer that has not been measured
that is a guess of 12 kB a second, and a block whose header is unknown is taken to have 200 kB. So it was late after 34 s, and such a peer
gets one request at a time.

## Fix

If its peer has not been measured, such a request is set aside after two seconds. Its reply is still taken for as long as before.

## Cost

A new peer that is really sending a block for longer than that can be asked for part of a heal, or for handovers, which then wait behind the block.

## Test

`peers_whose_first_request_is_for_blocks_that_never_come_are_soon_asked_for_the_heal` in `crates/sync/tests/traps/live_chain/`.
