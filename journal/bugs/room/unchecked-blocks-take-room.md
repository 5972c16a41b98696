# Unchecked blocks passed the size limit, took a file each, and stayed if the disk was full

Fixed for every block that a node accepts. The fix below was replaced by [checking the root before the write](../../root-before-the-write.md).

## How it showed

These came with the fix that [lets such a block be taken back](../blocks/unchecked-block-stays.md). On the simulated disk, in a store whose heal had replaced its root:

- A block that changed every page took the folder to 757,379 bytes, where the limit was 375,350.
- 100 small blocks left 102 files. A store keeps all of its files open, and a node may be handed days of blocks.
- A wrong block that was to be taken back on a full disk became final instead.

## Cause

- Only the disk decided whether a block could stay provisional. A complete store keeps the limit by repacking or by a refusal, and this one can do neither.
- Every trial began a file. Snapshots and cleaning go by bytes, so small files add up.
- Taking back begins with a write. When that failed, the node cleaned the store, which makes all provisional writes final.

## Fix

- A block that would pass the limit is replayed for good, with cleaning between its pieces.
- A block begins a file only if the disk lacks the room to copy what comes before it in the present one.
- The write that takes a block back uses the reserve.

## Cost

A wrong block that does not fit under the limit needs a peer's heal. Each such block is planned twice, and the disk is asked for room.

## Two more ways past the limit

[A review of the tests](../../review-of-changed-tests.md) found these. Both have a slack of 100 kB, and proportions that a node does not have.

| test | over the limit | cause |
|---|--:|---|
| small blocks | 14% | The state was loaded as one file of 100 kB, and compacting a file takes its room twice. The same blocks on a state that was written in small steps keep the limit. A node loads 4 MiB at a time. |
| large blocks | 79% | Two blocks of 173 kB are in the block log for a moment, since the one that waits must be durable before the other goes. A real block is at most a sixteenth of the slack. |

Refusing a validator's block that is too large for the limit was tried. The whole folder then kept the limit, but such a store could not get its root back by blocks, which another test and the fuzzer demand. It was not kept.

Letting such a block wait in memory alone kept the limit too, but the fuzzer then saw the store's tip go back after a crash. So that case is open, and cannot be closed: a store that takes
every block and forgets none needs 346 kB for those two, beside 170 kB of state and under a limit of about 360 kB. A node refuses any block of over a sixteenth of its slack before the store sees it.

Dropping the earlier block as soon as it is written, before the next is saved, was tried later. That takes the peak from 179% to 141%, for one more sync. It cannot reach 100%: the pages have 195 kB and the one block that waits 174 kB, under a limit of 359 kB. It was not kept.

We had blamed the first on a block that rewrote every page. A load now writes no more at a time than the largest block may have. That changes nothing in a node either, but the store's limit no longer depends on a constant that happens to suit one slack.

## Test

`unchecked_blocks_that_change_every_page_keep_within_the_size_limit` (which gives the block log a bound of its own), its twin for small blocks (which counts all files together), `many_small_unchecked_blocks_share_a_file` and `a_wrong_block_is_taken_back_on_a_disk_that_is_full`,
in `crates/store/tests/store/unchecked.rs`. What is open has `known_issue_unchecked_blocks_that_are_larger_than_the_slack_keep_within_the_size_limit`. The other tests there crash, fail, fill and damage the disk at each step, and the store's fuzzer has a variant with such blocks.
