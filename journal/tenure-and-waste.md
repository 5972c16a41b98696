# Rank earns no tenure, and each peer has an allowance for waste

**Status: partly replaced.** The two allowances stand, and so do swaps, which [now take the oldest peer](peer-pools.md). The charge for a late true reply, and the timer that freed a
task 5 s after its deadline, [were removed](fewer-mechanisms.md#deleted).

**Problem.** The [rules for requests](bounded-harm.md) held, and sixteen of fifty peers went around them without a lie. They were the
fastest in a join, so the synced node kept only them, and they then held it twelve roots behind. Or they filled a thin link with gossip,
with junk about unknown validators, and with diffs that could not be judged: a join took 1.6 to 3.3 times as long.

**Why the checks missed it.** The simulator ran no peer manager, its gangs only sent true bytes, and the lab stopped judging a joiner once it
had synced. The argument in [docs/design/bound.md](../docs/design/bound.md) began with "a third of the *connected* peers", which is what the gang could change.

## Who is kept

| way | |
|---|---|
| swap the slowest of the unprotected peers | Not built. It is the old rule at half speed: the gang ends up with every slot. |
| swap the oldest | Not built. A peer that leaves and comes back is never the oldest. |
| keep a synced node's fastest half | Not built. A follower needs one honest peer, and speed buys it nothing. |
| **swap one drawn at random; only a joiner keeps its fastest half** | Chosen. |

Two more ways to earn a slot had to go with it. A node that had been useful was dialled first, and so was one with an id near ours, which
takes only a search to make. A joiner's "fastest" is now verified bytes over the time connected, because the engine's rate times each reply from
the one before, and a slow peer could have two replies read microseconds apart.

## Waste

| way | |
|---|---|
| read a chatty peer slowly, as before | Its replies wait behind its gossip, and the cap must allow for the largest validator set: 9 kB a second each. |
| one pool for all peers, beside one for each subnet | Not built. The bad peers would always spend it first. |
| one account for both gossip and answers | Not built. Answers that we asked for could then get an honest peer dropped. |
| **two small accounts for each peer, filled by its own verified bytes and by each new header** | Chosen. |

What was guessed wrongly:

- **A reply that came after its attempt's deadline counted as waste.** A fast gang shortens that deadline, so honest peers overdrew, and the gang was left
  with the work: 47.6 s where 13.9 s is normal (`larkspur-lab replay`, `large-retry.toml`). Now it must also be late by the peer's own pace: 14.0 s.
- **An allowance acts only after the reply.** An answer with diffs could pass its limit by a megabyte, and so every waster got that once. With 128 KiB a heal
  of 11.9 s took 23.3 s. Now the server cuts a diff that would pass the limit by more than 12 KiB, and the heal took 15.3 s.
- **An overdrawn peer was called useless.** On 2 Mbit/s honest peers are late too, and would have been swapped for answering. It is only not asked.
- **The ban was to be a lie's only punishment.** But it is waived where honest peers share the address, and then nothing paced a liar's new keys. The fine
  for its handshakes is back. The ban was also waived while no peer was useful, which a flood can bring about; now that holds only for our own dials.
- **A subnet's record was replaced by a look at its connected peers,** and sybils that had not been judged yet passed it. On an overloaded machine they took
  eleven of a joiner's twelve honest slots in `siege.toml`. A crowded subnet now takes from a less crowded one only if half of its servers are useful.
- **A root source makes a node speak eth too.** It had the small allowance, and dropped go-ethereum for announcing its pool.
- **A new header was taken to mean that a complete node needs no peers.** One that had been away heard it from the nearest peers, kept those twelve, and
  refused every honest one for 6 s. We first blamed the timer that frees a held task; three settings of it changed nothing, and the node's log showed the refusals.

## A late block is not work in hand

A peer with a late request gets no other until that times out, and blocks are asked for before all else. So peers that offered blocks and never sent
them were never free for the heal that should have replaced those blocks. A late request for blocks now bars its peer from blocks only.

## What went

From the peer manager: the review of rates with its three ways of being slow, the probation, a node's strikes, a subnet's record and its own
pace of swaps, two of four back-offs, the rank of a liar, the period of discovery, and the distance as an order. From the connection, the cap on
gossip. From the engine, a lie's extra rest, the time at which a header arrived, and the separate wait for blocks: a task of any kind is now freed
5 s after its deadline. Replaying all kept strategies took 3,429 virtual seconds with both timers, 3,423 without the one for blocks and 3,420
without the other. One is kept because rolling forward waits for tasks that no idle peer could take.

A lie has two punishments where it had five, and a request four timers. Seventeen named constants went, and thirteen came.

## Measured

Later figures are in [the results](earlier-results.md#under-attack).

With `larkspur-lab run`, on 32 EPYC cores with many runs side by side. Three runs each unless it says otherwise.

| | commit `1eaf856` | now |
|---|--:|--:|
| `laggard.toml`: the joiner's lag, and the servers' | 31 and unready; 1 (one run) | 1; 1 |
| `waster.toml`: wire ratio | 1.93 (one run) | 1.09 to 1.12 |
| `gang.toml` | 0.914 to 0.919 | 0.914 to 0.917 |
| `siege.toml`, two runs | 0.984, 0.991 | 0.980, 0.980 |

Each attack on a join was also run alone, with bad peers written for it that are not kept. Those send replies of the old sizes, so some are now banned.

| sixteen of fifty peers | honest | attacking, before (one run) | attacking, now |
|---|--:|--:|--:|
| claim unknown validators, on 5 Mbit/s | 87 s | 265 s | 86 to 88 s |
| gossip, on 3 Mbit/s | 61 s | 89 s | 67 to 71 s |
| send false diffs to a heal | 11.9 s | 26.6 s | 17.1 to 17.4 s |
| sit on a heal's requests | 6.9 s | 12.0 s | 7.6 to 9.7 s |
| make up records (two runs; "honest" is without them) | 24 s | | 31 to 32 s |

Made-up records still cost a third: the joiner had only half of the honest servers for its first ten seconds. On 2 Mbit/s with 70 honest servers, a join
of 95 s lost twelve of them, one to each swap, and none for any other reason.

**The crowd is not spread.** With 24 joiners on 200 honest servers, the busiest tenth sent 33% of the bytes. The slots are filled before discovery has
got past the bootnodes' tables. Drawing young slots again whenever the known servers had doubled gave 36%, on an overloaded machine, and was not kept.
