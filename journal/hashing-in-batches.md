# One hasher, many nodes at a time

**Status: partly replaced.** There is still one hasher for everything. Encoding nodes with holes gave way to
[hashing by depth](hashing-by-depth.md), and AVX2 now has [code of our own](straight-into-records.md) too.

**The problem.** A leaf costs about 1.5 Keccak permutations, and a join has under a microsecond a leaf
for everything. Hashing node by node cannot use vector lanes, and most storage trees have fewer than
ten leaves, so batching within one tree does not fill them either.

**The design.** A node's length is known before its children's hashes are. `Hasher` encodes every node
of every tree in a reply with holes for those hashes, then hashes all nodes of one height together.
Its input is leaves plus *subtrees known only by their hash*, and that made it the only tree builder
in the project: a range proof is the leaves plus what lies either side, a store update is the touched
leaves plus the untouched siblings, and a proof or an audit is the same with fewer parts.

**Measured.** One tree of 10,000 slots, best of 600 runs, on one core of a shared 2.3 GHz Xeon
(Emerald Rapids) whose other cores were busy, so single figures move by a third:

| | ns a leaf |
|---|---|
| `keccak` 0.2 `parallel`, which is four lanes even on AVX-512 | 300 to 387 |
| our own eight lanes, and branches that visit only the children that they have | 216 to 254 |

The permutation is half of what remains.

**Chosen.** Eight lanes where the processor has AVX-512, and the library everywhere else. It is the
node's one module with `unsafe`, and is tested against the library on every length.

**Wrong guess.** We expected the library to use all eight lanes and had planned to write none of this.
