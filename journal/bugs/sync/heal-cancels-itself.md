# A heal by trie nodes cancelled itself

Fixed.

## How it showed

A complete store began hundreds of passes to heal one new account from a snap/1 peer. In virtual time it never finished.

## Cause

The first write only emptied spans that were empty. The root was then still that of the base, which was declared again, and that
ended the pass.

## Fix

The base is declared again only if it is the pivot, or if there is no pivot.

## Cost

None.

## Test

`a_heal_whose_first_write_changes_nothing_goes_on` in `crates/sync/tests/traps/healing.rs`.
