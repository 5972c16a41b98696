# A store that had followed for long kept no old blocks

Fixed. Release 0.4.0 has this bug. A run of `cloud-absence.toml` showed it.

## How it showed

A node came back from a backup after 200,000 changes, which are 17 MB of blocks. Its peers could have kept 111 MB, but had only the newest 16 MiB. So the node healed, and was synced after 139 s.

## Cause

Old blocks got only the room that was left under the size limit, less twice the room for the next write and its compaction. The rule assumed that routine compaction leaves that much.
It does not. Garbage may be a quarter of the live records, and with deltas and parity the folder is then about as large as its limit allows. Files that a backup shares are compacted even later.

The tests had only young stores, without garbage.

## Fix

Old blocks outrank garbage under the size limit, as long as an eighth of the live records can still be garbage (`room_for_old_blocks` in `maintenance/budget.rs`).
They still make way when the disk is short, and before a heal, a replay or a large block that needs their room.

After the same ageing the peers had 121 MB of blocks, and the node was synced after 39 s by a replay. The largest folder was 1.473 times the flat size, and 1.472 before.

## Cost

Compaction has up to a 32nd of the flat size less for garbage, so it moves somewhat more. That was not measured.

## Test

`a_store_whose_garbage_has_reached_the_size_limit_still_keeps_old_blocks` in `crates/store/tests/store/block_log.rs`. It fails without the fix.
