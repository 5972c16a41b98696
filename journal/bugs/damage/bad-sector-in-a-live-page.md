# One bad sector in a live page costs the root

Overturned: [parity](../../parity.md) has been built, and fixes this. What follows is what recovery does without parity. Found by a review.

## How it showed

A node with no peer and no backup does not get its confirmed state back.

## Cause

The store has one copy of each leaf, and a block has only the leaves that it changes.

## Fix

A page now [comes back](../../one-recovery.md) if it was written within the saved blocks, and compaction has not removed what it replaced. That holds also once a snapshot has hidden the older record.

An older page has leaves that are nowhere else on the disk, and its hash does not give them back. No recovery can fix that. Only writing more could: a second copy does not fit the size limit of 1.5 times the state. [Parity](#parity) would help, and was not built.

Nothing else in the folder has such a leaf:

| place | what it has |
|---|---|
| an older copy of the page | the leaf, if it has not changed since. A repair uses that if the saved blocks have all that has changed. Otherwise the change itself is lost. |
| the undo log | only values that were replaced. A live value has not been. |
| the snapshot, and the hashes above the page | 32 bytes for the whole page. They can check a guess, but each lost key is itself 32 random bytes. |

A test now shows this for every sector of a store's log. It searches all files for each key and each piece of code, and demands the root back whenever all are found.

### A page that was split off

A split writes sixteen pages for a change to one leaf. The leaves of the other fifteen are still in the page before it, until compaction removes that, but a replay drops that page whole.

A repair that finds no other way now scans the log for the newest page that has covered each hole of a tree that differs (`recovery/splits.rs`). It cuts the lost page out of that, and applies the lost page's own delta if that is left.
The new pages are tried in memory, and are written only if they lead to the root, by themselves or with the saved blocks.

| other way | why not |
|---|---|
| Go back to before the split | That cuts off all later blocks, which are not saved. |
| Write the old leaves without a trial | A leaf that has been deleted since would spoil a root that the saved blocks could give. |
| Search while mending | The scan reads the whole log, and mending cannot be stopped. Mending now only looks for the split's clear record in the bad page's own file, and leaves the rest to a repair. |

The other ways in which leaves move do not help. A block that merges pages, or moves a tree out of its account's page, has its change in that very page.

This does not find a root if the same tree also has a hole that a deletion has made, since that is filled too. Hashed keys leave none. Nor does a running node search for a page that compaction has moved since its split.

### Parity

This is a design on paper. Nothing of it was built or measured, so it is a fix that is left to try.

When a file of the log is ended, it is cut into 32 equal parts, and their XOR goes to a file beside it. One run of bad sectors of up to a 32nd of the file, which is 128 KiB in the smallest, can then be worked out, and the records' checksums show whether that is right.
The log's own format would not change. A lost file, two runs at one offset of two parts, and what compaction has moved into the file that is still being written would stay unprotected.

| it takes | because |
|---|---|
| 3% more room and writes | The heals that [just fit the size limit](../../room-for-a-heal.md) reach 1.45 to 1.49 times the flat size, so most would no longer fit. |
| a pass over every byte of a join | Those writes go past the cache, so it is on the writer's path, or else the files are read again. |
| a search, where bytes are wrong and no read fails | A checksum names the record, and not the sector. |
| a new kind of file | Backups, cuts of the log, pinned bases, the reserve, the scrub and the folders of both releases all have to know it, and each needs its sweep of crashes. |

It was not built because of the last row: a change to every path that writes or removes a file could not be tested in the time that was left. A second node or a backup covers this loss, and a lost disk too.

## Cost

See the decision. The search is made only on a node that has confirmed a block. There, a repair that finds no other root reads the store twice more and the log once, and a bad page that a split wrote takes a repair in place of mending, even if a peer has it.

## Test

`nor_does_one_once_a_snapshot_has_followed_them`, `a_sector_costs_the_root_only_if_a_key_or_a_code_is_nowhere_else_on_the_disk`, and `no_sector_that_is_older_than_the_saved_blocks_costs_the_root`, in `crates/store/tests/store/last_writes.rs` and `older_pages.rs`.

`a_page_that_is_older_than_the_saved_blocks_comes_back_from_before_its_split` and the three tests after it, in `older_pages.rs`.
