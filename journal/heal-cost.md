# What a heal of 63 roots costs, and what is left

**Status: partly replaced.** The first part is about healing node by node on RocksDB, which gave way to [diffs](healing-by-diffs.md)
and [pages in a log](pages-in-a-log.md). The last section is of those; [later figures](serving-cost.md#the-heal-in-make-bench-geth) are elsewhere.

**Problem.** The first `make bench-geth` healed 63 roots (172,000 changed leaves, 75 MB of nodes) in
7 s on 12 to 14 CPU seconds, as much as the whole join. Twenty times faster than geth is about 2 s.

**The profile.** Half was comparing fetched nodes with the local tree, and a quarter rehashing. A node
inside a small subtree made both sides read that whole subtree, and the server hash it, once for each
level of the descent. Each node had a hasher of its own, which grew by reallocation and left most of
the eight lanes empty. The writer read the old leaf under every healed one, a page each, by itself.

**What was done**, with the joiner's and the servers' CPU seconds. The machine was busy throughout, so
differences under a tenth mean little.

| step | joiner | servers |
|---|--:|--:|
| at first | 10.5 to 15 | 10.6, 12.7 |
| read and hash only what is under the node; hash 32 nodes' subtrees together; unpack keys by copies of fixed length; and large rehashes divided among subtrees | 7.4 to 9.9 | 5.7 to 6.4 |
| read the old leaves on all cores (run in turn with the step before, which then gave 8.8 to 10.1) | 7.8 to 10.4 | the same |
| inline the operations on paths; mimalloc | 6.8 to 8.2 | not measured |

Reading on all cores saves little CPU. It was kept because the writer's thread, which storage healing
and the end of the pass both wait for, fell from 12% of the samples to 6%.

Whole-program optimisation (`lto = "fat"`, one codegen unit) gave 7.2 to 8.2 where the ordinary build
gave 7.8 to 10.4. It was not adopted: the build took nearly three minutes.

**What is left** is flat: hashing 30%, reading pages 20%, allocation 10%, kept branches 6%, the engine
7%, decoding and checking nodes 5%. Each touched small subtree is still hashed twice, once to compare
and once when written. The best run took 2.05 s, and others at a load near 60 took 2.3 to 2.8 s.

**Considered, and not built.** Fetching each differing small subtree whole would hash it once and need
no comparing. By estimate that is three times the bytes, so it could only win on links faster than
1 Gbit/s, and it needs a new message. Reusing the comparison's hashes in the write would break the rule
that the store hashes its own leaves.

## Again, with diffs and the log

A heal of 63 roots of 20 million leaves from eight `lark/1` peers takes 1.6 to 2.1 s on four EPYC cores, and 6 CPU seconds. The aim of 1.4 s is **missed**.
Sampled in `larkspur-lab ideal testing/scenarios/unlimited.toml --changed 0.0063`, the joiner's time is sketching 38%, verifying 22%, writing about 22%
and the engine 15%. Sketching reads and decodes a page once for each level within it, and hashes each small subtree once more than the write does.

Guessing from the index that a subtree has many leaves, to save reading a page, was built. It gained nothing that could be measured, and it made a
server's answer depend on how its pages lie, which the simulator refused. Paths and trees are now compared by words, for no gain above the noise.
