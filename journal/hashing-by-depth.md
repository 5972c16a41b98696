# Hashing by the depths at which keys part

**Status: replaced** by [hashing in one pass](hashing-in-one-pass.md). Its conclusion that there is nothing to win with AVX2 [was wrong](straight-into-records.md).

**Problem.** Verifying cost 302 ns a leaf on a busy Xeon, of which the Keccak permutation was 107. The hasher searched the keys
recursively for each branch (37 ns), encoded leaves with calls to `memcpy` (32), and wrote 140 bytes a leaf into an arena that had
left the cache by the time it was hashed, with a decision for each lane of each block (37).

**Options.**

1. *Keep the design, and hash whenever 160 KB have been encoded.* A patch for that existed. It mends the cache and keeps the search, and
   adds a second way for a hash to reach its parent. We did not measure it.
2. *Search for nothing.* In sorted keys, a branch at depth `d` is a run of neighbours that share exactly `d` nibbles. One pass gives those
   depths, a counting sort orders them, and branches are built from the deepest up, after their children have been hashed. So no node needs
   holes, and each is encoded into a small buffer and hashed as soon as eight have the same number of blocks. The lanes then move in step.

We built the second. Nanoseconds a leaf, best of 300, the old and the new hasher in one program on one core of that Xeon (AVX-512):

| | old | new |
|---|--:|--:|
| one tree of 26,000 slots, as a full reply has | 161 | 122 |
| 10,000 accounts | 164 | 141 |
| 1,500 trees of 8 slots | 139 | 116 |
| 64 trees of 10, as a block changes | 129 | 120 |
| one tree of 16 | 241 | 248 |
| one tree of 2 | 944 | 1,160 |

A lone tiny tree got slower, since it zeroes a few buffers. Only proofs and sketches hash those.

**A wrong guess.** We expected to halve all that is not Keccak, and reckoned 27 ns for it. It takes about 45 on a quiet core. The profile of the rest is flat:
mispredicted ends of branches, and the counting sort's chain of increments.

**Not built: a permutation of our own for AVX2.** There the library's takes 165 ns for each message on an EPYC whose hardware threads
are all busy, and is 39% of a join. Counting its 187 operations a round over four pipes gives the same figure, so there is nothing to win.

**Copying values.** A value has 1 to 32 bytes, at random, so copying exactly that many is a call and a mispredicted branch, and a leaf is copied
several times on either side. `Value` carries the bytes that follow a value too, so that 32 can be copied and the rest cut off.
