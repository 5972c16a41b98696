# Two damaged nodes that were a block apart never mended each other

Partly fixed. What is left now takes damage that [parity](../../parity.md) cannot mend, on both nodes. Found by a tester of the core, on real nodes.

## How it showed

One node crashed at block 3, and lost a page of a contract's slots. The other crashed at block 4, which changed a slot of that contract, and lost the page with its account. Each page was sound on the other disk, and neither node had a root again.

## Cause

The earlier node applied block 4 first. An account that owes storage keeps the storage root that it names, so no node had the account of block 4, and none could rebuild the nodes above it.
Block 3 could not be had either: the later node hid the contract's slots, since it had no account for them.

## Fix

- Requests by hash are answered from such hidden trees too. The asker checks them, and no read sees them.
- A damaged node whose accounts owe something gives its own root the first turn, before it applies any block, unless a peer has a whole root. Once it is whole there, it applies the blocks as any node does.

## Cost

If that turn is of no use, the mending begins 15 s later.

## What is left

If a block between the two has changed the very page that the earlier node has lost, block 3 is on no disk. So it is if the peer with that page comes only after the turn, or another claims a whole root meanwhile.
Block 4 could still be worked out: the rebuilder would have to try, in each account that owes storage, the root that its peers' copies of that tree have. That was not built. It is a search across trees, and outlines carry no leaves.

## Test

`so_do_two_that_have_lost_an_account_and_some_of_its_slots`, and for what is left `known_issue_two_nodes_without_parity_mend_each_other_if_the_block_between_them_has_changed_the_lost_slots`, in `crates/sync/tests/traps/standstill/`.
