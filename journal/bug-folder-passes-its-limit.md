# The data folder passes its limit during one large block, and with very small pages

Open.

## How it showed

A block that rewrites every page takes the folder to twice the state until it has been cleaned. A state whose keys were chosen to share long prefixes stays over the limit.

## Cause

The old pages must outlast a block that is all or nothing. A page has a heading, and its share of the snapshots and the reserve, however few leaves it has.

## Fix

[Chosen keys](bug-block-rewrites-every-page.md) no longer have pages written again, and [shrunken trees](bug-shrunken-storage-keeps-its-room.md) go back inline.

## Cost

None.

## Test

`known_issue_a_block_that_writes_every_page_again_keeps_the_folder_within_its_size_limit` and `known_issue_trees_whose_keys_share_long_prefixes_fit_the_size_limit`
in `crates/store/tests/store/room.rs`.
