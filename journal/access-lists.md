# An access list is a block like our own

**Status: stands,** but [snap/2 is now spoken too](snap-2.md), and [a reorganisation need not be healed](going-back.md). It replaces "no blocks that we can apply" in [the first entry on root sources](root-source.md).

**Problem.** Under a root source the node healed to every block. A heal fetches every trie node above every changed leaf, one level in each round trip.
Since the Amsterdam fork each header names a list of what its block changed (EIP-7928).

**Measured** with `make bench-follow`: one geth 1.17.12, 100 ms away; 1.5 million leaves; 600 payments and 1,000 writes in each block; lists of 83 kB.
Three runs of ten blocks for each design, alternately, on three cores of a machine with a load of 150 to 290.

| for each block | received once the head is known, kB | times the list | with geth's gossip | readable after, median, ms | slowest, ms |
|---|--:|--:|--:|--:|--:|
| healing (`c6ddbc0f`) | 1,713; 1,720; 1,714 | 20.7 | 21.3 | 1,732; 1,710; 1,745 | 1,946 |
| access lists | 58; 59; 58 | 0.70 | 1.29; 1.31; 1.30 | 132; 144; 138 | 175 |

An earlier set of runs had a slowest block of 200 ms. The ratio is below one because of snappy. Our first figure, 1.30, counted all bytes on the link:
geth also gossips each transaction to us, 50 kB a block here, and eth has no way to decline that.
Real lists have more reads than these, which would make healing look less bad.

In a third set the chain also moved during the join. Getting to the head took 3.3, 3.1 and 3.7 s with lists, and healed at most 2 kB. Without, it took 5.4 and 4.3 s, and healed 1.9 MB;
and 29 s and 14 MB in the run that came first, on a geth that had just started. Joins this short hardly move their pivot, so what rolling forward gains or costs beside geth is not measured.

**Decisions.**

- *eth/71, and not snap/2.* The highest shared version wins, and snap/2 has no trie nodes. We need those to confirm debts, and after damage and reorganisations.
- *The store takes patches.* A list has only the fields that changed. Making whole accounts of them in the engine would read each page twice, and a
  partial store may not have the account at all. A patch is resolved where its page is open anyway, and an account that ends empty is deleted.
  Each field's last write wins, so patches can be applied twice, or over a heal, as blocks can. A wrong inference shows in the root, and costs a heal.
- *No new kind of task.* `Task::Blocks` carries the headers of its lists, so deadlines, retries and rolling forward are those of our own blocks. A list counts only while its header
  is on the source's branch. One that was applied before its branch was abandoned is healed over, in a join too.
- *A refusal narrows what a peer is taken to hold.* geth cannot announce its lists. Blocks are asked for first, and a failing peer gets one request at a time,
  so asking again would keep a heal from its only peer. But a peer that gets each block just after the source refuses too. So the heal starts at once, and if it shows
  that the peer has got to that block, the list is asked for again. In the test of that case it costs at most 17 trie nodes.
- *After a restart the source is asked for the headers back to the store's own.* Only it can vouch for them. So at first no list was saved, but that broke promise 3 for one that waits
  for an earlier one. Such a list is now saved, and counts again if the source's header for its number has its hash.
  The engine gets such a branch as one event. Otherwise an ancestor could pass for the first fresh root, and the node would answer before it had caught up.

Only the chosen designs were built. `alloy-eip7928` decodes and checks each account's entry.

**Fuzzing.** Three minutes each of the list's decoder (612,880 inputs) and of the messages (814,043) found nothing.
