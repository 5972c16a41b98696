# Rank earns no tenure, and each peer has an allowance for waste

**Problem.** The [rules for requests](bounded-harm.md) held, and sixteen of fifty peers went around them without a lie. They were the
fastest in a join, so the synced node kept only them, and they then held it twelve roots behind. Or they filled a thin link with gossip,
with junk about unknown validators, and with diffs that could not be judged: a join took 1.6 to 3.3 times as long.

**Why the checks missed it.** The simulator ran no peer manager, its gangs only sent true bytes, and the lab stopped judging a joiner once it
had synced. The argument in [docs/bound.md](../docs/bound.md) began with "a third of the *connected* peers", which is what the gang could change.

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
