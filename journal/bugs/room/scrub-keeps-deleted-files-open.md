# The scrub kept deleted files open, and filled the disk

Fixed. No release had this bug.

## How it showed

In [the join at the largest size](../../a-join-at-the-largest-size.md), a follower had a folder of 25 GB on a volume of 31 GB, which is the advised size. It was applying about 9,000 changes a second.
Half an hour after its start, the free space began to fall by 2 GB a minute while the folder kept its size. The node gave up its old blocks, and then said `disk_full`. Closing the store freed 6.6 GB at once, and the node was synced again 12 s later. No data was lost.

## Cause

The last part of a scrub compares each file with its parity, at a megabyte a second. `Log::files_unlike_parity` first listed an open handle of every log file, newest first.
A file that compaction deleted therefore kept its room until the scrub reached it. That takes up to seven hours at 25 GB, and over two days at 180 GB. Up to a whole second store was held, which neither `du` nor the size limit counts.

The tests missed it because they measure the folder, and because a small store's pass is short.

## Fix

The scrub lists names, and opens one file at a time.

A follower with a state of 75 MB applied 4,000 changes a second for 420 s, and its open files were listed every 10 s:

| | deleted files that were open, at most | their size |
|---|--:|--:|
| before | 12 | 69 MB |
| after | 1 | 7 MB |

## Test

`no_pause_of_a_scrub_keeps_the_room_of_more_than_one_removed_log_file` in `crates/store/tests/store/folder.rs`.
