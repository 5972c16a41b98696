# Deletions are kept in the log

Overturned for emptied pages, which [live records now name](holes-named-by-live-records.md). The record keeps only where each file has its last live record.

## Problem

Cleaning removes a clear record while the page that it hid stays in an older file. Three layers made up for that: the snapshot, two inventories of all live records, and a search by hashes.
[One flipped bit in `index` and in each inventory](bugs/damage/index-and-inventories-lost.md) still cost a lone node its root, if eight pages of one tree had been emptied.

## Options

The usual rule of logs keeps a deletion for as long as anything that it hides may exist. Only the last two rows were built.

| | |
|---|---|
| Each clear is a live record, which the cleaner moves. | Nothing knows which files have old versions of a page, and a cold file can stay for good. So clears pile up under endless wipes, in memory and in the snapshot too. A folder of format 10 has lost its own. |
| The cleaner reads the clears out of a file before it goes. | The same pile, and rot in garbage would no longer be harmless. |
| Each page names the empty paths beside it. | It alone needs no record but the pages. It changes every write of a page, to guard against less than one bad page does. |
| All clears are merged into one record, which each snapshot writes twice. | Exact with the log sound. But without the search it is weaker than the inventories: with both copies and `index` lost, 13 of 40 repairs lost the root, even with the repeats below. |
| **The same, three times, and repeated by other writes** | 0 of 40 with the same faults. |

The fourth differs from the fifth by the number of copies alone, so it has no commit of its own.

Two things keep the record small. What all clears come to is the empty paths of the index, so it is made from that, and a migrated folder needs nothing special. And the account is already the
record that a whole tree or a code is gone, so wipes add nothing: after 1,000 trees had come and gone, a copy had under 500 bytes.

In the case that showed the bug, a copy has 73 bytes, and an inventory had 1,087. With a bit flipped in `index` and in every copy that a snapshot had written, the release loses the root and this keeps it.

## Wrong guesses

- **That the search could go.** 558fcc8f deleted it, and the changed tests always left a copy alive ([review](review-of-changed-tests.md)). With `index` and every copy damaged, 12 of 40 repairs lost the root, and so did
  two dead pages among 256. The release lost neither. The search is back for when the newest deletions cannot be read, with its old limits: 0 of 40, and the two are found.
  It now shares the walk that drops unnamed trees, and runs before the pages are counted.
- **That clears were all that the inventory stood for.** It also kept out a torn write, once the file whose header ends it had gone, and the earlier deltas of a page that a repair had taken back to its base. So the record
  names each file's last live record, and a repair writes an empty delta.
- **That an account always speaks for its tree.** A tree that is made again can have an empty path where it once had a page. Its first write now clears it.
- **That an opening knows where its final writes end.** It forgot that when it took a trial back, and the copies that followed hid nothing. The fuzzer found this in 2 of about 200 seeds.

## What is left

- Whatever says that a page is dead can be damaged too. If `index` and every copy since the deletion are lost, pages come back in a tree that lives on. Just after a snapshot and a cleaning, that can be three records in two files.
  The search then finds 2 dead pages among 256, and not 8, which cost the root until a heal. It takes chosen keys or a deleted range: trees that are gone whole need no copy.
- The same holds for a folder of format 10 that has lost `index` and both inventories. In `aged` the search finds 1 dead page among the accounts, and not 15 among a tree's 235. The released program loses that root too.
- A file from a twin of the store may have pages that ours had not. Before its last live record they hide ours in a replay without `index`, which the inventory prevented. The fuzzer has not met it, but [a test shows a like case](bugs/damage/file-of-a-twin-hides-pages.md).
- A delta that a repair dropped in format 10 has no empty delta in its place. That matters only if the page has not been written since.

Each of these is reported, and gives no wrong read.

## Cost

Format 11. At most a 256th more is written. An opening walks the index once more. A write in which a tree gets its first pages, and more than one, has 4 KiB of padding. A repair without `index` reads the accounts once more.

## Test

`crates/store/tests/store/deletions.rs`, and `snapshots.rs` and `released.rs` beside it.
The store's fuzzer loses `index` after every opening, and at the end of each seed once all garbage is cleaned.
`known_issue_the_hashes_tell_which_eight_of_hundreds_of_old_pages_were_deleted` and `known_issue_one_that_has_lost_its_snapshot_and_its_inventories_keeps_its_root` are expected to fail.
