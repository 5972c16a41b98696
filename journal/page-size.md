# Pages stay at 8 KB, and small subtrees at 128 leaves

**Status: replaced.** This is about the first store, on RocksDB, which gave way to [pages in a log](pages-in-a-log.md). There a page
has up to 32 KiB, and a small subtree 32 leaves.

**The question.** Larger pages and subtrees make fewer records, and more to read and hash for one leaf.
They are `Options::page_bytes` and `SMALL_SUBTREE`, so each side is a change of one number to 3820daaf.

`unlimited.toml` (20 million leaves) on a quiet AMD EPYC, with a base made for each. Joining is two runs
of `scripts/join-cost`. Following is one of `examples/following.rs` over 256 roots, and serving one of
`examples/serving_cost.rs`.

| page | subtree | join: ns a leaf | written | disk | following: ms | MB | serving: ns a leaf | scattered trees | scattered nodes |
|---|---|---|---|---|---|---|---|---|---|
| 4 KB | 128 | 722, 740 | 1.21 | 1.09 | 148 | 0.58 | 115 | 27 ms | 14 ms |
| **8 KB** | **128** | 716, 697 | 1.17 | 1.06 | 138 | 0.55 | 116 | 41 ms | 17 ms |
| 16 KB | 128 | 678, 670 | 1.16 | 1.05 | 154 | 0.54 | 108 | 49 ms | 38 ms |
| 8 KB | 64 | 730, 707 | 1.27 | 1.09 | 128 | 0.69 | 109 | 29 ms | 20 ms |
| 8 KB | 256 | 646, 694 | 1.14 | 1.05 | 151 | 0.51 | 103 | 28 ms | 17 ms |

A server's reads had a p50 of 0.8 to 0.9 ms and a p99 of 5.2 to 6.0 ms with all five. The last two
columns are noisy: three rows with the same pages gave 28 to 41 ms.

**Chosen: no change.** 8 KB follows best, here and on a busy Xeon (141, 134 and 145 ms). We had expected
4 KB to, but a subtree then lies across two pages twice as often. 16 KB joins 5% cheaper, once, and follows
12% dearer, for ever. Subtrees of 64 follow 7% cheaper, but a join writes a tenth of the state more, which
at 200 million leaves would leave little of its budget.

Subtree sizes go in steps of 16, so the second result depends on the state: with the 40 million
accounts of `standard.toml`, all three limits give the same subtrees of 38.
