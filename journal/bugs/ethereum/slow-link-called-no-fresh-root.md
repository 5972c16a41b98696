# A node that waited for a slow source said that there was no fresh root

Fixed. Found by the outside check: its story `going-back` failed under load.

## How it showed

A slow source took 8 s to link a new branch. The node's old head grew stale meanwhile, and it said `no_fresh_root`, though it had been told of a fresh one.

## Cause

The reason went by the engine's head, and not by the head that was being linked.

## Fix

It is `catching_up` while another head is awaited, and `root_source` once the link has taken 2 s.
The story's judge takes that reason, in those words, only while the story has made the source slow. It judges `no_fresh_root` as before.

## Cost

None.

## Test

`a_head_that_grows_stale_while_a_slow_source_links_the_next_is_put_down_to_the_source` in `crates/node/tests/cli/source_faults/late_heads.rs`.
