# A folder passed its size limit while it wrote a snapshot

Fixed. Found by sweeps of the simulator, and at first put down to [small pages](smaller-pages-pass-the-limit.md).

## How it showed

Seeds 510000582 and 620006464 passed the size limit, among others. In seed 403803610 a draft of 88 kB lay beside a reserve of 194 kB and the last snapshot, and the log had over 200 kB of garbage.

## Cause

- The reserve holds the room for a snapshot, and kept all of it while that snapshot was written. It also held up to half as much again, however near the limit was.
- When room has run out, the next write waits for compaction. It did not wait for a snapshot, though the garbage since the last one can go only after the next. So writes and repacking went on, with one step of the snapshot after each.

## Fix

Near the limit the reserve holds only what a full disk needs, and a draft counts toward that, since an opening removes it. When room has run out, a snapshot that has been begun is finished before the next write or step of repacking.

Each had been tried alone, and given up since one seed still failed. That seed cannot keep its limit at all.

## Cost

Near the limit the reserve is made again at each step of a snapshot, which takes two syncs. With no room left, a block can wait for a whole snapshot.

## Test

`folders_that_have_room_for_their_snapshots_keep_within_their_limit` in `testing/simulator/src/tests/`.
