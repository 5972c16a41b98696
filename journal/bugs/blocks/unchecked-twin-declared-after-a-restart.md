# A restart at the end of a heal declared a block that nothing had checked

Fixed. The fix has since been replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

In a test. As in [the case without a restart](unchecked-twin-declared.md), a node without its base was handed a signed block with the right root and the wrong changes, and then healed to the right header of that number.
It was stopped between the heal's last write and the declaration. When it started, it declared the wrong block.

## Cause

A store that is complete at its tip's root was taken to have got there by that block. After a restart no other header is known.

## Fix

A store without its base is told when it heals to its tip's root under another header (`doubt_tip` in `crates/sync/src/phase/syncer.rs`). The write that makes it complete there then also forgets the tip.
At first that went by the tip that the node follows from. It gives up a stale one beside a fresh head, while the store keeps it, so it now goes by the store's.

To declare no tip while the store has an unchecked block was tried, and failed: a heal that needs the room makes that block final.
To forget every tip that a heal reaches failed too: the store's fuzzer showed that a durable tip then goes back where nothing speaks against it.

## Cost

A node that is stopped just then needs to hear of the header again, or needs the blocks since its base, as after any heal that was not declared. That is so even if its tip was right.

## Test

`a_restart_at_the_end_of_a_heal_does_not_declare_an_unchecked_block_that_only_claims_its_root` and `a_restart_at_the_end_of_a_heal_does_not_declare_an_unchecked_block_that_was_given_up`, in `crates/sync/tests/traps/blocks/`.
