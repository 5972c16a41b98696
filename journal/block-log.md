# One block log

**Status: partly replaced.** When a node repairs, and what comes back without a peer, is now decided by [one sequence of steps](one-recovery.md).

## The problem

Blocks lay in three kinds of file: `blocks` for those that waited, `submitted` for the newest that was confirmed, and `applied.0` to `applied.7` for peers. Each had its own rules for durability and for a full disk,
and was read back for one purpose only. Real processes with no current peer showed three bugs:

1. A follower had answered at `finalized` = 4. The last 1.8 kB of its log were zeroed. Beside a peer at block 2 it said `synced`, and gave the balance of block 2. Only a *confirmed* block raised the floor, and a repair threw away the header in the mark's note.
2. The same damage left a validator's node at block 2 for good, with its confirmed blocks 3 and 4 whole on its disk. `applied.N` was read only backward from the base.
3. A follower that was killed within 200 ms of a handover refused every block. The handover was in `applied.2`, which was read only if the base was vouched for, which needed the handover.

No test had seen them, since a current peer was always near and healed the node first.

## Options

| | |
|---|---|
| Keep the files, and read them forward too | Built: the commit "Apply lost blocks again, and keep a follower's floor and handovers". It cures the three reproducers. But it covers at most eight blocks, a root that was reached by healing has no floor, and neither has a follower whose disk was full. |
| Keep the note's number in the commits | Not built. The floor would lie in the same log whose end is lost, and it brings back no block. |
| Put blocks in the log of pages | Not built, for the same reason. It would save one sync. |
| **A second log** | Chosen. One append rule, one budget and one reader. [The store](../docs/design/store.md#the-block-log) describes it. |

## Cost

Counted with `strace` on a validator's node and on a follower, over 40 blocks, or 12 of the largest. Syncs are those of the files of blocks plus all syncs of the folder, of which the log of pages causes some.
Bytes are those written to the files of blocks. Each figure is for one block. No time was measured.

| block | node | syncs before | after | bytes before | after |
|--:|---|--:|--:|--:|--:|
| 42 B | validator's | 2 + 1.18 | 1 + 0 | 702 | 10,650 |
| | follower | 1 + 0.20 | 1 + 0 | 329 | 10,650 |
| 181 kB | validator's | 2 + 1.23 | 1 + 0.07 | 362,082 | 217,088 |
| | follower | 1 + 0.25 | 1 + 0.07 | 181,019 | 217,088 |
| 3.0 MB | validator's | 2 + 3.00 | 1 + 1.92 | 6,023,232 | 3,047,424 |
| | follower | 1 + 2.00 | 1 + 1.92 | 3,011,594 | 3,047,424 |

The extra bytes are padding, and the 32 KiB of zeros that are set aside after an append. A root that is reached by healing, as under a root source, costs one sync that it did not.
A follower's blocks take up to 16 MiB of the size limit, where they took 8. The most for all kinds together was 40 MiB, and is 24.

## What was wrong at first

- **Records packed end to end.** Three small blocks shared a sector, so one bad sector cost all three, where separate files had lost one. The existing test of damage to a kept block failed. Each append now fills its last sector.
- **Only the last file was synced at an opening.** A failed sync makes the log begin another file. The next opening then read a floor from the cache of the file before, which a power cut took back. The sweep that fails every call found it.
- **An opening took any "disk full" for a refused write.** If a read failed with that error, the store opened with an empty block log, and wrote a floor without the confirmed block. The same sweep found it.
- **Recovering handovers from blocks is not enough.** A node that heals past a handover has no block of it. So `validators.rlp` is also saved before the next write to the store.
- **Only damage at the very end was cured.** With real processes, each of the last three 4 KiB sectors of a lone node's log was zeroed in turn, after blocks of 1, 4 or 31 changes. In 4 of those 9 cases the last commit survived, so the base stayed
  and some pages went back. The node had no root, and no block *after* its base to apply. An opening now tries the blocks *up to* the base as well, and all 9 get their root back. A page that is lost whole still needs a peer.
- **Mending threw away what those blocks needed.** It drops the sound page under a bad delta. A node that has lately confirmed a block now takes the slower repair, which keeps that page. A follower still mends, and fetches the page.

## Small decisions

- The floor is one record with both headers, at the end of every append, and not one record for each event. Then any file but the last can be removed without copying anything, and a damaged floor costs one step.
- The floor rises after the write that moves the base, so that a block and its floor take one sync, and a wrong block is never in the log. Reads can be answered in between. The log and the mark's note cover that moment, unless both are lost.
- `backup` and `export` still refuse only a node that lacks a *confirmed* block. An earlier complete root of a follower is a sound backup. `block` refuses both, since it would sign a number twice.

## Tests

`crates/store/tests/store/block_log.rs` and `crates/sync/tests/traps/lost_blocks.rs`. `crates/store/tests/store/released.rs` cuts the power at every step of the import.

Reproducers outside the project that deleted or damaged the three removed files were run from copies that do the same to the block log.
One damages a lone validator's side files between kills and power cuts, and held with 14 harms to the block log. The other needs a heal that destroys the root on a disk with room.
No heal does that any more, so it stopped before its check, and shows nothing.

## What following costs now

`scripts/follow-cost 40 40 testing/scenarios/following.toml --seed 77 --scale 0.1`, three times each in turn on a quiet machine, each commit in its own lab. This is all changes together.

| | processor time for a root, ms | of that, the store's writer | written for a root, MB |
|---|---|---|---|
| `c6ddbc0f` | 55.2, 65.5, 52.0 | 43.6, 51.3, 41.0 | 0.71 |
| `41752a31` | 61.5, 63.3, 55.0 | 47.2, 47.8, 41.4 | 0.74 |

The median is 11% higher, and within the earlier range.
