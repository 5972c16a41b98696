# A restarted node took its own saved block for the network's head

Fixed.

## How it showed

A node restarted with a fresh block that it had saved and not applied. A peer sent one stale header. The node applied its block and answered reads, although nobody had told it of a fresh root.

## Cause

Saved blocks waited for any header from a peer, and then counted as heard of.

## Fix

They are the node's own headers, like its base: announced, and not news until somebody else has shown them.

## Cost

None.

## Test

`a_saved_block_does_not_count_as_news_of_where_the_network_is` in `crates/sync/tests/traps/floor.rs`.
