# The data folder passes its limit during a block that deletes from most pages, and with very small pages

Open.

## How it showed

A block that deletes a sixteenth or more from every page takes the folder to nearly twice the state, until it has been cleaned. A state whose keys were chosen to share long prefixes stays over the limit.

## Cause

A page that has lost that much is written again, since no cleaning would find the deleted leaves under a delta. The old pages must outlast a block that is all or nothing.

A page has a heading, and its share of the snapshots and the reserve, however few leaves it has. Chosen keys can put fifteen pages of one leaf beside each nibble of the path to a full page.

## Fix

Three other ways to pass the limit are closed: [chosen keys](bug-block-rewrites-every-page.md) no longer have pages written again, the store [cleans before a large block](bug-large-block-meets-garbage.md), and
[shrunken trees](bug-shrunken-storage-keeps-its-room.md) go back inline. These were worked out for the rest, and not built:

- *Let such a block replace the last complete root,* as at [the end of the disk](bug-one-write-fills-the-disk.md). That risks the state while there is room for it.
- *Give those pages deltas, and have cleaning write them afterwards.* The store would have to remember across a crash which pages are due, or the excess would last. And it would only lessen it: where
  half of each page is deleted, the delta is as large as the new page, and the folder comes to about 1.6 times the flat size by calculation.
- *Keep a path with all its lone leaves in one page.* Sixty nibbles of them take 360 kB, so such pages would have to reach a megabyte or more. Whoever chose the keys could then have that much read for each change and each lookup.

## Cost

None.

## Test

`known_issue_a_block_that_writes_every_page_again_keeps_the_folder_within_its_size_limit` and `known_issue_trees_whose_keys_share_long_prefixes_fit_the_size_limit`
in `crates/store/tests/store/room.rs`.
