# With AVX2, Keccak works on slices of bits

**Status: stands.** It overturns the last paragraph of [hashing in one pass](hashing-in-one-pass.md).

**Problem.** With AVX2, Keccak took 226 of a joiner's 456 ns a leaf. We had counted 184 operations in a round, and seen none to remove.
But 83 of them only stand in for the rotation that AVX2 lacks: two shifts and an OR.

**The idea.** Cut each word of the state into slices, by the number of each bit modulo four, and give each bit of a slice a byte, shared by eight messages.
A rotation then takes another slice, which costs nothing, and turns its bytes, which is one `vpalignr`. A round takes 124 operations for the same four messages.
The price is that sixteen messages must be alike, and that their bits must be transposed on the way in and out.

Nanoseconds a permutation of one-block messages, with absorbing and squeezing, on a quiet virtual Zen 3 at 3.3 GHz. Best and median of 201 timings.

| | messages at once | best | median |
|---|--:|--:|--:|
| a word in each lane | 4 | 105 | 137 |
| eight slices, as the compiler orders them | 32 | 90 | 90 |
| eight slices, each column summed at once | 32 | 80 | 81 |
| four slices, as the compiler orders them | 16 | 97 | 99 |
| **four slices, each column summed at once** | 16 | 80 | 80 |

The first median was probably disturbed: with messages of four blocks it was 111. Four slices need half the messages and half the cache of eight.
By count AVX-512 would go only from 90 operations to 85, since it can rotate, so it stays as it was.

The compiler has to be stopped twice. It joins the five reads of what theta adds to a column, and it puts off the sum of each column. Together that made 300 uses of the stack in a round of eight slices.
A volatile read and an empty `asm!` left 14.

## The hasher

It has to fill sixteen lanes. It now also says where a leaf's hash goes before that is known, so that no key is copied, and keeps the open branches as a set of bits.
Nanoseconds a leaf to hash 26,000, old and new by turns, medians of 151:

| | one tree of slots | trees of 3 to 10 slots | accounts |
|---|--:|--:|--:|
| Zen 3, AVX2: before | 219 to 227 | 216 to 219 | 227 to 233 |
| the new hasher alone | 213 | 207 | 217 |
| and slices | 170 | 166 | 177 |
| and its loops compiled a second time for AVX2 and BMI | 170 | 167 | 175 |
| a busy Zen 5, AVX-512: before | 117 | 117 | 164 |
| the new hasher | 112 | 110 | 159 |

Extensions no longer allocate, which had taken 2.0 ns a leaf in a join's profile. That came after these timings.

## Wrong guesses

- *That the new hasher would save 40 ns.* It saved 5 to 10. Encoding a slot still takes about 100 instructions, and placing it about 70.
- *That the scalar loops would gain from newer instructions on a Zen 3*, whose `bsr` is slow. They gained nothing. That is in commit "Hash sixteen messages at once with AVX2, in slices of their bits", and was removed.

**Left.** 80 ns are about 43 cycles for a round of four messages, where four operations a cycle would allow 31. Loads are not the limit: without half of them it still took 79 ns, and without its shuffles 70.
