# A node voted below a handover that it had saved

Fixed. A tester of the tools found it.

## How it showed

`state/` was restored to block 2, and `validators.rlp` still had the handover of block 5. The node confirmed a second block 3 by the retired key.

## Cause

Only the headers of the window and the store's own note said how far the validators had got.

## Fix

The last known handover counts too. At first it also let a node that had heard nobody confirm earlier blocks by their dates. A second reader saw that, and `a_saved_handover_is_no_word_from_a_peer` guards against it.
It also overruled `--go-on-from`, which spent that flag before a restart from an earlier block. A tester found that, and `a_saved_handover_does_not_spend_the_operators_word` guards against it. To let the flag set the handover aside [was wrong too](gaps-in-going-back.md).

## Test

`a_node_whose_store_is_older_than_a_handover_that_it_has_saved_is_behind` in `crates/sync/tests/traps/votes/`.
