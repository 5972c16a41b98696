# The synthetic state is a function of leaf numbers

**Status: stands.**

**Problem.** The lab needs 200 million leaves in the order of their keys, in 3 GB on one core, and a
second opinion on every value at every block that owes nothing to the store. On a run across
machines, a joiner's machine has neither the base nor the chain's log, and must still check reads.

**Not tried, and why.** Drawing keys already sorted is the fastest, but such keys have no address, so
no client could read them. Sorting whole leaves on disk would write the state twice, on machines with
room for little more than one copy. A second store as the model would share the first one's bugs.

**Chosen.** Every account and slot has a number, and its address, position and values are looked up
from the seed and that number (SplitMix64, and `libm` for the Zipf laws, so that all machines agree).

- To put a large tree in order, sort eight bytes a leaf (32 bits of key, and the number), then hash the
  keys again a batch at a time. Only the accounts and trees of over 262,144 slots are hashed twice.
- A block is a list of numbers and versions. The model keeps those lists and four bytes a contract.
- The hot leaves are the first ranks of a list that stores only its differences from a shuffle. A
  deleted leaf's rank goes to the last one. With fixed ranks the hottest leaves, which change in every
  block, would soon all be deleted, and the skew would fade as a run went on.

Single runs on a 32-core AVX-512 machine that others were loading (load average 27 to 29):

| | time | peak memory |
|---|---|---|
| `standard.toml`, 200 million leaves streamed in order, one core | 67 s | 0.63 GB |
| the same, all cores | 12 s | 1.08 GB |
| `unlimited.toml`, 20 million leaves into a store, one core | 18.6 s | 0.36 GB |
| the same, all cores | 11.4 and 15.5 s | 0.7 GB |
| the model of `standard.toml`: made, then 300 blocks drawn | 0.28 s, 0.54 s | 0.07 GB |
| a state of 200 leaves, streamed, with 20 blocks of 10 changes | 0.27 ms | |

On many cores the store's import is the limit: it hashes and packs on one thread. That was left so,
because a base is made once and cached.

**What the scenario format left open.** `changes_per_root` counts the leaves that a block writes, not
the accounts whose storage root moves with them; wipes and returns come on top. A state too small for
so many distinct changes gets inserts instead, and one without contracts only account changes. Twins
are the smallest contracts, in pairs. Slots 0 to 2 are never in a clump, so a tree of under five has none.

A test pins the hash of one state and its blocks. Changing it makes every cached base, and every
figure measured before, one of another state.
