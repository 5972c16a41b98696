# Discovery asks each node for the parts of its table in which we know nobody

**Status: partly replaced.** The crawl stands for small networks; large ones are [searched by subnet](first-subnets.md). Dialling the nearest nodes first, in the last paragraph, gave way to
[a random order](tenure-and-waste.md#who-is-kept).

**Problem.** A join without link limits takes seconds, so finding fifty peers must take a fraction
of one. A Kademlia lookup is made for another job: the sixteen nodes nearest to one id, three
requests at a time. And each record that arrives costs a signature check (76 µs), known or not.

**What the `discv5` crate forces.** A direct request yields only the first packet of its answer,
seven records, although all packets are checked. An answer lists the nearest distances first. So we
answer with one packet, and ask narrow questions.

**Tried**, each with 50 servers that start at once from one bootnode on loopback, and a joiner that
starts 0.05 to 2 s later. Each joiner was given 6 s, and restarted three times on the same address.

| the questions to each node | joiners that found all 50 |
|---|---|
| its bucket toward us, and its nearest; no repeats | 0 of 4 (43 found) |
| the same, and the crate's lookup of our own id after growing pauses | 23 of 28, five of them only after 1 to 4 s |
| the buckets in which we know fewer than three; the crate's lookup | 4 of 32 |
| those buckets, and the one toward us; our four neighbours again after doubling pauses | 30 of 32 |

In the last row all 24 joiners that started 0.5 s or more after the servers had every peer within
81 ms. The two that found only 49 started 50 ms after them, on a machine that was starting 400 nodes.

- The first row fails because nodes that start together ask before their neighbours are known, and
  then have peers enough and stop asking.
- The second misses a node that is alone in a sparse part: all near it have seven nearer.
- The third was expected to be complete, and is so only if the tables are. The crate's lookup did not
  fill them, probably because it asks for three distances and the seven places go to the wrong one.
  The last row also stopped removing a node from the table at its first unanswered request.

**The hint.** A node that has been synced puts `lark = 1` in its record and pings its table, which
makes others fetch the new record. With 45 servers and 100 joiners of 50 slots that all start at
once, every joiner had at least 40 servers after 1.8 s, and the median had all 45.

**Restarts.** A node that restarts while the honest bootnodes are down would hear only of bad peers.
So it keeps the records of up to 32 good ones in `peers.txt`, and begins with those as well.

**Crowds.** In `crowd.toml`, on an overloaded machine, three round trips to a bootnode took 3 s, and
late joiners found nobody else for up to 14 s: the crate gives a request one second. It now has three.

**Idle cost.** With 45 nodes of about 20 peers and no gossip, a node took 3.7 ms of processor time a
second, half of it in the kernel, waking. Putting all timers in step brought that to 2.2.

**Left as it is.** All joiners hear first of the same few dozen nodes in the bootnodes' tables. With
400 servers and 50 joiners, the median server had 2 joiners, nine in ten had at most 15, and a few
had all 50. [Dialling the nearest first](spreading-a-crowd.md) later eased that.
