# A block is offered to one follower at a time

**Status: overturned** by [blocks in chunks](blocks-in-chunks.md).

**The problem.** A node announced each block to all its peers at once. On thin uplinks they all asked at once, every reply was
late, and each was asked for again elsewhere. With 50 followers at 10 Mbit/s each was sent every block four times. And each link carried
up to six messages for each root: a header, and a `Holding` for the block and for the root, both ways.

**Options.**

- *The receiver waits for a random turn,* within the time that the sender would need for all its peers. It needs no state in the sender.
  But the first nodes to have a block then stand idle until somebody's turn comes, and later turns collide. Built, and removed.
- *The sender refuses while it is busy.* It cannot tell: the kernel takes a whole block at once. Not built.
- *The sender tells one follower at a time.* Chosen. It does not know its uplink's rate either, so it takes twice the rate at which
  its own peers deliver. A congested network then slows the offers by itself.

In both, a header travels with the offer of its block, and a peer is told at once only what it is waiting for.

**Measured** with `larkspur-lab up`, on 50 followers with 24 peers each, and blocks of about 158 kB every 2 s. The machine had 32 cores and a load
of 60 to 240. Bytes are those that followers served, for each root that one applied; four get theirs from the chain, so once is 146 kB.
Times are from signing a root until a node reads at it.

| | 10 Mbit/s, 100 ms: kB | median, s | 90%, s | 100 Mbit/s, 60 ms: kB | median, s | 90%, s |
|---|--:|--:|--:|--:|--:|--:|
| all at once | 589 | 1.42 | 4.60 | 146 | 0.34 | 0.77 |
| the receiver's turn | 280 | 1.93 | 3.04 | 151 | 1.22 | 1.65 |
| the same, over twice the time | 373 | 2.71 | 4.20 | | | |
| **the sender's turn** | 153 | 0.65 | 1.52 | 145 | 0.44 | 0.84 |

So a fast network pays a tenth of a second. On it the network's threads and the engine went from 11.5 and 6.2 ms a root to 8.2 and 4.5.

**That was not enough** on `giant.toml --scale 0.7`, where a joiner also fills the uplinks. The request logs showed why. The servers' lag stayed at 4.

| | replies for each block, to 47 nodes | the servers' lag |
|---|--:|--:|
| as above. Peers that had just connected were told at once, the first blocks were sent five times, and the network took half a minute to recover | 49 to 267 | 4 |
| the newest block is left out of every message that is not a turn; and a block is not asked for again before it has had the time that it takes at 100 kB/s | 47 to 164 | 2 |
| those whose wait ends just as the next block comes are told only of the one before | 46 to 50 | 2 |

**A network that has fallen behind could stay there.** We stopped all 50 followers for 7 s, and measured from 10 to 34 s after they woke.

| | kB for each root | median delay, s |
|---|--:|--:|
| as above | 268, 289 | 1.22, 1.35 |
| every block of the last two intervals only in turn (built, and removed) | 349 | 3.32 |
| **the patience counts for each block that a node lacks, up to three** | 148, 161 | 0.84, 0.96 |

So it is the second copies that keep a jam alive, and not the crowding. The last nodes are still up to 7 s late in that time.
The patience is also capped at ten times the usual time, for the sake of fast links with a gang. With that cap, one run gave 181 kB and 1.10 s.

**Against peers who think.** Those that pose as followers lengthen the line, and those that deliver slowly lengthen a turn. But the order
is random, a turn takes at most an eighth of a root interval, and nobody waits in line for longer than one. Nothing waits for an answer.
The longer patience is the price: a peer that offers a block first and sits on it holds it up for as much as three quarters of an interval, in each of two rounds,
and three times as long for a node that is three behind. Small blocks get less: 10 kB, a tenth of a second.

**The wrong guess** was that a turn drawn by the receiver is the same as one given by the sender. It is on average, but a block
spreads by doubling, and what is lost at the first hop is never made up.

**In the end** `larkspur-lab run testing/scenarios/giant.toml` gave wire ratios of 0.953, 0.957 and 0.951 and a lag of 2, on a quiet EPYC with 32 cores.
That was before the patience grew with the lag.
