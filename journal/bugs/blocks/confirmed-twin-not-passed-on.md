# A confirmed block was not passed on if the node knew its number in another form

Fixed.

## How it showed

After a restart a node had no block to give to its peers, although it had confirmed that block, in two cases:

- It had the block from a peer first, with the signatures of another two thirds of the validators.
- It had confirmed the loser of that number, had healed to the winner, and then confirmed that.

## Cause

The saved header was compared with the base with all its signatures. And a block was taken to be saved already if one of its number was.

## Fix

Both compare hashes.

## Cost

None.

## Test

`a_block_that_came_from_a_peer_with_other_signatures_is_passed_on_once_it_is_confirmed` and
`a_winner_that_is_confirmed_after_the_loser_of_its_number_is_passed_on_after_a_restart` in `crates/sync/tests/traps/floor.rs`.
