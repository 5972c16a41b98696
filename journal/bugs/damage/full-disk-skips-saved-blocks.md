# A start on a full disk skipped the saved blocks for good

Fixed. Found by a tester who followed up other testers' leads.

## How it showed

A node that had lost a code was started on a full disk. It said `no_peers`, and had no root even after room was made.

## Cause

The opening ignored the failed write, so that the store could be compacted, and nothing tried it again. The same went for the write that drops orphaned storage. Making room would also have deleted the saved blocks.

## Fix

The store still opens, and tells the supervisor that it lacked room. That waits for room as after any failed write, and opens it again. A store that has lost records keeps its old blocks when it makes room.

## Cost

Such a node says `disk_full` until 128 MiB are free.

## Test

`an_opening_that_has_no_room_for_its_saved_blocks_says_so_and_keeps_them`, in `crates/store/tests/store/lost_code.rs`.
