# Under snap/2 a heal gets its nodes from the proofs of ranges

**Status: stands.** It replaces "eth/71, and not snap/2" in [the entry on access lists](access-lists.md).

**Problem.** After the Amsterdam fork a default geth joins only by snap/2, and reth has nothing else. snap/2 has no request for trie nodes.
We need those to confirm debts, and after damage and reorganisations. geth and Besu start again from nothing when their pivot is reorganised away.

**Ways to repair.** Only the last was built.

- *Fetch the abandoned blocks' lists, and ask for their keys,* as EIP-8189 suggests. That does nothing for damage, debts or a missing list, and peers need not have a lost branch's lists.
- *A second healer that compares ranges.* It would repeat the frontier, the confirming of debts and the restart rule.
- *The same heal, with another request.* A node lies on the way to the first key under it, so the proof of that range has it. If the leaves that come along hash to the node,
  its whole subtree is done. This is one way to ask and one to verify. The price is one request for each node, where snap/1 takes hundreds in one.

Each range asks for 4 KiB of leaves, about what the proof costs anyway. That size was reasoned, and no other was tried. Only the node is checked, and not the whole range,
since a storage node does not know its tree's root. So an answer counts as useful only up to a fixed size.

**Which version.** The highest shared one wins, and both sides normally send their Hello at once, so neither knows what the other has. If both waited, two of our nodes
would wait for ever. RLPx has the listener send its Hello with its last handshake message, so the dialler can wait at no cost, and choose. The listener offers both, unless every block takes a heal.
A first thought was to offer snap/2 only once synced. A geth that had dialled us a moment earlier would then have passed us over for as long as that connection lasted.

**BNB Smart Chain** has a total difficulty in its Status. The dialler reads the other's Status first too, and answers in its form. We could get neither a node of that chain
nor its source. The place of the field is from an earlier test against version 1.8.3. That the other fields are Ethereum's, and that a message 0x0b may follow and wants its like in answer, are assumed.

**Measured** with `make bench-follow`, on three cores of a machine with a load of 150 to 260. One geth, 100 ms away, has 1.5 million leaves and changes 1,600 every 2 s.

| geth offers | join, s | healed in it, kB | a block is readable after, median, ms |
|---|--:|--:|--:|
| snap/1 and snap/2 | 3.4; 3.6; 3.9 | 0; 0; 3 | 144; 150; 144 |
| only snap/2 | 20.8; 3.5; 3.8 | 22; 0; 30 | 157; 147; 153 |

The 20.8 s is the first join from a geth that has just started. Over snap/1 such a join took 21.7 s.

With 100,000 small contracts, and so many debts to confirm, a round trip of 200 ms and a block every 500 ms, a first and a second join took 16.4 and 7.9 s by snap/2, and 21.0 and 9.0 s by snap/1.
But snap/2 healed 308 and 510 kB, against 25 and 23.

**A large heal** was first timed afterwards, and hardly moved. A peer's window went by its rate, and replies of a few kB have next to no weight in that, so the window never grew.
A snap/2 peer that has only such ranges open now gets up to 64, while its replies do not queue. The room of a hurried heal was tried first, in vain: it is bounded by 24 kB of possible waste.
One geth, 100 ms away, has 250,000 leaves (13 MB) and no lists. One run each, on three busy cores:

| changes missed | snap/1 | snap/2, window by rate | snap/2, up to 64 |
|--:|--:|--:|--:|
| 1,300 | 3.1 s, 1.0 MB | 38.5 s, 9.4 MB | 3.9 s, 9.4 MB |
| 26,000 | 10.3 s, 7.2 MB | not ended within the run's four minutes | 14.3 s, 36.7 MB |

The bytes remain: that last heal took nearly three times the whole state.

An empty geth had the 1.5 million leaves from us after 20.0 and 46.3 s with a block each second, and after 20.5 s with two. A second run with two, while tests filled the same cores, had been sent 17 MB after 110 blocks, and
had not ended at the benchmark's time limit. We did not find out why. geth moves its pivot at 120 blocks and we keep 128 lists, which leaves it 4 s at that pace, and 96 s on mainnet.

Two later runs had both geths, the node and two busy loops on two cores. One ended: geth had the state after 83 s, and the head after 142 s. Its log shows where the time went. It asked the node for headers, dropped it for having none,
and dialled again 34 s later; the state then took 29 s. That pause alone is 68 of the first run's 110 blocks. In the other run the benchmark's own earlier steps took over half of its ten minutes, and we ended it 65 blocks into the join, without geth's log.
