# Ranges leave out what the receiver can derive, and code is compressed

**Status: stands.**

**Problem.** A join received 0.99 of `flat_bytes` at best, with its link full from start to end. Blocks, duplicates
and healing came on top, so no scheduler could bring a long join under 1. Only fewer bytes could.

**What is left out now.** [The format](../docs/design/lark.md#packed-ranges) has the details. The shares are calculated,
for the state of `standard.toml`.

| | saves | on other states |
|---|--:|---|
| The key of a slot numbered 0 to 1,023; the number is sent | 5.4% | about 31 bytes for each plain variable of each contract |
| Keys as Rice-coded gaps, in place of shared whole bytes and a tag | 1.5% | under a byte a leaf, for any hashed keys |
| The RLP framing of an account | 1.3% | about 3 bytes an account |
| A code hash that the reply has already had | nothing | 31 bytes for each clone but one in a reply |

**Measured** on a shared 32-core Xeon, under other load. `cargo run --release --example serving_cost -- STORE`, on
the state of `unlimited.toml`, went from 47.60 bytes a leaf to **43.37**, proofs included. Whole joins in virtual
time, by `larkspur-lab ideal SCENARIO`, one run each:

| scenario | received, over `flat_bytes` | wire ratio |
|---|---|---|
| `standard.toml --scale 0.1` | 0.990 → 0.906 | 1.07 → 1.01, in a join of 8 s |
| `treadmill.toml` | 1.014 → 0.929 | 1.02 → 0.93 |
| `churn.toml` | 1.019 → 0.932 | 1.03 → 0.94 |
| `giant.toml --scale 0.25` | 0.967 → 0.849 | 1.10 → 1.00, in a join of 9 s |
| `home.toml` | 1.038 → 0.966 | 1.04 → 0.97 |

**Processor time.** Nanoseconds a leaf to encode and to decode, each the least of 12 or more timings of the same replies, on
cores that were shared. About half of this state's leaves travel in each kind of reply.

| | accounts with their small trees | large storage trees |
|---|---|---|
| before: a tag byte and shared bytes | 22, 17 | 24, 19 |
| bits and bytes apart, values among the keys | 58, 41 | 39, 28 |
| values in a string of their own | 49, 36 | 26, 23 |
| **and a hash map of slot numbers, and the key coder inlined** | **46, 32** | **30, 16** |

That is about 15 ns a leaf more for a server and 6 for a joiner, who also have 9% fewer bytes to encrypt and to move.
A copy of varying length for each value had cost more than the Rice code does. A bit filter before a binary search of the
slot numbers was built first, for fear of hashing every key; a plain map is as fast overall, and a third of the code.

**Code.** The frames of lark/1 are not compressed, because hashes do not shrink. So two Larkspur nodes sent code in twice
the bytes that go-ethereum does, and the lab, whose code is random, could not show it. We measured 120 different deployed
codes, 777 KB, from the npm packages of OpenZeppelin 5.7, Uniswap v2 and v3, Aave v3 and Safe 1.4, shuffled, through
each library's Python binding:

| | each code alone | replies of 64 KB | of 512 KB | ns a byte: compress, decompress | compress random bytes |
|---|--:|--:|--:|---|--:|
| Snappy | 0.49 | 0.46 | 0.46 | 2.2, 0.9 | 0.1 |
| LZ4 | 0.50 | 0.47 | 0.46 | 1.9, 0.4 | 0.1 |
| deflate 1 | 0.40 | 0.38 | 0.37 | 13, 5.0 | 21 |
| **Zstandard 1** | 0.40 | **0.36** | **0.31** | 3.6, 1.2 | 0.2 |
| Zstandard 3 | 0.39 | 0.34 | 0.27 | 3.1, 0.9 | 0.2 |
| Zstandard 9 | 0.37 | 0.32 | 0.25 | 13, 1.0 | 0.4 |

`cargo run --release --example code_compression` (at commit `bd1c435`) gives 0.36 and 0.30 for the real messages. Six projects have more in common
than a whole chain does, so expect something between the first column and the third. Snappy was a dependency already, and
is safe Rust; Zstandard is C that reads what strangers send. We took it for the further fifth to third of the bytes, and
use only its one-shot call, into a buffer of the stated size. Level 3 is better on large replies, but took half as long
again on small ones and on single codes, which is what a crowded server sends.

**A short message can now unpack to a long one**: twenty times for slots, thousands for code. The engine keeps room in
its backlog before it decodes a reply, and promise 3 rests on that. Keeping room for the worst case would have starved
the link, and capping the growth would have made some honest states unsendable. So a reply states its unpacked size. The
engine holds that to the limits that it had for the length, and the decoder refuses any other size. The size covers the
storage roots that the receiver puts in, for which the old allowance of one sixteenth was too little when trees have a slot or two.

Both new encodings could also be *padded* without being false, by long unary codes or by Zstandard's skippable
frames, and a third of the peers can waste a third of a link that way. The decoder refuses both.

**Not built.**

- *A table of code hashes that outlives a reply.* It would save 1.9% on the lab's state, whose contracts are spread evenly over
  their codes. But a reply would depend on earlier ones, which may be lost, late or lies.
- *Proofs without the hashes inside the range.* Proofs are about 1% of a reply of 512 KB, and about half of that could go. The
  verifier would have to open nodes whose hashes it cannot check yet, and it is the last place where we want more cases.
- *Other well-known keys*, such as EIP-1967's or the first elements of arrays, and short codes for the usual lengths of values. They
  would pay on a real chain, but we had none to measure, and would only have fitted them to the lab's.
