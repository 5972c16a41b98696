# After two mendings a node said `synced` with a contract's storage gone

Fixed.

## How it showed

One bit was flipped in the page that had a contract's account, and one in the only page of its slots. The node mended the first, then the second,
healed, and said `synced`. It read 0 for every slot of that contract, for good. Its backup did not verify.

## Cause

The first mending made the contract an orphan. The second dropped its tree, and left it on the list of orphans. The heal fetched the accounts as a range, with the
slots beside them. The fast path for ranges (`write/fresh.rs`) stood back only where the index had a tree, so it wrote the slots and did not take the account off the list.
`declare` then deleted the slots as an orphan's, after its test of completeness.

## Fix

- The fast path stands back wherever there is an orphan.
- Before orphans are dropped, their accounts are read. If one names storage, nothing is dropped or declared: the store says that it is damaged, and a repair makes the list again.
  So no mistake in that list can make a complete store incomplete.

## Cost

One read of an account for each orphan, when they are dropped.

## Test

- `a_contract_whose_account_and_slots_are_lost_one_after_the_other_gets_its_slots_back`
- `storage_that_an_account_names_is_never_dropped_as_an_orphans`
- `whatever_rots_while_the_store_is_open_every_held_root_reads_as_the_model_does`: the store's fuzzer now also flips bits under an open store. Without the fix, seed 32 reads no value for a slot that has one.
