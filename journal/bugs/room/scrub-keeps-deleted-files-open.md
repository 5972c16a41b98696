# The scrub kept deleted files open, and filled the disk

Fixed. Release 0.4.0 has this bug. A tester of the store found it too, with 320 MB of state.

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
`the_blocks_in_use_on_ext4_keep_within_the_size_limit_while_a_slow_scrub_goes_on`, in `ext4/`, judges the limit by the file system's own count.

## Other holders

We read every place that keeps a file open. In the node, each step of the scrub holds one file, a peer's request for an old block holds one until it is answered, and a rehash holds the files of one group of pages at the disk's speed.
Held roots, cursors and clients keep records in the index, so their files keep their names and count toward the limit.
A command beside the node holds the files of its own moment until it ends, and a stream each file until it is sent. [The reference](../../../docs/reference/node.md#backups) says so.
