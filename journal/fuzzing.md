# Fuzzers that get past the first check

**Status: stands.**

**Problem.** Random bytes fail a length, a MAC or a hash, and never reach the code behind it. A peer can
pass all three. So the fuzzers in `testing/fuzz/` build RLP whose lengths add up, send their data in authentic
packets and frames, and tamper with real proofs of trees that `alloy-trie` built.

They use libFuzzer on stable Rust with overflow checks and no sanitizer, since all that parses is safe Rust.
`make fuzz` runs them for 20 minutes.

**Runs.** 20 minutes each on one core of a busy machine, from an empty corpus. None failed.

| fuzzer | what it asserts, besides no panic | inputs | edges covered |
|---|---|---|---|
| `handshake` | an edited packet is refused | 1,814,133 | 783 |
| `frames` | only a prefix of what was sent arrives | 1,238,566 | 1,467 |
| `messages` | what decodes is bounded, encodes to the same, and proves nothing of an unknown root | 9,307,492 | 1,854 |
| `chain` | one encoding; no edit makes another header trusted | 14,696,845 | 3,035 |
| `ranges` | an honest reply is accepted, and what is accepted is exactly the true range | 580,580 | 3,105 |
| `ranges` again, on that corpus, after the hasher had changed | the same | 475,980 | 3,236 |
| `diffs`, added later and run for 400 s | an honest diff is never a lie; what is accepted is true; a false one is refuted | 380,516 | 2,735 |

**The checks can fail.** Bugs planted in the verifier and hasher one at a time, against the 49 tests of
`crates/trie/tests/verifier` and against `ranges` from an empty corpus:

| bug | tests that failed | fuzzer, seconds |
|---|---|---|
| there is never more to the right | 19 | 0.1 |
| a leaf inside the span is taken from the proof | 24 | 0.1 |
| a node that the proof lacks is taken to be outside the span | 3 | 0.4 |
| a leaf may lie under a subtree taken from the proof | 2 | 2.0 |
| the order of keys is not checked | 3 | 0.5 |
| the form of values is not checked | 2 | 2.2 |
| keys before the origin are allowed | 2 | 0.2 |
| branches on an edge are kept as complete | 4 | 0.2 |
| a node of 32 bytes is embedded | 15 | 0.3 |

**Found by reading, not by fuzzing.** When several storage trees came whole, the first was taken whole even
if only a span of it had been asked for. The data was true, so no oracle objected. It is now cut to the span.

**Limits.** Inputs are at most 4 KB, so the limits on large messages are left to the named tests. No bugs
were planted for the other four fuzzers. discv5 is a library's, and is not fuzzed here.
