# A second bad sector was not made good from the saved blocks

Fixed. Found by a tester of the operator's tools. No release had it.

## How it showed

A lone validator's node wrote a damaged page again from its saved blocks. Later the sector in which that copy ended went bad. The node had no root, also after a restart, though it still had all those blocks.

## Cause

Saved blocks are applied only to a store that has lost records, and a repair told that by whether its root or its debts had changed. The first repair's snapshot had the debt, and the sector took the commit that had paid it. So nothing seemed to have changed.

## Fix

A store whose accounts had the root of its base, and which is not complete, has lost records.

## Cost

None.

## Test

`nor_does_one_of_what_the_saved_blocks_have_brought_back` in `crates/store/tests/store/last_writes.rs`.
