# The data folder passes its limit during one large block, and with very small pages

Open.

## How it showed

A block that rewrites every page takes the folder to twice the state until it has been cleaned. Trees that had a page and have lost all slots but one stay over the limit.

## Cause

The old pages must outlast a block that is all or nothing. A tree never goes back inline, and a page has a heading, and its share of the snapshots and the reserve.

## Fix

None yet. A peer's block could replace the last complete root at the size limit, as it does [at the end of the disk](bug-one-write-fills-the-disk.md). That was not done, since it would give up a root
while there is room for it. For a submitted block the only other way is to refuse it. Small trees could move back inline, but pages whose keys share long prefixes would remain; that was not tried.

## Cost

None.

## Test

`known_issue_a_block_that_writes_every_page_again_keeps_the_folder_within_its_size_limit` and `known_issue_trees_that_have_lost_nearly_all_their_slots_fit_the_size_limit`
in `crates/store/tests/store/room.rs`.
