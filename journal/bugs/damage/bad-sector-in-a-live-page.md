# One bad sector in a live page costs the root

Partly fixed. Found by a review.

## How it showed

A node with no peer and no backup does not get its confirmed state back.

## Cause

The store has one copy of each leaf, and a block has only the leaves that it changes.

## Fix

A page now [comes back](../../one-recovery.md) if it was written within the saved blocks, and compaction has not removed what it replaced. That holds also once a snapshot has hidden the older record.

An older page has leaves that are nowhere else on the disk, and its hash does not give them back. No recovery can fix that. Only writing more could: a second copy does not fit the size limit of 1.5 times the state. A sector of parity for each stretch of the log would fit. It was not built: it is a new format for every write, and does not outlast a run of bad sectors or a lost file.

Nothing else in the folder has such a leaf:

| place | what it has |
|---|---|
| an older copy of the page | the leaf, if it has not changed since. A repair uses that if the saved blocks have all that has changed. Otherwise the change itself is lost. |
| the undo log | only values that were replaced. A live value has not been. |
| the snapshot, and the hashes above the page | 32 bytes for the whole page. They can check a guess, but each lost key is itself 32 random bytes. |

A test now shows this for every sector of a store's log. It searches all files for each key and each piece of code, and demands the root back whenever all are found.

One case could be fixed and is not: a page that was split off before the saved blocks, has not changed since, and whose parent compaction has yet to remove. Replay drops the parent whole. The test is `known_issue_a_page_that_is_older_than_the_saved_blocks_comes_back_from_before_its_split`.

## Cost

See the decision.

## Test

`nor_does_one_once_a_snapshot_has_followed_them`, `a_sector_costs_the_root_only_if_a_key_or_a_code_is_nowhere_else_on_the_disk`, and for what is left `known_issue_no_sector_that_is_older_than_the_saved_blocks_costs_the_root`, in `crates/store/tests/store/last_writes.rs` and `older_pages.rs`.
