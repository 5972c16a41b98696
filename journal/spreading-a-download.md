# A crowd is spread by drawing its peers again, and by a quota for each

**Status: stands.** Its aim has been reached only in small networks.

**Problem.** The busiest tenth of the servers should send at most a fifth of a crowd's bytes. It sent 17% among 92 peers, 24% among 184, and 55% among 1,312. A joiner fills its slots within
four seconds, from the forty or fifty nodes that the bootnodes list, and then keeps its fastest half.

**Options.** Dialling only some of the slots until discovery has got further would slow the start of every join, and was not built. [Dialling the nearest first](spreading-a-crowd.md) had helped little.

**Chosen.**

1. A joiner goes on crawling once its slots are full. In its first minute it draws all its peers again whenever it knows a quarter more subnets, one peer at a time.
2. Those that it has had longest go first.
3. A peer that has delivered 1/128 of the state, and at least 64 MiB, is swapped too. That holds only while the joiner's own link, disk or processor is the limit, and no peer supplies over an eighth
   of the rate. Otherwise it needs its fast peers.

**Measured**, on one-core machines. Each row has other changes besides, so none shows one rule alone.

| | peers | rules | the busiest tenth |
|---|--:|---|--:|
| `forty` | 92 | none | 16 to 17% |
| `forty`, three runs | 92 | all; so few peers cause no redraw | 14% |
| `spread`, whose state is too small for a quota | 600 | the first | 35% |
| `large`, on full cores | 808 | all | 36% |

**The second rule came from `spread`.** There about forty honest peers had full uplinks from start to end, and the median one sent 4 MB. After 32 s a joiner knew of 480 nodes, but a third of its slots still held the first ones.
The redraw makes about three swaps in two seconds, and began again each time that the network had grown. So it often swapped a peer that it had just drawn. `spread` was not run again.

**The wrong guess** was that the first nodes came back through the turn that is kept for nodes which have failed us, since they are often full. Eight joiners without that turn had 16 of them on average, and eight with it 17.

**In `large`** no such group was left, and peers on the same machine sent much the same. But a machine's mean went from nothing to 4 GB a peer, with the processor time that it had to spare. No choice of peers evens that out.

**Also.** When the chain halts, every node finds all its peers useless, and swapped them as fast as a joiner does. A node that has a state now does so at most four times a second. A test shows that, and no run measured it.
