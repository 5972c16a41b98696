# Pages in a log, under the top of the trie in memory

**Status: stands.**

**The problem.** On RocksDB one changed leaf cost about 110 µs, of which its hashing needed under 10. It took 5.7 lookups
and six reads of files, and [tuning](following-cost.md) had moved that by a tenth. Following, healing and rolling forward
all pay it. RocksDB also took 40 processor minutes and libclang to build, and one bit in its log could discard the store.

**Options.** A throwaway prototype applied the lab's blocks to 50 million leaves, in single runs on a busy machine.
*Aged* is after 2,048 blocks.

| layout | µs a change: fresh | aged | cold cache | bytes written |
|---|--:|--:|--:|--:|
| the first store | 85 | 109 | 182 | 520 |
| RocksDB at its best: pages with their own hashes, one `MultiGet` a block | 16 | 38 | 104 | 2,500 |
| append-only files, pages of up to 512 leaves with a hash for every 32 | 12 | 14 to 17 | 20 to 27 | 1,230 to 1,460 |

Fresh figures flatter RocksDB twofold, and cold it cannot ask for a block's reads together.

**Chosen:** the files, [as described](../docs/design/store.md). Whole nodes on `following.toml`, on one shared 32-core Xeon under a
load of 60 to 300, by `scripts/follow-cost`:

| CPU a root of 2,000 changes | RocksDB | the log |
|---|--:|--:|
| the first 300 roots | 222 to 244 ms | 62 ms |
| to 600 | 249 to 280 ms | 71 ms |
| with the page cache dropped five times a second | 546 to 703 ms | 101 to 108 ms, under a load of 27 to 46 |

No embedded database is left. Debts and gaps ride in the commit record, and code is one more kind of record, so a second
engine would have added a second commit to keep in step and nothing else.

## What the prototype had left open

These were settled by arithmetic for the state of 200 million leaves. Only the chosen way was built.

- **Six million tiny storage trees.** An entry each would take 900 MB of index. Packing them into pages of their own needs a
  second kind of index, and a slot's change reads two pages. So a tree of up to 4 KiB lies inline after its account. One
  read serves both, a range is stored as it travels, and about 80,000 trees are left for the index.
- **Pages are subtrees again**, where the first store [cut them by size](pages-cut-by-size.md). A page then has one hash, and the
  index and the top of the trie are one structure. The price is that sizes vary sixteenfold, and that a uniform tree's pages
  all split at once. At 300 million accounts that step would take the index from 60 MB to a gigabyte, so pages from five
  nibbles down may be four times as large.
- **Clumps of keys.** The index has no path compression. A clump that shares 60 nibbles and outgrows a page costs a chain of
  branches, at most half its own size. In return a path names a slot with no cases.
- **A branch left with one page** cannot be hashed from its children's hashes, since the page's top node changes with its
  depth. The plan is thrown away and made again with that branch as one page. That is rare, and needs no code of its own.
- **Branches' hashes are not written.** They are four fifths of what changes in a block, and computing all of them at an opening
  takes a fraction of a second.

**Wrong guesses.** We expected 3 MB of writes a root, and got 0.7 to 1.2: the leaves that change often replace their entry in
a delta and do not lengthen it. We expected 25 to 30 ms a root from the prototype's figures, and the first version took
[76](cost-of-a-change.md).
