# The uplink is measured, and crowded subnets are capped

**Status: overturned** by [one sending queue](sending-queue.md).

**Problem.** With the request queue fair by subnet, thirty leeches on one address still starved a joiner: a join whose plain copy
takes 8 s was not done after 82 s. The queue decides who gets the processor. The bottleneck was the uplink, which TCP shares by
connection, and every leech had an answer waiting in its socket.

**Options.** Only the last was built.

| way | why not |
|---|---|
| a subnet that is ahead waits for the others | one peer that never reads stops everyone |
| a few answers at a time for each subnet | peers that never read hold those places, and answers already queued take half a minute to drain |
| connections of a subnet take turns to write | each still keeps its socket's buffer full, so TCP sees no difference |
| only with `--serving-rate`, share that fairly | few will set it |
| **measure the link, and cap the rate of a crowded subnet** | chosen: a peer that does not read uses no rate |

A node cannot tell a full uplink from a slow reader. So the cap leaves a quarter of the link free, and follows what the
others take of it, down to an equal share. A peer that only pretends to want more costs an honest crowd that quarter.
Without a subnet that has four times the busy connections of another, nothing is capped.

**Measured** with three servers at 20 Mbit/s, thirty leeches on one address and a joiner at 25 Mbit/s. One run each, on a
shared 32-core Xeon under other load.

| | a plain copy of 8 s | of 41 s |
|---|--:|--:|
| no cap | not done in 82 s | |
| busy means that bytes wait in the outbox | 21.9 s | |
| also that bytes were sent two seconds running | 18.8 s | not done in 82 s |
| the rate is taken only from two steady seconds, and the cap starts at an equal share | | 48.7 s |

With the leeches on three addresses, an equal share allows 1.67 times a plain copy, and a join of 24 s took 2.1 times (two runs,
at load averages over 200). The joiner had its share after about 15 s; the loss is in getting there.

**Three wrong guesses.**

- A starved joiner is not busy. It sizes its requests to the rate that it gets, and its socket swallows those whole.
- What is written in a second is not the link's rate. When the caps were lifted to measure again, thirty sockets took
  7.0 MB in a second on a link of 2.5 MB/s. The caps that followed were above the link, and the joiner starved again.
- A cap a little below the link takes ten seconds to be felt, because those 4.5 MB of buffers drain first.
