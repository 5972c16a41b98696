# The ring of two releases asked a node without a witness to vote

The story is fixed. Releases 0.1.0 and 0.2.0 keep their fault, and the upgrade step works around it.

**How it showed.** `upgrade-chunks` failed by chance twice. Once a new node refused block 32 for 43 s beside 0.2.0, so that block was stale when it was confirmed, and no node was synced again.
The other time CI printed only "6 of 10751 wrong" for the claim `chunks`. That is one failed wait for each of the ring's six nodes, which fits a stale block. Its record was not kept, so the same cause is inferred there.

**Cause.** A node of 0.1.0 or 0.2.0 [turns away a caller that has ended in a large reply](../connections/dead-peer-cannot-return.md) for 90 s. In the ring, that node was the caller's only named peer.
A node confirms a block only on the answer of a named peer, so the caller was right to refuse, and the story was wrong to expect a confirmation.

That was staged with real programs: a new node behind a relay of 1.5 MB/s, ended while it sent a block of 6 MB to its only named peer, which had one other peer.

| the released peer | how the new node ended | time until it had a witness again |
|---|---|--:|
| 0.2.0 | SIGKILL | 92 s |
| 0.2.0 | SIGTERM, and the relay dropped what it still had | 92 s |
| 0.2.0, naming the new node with `--peer` | SIGKILL, six times | at most 0.5 s |
| 0.3.0 | SIGKILL, six times | at most 0.3 s |

**Wrong guesses.** Two stagings showed nothing. `--serving-rate` paces whole messages, so no reply was broken off. And a released node that has no other peer waives the wait.
Ten runs of the old story at a load of about 70 did not show the failure either.

**Options.**

- *Mend the new node.* The released node goes by the caller's address, and a killed process sends nothing. A stopping node could finish its replies, but two of the story's three faults would stay.
- *Count the caller's other peer.* That peer is not named, and only a named peer may answer.
- *Excuse the refusal.* That was tried, and a second reader found it weaker: it would also excuse a node that wrongly discounted a witness.
- **Have the released node name its caller.** A static peer never waits. The changelog has this as an upgrade step.

**Fix.** In the story, nodes of 0.1.0 and 0.2.0 name their callers. The story's one excuse is gone, and so is the code that carried a block over such a gap. Beside 0.3.0 and 0.4.0 the ring has one direction, as before.

`.ci/run` now ends with each broken claim, its first events, the release and the seed.
