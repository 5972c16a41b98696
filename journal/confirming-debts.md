# A debt is asked for only where its account is confirmed

**Status: stands.**

**Two defects with one cause.** A debt says what an account named when it was written. After a restart or a move of the
pivot, the engine did not know whether that was still so, and asked anyway.

- *Dead code.* A join was stopped owing 1,931 codes, half of the contracts were destroyed, and it came back to peers that had
  joined since. Healing would have deleted those accounts, but it started only once nearly all that was owed had been asked for.
  Refused code was owed again at once. The join took 22 s where an empty node took 2.2, and in some runs never ended.
- *Changed trees.* A join was stopped owing 1,931 trees of 300 slots, and one slot of each then changed. Trees were asked for in
  batches, on the guess that they had not changed. Each batch arrived whole and failed against the old roots. Only its first
  account was then proven again, since a server that leaves out one tree shifts the rest. The join received 176 MB, and an empty node 24.7.

**Why the checks missed them.** All of the simulator's honest peers answered from one store that never lost a code. The one trap
for dead code had a single code, which was always in flight at some moment, and that let healing start. And no check counted bytes
after a restart unless they had been verified before it; these never were.

**The options.**

| | for | against |
|---|---|---|
| Prove each owed account again with a range of one key, before asking | one round trip; it existed | about 4 KB of proof an account, and a join over `snap/1` can owe 100,000 |
| The same, with neighbouring accounts in one range | few requests | it fetches verified accounts again, up to 50 MB by estimate, against promise 3 |
| Keep the batch that failed, and prove its accounts afterwards | no tree is fetched twice | unverified data waits in memory, and it does nothing for code |
| Let a heal pass do it, along the paths to the owed accounts only | it fetches only what differs, and finds void debts too | a descent of five to seven round trips |

The last was built, and the others were only reasoned about. A pass that has been past an account's key, and changed nothing,
shows that the stored account is the pivot's. Storage and code are asked for only at a pivot at which that is known. Until the
pass has got there, they are still asked for at the old pivot, from peers that hold it, so the descent seldom idles the link.

**What went away.** The task that proved one account, with its three states and its queue; the flag that made a storage mismatch
sometimes no lie, and the verdict that named a changed account; the rest that a peer got for lacking code; and the
rule that code must be asked for before healing starts. Healing and debts now take turns.

**The delicate part** is that a wrong confirmation would make an honest peer look like a liar. So an account counts only if its
storage root and code stayed the same from the start of the pass until the store has reported every write that the pass could
have seen. A late range from an old pivot takes it out, and the next pass confirms it.

**Measured** with the real binary on loopback, at 20 Mbit/s, on a shared 32-core Xeon under other load:

| | before | after | an empty node |
|---|--:|--:|--:|
| changed trees: received | 176.4 MB | 24.1 MB | 24.7 MB |
| changed trees: time | 70.6 s | 9.6 s | 9.9 s |
| dead code: time | 22.0 s, or never | 2.0 s | 2.1 s |

A first version still asked for code at any pivot, and took 4.0 s: the one refusal cost a rest of two seconds.

**Tests.** `sync/tests/traps/debts.rs` stages both cases, and each failed before. In half of the simulator's seeds, peers now have
only the code that their windows name. With that, `a_resumed_join_does_not_wait_for_code_that_every_peer_has_forgotten` was stuck
in 5 of its 40 orders on the old engine. Random seeds alone did not show it in the minutes that they were given: it needs many owed codes,
a long outage and contracts that die, all at once.
