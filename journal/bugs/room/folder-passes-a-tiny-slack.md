# A state of many small pages can take the folder past its limit

Fixed, for pages of the size that a node uses. With [smaller ones](smaller-pages-pass-the-limit.md), as in the first seed below, it is still open.

## How it showed

In seed 2000105081364 a validator's node had files of 808,732 bytes, where 805,277 are allowed. Its slack is 142 kB, and that of a real node 128 MiB.
That was only the moment at which the simulator looked. Three blocks earlier the folder had 917 kB, at the end of a snapshot.

Seed 2000106001796 has pages as small, and 697 kB where 510 are allowed, while a dozen blocks are submitted in a row.

## Cause

Neither the submitted block nor the saved ones, which took 8 kB. The store knew that it was over its limit, had given up all that earlier roots kept, and had little left to clean.

Each page costs a fixed amount beside its leaves, and the limit has only half of the flat size for that. A snapshot takes 70 to 80 bytes for a page, and just before the next one is done
the folder pays that four to five times:

| | in the seed, at its largest |
|---|--:|
| live records: about 900 pages, of 540 bytes on average, for a flat size of 417 kB | 501 kB |
| the last snapshot | 67 kB |
| the next one | 65 kB |
| the reserve, which holds room for yet another, reckoned at 100 to 150 bytes a page | 106 kB |
| garbage since the last snapshot, which stays until the next, and that is not begun for less than its own size | 117 kB |
| garbage that is not worth moving, the mark and the saved blocks | 61 kB |

The rules that [keep pages large enough](folder-passes-its-limit.md) go by shares of the page size, while that cost is fixed. The seed's pages are split at 4,000 bytes, and cannot bear it.
With 8,000 or more the seed passes, and with 16,000 or more the store stays within its own count of the limit at every step.

**At real sizes** it probably can happen too, in a state of several gigabytes that is nearly all pages of just over 1 KiB. Those are left when a tree has been split and has then shrunk to just
above the 16 KiB at which it is merged. Any keys will do. With pages of the real size, values of one byte and small blocks of uniform changes:

| slots left of 1,000 in each tree | flat size | slack | largest folder, less the slack, over the flat size |
|---|--:|--:|--:|
| 480 | 8 MB | 100 kB | **1.56** |
| 480 | 48 MB | 1 MiB | **1.54** |
| 600 | 60 MB | 1 MiB | **1.502**, while it grew |
| 465, which are merged; or 1,000 | 46 MB; 66 MB | 1 MiB | within the limit |
| 480, with all options as in a real node | up to 3.8 GB | 128 MiB | within the limit; 1.48 when it was nearest, 38 MB below |

The last run did not finish. It had made half a change for each page, where the second needed one and a half to reach its largest. So the real slack has not been seen to be passed.
At 1.56 it would be from a flat size of about 2.3 GB on, and the 128 MiB that the advised disk has beyond the limit would be used up from twice that.

**Pages with many hashes** came as near by another way. Trees of one page with 92 slots took 1.501 times their flat size, of which 0.11 were deltas. Repacking began too late, since it counted on
cleaning the garbage that waits for the next snapshot.

**The second seed** is a submitted block of 84 kB, for a state of 92 kB, that is written in pieces of 16 changes. Each piece was planned against the store as it was before the first. But each has
a commit, and writes the page again in which the one before it ended. So the block was taken, and wrote 397 kB, of which about 300 were garbage. A real node's pieces have thousands of changes.

## Fix

- The pages under a branch become one if they have less than 1.5 KiB on average, and a page is split only into such as have a quarter more (`pages/overhead.rs`). So sixteen pages are merged at 24 KiB.
  The average also holds along a path, where chosen keys can put fifteen small pages beside each branch. Hashed keys are split as before.
- Repacking begins earlier by the size of a snapshot.
- The plan of a block allows a page for each piece after the first.

The reserve, and all that happens on a full disk, is as it was.

With pages of the real size, a slack of 100 kB and states of 8 MB or more, no folder passed its limit at any step, with 480, 560, 705, 750 or 1,400 slots in each tree, with trees of 92, or with chosen keys. Nor did
48 MB of the trees of 480. The least room is left by pages of which three eighths are hashes. That was not run at gigabytes.

The second seed passes. The first still fails, since the least page is still a share of the page size.

These were tried with pages of the real size, and not kept:

- Repacking waits while a snapshot is written. That gained nothing.
- The reserve is given up while a snapshot is written. That was 0.14 MB over in 48 MB, where it had been 1.7, and a disk that fills just then would have no reserve.
- A reserve with less to spare, and a snapshot for a quarter of its size in garbage. That gave 1.498, which leaves nothing to spare.

## Cost

No format changes.

- A tree that shrinks is merged at 24 KiB and not at 16. One that goes up and down by a quarter, where it took a half, is split and merged each time.
- In a store that was written before, a branch of 16 to 24 KiB is merged when it next changes. That change writes all of it, once, also in a heal.
  Near the limit that can cost held roots. A store of 16 MB with only such branches and a slack of 1 MiB, whose blocks changed nearly all of them, stayed within its limit and gave up three roots more than before.
- Chosen keys have one more way to keep a page from being split. The largest is 2 MiB, as before.
- A store near its limit repacks more often. Of three such states, none wrote more in all.
- A block in pieces is reckoned at 32 KiB more for each, so on a nearly full disk it is refused that much sooner.

## Test

`submitted_blocks_of_many_pieces_keep_a_node_within_its_size_limit` in `testing/simulator/src/tests/`. In `crates/store/tests/store/room.rs`:
`trees_that_are_just_too_large_to_merge_keep_within_the_size_limit_under_small_blocks`, `trees_of_any_size_keep_within_the_size_limit_under_small_blocks`,
`pages_that_were_written_too_small_are_merged_when_they_change` and `a_block_of_many_pieces_is_kept_only_if_all_of_them_fit_the_size_limit`.
