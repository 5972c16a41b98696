# One peer could make a node on late blocks stale

**Overturned.** The rules below gave way to [one rule](../../one-rule-for-healing.md).

Fixed. It came with [the heal that overtakes late blocks](late-blocks-hold-a-node-back.md).

## How it showed

In a test. All honest peers of a node were three roots late, and it was synced. One more peer claimed the head, answered two requests of a heal, and fell silent. The node fell eight roots behind, and said that it was syncing.

## Cause

Once that heal has written, the blocks must reach its highest pivot before the store is complete again. The peer dropped each pivot and claimed a later one, so that moved on.

## Fix

Such a heal keeps its pivot once it has written, until a second and four root intervals after it was tried. The node is then at most six roots behind.

## Cost

A pivot that is really lost in that time is left only at its end.

A heal that is begun and not served still doubles the lag for a moment. With blocks that are four roots late, the node was [still stale for a moment](false-heal-on-later-blocks.md), where it had been for two seconds. Such a heal has since been kept to three roots.

## Test

`a_peer_that_begins_a_heal_to_the_head_and_falls_silent_does_not_make_a_node_on_late_blocks_stale` in `crates/sync/tests/traps/live_chain/`.
