# Hashing a tree in one pass, each hash straight into its parent

**Status: stands**, but for its last paragraph and its separate pass for leaves: see [Keccak in slices](keccak-in-slices.md). It replaces [hashing by depth](hashing-by-depth.md).

**Problem.** In a join's profile, building and encoding nodes took as long as Keccak: 76 ns a leaf beside 80. Hashing by depth copied every key, kept a reference
to every node, and walked those lists again for each level. For one reply that is 2.5 MB, more than the second cache.

**Options.**

1. *One kind of waiting node.* A pass over the keys opens and ends branches. Each node is encoded with room for its children's hashes and counts those that it still misses. It is
   hashed when eight of its length are ready, and its hash is written into its parent. Commit "Hash a tree in one pass, each hash straight into its parent".
2. **The same for branches, and leaves apart.** A leaf waits for nothing. So 32 are encoded and hashed together, whatever their trees, and the pass takes their hashes.

Nanoseconds a leaf in `perf`'s samples of a join of 40 million leaves, on four virtual cores of a busy Zen 5. Each row is one run, and Keccak's column shows how they vary.

| | Keccak | building nodes | listing the subtrees |
|---|--:|--:|--:|
| by depth | 80 | 76 | 6 |
| one kind of node | 76 | 58 | 10 |
| leaves apart, paths by words, and a shorter last round | 70 | 47 | 3 |

The last round of a message's last block now computes only the four words of the hash. By the count of operations that is 3% of a permutation; it is within our noise.

**Wrong guesses.**

- *That the round of Keccak was safely inlined.* It used `array::map` and closures. A change of its caller's signature made the compiler call them, and the permutation took 224 ns a leaf for 80,
  in the node but not in a small benchmark of the same source. It is now macros only.
- *That `&`, `|` and `^` on a `B256` are two instructions.* In `Path::child` they had become about 200, a byte at a time. Paths now work on words.
- *That the state's spills suffer from the stack's alignment.* Aligning the frame to 64 bytes changed nothing, with AVX2 or AVX-512.
- *That compiling the scalar loops for x86-64-v3 would help.* It gave 0 to 5% of them.
- *That prefetching by hand would help.* In a loop like ours it gained nothing from the third cache, and 1.7 ns for 32 bytes from memory.
- *That decoding into lists of their final length would be much faster.* It took 4.8 ns a slot for 5.3, and would let a short reply make us touch all the memory that it claims. Not kept.

**Left.** With AVX2 a round is 184 vector operations, and we see none to remove. There the permutation is about four fifths of hashing.
