# Following: writes and memory were brought within budget, and CPU was not

**Status: replaced.** This is about the first store, on RocksDB, which gave way to [pages in a log](pages-in-a-log.md). Its last
paragraph is why.

**The problem.** The budget for a root of 2,000 changes is 100 ms of CPU, 2 MB written and 400 MB of
memory. `examples/following.rs` at a704b2c3, on 200 million leaves, wrote 3.05 MB a root over 192 roots
and peaked at 442 MB.

## Writes

| | MB a root |
|---|---|
| at first, 128 roots, before any large compaction | 1.48 |
| branches folded as patches, and no snapshot over the fold | 0.56 |
| the same over 1,024 roots, compacted by levels | 2.52 |
| compacted by size (universal): **chosen** | 1.20 |
| by size, at most 3 runs | 1.37 |
| by size, at most 2 runs | 1.74 |

- A fold rewrote 530 bytes of a branch for one changed child. Now it writes the child, and RocksDB's
  merge operator lays it over the record. That also took the peak at 128 roots from 422 to 292 MB.
- `commit` held a snapshot while it folded, so the log that the fold deleted was flushed all the same.
- Compaction by size also cut a join's writes from 1.45 to 1.31 times the state.
- Two runs cost 7% less CPU than four. But then the newer run is rewritten at every fold, and that
  grows with the state, so four stay.

## Memory

Nearly all of it is the recent changes of up to 192 roots. Histories without spare room, and branches
under their short keys, took the peak at 256 roots from 387 to 343 MB.

## CPU

One root, around the 175th, timed on a busy Xeon:

| | calls | ms |
|---|---|---|
| seeking and decoding pages | 3,554 | 67 |
| the next page | 702 | 8 |
| seeking deltas | 3,522 | 26 |
| reading kept branches | 5,295 | 51 |
| encoding 103,000 leaves and 72,000 subtrees | | 17 |
| the rest of `prepare`: keccak, merging, comparing branches | | 49 |
| `commit`, with its share of a fold | | 22 |

No function but the keccak permutation has more than 6%. Tried, each beside its control:

| | CPU a root | |
|---|---|---|
| indexes out of the cache, with patches | 207 to 200 ms | kept |
| mimalloc 3, for RocksDB too | 200 to 178 ms | kept |
| the same with huge pages | 172 ms | no: a small joiner's memory was 94 to 119 MB, and is 59 (37 to 50 with glibc's) |
| jemalloc; mimalloc 2 | 200 to 184 ms; to 214 ms | no |
| thin LTO | 134 to 137 ms (20 million leaves) | no |
| clock cache; a cache for each column | 221 to 216 ms; to 213 ms | no: within the noise |
| table blocks of 1 KB | 134 to 144 ms (20 million leaves) | no |
| [other page sizes](page-size.md) | | no |

**A wrong guess.** The first figures came from a machine with a load of several hundred, and we took
half of them to be its noise. A quiet machine gave the same.

**What is left** is to make fewer lookups. None of this has been built:

- An account whose storage did not change is read twice, once for its storage root: 8%.
- A third of a block's changes are to leaves that changed in the last 64 blocks. Their small subtrees
  could stay in memory, but the memory budget is spent.
- A change is four reads of files or more: its branch, its page's key, its page, and each run of
  deltas. If a branch said where its children's pages lie, and which have deltas, it would be two.
  That means keeping pages outside RocksDB.
