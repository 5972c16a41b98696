# Each special case of the store was switched off and measured

**Status: stands.**

**Problem.** The store had grown from 7,500 lines to 11,400, and each shortcut in it had been measured only on the day that it was added.
[The scheduler](fewer-mechanisms.md) had the same treatment first.

**Method.** A temporary build had 39 switches, which could be set while it ran. The machine was a virtual Xeon of 32 cores under a load of 50 to 100, where one binary
varies by a quarter from run to run, and it has no instruction counters. So the variants took turns within one process:

- *Following.* The blocks of `standard.toml` (200 million leaves, 2,000 changes), each under a switch drawn at random, with the processor's second cache emptied between
  them. Each switch got 200 to 500 blocks. The figure is the store's processor time, about 40 ms a block. Two copies of the unchanged code differed by up to 1.1%.
- *Joining and serving.* The same state at a twentieth of its size. Each reply was served, and its write planned, once under each switch.
  Planning is 41 ns a leaf of the 280 that verifying and writing take.
- *Cleaning.* Bytes written and the size of the folder over 1,500 to 3,000 blocks, on 2 and 10 million leaves, with uniform and with skewed changes. These repeat exactly.
  The tests of the size limit ran under each of these switches too.

A case was deleted if it bought less than about 3% and guarded no promise, bound or target.

## Deleted

| special case | without it |
|---|---|
| The index remembers the way to the cell that it set last. | Following: within 1%. Opening 200 million leaves: 0.9 s either way. |
| An account that keeps its code is not looked up in the index of code. | Following: within 1%. |
| Counting a branch's children stops once the branch is sure to stay. | Following: within 1%. |
| A list of the lengths of records, beside their frames. | Following: within 1%. Large writes: noise. |
| A page remembers its own hash, as well as those of its small subtrees. | Planning a download: 0 to 3%, which is 0.4% of a join. |
| Changes are checked for order before they are sorted. | Noise. The sort checks that itself. |
| 32,768 leaves or more are hashed on all cores. | Loading 10 million leaves takes 5.6 s either way. A large write is divided among the cores before that. |
| A file that is seven eighths garbage is cleaned at once. | From no change to 1.3% **fewer** writes, in five runs. The folder's size is within 1 MB. |

With all of them gone, `examples/following.rs` takes 38.3, 40.3 and 41.7 ms a root, where it took 37.7, 39.3 and 41.1 at the same time on the same core. That is 1.9% more.

## Kept

| special case | without it |
|---|---|
| A change decodes only its small subtree. | Following takes 2.9 times as long. |
| Pages are changed 384 KiB at a time. | Following: 28% more. |
| The index is loaded into the processor's cache a level at a time, in four places. | Following: 12% more. Alone, two of them give 5% each and two give 1%, but those two give 3% together. |
| A sample shows whether pages are cached, before the device is asked for them. | Following: 3% more. |
| Nine lists and buffers are given their likely size at first. | Following: 2 to 3% more, and 5% with the deletions above. Planning a download: 4 to 10% more. |
| A range goes straight into its records. | Planning a download: 70% more, or 24% over `snap/1`. |
| A small tree that arrives complete is not hashed again. | Planning a download: 38% more, or 71% over `snap/1`. |
| An empty cell is divided among its children; small trees become edits on the workers; a worker divides its storage again. | Planning writes of 32 replies on several cores takes 145%, 20% and 6 to 16% longer. The last needs ten cores to show; on four it is a loss of 11%. |
| Large writes bypass the page cache, fill larger files, and get fewer snapshots. | The writes of a download take 49%, 9% and 28% more processor time. Without the last they also write 14% more. |
| Upper branches of old roots are cached. | A read at the oldest root takes 7.5 times as long. |
| A branch of hashes is encoded without the hasher. | A proof takes 2.3 times as long. |
| Slots are copied in a loop of their own. | Serving: 18% more. |
| Cleaning moves a delta without its page. | 12 to 32% more writes. |
| Cleaning starts at a quarter of garbage, long before the size limit. | 4 to 26% **fewer** writes, but a state of 100 MB takes 201 and not 162, and a test of the folder's size fails. |
| Cleaning starts a little before the next write would have to wait for it. | Nothing with room to spare. Near the limit, 4% more writes. |
| A snapshot is due by the garbage since the last, sooner when room is short, or when the index has halved. A page that loses a sixteenth is written again. | Up to 5% **fewer** writes, but each fails a test of the size limit or of a short disk. |
| Room is kept for twice the largest recent write. | No change with ordinary blocks. It is for [large ones](a-bound-on-the-disk.md#how-hard-to-clean). |
| A repair does not rehash pages if the log explains the damage. | It takes 4.0 s for 10 million leaves, and not 1.7. |
| A repair keeps the page of a bad delta. Mending also reads the records near a bad one. | Not timed. They are for a lost file and for a run of bad sectors, and no test needed either. The first has one now. |

| `crates/store/src`, with unit tests | lines | numeric constants |
|---|--:|--:|
| commit `1eaf856` | 7,534 | 46 |
| commit `461cd64`, before this | 11,407 | 77 |
| with plain statements in place of tuples and of `Option`s | 11,578 | 77 |
| commit `7607cea`, after the deletions | 11,502 | 75 |

The constants are counted as [before](fewer-mechanisms.md). **The store did not get smaller**: its special cases mostly earn their place.

**Wrong guess.** That gains of under 1% each could all go. A first list also had the sizes of the lists, the sample of the cache and two of the four loads of the index. Together
they cost 11% of following, whose aim [is missed already](following-for-less.md).

## Libraries that do not fit

| for | library | why not |
|---|---|---|
| `Gaps`, 60 lines | `rangemap` | It keeps spans in a B-tree, and there is one `Gaps` in each debt. A fast join has had 160,000 of those, nearly all with one span or none. Keys would need a wrapper, and callers a slice. |
| sorting a state file, 85 lines | `extsort` | Its runs are files with names, which a crash leaves behind. Ours have none. |
| the cache of upper branches | `hashlink`, `lru` | It is a map that is emptied when it is full, in three lines. |
