# A restart from another node's store does not give up lost handovers

Open. It is what remains of [a fixed bug](bug-restart-did-not-give-up-a-lost-block.md).

## How it showed

In a test. Damage cost a node confirmed blocks, of which two were handovers. The network was restarted from the block before them, with a file that was written from another node's store.
`block` still refused the damaged node. So do `backup` and `export`, until it has the lost block's number or has confirmed another block. No answer is wrong.

## Cause

That file does not know of the lost epochs. The lost block's epoch is higher than the file's, so it looks as if it had been signed since the restart.

## Fix

None is built. Without that test of the epoch, [a number could be signed twice](bug-block-signed-again-under-a-network-file.md). To write the file from the damaged node's store avoids it.

## Cost

None.

## Test

`known_issue_a_restart_from_another_nodes_store_gives_up_lost_handovers` in `crates/node/tests/cli/standing.rs`.
