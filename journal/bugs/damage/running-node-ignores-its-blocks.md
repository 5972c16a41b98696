# A running node did not use its saved blocks

Fixed. Found by a tester of the store.

## How it showed

A sector of a new code went bad on a running node with no peer. It had no root until it was restarted. If the sector was in a page that a block had written again, no restart helped. A node that was down lost nothing in either case.

## Cause

Only an opening applied saved blocks. Mending chose a repair only for a bad delta on a node that had lately confirmed a block, and otherwise dropped the page for good.

## Fix

[One sequence of steps](../../one-recovery.md). Mending ends with the saved blocks, as an opening does. It hands over to a repair whenever the bad page was written after a state that the store may go back to, on a follower too.

## Cost

A follower with a bad sector in its last writes reads its whole store, where it used to fetch one page.

## Test

Every sweep in `crates/store/tests/store/last_writes.rs` runs on an open store and on a closed one.
