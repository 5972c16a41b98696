# A restart of the network did not give up a block that damage had cost

Fixed.

## How it showed

Damage took a node back from its confirmed blocks to block 1, and the network was restarted from block 1.

1. Two of the lost blocks were handovers. `block` refused to make the first block under the new file, so the steps for a halted network did not work on that node.
2. The first block after the restart was submitted to another node. The damaged one followed, and was synced. But `block`, `backup` and `export` still refused it and said to start it,
   until the new chain had the lost block's number.

## Cause

1. `block` [takes a lost block of a later epoch](../operating/block-signed-again-under-a-network-file.md) than the file's for one that was signed since the restart. `network restart` counted
   only from the epochs of the old file and of the block that it goes on from.
2. The file `submitted` goes when the base is replaced, and here the base was followed. Only the numbers of the two were compared.

## Fix

1. `network restart` gives the new epoch a number above the lost block's.
2. A block is not missed if its epoch shows that it cannot follow the base, and the base is dated no earlier. Without the dates, damage that took a node back to a block of a rehearsal would go unnoticed.

## Cost

None. [One case was fixed later](restart-elsewhere-keeps-lost-handovers.md).

## Test

`a_restart_gives_up_a_lost_block_however_many_handovers_were_lost_with_it` and `a_lost_block_is_not_missed_once_the_node_has_followed_a_restart_that_gave_it_up` in `crates/node/tests/cli/standing.rs`.
