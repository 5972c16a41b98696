# Code that only a lost page named was collected

Fixed. Found by a tester of the operator's tools.

## How it showed

A lone validator's node lost a delta, and applied its saved blocks again in several writes. It ended with one debt and no root, though the code that it owed was still in its files.

## Cause

Maintenance runs between those writes. The collector took the accounts that were left for all, and dropped the code that only the lost delta had named. It could do the same while a damaged node waited for a peer.

## Fix

No code is marked or swept while a store has lost records, or while its base is below its floor. A collection that is under way goes on noting what writes name.

At first the second case held only for a base that was pinned under [a heal that has lost a page](middle-of-a-heal.md). Following that tester's lead showed that the code went as soon as that base was given up for room.

## Cost

Unnamed code stays until the node has a root again.

## Test

`code_that_only_a_lost_page_names_is_not_collected` in `crates/store/tests/store/lost_code.rs`, and `code_that_only_a_lost_page_of_a_heal_names_stays_when_the_root_under_that_is_given_up` in `damaged_heals.rs`.
