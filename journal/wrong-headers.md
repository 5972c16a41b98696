# A header names its genesis, and a fresh header beats a higher one

**Status: stands.**

**Problem.** A signature covered the network's id, and nothing else that tells one chain from another. After a reset
with the same id and validators, one replayed header had the highest number, became the head, was not fresh, and left
every node in `no_fresh_root`. A second header for a known number was dropped without a word.

**Why the checks missed it.** Every forged header had bad signatures. The one test in which validators sign nonsense
checked that the node claims nothing, and not that it recovers.

**The genesis** is a field of the header, and not only a part of what is signed. A header of another genesis then costs no
signature check and gets a true error, and a data folder shows which genesis it is of. We first took header 0's hash for
it. But header 0 cannot contain its own hash, and not every machine of a lab run knows the first root, so it is a value
that nodes only compare.

Binding signatures would have cured nothing by itself: `init` gave header 0 the time zero, so a reset from the same state
had the same genesis. It now takes the time from the clock, and writes the genesis into the network file.

**Impossible times.** We looked for a rule that needs no clock, such as that time must fit the difference in numbers. A
header a million roots and a million intervals ahead passes that. The clock is trusted anyway, so the rule is: a header
that is not fresh is ignored above a fresh one, and a fresh one removes those above it that are not. If the store had
already reached such a header, that [counts as abandoned](abandoned-roots.md). Two things follow that we had not expected:

- Only gossip and submitted blocks may remove a head. With a slow clock, an old block that we fetch looks fresh.
- A peer that sent us header 5,000 was never sent header 11, because it "had" later ones. What a peer is taken to have
  now stops at our own head.

**Two headers for one number** are logged with both signed headers, counted, and sent to every peer once. Stopping for
good would let one old mistake halt the network, and going on would answer from a root that may lose. So reads stop only
if both headers are fresh, and only while one is.

**Checks.** In one seed in eight the simulator's validators sign headers from the future. The hand-staged cases are in
`crates/sync/tests/traps/headers.rs`.
