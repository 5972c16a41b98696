# From 76 ms a root to 44: where a change's time went

**Status: stands.** The work went on in [following for less](following-for-less.md), which has later figures.

**The problem.** The first version of [the new store](pages-in-a-log.md) took 76 ms for a root of 2,000 changes at 200 million
leaves. The aim for a whole node is 50.

    cargo run --release --example following -- testing/scenarios/standard.toml BASE --roots 128

All runs were on a shared 32-core Xeon, a virtual machine under a load of 50 to 200. The same binary gave 47 to 65 ms within
minutes, so only the last two rows were compared side by side; the others rest on their share of a profile.

| change | ms a root | what it removed |
|---|--:|---|
| at first | 76 | |
| work on 200 to 400 KB of pages at a time, not 64 pages; trees found by hash | 66 | decoded pages no longer fell out of the second cache |
| decode only the small subtrees that change; load the index a level at a time | 47 to 65; 51 in the comparison | 27% of the time went into whole pages, and 19% into waiting for single slots of the index |
| encode a page's own branch directly; one codegen unit for the store and the trie | 44 to 46 | |

A delta may no longer change which small subtrees a page has. That is what lets one be decoded alone, and it made the writer
simpler: a page either gets a delta from its decoded part, or is written whole. Writes rose from 0.54 to 0.73 MB a root.

What is left: Keccak and encoding nodes, about a quarter; the kernel's reads, a fifth; and nothing else above 6%.

**Tried and not kept.**

| | | |
|---|---|---|
| huge pages for the allocator | 64.5 to 57.0 ms | a small node's memory [nearly doubles](following-cost.md) |
| the allocator gives back large blocks at once | a node's memory from 167 to 122 MB, at 20 million leaves | 50 to 60 ms a root |
| shorter delays before it gives memory back | 167 to 160 MB | too little |

**Wrong guesses.**

- That the load on the machine doubled every figure. The first store took 222 to 244 ms here, as it had on a quiet machine.
- That one codegen unit could only help. It stopped a loop in Keccak from being unrolled, and the permutation's share went from
  13% to 23%. That step is now spelled out.
- That packing the index's slots and history would save 28 MB. It saved 8. About 40 MB of a node's memory is blocks that the
  allocator holds for each thread and size; giving the buffers of pages fewer sizes saved 10 to 15 of those.

**A whole node misses the aim**, at 62 to 83 ms and 320 MB or more on that machine. It applies a block with cold caches, twice a
second, and about 15% of its time goes to the lab's checker, which reads from it all the while. Huge pages for the index alone,
and a checksum for each small subtree, so that a change need not copy its whole page out of the kernel, are what we would try next.
