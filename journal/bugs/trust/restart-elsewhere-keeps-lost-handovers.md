# A restart from another node's store did not give up lost handovers

Fixed. It was what remained of [another bug](restart-did-not-give-up-a-lost-block.md).

## How it showed

Damage cost a node confirmed blocks, of which two were handovers. The network was restarted from the block before them, with a file that was written from another node's store.
`block` still refused the damaged node. So did `backup` and `export`, until it had the lost block's number or had confirmed another block. No answer was wrong.

## Cause

That file does not know of the lost epochs. Only the last lost block was looked at. Its epoch is higher than the file's, so it looked as if it had been signed since the restart.

## Fix

Parent hashes are followed back from that block, through the saved blocks. If one of its ancestors is by validators whom the restart has replaced, it is given up with that one.

Two other ways were not built. Without any test of the epoch, [a number could be signed twice](../operating/block-signed-again-under-a-network-file.md). Comparing the block's time with the file's would allow the same on a slow clock.

## Cost

None. If no such ancestor is saved any more, the commands refuse [until the node has followed the restart](lost-block-outlives-a-restart.md).

## Test

`a_restart_from_another_nodes_store_gives_up_lost_handovers` and `lost_handovers_are_not_missed_once_the_node_has_followed_a_restart_from_another_store` in `crates/node/tests/cli/standing.rs`.
